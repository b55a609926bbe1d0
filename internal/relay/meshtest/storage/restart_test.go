package storage

// Invariant: the messages that wait for a relay arrive soon after it is ready again.

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestWaitingMessageArrivesWithinASecondOfReadiness(t *testing.T) {
	relaytest.RunTable(t, map[string]time.Duration{"short": 2 * time.Second, "medium": 7 * time.Second, "long": 25 * time.Second},
		func(t *testing.T, mesh *relaytest.Mesh, downtime time.Duration) {
			relays, users := mesh.Start(5)
			home := relays[4]
			users[0].Deliver(users[4], "first")
			time.Sleep(5 * time.Second) // the peer list is saved
			home.Kill()
			saved := users[0].Send(users[4], "waiting")
			time.Sleep(downtime)
			home.Data.SetWriteLatency(300 * time.Millisecond) // the ring and the links are ready before the log is
			home.Start()
			home.WaitUntilReady()
			home.Data.SetWriteLatency(time.Millisecond)
			readyAt := time.Now()
			users[0].WaitForState(saved.ID, client.StateDelivered)
			if delay := time.Since(readyAt); delay > time.Second {
				t.Errorf("the message arrived %v after the relay was ready, expected at most 1s", delay)
			}
		})
}
