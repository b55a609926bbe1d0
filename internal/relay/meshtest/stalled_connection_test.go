package meshtest

// Invariant: one connection that stalls does not stop a Sender.

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestSenderLeavesAStalledConnectionDespiteMinResponseTimeout(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"during the handshake": false, "after the handshake": true}, func(t *testing.T, mesh *relaytest.Mesh, isOpen bool) {
		_, users := mesh.Start(3)
		var isMuted atomic.Bool
		var dialCount atomic.Int32
		device := mesh.AddDevice()
		relay := relaytest.Must(client.New(users[0].Home.GetURL(), client.Options{MinResponseTimeout: time.Hour, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := device.Dial(ctx, network, address)
			if dialCount.Add(1) == 1 {
				connection = &mutedConnection{Conn: connection, isMuted: &isMuted}
			}
			return connection, err
		}}))
		defer relay.Close()
		sender := relay.Account(users[0].ID, users[0].Token).NewSender()
		defer sender.Close()
		if isOpen {
			relaytest.Must(enqueueAll(t, sender, users[2].ID)[0].Wait(t.Context()))
		}
		isMuted.Store(true)
		relaytest.FinishWithin(time.Minute, func() { relaytest.Must(enqueueAll(t, sender, users[1].ID)[0].Wait(t.Context())) })
		users[1].WaitForBodies("0")
	})
}
