package meshtest

// Invariant: the refusals of one account delay no other account of a Sender. It does not hold yet.

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// This is an expected failure: the window of a Sender has no share for an account, and refused messages stay in it for 4 minutes.
func TestRefusedAccountFillsTheWindowOfASharedSender(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		other := relays[1].CreateAccount("other")
		mesh.PublishEpoch()
		relaytest.Must(relays[1].RunCommand("account", "restrict", users[1].ID, "--messages-per-hour", "1"))
		sender := users[1].API().NewSender()
		defer sender.Close()
		enqueueAll(t, sender, slices.Repeat([]string{users[2].ID}, 1+4096)...)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := sender.Enqueue(ctx, buildLine(other, users[2], "not limited")); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the other account's Enqueue ends with %v, expected a timeout; remove the known issue", err)
		}
	})
}
