package meshtest

// Known issues: after an accepted loss, a relay cannot always tell which owner or home is the latest.

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// This is an expected failure: if the keys directory is as old as the log and no epoch lists the new key, only the missing records show that the account has another owner.
func TestLostRecreationWithOldKeysShowsTheFormerOwnersMessages(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		users[0].Deliver(users[1], "for the former owner")
		loss := prepareLogLoss(mesh, home)
		users[1].Delete()
		created := home.CreateAccount(users[1].Handle)
		loss.acceptLoss()
		created.Token = relaytest.Must(home.Admin.CreateUnrestrictedToken(t.Context(), created.ID)).Token
		if bodies := created.ListBodies(); !slices.Equal(bodies, []string{"for the former owner"}) {
			t.Errorf("the new owner reads %q, expected the former owner's message; remove the known issue", bodies)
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
		expectStatusText(home, "accounts that have left", true)
		owner.Move(home) // the workaround
		owner.WaitForBodies("in the tail")
	})
}
