package endtoend

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestSenderOutlivesTheRevocationOrExportOfItsOpener(t *testing.T) {
	for _, proxy := range []string{"none", "nginx"} {
		for _, expectedCode := range []client.Code{client.CodeUnauthorized, client.CodeForbidden} {
			t.Run(proxy+"/"+string(expectedCode), func(t *testing.T) {
				c := clustertest.StartRenameCluster(t)
				relay := c.Processes[1].Client
				if proxy != "none" {
					_, relay = startProxy(t, proxy, c.Processes[1].APIURL)
				}
				owner := relay.Account("sam", c.Sam.Token)
				device, err := owner.CreateDevice(t.Context(), client.NewDevice{Name: "server"})
				apitest.RequireNoError(t, err)
				sender := relay.Account("sam", device.Token).NewSender()
				defer sender.Close()
				enqueueFrom := func(from, token, body string) *client.PendingMessage {
					pending, err := sender.Enqueue(t.Context(), client.SendRequest{From: from, Token: token, Message: client.Message{To: "alice", Body: body}})
					apitest.RequireNoError(t, err)
					return pending
				}
				_, err = enqueueFrom("tom", c.Tom.Token, "before").Wait(t.Context())
				apitest.RequireNoError(t, err)
				if expectedCode == client.CodeUnauthorized {
					apitest.RequireNoError(t, owner.RevokeDevice(t.Context(), device.ID))
				} else {
					c.RunCommand("account export --relay 1 sam --out sam.export --to", c.GetRelayID(2))
				}
				c.RestartRelay(1)
				expectRefusal := func(pending *client.PendingMessage) {
					t.Helper()
					_, err := pending.Wait(t.Context())
					if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Code != expectedCode {
						t.Errorf("the error is %v, expected code %s", err, expectedCode)
					}
				}
				for _, body := range []string{"first", "second"} {
					expectRefusal(enqueueFrom("", "", "from the opener"))
					withoutToken := enqueueFrom("tom", "", "with the token of the opener")
					_, err = enqueueFrom("tom", c.Tom.Token, body).Wait(t.Context())
					apitest.RequireNoError(t, err)
					expectRefusal(withoutToken)
				}
				c.ExpectBodies("alice", "before", "first", "second")
			})
		}
	}
}

func TestClientRetriesAfterTheServerErrorOfAProxy(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("alice")
	target, err := url.Parse(home.APIURL)
	apitest.RequireNoError(t, err)
	for _, status := range []int{http.StatusInternalServerError, 521} {
		t.Run(strconv.Itoa(status), func(t *testing.T) {
			var failedPaths sync.Map
			forwarder := httputil.NewSingleHostReverseProxy(target)
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if _, hasFailed := failedPaths.LoadOrStore(r.URL.Path, true); !hasFailed {
					http.Error(w, "the upstream server is down", status)
					return
				}
				forwarder.ServeHTTP(w, r)
			}))
			defer proxy.Close()
			relay, err := client.New(proxy.URL, client.Options{})
			apitest.RequireNoError(t, err)
			alice := relay.Account("alice", home.Accounts["alice"])
			follower := alice.Follow(client.FollowOptions{})
			defer follower.Close()
			saved, err := alice.Send(t.Context(), client.Message{To: "bob"})
			apitest.RequireNoError(t, err)
			receiveEvent(t, follower, func(event client.Event) bool { return event.Type == client.EventDelivered && event.ID == saved.ID })
		})
	}
}
