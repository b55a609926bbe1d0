package meshtest

// Invariant: a Sender keeps the order of messages that name one expected ID under two handles.

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// sendToNextAndPresentHandle loses both results, and breaks the connection after the rename. It returns the bodies that arrive.
func sendToNextAndPresentHandle(t *testing.T, mesh *relaytest.Mesh, hasID bool) []string {
	_, users := mesh.Start(3)
	var isMuted atomic.Bool
	device, recipient := mesh.AddDevice(), users[1]
	relay := relaytest.Must(client.New(users[0].Home.GetURL(), client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := device.Dial(ctx, network, address)
		return &mutedConnection{Conn: connection, isMuted: &isMuted}, err
	}}))
	defer relay.Close()
	sender := relay.Account(users[0].ID, users[0].Token).NewSender()
	defer sender.Close()
	relaytest.Must(enqueueAll(t, sender, users[2].Handle)[0].Wait(t.Context()))
	isMuted.Store(true)
	for _, sent := range []client.Message{{To: "renamed", Body: "first"}, {To: recipient.Handle, Body: "second"}} {
		if hasID {
			sent.ToID = recipient.ID
		}
		relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: sent}))
	}
	time.Sleep(time.Second)
	recipient.Rename("renamed")
	mesh.PublishEpoch()
	isMuted.Store(false)
	device.ResetConnections()
	time.Sleep(time.Minute)
	return recipient.ListBodies()
}

func TestSenderKeepsTheOrderOfTwoHandlesWithOneToID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		if bodies := sendToNextAndPresentHandle(t, mesh, true); len(bodies) == 0 || bodies[0] != "first" {
			t.Errorf("the recipient has %q, expected the first message first", bodies)
		}
	})
}

// This is an expected failure: before the epoch, neither the Sender nor the relay can know that the two handles name one account.
func TestSenderReordersTheNextAndThePresentHandle(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		if bodies := sendToNextAndPresentHandle(t, mesh, false); len(bodies) != 2 || bodies[0] != "second" {
			t.Errorf("the recipient has %q, expected the second message first; remove the known issue", bodies)
		}
	})
}
