package meshtest

import (
	"context"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// replaceAccount deletes account and creates it again, as for the next owner of its handle.
func replaceAccount(ctx context.Context, mesh *relaytest.Mesh, account *relaytest.Account) *relaytest.Account {
	relaytest.Retry(func() error { return account.Home.Admin.DeleteAccount(ctx, account.Handle) })
	created := account.Home.CreateAccount(account.Handle)
	mesh.PublishEpoch()
	return created
}

func TestLostRecreationMixesNoMailboxes(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"old keys": false, "current keys": true}, func(t *testing.T, mesh *relaytest.Mesh, hasCurrentKeys bool) {
		relays, users := mesh.Start(8)
		home, deleted, sender := relays[1], users[1], users[0]
		sender.Deliver(deleted, "deleted, in the backup")
		loss := prepareLogLoss(mesh, home)
		sender.Deliver(deleted, "deleted, in the tail")
		home.Restart() // so the deletion has another generation than that message
		created := replaceAccount(t.Context(), mesh, deleted)
		sender.Deliver(created, "for the new account")
		if hasCurrentKeys {
			loss.keys = home.Keys.BackUp()
		}
		replicas := loss.acceptLoss()
		replacements := deleted.ReissueToken()
		loss.returnTail(replicas)
		expectVoidToken(deleted) // it was issued for the deleted account's mailbox

		if hasCurrentKeys {
			created.Token = replacements[relaytest.GetTokenID(created.Token)]
		} else {
			relaytest.Must(home.RunCommand("quarantine", "apply", created.Handle))
		}
		created.ReissueToken()
		sender.Deliver(created, "since the merge")
		for range 2 {
			created.ExpectBodies("for the new account", "since the merge")
			home.Restart()
			time.Sleep(time.Minute)
		}
	})
}

func TestLateMessageOfADeletedAccountStaysOutOfItsNextCreation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		loss := prepareLogLoss(mesh, relays[1])
		users[0].Deliver(users[1], "deleted")
		replicas := loss.acceptLoss()
		created := replaceAccount(t.Context(), mesh, users[1])
		created.Deliver(created, "kept")
		relays[1].Restart()
		loss.returnTail(replicas)
		created.ExpectBodies("kept")
	})
}

// The backup has revived a deleted account, and the operator deletes it again.
func TestRepeatedDeletionKeepsTheMessagesOfALostCreation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(users[1], "deleted")
		home.Restart() // so the lost deletion has another generation than that message
		created := replaceAccount(t.Context(), mesh, users[1])
		users[0].Deliver(created, "kept")
		replicas := loss.acceptLoss()
		relaytest.Retry(func() error { return home.Admin.DeleteAccount(t.Context(), created.Handle) })
		loss.returnTail(replicas)
		expectQuarantine(t.Context(), home, client.QuarantinedAccount{Account: created.Handle, Keys: true})
		relaytest.Must(home.RunCommand("quarantine", "apply", created.Handle))
		created.ReissueToken()
		created.WaitForBodies("kept")
	})
}

func TestLostRecreationKeepsTheMessagesSinceEachOfTwoLosses(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(10)
		home := relays[1]
		users[0].Deliver(users[1], "deleted")
		loss := prepareLogLoss(mesh, home)
		created := replaceAccount(t.Context(), mesh, users[1])
		loss.keys = home.Keys.BackUp()
		first := loss.acceptLoss()
		findRunningUser(mesh, users, home).Deliver(created, "between")
		loss = prepareLogLoss(mesh, home)
		findRunningUser(mesh, users, home).Deliver(created, "in the second tail")
		second := loss.acceptLoss()
		findRunningUser(mesh, users, home).Deliver(created, "after")
		loss.returnTail(first)
		created.ReissueToken()
		created.ExpectBodies("between", "after")
		loss.returnTail(second)
		created.ExpectBodies("between", "after", "in the second tail")
	})
}

func TestTwoLostDeletionsKeepLateMessagesOutOfTheFirstCreation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, first := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		first.RotateKey() // so the tail has the first lineage, as it does after a checkpoint
		second := replaceAccount(t.Context(), mesh, first)
		users[0].Deliver(second, "for the second account")
		home.Restart() // so the deletion has another generation than that message
		relaytest.Retry(func() error { return home.Admin.DeleteAccount(t.Context(), second.Handle) })
		replicas := loss.acceptLoss()
		first.ReissueToken()
		loss.returnTail(replicas)
		first.ExpectBodies()
	})
}
