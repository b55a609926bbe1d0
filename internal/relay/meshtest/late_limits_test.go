package meshtest

// Known issues: after an accepted loss, a relay cannot always tell which owner or which choice is the latest.

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// This is an expected failure: a policy record has all fields, and does not say when its restriction was set.
func TestQuarantinedPreferenceLiftsALaterSuspension(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, owner, ctx := relays[1], users[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		owner.SetStrangerQuota(3)
		replicas := loss.acceptLoss()
		relaytest.Must(home.Admin.UpdateRestriction(ctx, owner.Handle, client.RestrictionUpdate{Suspended: new(true)}))
		loss.returnTail(replicas)
		relaytest.Must(home.RunCommand("quarantine", "apply", owner.Handle))
		if relaytest.Must(home.Admin.GetRestriction(ctx, owner.Handle)).Suspended {
			t.Error("the account is still suspended; remove the known issue")
		}
	})
}

// This is an expected failure: only the missing records show that the account has another owner.
func TestLostRecreationShowsTheFormerOwnersMessages(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		users[0].Deliver(users[1], "for the former owner")
		loss := prepareLogLoss(mesh, home)
		created := replaceAccount(t.Context(), mesh, users[1])
		loss.keys = home.Keys.BackUp()
		loss.acceptLoss()
		created.ReissueToken()
		if bodies := created.ListBodies(); !slices.Equal(bodies, []string{"for the former owner"}) {
			t.Errorf("the new owner reads %q, expected the former owner's message; remove the known issue", bodies)
		}
	})
}

// This is an expected failure: no record separates the lost creation from the later one.
func TestLateCreationJoinsTheNextOwnersMailbox(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		loss := prepareLogLoss(mesh, home)
		lost := home.CreateAccount("newcomer")
		mesh.PublishEpoch()
		users[0].Deliver(lost, "for the former owner")
		replicas := loss.acceptLoss()
		created := home.CreateAccount(lost.Handle)
		mesh.PublishEpoch()
		loss.returnTail(replicas)
		if bodies := created.ListBodies(); !slices.Equal(bodies, []string{"for the former owner"}) {
			t.Errorf("the new owner reads %q, expected the former owner's message; remove the known issue", bodies)
		}
	})
}

// This is an expected failure: an event of the history does not say which creation it belongs to.
func TestLateRecreationDeletesTheHistorySinceTheLoss(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, ctx := relays[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		created := replaceAccount(ctx, mesh, users[1])
		loss.keys = home.Keys.BackUp()
		replicas := loss.acceptLoss()
		created.ReissueToken()
		keepHistory(created)
		findRunningUser(mesh, users, home).Deliver(created, "since the loss")
		created.AcknowledgeEvents()
		expectHistory(ctx, created, []string{"since the loss"})
		loss.returnTail(replicas)
		replaceRevokedToken(created)
		if history := listHistory(ctx, created); len(history) > 0 {
			t.Errorf("the history is %q, expected its deletion; remove the known issue", history)
		}
	})
}

// This is an expected failure: the rotation ends the former home's authority, which a transfer needs.
func TestLateMessageMissesAMovedAccountWithARotatedKey(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, owner := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(owner, "in the tail")
		replicas := loss.acceptLoss()
		owner.ReissueToken()
		owner.Move(findRunningUser(mesh, users, home).Home)
		owner.RotateKey()
		mesh.PublishEpoch()
		loss.returnTail(replicas)
		time.Sleep(5 * time.Minute)
		if bodies := owner.ListBodies(); len(bodies) > 0 {
			t.Errorf("the account has %q, expected no late message; remove the known issue", bodies)
		}
	})
}
