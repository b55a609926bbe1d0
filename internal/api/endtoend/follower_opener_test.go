package endtoend

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// disconnectableTransport fails every request while isDown is set.
type disconnectableTransport struct {
	interruptibleTransport
	isDown atomic.Bool
}

func (d *disconnectableTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !d.isDown.Load() {
		return d.interruptibleTransport.RoundTrip(request)
	}
	if request.Body != nil {
		request.Body.Close()
	}
	return nil, errors.New("the transport is down")
}

// A relay that cannot commit answers an unknown token with not_ready.
func TestFollowerReplacesItsOpenerOnARelayThatCannotCommit(t *testing.T) {
	for _, cause := range []string{"revocation", "deletion"} {
		t.Run(cause, func(t *testing.T) {
			c := clustertest.StartRenameCluster(t)
			owner := c.Processes[1].Client.Account("sam", c.Sam.Token)
			device, err := owner.CreateDevice(t.Context(), client.NewDevice{Name: "server"})
			apitest.RequireNoError(t, err)
			transport := &disconnectableTransport{interruptibleTransport: interruptibleTransport{make(chan io.Closer, 16)}}
			relay, err := client.New(c.Processes[1].APIURL, client.Options{Transport: transport})
			apitest.RequireNoError(t, err)
			follower := relay.Account("sam", device.Token).Follow(client.FollowOptions{
				Accounts: []client.AccountCursor{{Account: "tom", Token: c.Tom.Token}},
			})
			defer follower.Close()
			clustertest.SendMessage(t, c.OpenAccount("alice"), client.Message{To: "tom", Body: "first"})
			receiveEvent(t, follower, func(event client.Event) bool { return event.Body == "first" })

			transport.isDown.Store(true)
			for len(transport.streams) > 0 {
				(<-transport.streams).Close()
			}
			if cause == "revocation" {
				apitest.RequireNoError(t, owner.RevokeDevice(t.Context(), device.ID))
			} else {
				c.RunCommand("account delete --yes --relay 1 sam")
			}
			c.RunCommand("send --wait --from alice --to tom second")
			for index := range c.Processes {
				if index != 1 {
					c.KillRelay(index)
				}
			}
			transport.isDown.Store(false)
			receiveEvent(t, follower, func(event client.Event) bool { return event.Body == "second" })
		})
	}
}
