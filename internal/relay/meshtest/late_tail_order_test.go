package meshtest

// Invariant: a late tail undoes nothing that followed it. It revives no revoked token, lifted suspension or former home, deletes no
// successor of an account, and its acknowledgements cover only the messages that they covered when they were made.

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// stopReplica stops the primary or the secondary of home once it has every record.
func stopReplica(home *relaytest.Relay, isPrimary bool) *relaytest.Relay {
	home.WaitForReplicas(2)
	time.Sleep(5 * time.Second)
	replicas := home.GetStatus().Replicas
	endpoint := replicas[slices.IndexFunc(replicas, func(replica client.Replica) bool { return replica.Primary == isPrimary })].Endpoint
	relays := home.ListReplicas()
	stopped := relays[slices.IndexFunc(relays, func(relay *relaytest.Relay) bool { return relay.GetEndpoint() == endpoint })]
	stopped.Stop()
	return stopped
}

// findRunningUser returns the last of users whose first relay is running and is not home.
func findRunningUser(mesh *relaytest.Mesh, users []*relaytest.Account, home *relaytest.Relay) *relaytest.Account {
	running := mesh.ListRunningRelays(home)
	return users[slices.Index(mesh.Relays, running[len(running)-1])]
}

func TestLaggingTailRevivesNoRevokedTokenOfAnImportedAccount(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"secondary": false, "former primary": true}, func(t *testing.T, mesh *relaytest.Mesh, isPrimary bool) {
		relays, users := mesh.Start(8)
		home, owner := relays[1], users[1]
		moveAwayAndBack(owner, relays[2])
		loss := prepareLogLoss(mesh, home)
		revoked := owner.WithToken(relaytest.Must(owner.API().CreateDevice(t.Context(), client.NewDevice{Name: "revoked"})).Token)
		findRunningUser(mesh, users, home).Deliver(owner, "only in the tail")
		lagging := stopReplica(home, isPrimary)
		relaytest.Check(owner.API().RevokeDevice(t.Context(), relaytest.GetTokenID(revoked.Token)))
		loss.keys = home.Keys.BackUp()
		loss.acceptLoss()
		relaytest.ExpectRefusal(relaytest.GetError(revoked.ReadEvents("")), client.CodeUnauthorized)
		loss.returnTail([]*relaytest.Relay{lagging})
		relaytest.ExpectRefusal(relaytest.GetError(revoked.ReadEvents("")), client.CodeUnauthorized)
	})
}

func TestLateTailRestoresNoLiftedSuspensionOfAnImportedAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(7)
		home, owner := relays[1], users[1]
		setSuspended := func(isSuspended bool) {
			relaytest.Must(home.Admin.UpdateRestriction(t.Context(), owner.Handle, client.RestrictionUpdate{Suspended: &isSuspended}))
		}
		moveAwayAndBack(owner, relays[2])
		loss := prepareLogLoss(mesh, home)
		setSuspended(true)
		replicas := loss.acceptLoss()
		owner.ReissueToken()
		setSuspended(true)
		setSuspended(false)
		loss.returnTail(replicas)
		owner.Deliver(users[0], "after the tail")
	})
}

func TestLaggingDeletionKeepsAnImportedSuccessor(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(8)
		home := relays[1]
		loss := prepareLogLoss(mesh, home)
		relaytest.Check(home.Admin.DeleteAccount(t.Context(), "user1"))
		lagging := stopReplica(home, false)
		successor := mesh.FindNonReplica(home).CreateAccount("user1")
		mesh.PublishEpoch(mesh.ListRunningRelays()...)
		successor.Move(home)
		loss.keys = home.Keys.BackUp()
		loss.acceptLoss()
		successor = successor.WithToken(relaytest.Must(home.Admin.CreateToken(t.Context(), "user1")).Token)
		loss.returnTail([]*relaytest.Relay{lagging})
		home.Restart()
		relaytest.Retry(func() error { return relaytest.GetError(successor.ReadEvents("")) })
	})
}

func TestLateAcknowledgementCoversNoMessageSinceTheLoss(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"created": false, "imported": true}, func(t *testing.T, mesh *relaytest.Mesh, isImported bool) {
		relays, users := mesh.Start(7)
		home, owner := relays[1], users[1]
		if isImported {
			owner = users[3]
			owner.Move(home)
		}
		loss := prepareLogLoss(mesh, home)
		moveAwayAndBack(owner, relays[2]) // so that the lost cursors exceed those after the loss
		second := owner.WithToken(relaytest.Must(owner.API().CreateDevice(t.Context(), client.NewDevice{Name: "second"})).Token)
		users[0].Deliver(owner, "read")
		owner.AcknowledgeEvents()
		second.AcknowledgeEvents()
		users[0].Deliver(owner, "unread")
		replicas := loss.acceptLoss()
		owner.ReissueToken()
		findRunningUser(mesh, users, home).Deliver(owner, "new")
		loss.returnTail(replicas)

		owner.ExpectBodies("new", "unread")
		owner.WithToken(relaytest.Must(home.Admin.CreateToken(t.Context(), owner.ID)).Token).ExpectBodies("new", "unread")
		owner.AcknowledgeEvents()
		second.ReissueToken()
		second.ExpectBodies("new", "unread")
	})
}

func TestLateTailFollowsAnAccountThatHasMovedSinceTheLoss(t *testing.T) {
	relaytest.RunTable(t, map[string]func(*relaytest.Account, *relaytest.Relay){
		"no lost move": func(*relaytest.Account, *relaytest.Relay) {}, "lost moves": moveAwayAndBack, "lost cancellation": exportAndCancel,
	}, func(t *testing.T, mesh *relaytest.Mesh, loseMoves func(*relaytest.Account, *relaytest.Relay)) {
		relays, users := mesh.Start(7)
		home, owner := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		loseMoves(owner, relays[2])
		users[0].Deliver(owner, "only in the tail")
		replicas := loss.acceptLoss()
		owner.ReissueToken()
		running := mesh.ListRunningRelays(home)
		owner.Move(running[len(running)-1])
		loss.returnTail(replicas)

		expected := []string{"only in the tail"}
		owner.WaitForBodies(expected...)
		for _, sender := range slices.Delete(slices.Clone(users), 1, 2) {
			sender.Deliver(owner, sender.Handle)
			expected = append(expected, sender.Handle)
		}
		owner.ExpectBodies(expected...)
		if refusal := relaytest.GetRefusal(relaytest.GetError(owner.At(home).ReadEvents(""))); refusal.Status != http.StatusForbidden {
			t.Errorf("the former home answers %+v, expected 403", refusal)
		}
	})
}
