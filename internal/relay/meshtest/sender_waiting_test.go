package meshtest

// Invariant: a message to a handle that a Sender's lookup could not resolve does not overtake one that has no line on the connection.

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

type writeFaults struct{ dropsFrames, delaysFrames, delaysPosts atomic.Bool }

// faultyWriteConnection applies faults to POST requests and WebSocket frames.
type faultyWriteConnection struct {
	net.Conn
	faults *writeFaults
}

func (c faultyWriteConnection) Write(buffer []byte) (int, error) {
	isPost := bytes.HasPrefix(buffer, []byte("POST "))
	isFrame := !isPost && !bytes.HasPrefix(buffer, []byte("GET "))
	if isFrame && c.faults.dropsFrames.Load() {
		return len(buffer), nil
	}
	for isPost && c.faults.delaysPosts.Load() || isFrame && c.faults.delaysFrames.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return c.Conn.Write(buffer)
}

func newFaultySender(t *testing.T, device *relaytest.Device, account *relaytest.Account, faults *writeFaults) *client.Sender {
	relay := relaytest.Must(client.New(account.Home.GetURL(), client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := device.Dial(ctx, network, address)
		return faultyWriteConnection{connection, faults}, err
	}}))
	sender := relay.Account(account.ID, account.Token).NewSender()
	t.Cleanup(func() {
		sender.Close()
		relay.Close()
	})
	return sender
}

// delayMessage enqueues delayed, which loses its line and is overtaken by one to otherID. So it waits for a check, whose POST
// is delayed until the caller clears faults.delaysPosts.
func delayMessage(t *testing.T, device *relaytest.Device, sender *client.Sender, faults *writeFaults, delayed client.Message, otherID string) *client.PendingMessage {
	faults.dropsFrames.Store(true)
	faults.delaysPosts.Store(true)
	pending := relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: delayed}))
	enqueueAll(t, sender, otherID)
	time.Sleep(500 * time.Millisecond)
	faults.dropsFrames.Store(false)
	device.ResetConnections()
	time.Sleep(2 * time.Second)
	return pending
}

func announceRenames(mesh *relaytest.Mesh, receiver *relaytest.Relay, leadTime string) {
	mesh.ImportGraph()
	mesh.SignEpoch("--activate-in", leadTime)
	mesh.UploadEpoch(receiver)
	time.Sleep(5 * time.Second)
}

func TestWaitingMessageUsesAPinThatFollowedItsLine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		var faults writeFaults
		device := mesh.AddDevice()
		sender := newFaultySender(t, device, users[0], &faults)
		relaytest.Must(enqueueAll(t, sender, "user3")[0].Wait(t.Context()))
		relays[0].Pause()
		first := enqueueAll(t, sender, "user1")[0]
		time.Sleep(100 * time.Millisecond)
		faults.dropsFrames.Store(true)
		second := relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "user1", Body: "second"}}))
		time.Sleep(100 * time.Millisecond)
		relays[0].Resume()
		relaytest.Must(first.Wait(t.Context()))
		users[1].Rename("renamed")
		announceRenames(mesh, relays[0], "10m")
		enqueueAll(t, sender, users[2].ID) // which starts a lookup
		time.Sleep(time.Second)
		faults.dropsFrames.Store(false)
		device.ResetConnections()
		relaytest.Must(second.Wait(t.Context()))
		users[1].WithHandle(users[1].ID).WaitForBodies("0", "second")
	})
}

// Another account of the Sender has written to the handle, in the previous lookup.
func TestCheckedHandleDoesNotOvertakeAMessageToItsNextAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		other := relays[0].CreateAccount("other")
		mesh.PublishEpoch()
		var faults writeFaults
		device, recipient := mesh.AddDevice(), users[1]
		sender := newFaultySender(t, device, users[0], &faults)
		relaytest.Must(enqueueAll(t, sender, users[3].ID)[0].Wait(t.Context()))
		first := delayMessage(t, device, sender, &faults, client.Message{Recipients: []string{recipient.ID, "user2"}, Body: "first"}, users[3].ID)
		relaytest.Must(relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{From: other.ID, Token: other.Token, Message: client.Message{To: "user4", Body: "earlier"}})).Wait(t.Context()))

		users[4].Rename("former")
		recipient.Rename("user4")
		announceRenames(mesh, relays[0], "10s")
		second := relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "user4", Body: "second"}}))
		relaytest.ExpectRefusal(relaytest.GetError(second.Wait(t.Context())), client.CodeNotReady)
		time.Sleep(10 * time.Second)
		faults.delaysPosts.Store(false)
		relaytest.Must(first.Wait(t.Context()))
		recipient.WaitForBodies("first")
	})
}

func TestUnresolvedHandleDoesNotOvertakeAWaitingMessage(t *testing.T) {
	type testCase struct {
		nextHandle   string
		expectedCode client.Code
	}
	relaytest.RunTable(t, map[string]testCase{
		"no account has the handle": {"next", client.CodeUnknownRecipient},
		"another account has it":    {"user4", client.CodeNotReady},
	}, func(t *testing.T, mesh *relaytest.Mesh, current testCase) {
		relays, users := mesh.Start(5)
		var faults writeFaults
		device, recipient := mesh.AddDevice(), users[1]
		sender := newFaultySender(t, device, users[0], &faults)
		relaytest.Must(enqueueAll(t, sender, users[3].ID)[0].Wait(t.Context()))
		users[4].Rename("former")
		recipient.Rename(current.nextHandle)
		announceRenames(mesh, relays[0], "10s")

		first := delayMessage(t, device, sender, &faults, client.Message{Recipients: []string{recipient.ID, "user2"}, Body: "first"}, users[3].ID)

		faults.delaysFrames.Store(current.expectedCode == client.CodeUnknownRecipient)
		second := relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: current.nextHandle, Body: "second"}}))
		time.Sleep(4 * time.Second)
		relaytest.Must(users[0].API().GetClient().GetAddress(t.Context(), "former")) // the epoch is active
		faults.delaysFrames.Store(false)
		time.Sleep(20 * time.Second)
		faults.delaysPosts.Store(false)
		relaytest.Must(first.Wait(t.Context()))
		if time.Sleep(time.Minute); !slices.Equal(recipient.ListBodies(), []string{"first"}) {
			t.Fatalf("the recipient has %q, expected only the first message", recipient.ListBodies())
		}
		relaytest.ExpectRefusal(relaytest.GetError(second.Wait(t.Context())), current.expectedCode)
	})
}
