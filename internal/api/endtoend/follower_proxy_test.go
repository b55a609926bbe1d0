package endtoend

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// openBehindProxy returns the account handle behind a reverse proxy that configure has changed.
func openBehindProxy(c *clustertest.Cluster, handle string, configure func(*httputil.ReverseProxy)) *client.Account {
	home := c.FindHome(handle)
	target, err := url.Parse(home.APIURL)
	apitest.RequireNoError(c.T, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	configure(forwarder)
	proxy := httptest.NewServer(forwarder)
	c.T.Cleanup(proxy.Close)
	relay, err := client.New(proxy.URL, client.Options{})
	apitest.RequireNoError(c.T, err)
	return relay.Account(handle, home.Accounts[handle])
}

func TestFollowerOutlivesTheNotFoundOfAProxyDuringARestart(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	var refusalCount atomic.Int64
	answerNotFound := func(forwarder *httputil.ReverseProxy) {
		forwarder.ErrorHandler = func(w http.ResponseWriter, r *http.Request, _ error) {
			if http.NotFound(w, r); r.URL.Path == "/v1/streams/events" {
				refusalCount.Add(1)
			}
		}
	}
	follower := openBehindProxy(c, "alice", answerNotFound).Follow(client.FollowOptions{})
	defer follower.Close()
	exchangeMessage := func() {
		saved := clustertest.SendMessage(t, c.OpenAccount("bob"), client.Message{To: "alice"})
		receiveEvent(t, follower, func(event client.Event) bool { return event.ID == saved.ID })
	}
	exchangeMessage()
	c.KillRelay(c.FindHome("alice").Index)
	apitest.WaitUntil(t, "the proxy has refused the stream", func() bool { return refusalCount.Load() > 0 })

	unconnected := openBehindProxy(c, "alice", answerNotFound).Follow(client.FollowOptions{})
	defer unconnected.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := unconnected.Next(ctx); !errors.As(err, new(*client.Error)) {
		t.Errorf("a Follower whose URL has never worked got %v, expected the refusal", err)
	}

	c.RestartRelay(c.FindHome("alice").Index)
	exchangeMessage()
}

// silencedBody blocks at the first failed event of all streams, until ctx ends.
type silencedBody struct {
	io.ReadCloser
	ctx         context.Context
	hasSilenced *atomic.Bool
}

func (b silencedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if bytes.Contains(buffer[:size], []byte(`"type":"failed"`)) && b.hasSilenced.CompareAndSwap(false, true) {
		<-b.ctx.Done()
		return 0, b.ctx.Err()
	}
	return size, err
}

func TestFollowerGivesATimelyNoticeIfItsStreamGoesSilentBeforeTheDeadline(t *testing.T) {
	const maxDelay = 30 * time.Second // from the default deadline to 5 minutes
	c := clustertest.StartCluster(t, 4)
	c.SetLimit(c.FindHome("alice").Index, "delivery", "message_timeout", "5s")
	c.RunCommand("account delete --yes --relay 1 bob")
	var hasSilenced atomic.Bool
	alice := openBehindProxy(c, "alice", func(forwarder *httputil.ReverseProxy) {
		forwarder.ModifyResponse = func(response *http.Response) error {
			response.Body = silencedBody{response.Body, response.Request.Context(), &hasSilenced}
			return nil
		}
	})
	follower := alice.Follow(client.FollowOptions{})
	defer follower.Close()
	saved := clustertest.SendMessage(t, alice, client.Message{To: "bob"})
	receiveEvent(t, follower, func(event client.Event) bool { return event.Type == client.EventFailed })
	if delay := time.Since(saved.Deadline); delay > maxDelay || !hasSilenced.Load() {
		t.Errorf("the notice came %s after the deadline, expected at most %s; hasSilenced is %t", delay, maxDelay, hasSilenced.Load())
	}
}
