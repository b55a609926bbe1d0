package endtoend

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/clock"
)

// slowUplinkTransport refuses WebSockets as nginx does. With hidesProgress it takes a whole body at once, like a large buffer.
type slowUplinkTransport struct {
	bytesPerSecond int
	hidesProgress  bool
}

func (s slowUplinkTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Del("Upgrade")
	if s.hidesProgress {
		clock.Sleep(request.Context(), time.Duration(request.ContentLength)*time.Second/time.Duration(s.bytesPerSecond))
	} else if request.Body != nil {
		request.Body = clustertest.ThrottledBody{ReadCloser: request.Body, BytesPerSecond: s.bytesPerSecond}
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestSenderSavesItsBatchesOnASlowUplink(t *testing.T) {
	for _, hidesProgress := range []bool{false, true} {
		t.Run(fmt.Sprint("hidesProgress=", hidesProgress), func(t *testing.T) {
			c := clustertest.StartCluster(t, 3)
			sender := openWithTransport(c, "alice", slowUplinkTransport{32000, hidesProgress}).NewSender()
			defer sender.Close()
			messages := make([]*client.PendingMessage, 70)
			for index := range messages {
				messages[index] = clustertest.EnqueueMessage(t, sender, "bob", strings.Repeat("x", 10000))
			}
			for _, pending := range messages {
				_, err := pending.Wait(t.Context())
				apitest.RequireNoError(t, err)
			}
		})
	}
}

func TestUploadThatExceedsTheReadTimeoutGetsATemporaryError(t *testing.T) {
	home := clustertest.StartCluster(t, 3).FindHome("alice")
	host := strings.TrimPrefix(home.APIURL, "http://")
	connection, err := net.Dial("tcp", host)
	apitest.RequireNoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v1/streams/messages?account=alice HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: 100\r\n\r\n{", host, home.Accounts["alice"])
	apitest.RequireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	apitest.RequireNoError(t, err)
	defer response.Body.Close()
	var refusal client.ErrorResponse
	apitest.RequireNoError(t, json.NewDecoder(response.Body).Decode(&refusal))
	if refusal.Error.Code != client.CodeNotReady {
		t.Fatalf("the error is %v, expected %s", refusal.Error, client.CodeNotReady)
	}
}

func TestFollowerReconnectsAfterTheReadTimeoutOfAnEarlierRelay(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.RunCommand("send --from bob --to alice text")
	forwarder := c.NewForwarder("alice")
	var hasRefused atomic.Bool
	relay, err := client.New(clustertest.StartHTTPServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/streams/events" && !hasRefused.Swap(true) {
			http.Error(w, `{"error":{"code":"invalid_request","message":"the request body is incomplete","status":400}}`, http.StatusBadRequest)
			return
		}
		forwarder.ServeHTTP(w, r)
	})), client.Options{})
	apitest.RequireNoError(t, err)
	follower := relay.Account("alice", c.FindHome("alice").Accounts["alice"]).Follow(client.FollowOptions{})
	defer follower.Close()
	_, err = readUntilType(t, follower, client.EventMessage)
	apitest.RequireNoError(t, err)
	if !hasRefused.Load() {
		t.Fatal("no subscription was refused")
	}
}

// The subscriptions take 19 s to upload, and all acknowledgements together 17 s.
func TestFollowerSubscribesAndAcknowledgesOnASlowUplink(t *testing.T) { followOnSlowUplink(t, 17) }

// The subscriptions take 38 s to upload.
func TestFollowerSubscribesForLongerThanTheRequestTimeout(t *testing.T) { followOnSlowUplink(t, 34) }

func followOnSlowUplink(t *testing.T, uploadSeconds int) {
	t.Parallel()
	server := apitest.StartServer(t, api.Config{})
	var options client.FollowOptions
	for index := range 1000 {
		handle := fmt.Sprintf("%0100d", index)
		options.Accounts = append(options.Accounts, client.AccountCursor{Account: handle, Token: apitest.DeriveToken(handle), Cursor: "0"})
		server.AddMessages(handle, 1, "text")
	}
	encoded, err := json.Marshal(options.Accounts)
	apitest.RequireNoError(t, err)
	relay, err := client.New(server.URL, client.Options{Transport: slowUplinkTransport{bytesPerSecond: len(encoded) / uploadSeconds}})
	apitest.RequireNoError(t, err)
	follower := relay.Account("alice", apitest.DeriveToken("alice")).Follow(options)
	defer follower.Close()
	var events []client.Event
	for range options.Accounts {
		event, err := readUntilType(t, follower, client.EventMessage)
		apitest.RequireNoError(t, err)
		events = append(events, event)
	}
	for _, event := range events {
		follower.Acknowledge(event)
	}
	for _, event := range events {
		apitest.WaitUntil(t, "the event is acknowledged", func() bool { return server.GetMailbox(event.Account).AcknowledgedCount == 1 })
	}
}
