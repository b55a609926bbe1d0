package storage

// Invariant: a socket's client gets a cursor for every filtered event, and promptly if the event holds another account's quota.

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestSocketDelaysOnlyTheCheckpointOfItsOwnSends(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		socket := relaytest.Must(users[0].API().OpenSocket(t.Context(), client.SocketOptions{Types: []client.EventType{client.EventFailed}}))
		defer socket.Close()
		expectCheckpoint := func(description string, minDelay, maxDelay time.Duration) {
			t.Helper()
			start, event := time.Now(), client.SocketEvent{}
			relaytest.Check(socket.Receive(&event))
			if delay := time.Since(start); event.Type != client.EventCheckpoint || delay < minDelay || delay > maxDelay {
				t.Fatalf("%s: got %q after %v, expected a checkpoint after %v to %v", description, event.Type, delay, minDelay, maxDelay)
			}
			if page := relaytest.Must(users[0].ReadEvents(event.Cursor)); len(page.Events) > 0 {
				t.Fatalf("%s: %d events follow the checkpoint, expected none", description, len(page.Events))
			}
		}
		users[0].Deliver(users[1], "own")
		expectCheckpoint("after a send", 20*time.Second, 25*time.Second)
		users[0].Deliver(users[1], "own")
		time.Sleep(3 * time.Second)
		users[1].Deliver(users[0], "reply")
		expectCheckpoint("after a send and a filtered message", 0, time.Second)
	})
}
