package endtoend

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
)

// throttledBody yields at most bytesPerSecond.
type throttledBody struct {
	io.ReadCloser
	bytesPerSecond int
}

func (b throttledBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer[:min(len(buffer), b.bytesPerSecond)])
	time.Sleep(time.Duration(size) * time.Second / time.Duration(b.bytesPerSecond))
	return size, err
}

func (c *testCluster) newForwarder(handle string) *httputil.ReverseProxy {
	target, err := url.Parse(c.findHome(handle).APIURL)
	apitest.RequireNoError(c.t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.FlushInterval = -1
	return forwarder
}

func startHTTPServer(t *testing.T, handler http.Handler) (serverURL string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestBrowsersLoadAPageThatOutlastsTheirTimeout(t *testing.T) {
	for name, transferSeconds := range map[string]int{"console": 43, "example": 18} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			home := c.findHome("alice")
			c.updateSettings(home.Index, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{"*"} })
			c.runCommand("send --wait --timeout 1m --from bob --to alice", strings.Repeat("text ", 3000))
			forwarder := c.newForwarder("alice")
			forwarder.ModifyResponse = func(response *http.Response) error {
				if strings.HasSuffix(response.Request.URL.Path, "/events") {
					response.Body = throttledBody{response.Body, 15000 / transferSeconds}
				}
				return nil
			}
			proxyURL := startHTTPServer(t, forwarder)
			var page *browser
			if name == "console" {
				page = startBrowser(t, proxyURL)
				c.signIn(page)
			} else {
				page = startBrowser(t, startHTTPServer(t, http.FileServer(http.Dir(moduleRoot+"/examples/browser"))))
				page.submitForm("#connection", proxyURL, "alice", home.Accounts["alice"])
			}
			time.Sleep(time.Duration(transferSeconds) * time.Second) // the least that the page takes
			page.waitForText("#messages, #log", "text text")
		})
	}
}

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
		request.Body = throttledBody{request.Body, s.bytesPerSecond}
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestSenderSavesItsBatchesOnASlowUplink(t *testing.T) {
	for _, hidesProgress := range []bool{false, true} {
		t.Run(fmt.Sprint("hidesProgress=", hidesProgress), func(t *testing.T) {
			c := startCluster(t, 3)
			sender := c.openWithTransport("alice", slowUplinkTransport{32000, hidesProgress}).NewSender()
			defer sender.Close()
			messages := make([]*client.PendingMessage, 70)
			for index := range messages {
				messages[index] = enqueueMessage(t, sender, "bob", strings.Repeat("x", 10000))
			}
			for _, pending := range messages {
				_, err := pending.Wait(t.Context())
				apitest.RequireNoError(t, err)
			}
		})
	}
}

func TestUploadThatExceedsTheReadTimeoutGetsATemporaryError(t *testing.T) {
	home := startCluster(t, 3).findHome("alice")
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
	c := startCluster(t, 3)
	c.runCommand("send --from bob --to alice text")
	forwarder := c.newForwarder("alice")
	var hasRefused atomic.Bool
	relay, err := client.New(startHTTPServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/streams/events" && !hasRefused.Swap(true) {
			http.Error(w, `{"error":{"code":"invalid_request","message":"the request body is incomplete","status":400}}`, http.StatusBadRequest)
			return
		}
		forwarder.ServeHTTP(w, r)
	})), client.Options{})
	apitest.RequireNoError(t, err)
	follower := relay.Account("alice", c.findHome("alice").Accounts["alice"]).Follow(client.FollowOptions{})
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
