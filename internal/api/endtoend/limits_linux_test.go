package endtoend

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

// restartUnderLimit restarts the home of alice under a resource limit in the syntax of prlimit.
func restartUnderLimit(c *clustertest.Cluster, limit string) *cluster.Process {
	if _, err := exec.LookPath("prlimit"); err != nil {
		c.T.Skip("prlimit is not on PATH")
	}
	home := c.FindHome("alice")
	home.Command = append([]string{"prlimit", limit}, home.Command...)
	c.RestartRelay(home.Index)
	return home
}

func readPeakMemory(t *testing.T, relay *cluster.Process) uint64 {
	t.Helper()
	process, err := procfs.NewProc(relay.PID)
	apitest.RequireNoError(t, err)
	status, err := process.NewStatus()
	apitest.RequireNoError(t, err)
	return status.VmHWM
}

// openUnreadRequest sends a GET request as handle, and reads only the response's status line.
func openUnreadRequest(c *clustertest.Cluster, handle, subpath, accept string) (status string) {
	home := c.FindHome(handle)
	connection, err := net.Dial("tcp", strings.TrimPrefix(home.APIURL, "http://"))
	apitest.RequireNoError(c.T, err)
	c.T.Cleanup(func() { connection.Close() })
	fmt.Fprintf(connection, "GET /v1/accounts/%s%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nAccept: %s\r\n\r\n", handle, subpath, home.Accounts[handle], accept)
	line := make([]byte, len("HTTP/1.1 200"))
	_, err = io.ReadFull(connection, line)
	apitest.RequireNoError(c.T, err)
	return string(line[len("HTTP/1.1 "):])
}

func TestNestedAndWideJSONIsRefusedUnderAMemoryCap(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := restartUnderLimit(c, "--data=536870912")
	initialBytes := readPeakMemory(t, home)
	var requests sync.WaitGroup
	for path, size := range map[string]int{
		"/v1/accounts/alice/messages": 128 << 10, "/v1/accounts/alice/events/ack": 128 << 10, "/v1/acks?account=alice": 2 << 20,
		"/v1/streams/messages?account=alice": 127 << 10, "/v1/streams/events?account=alice": 127 << 10, "/v1/admin/accounts": 128 << 10,
	} {
		token := home.Accounts["alice"]
		if strings.Contains(path, "admin") {
			token = home.AdminToken
		}
		for _, unit := range []string{"[", `{"a":`, `["\"]",`, "null,"} {
			requests.Go(func() {
				body := (`{"acks":[` + strings.Repeat(unit, size/len(unit)))[:size]
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, home.APIURL+path, strings.NewReader(body))
				request.Header.Set("Authorization", "Bearer "+token)
				response, err := http.DefaultClient.Do(request)
				if err != nil {
					t.Errorf("%s with %s: %v", path, unit, err)
					return
				}
				defer response.Body.Close()
				if text, _ := io.ReadAll(response.Body); !strings.Contains(string(text), `"status":4`) {
					t.Errorf("%s with %s: response is %.200s, expected a refusal", path, unit, text)
				}
			})
		}
	}
	requests.Wait()
	if growth := readPeakMemory(t, home) - initialBytes; growth > 64<<20 {
		t.Errorf("the relay's peak memory grew by %d bytes, expected at most 64 MiB", growth)
	}
}

func TestUnreadPagesHoldOneBatchEach(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	for range 100 { // 10 MB of JSON
		_, err := c.OpenAccount("alice").Send(t.Context(), client.Message{To: "alice", Body: strings.Repeat("\x01", client.MaxBodySize/2)})
		apitest.RequireNoError(t, err)
	}
	home := restartUnderLimit(c, "--data=1073741824")
	initialBytes := readPeakMemory(t, home)
	for range 256 {
		if status := openUnreadRequest(c, "alice", "/events", "application/json"); status != "200" {
			t.Fatalf("status is %s, expected 200", status)
		}
	}
	if growth := readPeakMemory(t, home) - initialBytes; growth > 192<<20 {
		t.Errorf("the relay's peak memory grew by %d bytes, expected at most 192 MiB", growth)
	}
}

// openStalledRequests makes 250 requests on one HTTP/2 connection whose flow control admits no response body.
func openStalledRequests(t *testing.T, url string, trust *tls.Config, method, path, token string) {
	connection, err := tls.Dial("tcp", strings.TrimPrefix(url, "https://"), &tls.Config{RootCAs: trust.RootCAs, NextProtos: []string{"h2"}})
	apitest.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	var output, block bytes.Buffer
	output.WriteString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(&output, connection), hpack.NewEncoder(&block)
	apitest.RequireNoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	const requestCount, chunkSize = 250, 4000 // the chunks fill the relay's window of 1 MiB
	for index := range uint32(requestCount) {
		block.Reset()
		for _, field := range [][2]string{
			{":method", method}, {":scheme", "https"}, {":authority", "localhost"}, {":path", path},
			{"authorization", "Bearer " + token}, {"x-padding", strings.Repeat("x", 12000)},
		} {
			apitest.RequireNoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		apitest.RequireNoError(t, errors.Join(
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true}),
			framer.WriteData(2*index+1, false, make([]byte, chunkSize))))
	}
	_, err = output.WriteTo(connection)
	for headerCount := 0; err == nil && headerCount < requestCount; { // an error means that the relay has closed the connection
		var frame http2.Frame
		frame, err = framer.ReadFrame()
		if _, isHeader := frame.(*http2.HeadersFrame); isHeader {
			headerCount++
		}
	}
}

func TestStalledHTTP2RequestsAreBoundedUnderAMemoryCap(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := restartUnderLimit(c, "--data=536870912")
	url, transport := enableTLS(c, home)
	relay, err := client.New(url, client.Options{Transport: transport})
	apitest.RequireNoError(t, err)
	alice, token := relay.Account("alice", home.Accounts["alice"]), home.Accounts["alice"]
	follower := alice.Follow(client.FollowOptions{OnRetry: func(err error) { t.Errorf("the event stream has ended: %v", err) }})
	defer follower.Close()
	initialBytes := readPeakMemory(t, home)
	for range 25 { // 25,000 requests, which would take about 700 MiB
		openStalledRequests(t, url, transport.TLSClientConfig, http.MethodGet, "/v1/openapi.yaml", "")
		openStalledRequests(t, url, transport.TLSClientConfig, http.MethodGet, "/healthz", "")
		openStalledRequests(t, url, transport.TLSClientConfig, http.MethodPost, "/v1/accounts/alice/messages", "wrong")
		openStalledRequests(t, url, transport.TLSClientConfig, http.MethodGet, "/v1/accounts/alice/blocks", token)
	}
	_, err = alice.SendOnce(t.Context(), client.Message{To: "bob", Body: "after"})
	apitest.RequireNoError(t, err)
	_, err = follower.Next(t.Context())
	apitest.RequireNoError(t, err)
	if growth := readPeakMemory(t, home) - initialBytes; growth > 96<<20 {
		t.Errorf("the relay's peak memory grew by %d bytes, expected at most 96 MiB", growth)
	}
}

func TestClientsLeaveDescriptorsForTheLog(t *testing.T) {
	for _, testCase := range []struct {
		descriptorCount int
		limits          []string
	}{{256, nil}, {640, []string{"replica.min_segment_bytes=16384", "replica.max_segment_bytes=16384"}}} { // over 400 segments
		t.Run(strconv.Itoa(testCase.descriptorCount), func(t *testing.T) {
			fillConnectionsAndLog(t, clustertest.StartClusterWithOptions(t, 3, cluster.Options{Limits: testCase.limits}), testCase.descriptorCount)
		})
	}
}

func fillConnectionsAndLog(t *testing.T, c *clustertest.Cluster, descriptorCount int) {
	home := restartUnderLimit(c, fmt.Sprintf("--nofile=%d:%[1]d", descriptorCount))
	statusCounts := map[string]int{}
	for range 10 {
		for handle := range home.Accounts {
			statusCounts[openUnreadRequest(c, handle, "/events", "text/event-stream")]++
		}
	}
	for range 300 {
		statusCounts[openUnreadRequest(c, "alice", "/events", "text/event-stream")]++
	}
	sender := c.OpenAccount("bob").NewSender()
	defer sender.Close()
	for range 400 { // several log segments
		_, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "alice", Body: strings.Repeat("x", 16000)}})
		apitest.RequireNoError(t, err)
	}
	clustertest.WaitForEvents(t, c.OpenAccount("bob"), client.EventDelivered, 400)
	status, err := home.Client.Admin(home.AdminToken).GetStatus(t.Context())
	if err = errors.Join(err, home.Client.CheckReady(t.Context())); err != nil || statusCounts["200"] == 0 || statusCounts["429"] == 0 {
		t.Errorf("the streams got %v, and the relay answers with error %v", statusCounts, err)
	}
	clustertest.ExpectText(t, strings.Join(status.Problems, " "), "limit on open files")
}
