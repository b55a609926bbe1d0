package meshtest

// Known issue: a Sender takes the answers of one lookup for those of one epoch.

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// balancingTransport sends the requests for path to host, as a load balancer may.
type balancingTransport struct {
	http.RoundTripper
	path, host string
}

func (b balancingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == b.path {
		request = request.Clone(request.Context())
		request.URL.Host, request.Host = b.host, b.host
	}
	return b.RoundTripper.RoundTrip(request)
}

// This is an expected failure: the ID's lookup gives the former handle, so the pair gets two queues.
func TestLookupAtALateMachineLetsANewHandleOvertakeItsID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		var faults writeFaults
		device, recipient, late := mesh.AddDevice(), users[1], relays[4]
		relaytest.DelayEpochs(late)
		time.Sleep(2 * time.Second)
		recipient.Rename("renamed")
		mesh.PublishEpoch(mesh.ListRunningRelays(late)...)
		forwarder := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := device.Dial(ctx, network, address)
			return faultyWriteConnection{connection, &faults}, err
		}}
		defer forwarder.CloseIdleConnections()
		transport := balancingTransport{forwarder, "/v1/addresses/" + recipient.ID, strings.TrimPrefix(late.GetURL(), "http://")}
		relay := relaytest.Must(client.New(relays[0].GetURL(), client.Options{Transport: transport}))
		defer relay.Close()
		sender := relay.Account(users[0].ID, users[0].Token).NewSender()
		defer sender.Close()
		relaytest.Must(enqueueAll(t, sender, users[3].ID)[0].Wait(t.Context()))

		first := delayMessage(t, device, sender, &faults, client.Message{Recipients: []string{recipient.ID, "user2"}, Body: "first"}, users[3].ID)
		second := relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "renamed", Body: "second"}}))
		relaytest.Must(second.Wait(t.Context()))
		faults.delaysPosts.Store(false)
		relaytest.Must(first.Wait(t.Context()))
		recipient.WaitForBodies("second", "first")
	})
}
