package meshtest

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// This is an expected failure: the quarantine offers a lost import of a creation that was deleted after the loss, without a warning.
func TestApplyServesADeletedCreationBesideItsSuccessor(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"one loss": false, "two losses": true}, func(t *testing.T, mesh *relaytest.Mesh, hasSecondLoss bool) {
		relays, users := mesh.Start(12)
		home, former, ctx := relays[1], users[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(former, "for the former owner")
		former.Move(mesh.FindNonReplica(home))
		former.Move(home)
		tails := [][]*relaytest.Relay{loss.acceptLoss()}
		if hasSecondLoss {
			loss = prepareLogLoss(mesh, home)
			former.ReissueToken()
			tails = append(tails, loss.acceptLoss())
		}
		relaytest.Retry(func() error { return home.Admin.DeleteAccount(ctx, former.Handle) })
		created := findRunningUser(mesh, users, home).Home.CreateAccount(former.Handle)
		mesh.PublishEpoch()
		for _, replicas := range tails {
			loss.returnTail(replicas)
		}
		users[0].Deliver(created, "for the next owner")
		// If the list has a warning or the command refuses, remove the known issue.
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: former.Handle, Keys: true})
		relaytest.Must(home.RunCommand("quarantine", "apply", former.ID))
		former.WithToken(relaytest.Must(home.Admin.CreateUnrestrictedToken(ctx, former.ID)).Token).WaitForBodies("for the former owner")
		created.ExpectBodies("for the next owner")
	})
}
