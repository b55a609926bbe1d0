package meshtest

// Invariant: a late tail that moves an account, or precedes its move, loses no message and mixes no owners.

import (
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// prepareLostReturn takes the backup between the moves. Its log has a pair from the account's first stay, but has purged that mailbox.
func prepareLostReturn(mesh *relaytest.Mesh) (*relaytest.Account, logLoss) {
	relays, users := mesh.Start(8)
	home, owner := relays[1], users[1]
	users[0].Deliver(owner, "first stay")
	home.WaitForReplicas(2)
	owner.Move(mesh.FindNonReplica(home))
	users[0].Deliver(owner, "second stay")
	loss := prepareLogLoss(mesh, home)
	owner.Move(home)
	return owner, loss
}

func TestLateImportRestoresAMessageOfAnEarlierStay(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"old keys": false, "current keys": true}, func(t *testing.T, mesh *relaytest.Mesh, hasCurrentKeys bool) {
		owner, loss := prepareLostReturn(mesh)
		home := owner.Home
		if hasCurrentKeys {
			loss.keys = home.Keys.BackUp()
		}
		if loss.returnTail(loss.acceptLoss()); !hasCurrentKeys {
			relaytest.Must(home.RunCommand("quarantine", "apply", owner.ID))
		}
		owner.WithToken(relaytest.Must(home.Admin.CreateUnrestrictedToken(t.Context(), owner.ID)).Token).WaitForBodies("first stay", "second stay")
	})
}

// The repeated import has the message's pair, and the owner acknowledges the message before the tail returns.
func TestLateImportRepeatsNoMessageOfARepeatedImport(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		loss := prepareLogLoss(mesh, home)
		owner := users[slices.Index(relays, mesh.FindNonReplica(home))]
		users[0].Deliver(owner, "acknowledged")
		export := owner.Export(home)
		owner.Import(home, export)
		replicas := loss.acceptLoss()
		owner.Import(home, export)
		owner.ReissueToken()
		owner.ExpectBodies("acknowledged")
		owner.AcknowledgeEvents()
		loss.returnTail(replicas)
		owner.WithToken(relaytest.Must(home.Admin.CreateUnrestrictedToken(t.Context(), owner.ID)).Token).ExpectBodies()
	})
}

func TestLateImportRestoresAMessageOfAnEarlierStayAfterARotation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		owner, loss := prepareLostReturn(mesh)
		loss.keys = owner.Home.Keys.BackUp()
		replicas := loss.acceptLoss()
		owner.RotateKey()
		mesh.PublishEpoch()
		loss.returnTail(replicas)
		owner.WithToken(relaytest.Must(owner.Home.Admin.CreateUnrestrictedToken(t.Context(), owner.ID)).Token).ExpectBodies("first stay", "second stay")
	})
}

func TestAccountMovesOnlyWithItsListedKeyAfterALoss(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"tail first": true, "rotation first": false}, func(_ *testing.T, mesh *relaytest.Mesh, isTailFirst bool) {
		relays, users := mesh.Start(8)
		home, owner := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		owner.RotateKey()
		mesh.PublishEpoch()
		users[0].Deliver(owner, "in the tail")
		replicas := loss.acceptLoss()
		owner.ReissueToken()
		destination := findRunningUser(mesh, users, home).Home
		relaytest.ExpectRefusal(relaytest.GetError(owner.TryExport(client.Move{To: destination.GetID()})), client.CodeConflict)
		if isTailFirst {
			loss.returnTail(replicas)
		} else {
			owner.RotateKey()
			mesh.PublishEpoch()
		}
		if owner.Move(destination); !isTailFirst {
			loss.returnTail(replicas)
		}
		owner.WaitForBodies("in the tail")
	})
}

func TestLostImportOverAnotherCreationsExportIsServed(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"empty export": false, "export with a message": true}, func(t *testing.T, mesh *relaytest.Mesh, hasMessage bool) {
		relays, users := mesh.Start(8)
		home, former := relays[1], users[1]
		home.WaitForReplicas(2)
		other := mesh.FindNonReplica(home)
		var quarantined []client.QuarantinedAccount
		if hasMessage {
			users[0].Deliver(former, "for the former owner")
			quarantined = append(quarantined, client.QuarantinedAccount{Account: former.Handle, Withheld: 1})
		}
		former.Import(other, former.Export(other))
		former.Delete()
		created := other.CreateAccount(former.Handle)
		mesh.PublishEpoch()
		users[0].Deliver(created, "for the next owner")
		loss := prepareLogLoss(mesh, home)
		created.Move(home)
		loss.keys = home.Keys.BackUp()
		loss.returnTail(loss.acceptLoss())
		created.ReissueToken()
		users[0].Deliver(created, "since the loss")
		for range 2 {
			created.ExpectBodies("for the next owner", "since the loss")
			expectQuarantine(t.Context(), home, quarantined...)
			expectStatusText(home, "accounts that have left", false)
			if hasToken(home, former) {
				t.Error("the imported creation has the former owner's token, expected only its own")
			}
			home.Restart()
			home.WaitUntilReady()
		}
	})
}

// The first loss gives the message a merged stamp, which must not outlast the purge of its mailbox.
func TestLateImportRestoresAMessageThatSurvivedAnEarlierLoss(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(12)
		home, owner := relays[1], users[1]
		users[0].Deliver(owner, "in the first backup")
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(owner, "in the first tail")
		first := loss.acceptLoss()
		owner.ReissueToken()
		home.WaitForReplicas(2)
		owner.Move(mesh.FindNonReplica(home))
		loss.returnTail(first)
		loss = prepareLogLoss(mesh, home)
		owner.Move(home)
		loss.keys = home.Keys.BackUp()
		loss.returnTail(loss.acceptLoss())
		owner.WithToken(relaytest.Must(home.Admin.CreateUnrestrictedToken(t.Context(), owner.ID)).Token).ExpectBodies("in the first backup", "in the first tail")
	})
}
