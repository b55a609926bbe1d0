package meshtest

// Invariant: the refusals of a few accounts delay no other account of a Sender.

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestRefusedAccountsLeaveSpaceInTheWindowOfASharedSender(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		limited := []*relaytest.Account{users[1], relays[1].CreateAccount("limited1"), relays[1].CreateAccount("limited2")}
		other := relays[1].CreateAccount("other")
		mesh.PublishEpoch()
		sender := users[1].API().NewSender()
		defer sender.Close()
		enqueueLine := func(account *relaytest.Account, body string) (*client.PendingMessage, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return sender.Enqueue(ctx, buildLine(account, users[2], body))
		}
		for index, account := range limited {
			relaytest.Must(relays[1].RunCommand("account", "restrict", account.ID, "--messages-per-hour", "1"))
			for number := range 1 + 4096>>index {
				relaytest.Must(enqueueLine(account, fmt.Sprint(number)))
			}
			if _, err := enqueueLine(account, "beyond its share"); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("a further Enqueue of %s ends with %v, expected a timeout", account, err)
			}
		}
		relaytest.FinishWithin(time.Second, func() { relaytest.Must(relaytest.Must(enqueueLine(other, "not limited")).Wait(t.Context())) })
	})
}
