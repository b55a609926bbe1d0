package meshtest

// Invariant: two copies of an account never replace or strand each other. The operator can always choose the one that continues.

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// startWithTwoLineages creates user1 again on relay 2 while relay 1, which has a message for it, is down. Relay 1 then returns.
func startWithTwoLineages(mesh *relaytest.Mesh) (users []*relaytest.Account, former, current *relaytest.Account) {
	relays, users := mesh.Start(4)
	users[0].Deliver(users[1], "unread")
	relays[1].Stop()
	current = relaytest.RecreateAccount(mesh, users[1], relays[2])
	relays[1].Start()
	relays[1].WaitForEpoch(2)
	return users, users[1], current
}

func TestExportOfAnEarlierLineageIsRefusedAndCanBeCancelled(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		users, former, current := startWithTwoLineages(mesh)
		blocked := users[3]
		former.ExpectBodies("unread")
		relaytest.Check(current.API().SetBlocked(t.Context(), blocked.Handle, true))
		current.AcknowledgeEvents() // an account without events is not replaced either
		relaytest.ExpectRefusal(current.Home.TryImport(former.Export(current.Home)), client.CodeConflict)
		users[0].Deliver(current, "private")
		current.ExpectBodies("private")
		relaytest.ExpectRefusal(relaytest.GetError(former.At(current.Home).ReadEvents("")), client.CodeUnauthorized)
		if status := blocked.WaitForState(blocked.Send(current, "blocked").ID, client.StateFailed); status.Reason != "blocked" {
			t.Errorf("the status is %+v, expected the block to hold", status)
		}

		time.Sleep(3 * time.Second)
		former.ForceRedirect(former.Home, former.Home)
		former.ExpectBodies("unread")
	})
}

func TestOutdatedHomeDoesNotPreventACancellation(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		account := exportBesideOutdatedHome(mesh)
		relaytest.Retry(func() error { return relaytest.GetError(account.Home.RunCommand("trace", account.Handle)) })
		account.Import(account.Home, relaytest.Must(account.TryExport(client.Move{To: account.Home.GetID(), Redirect: true, Force: true})))
		account.ReissueToken()
		account.WaitForBodiesWithin(30*time.Second, "confirmed")
	})
}

func TestRotatedKeyReclaimsASupersededAccount(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		account, home := users[1], relays[2]
		account.Import(home, account.Export(home))
		users[0].Deliver(account, "before")
		home.Stop()
		account.At(relays[1]).ForceRedirect(relays[1], relays[1])
		home.Restart()
		relaytest.WaitForForeignClaim(home)
		account.RotateKey()
		time.Sleep(5 * time.Second)
		mesh.PublishEpoch()
		account.ReissueToken()
		users[0].Deliver(account, "after")
		account.ExpectBodies("before", "after")
	})
}

func TestSupersededHomeRedirectsClientsAndHandsOverItsMessagesAtTheDiscard(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(7)
		account, first, second := users[0], relays[1], relays[2]
		users[4].Deliver(account, "exported")
		account.Import(first, account.Export(first))
		users[4].Deliver(account, "stranded")
		relays[6].Stop()
		account.Save(client.Message{To: "user6", Body: "pending", IdempotencyKey: "key"})
		atFirst := account.At(first)
		first.Kill()
		supersedeHome(account, relays[0], first, second, users[4], 0)
		expectMovedTo(atFirst, second)
		time.Sleep(2 * time.Second)
		first.Restart()
		expectMovedTo(atFirst, second)

		users[1].Deliver(account, "neighbour")
		relaytest.Must(first.RunCommand("account", "discard", account.Handle))
		account.WaitForBodies("exported", "probe", "neighbour", "stranded")
		events := account.ListEvents(client.EventMessage, client.EventDataLoss)
		if !slices.ContainsFunc(events[:len(events)-1], func(event client.Event) bool { return event.Type == client.EventDataLoss }) || events[len(events)-1].Body != "stranded" {
			t.Errorf("the events are %+v, expected data_loss before the stranded message", events)
		}
		if notices := account.ListEvents(client.EventFailed); len(notices) != 1 {
			t.Errorf("the notices are %+v, expected one for the pending send", notices)
		}
		relaytest.WaitWithin(30*time.Second, "the former home has handed over everything", func() bool { return first.GetStatus().ResidualAccounts == 0 })
	})
}

func TestAccountRecreatedOnAFormerHomeShowsNoUncommittedEvent(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		sender, home := users[1], relays[3]
		users[2].Import(home, users[2].Export(home))
		relaytest.Must(home.RunCommand("account", "delete", "user2", "--yes"))
		home.Restart()
		recipient := relaytest.RecreateAccount(mesh, users[2], home)
		sender.Deliver(recipient, "probe")
		time.Sleep(5 * time.Second)
		for _, peer := range mesh.ListRunningRelays(home) {
			mesh.Block(home, peer)
		}
		sender.Save(client.Message{To: recipient.Handle, Body: "payment"})
		time.Sleep(2 * time.Second)
		recipient.ExpectBodies("probe")
		cursor := recipient.ListEvents(client.EventMessage)[0].Cursor
		home.Kill()
		home.Data.Wipe()
		mesh.Heal()
		home.Restart()
		recipient.WaitForBodies("probe", "payment")
		if later := relaytest.Must(recipient.ReadEvents(cursor)).Events; len(later) != 1 {
			t.Errorf("the events after the probe are %+v, expected the payment", later)
		}
	})
}
