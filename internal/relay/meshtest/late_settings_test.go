package meshtest

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestCompactedTailKeepsUnblockingsAndResets(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8, "delivery.compaction_slack_bytes=65536", "replica.max_segment_bytes=1048576")
		ctx, home, owner := t.Context(), relays[1], users[1]
		relaytest.Check(owner.API().SetBlocked(ctx, "user6", true))
		relaytest.Must(home.Admin.UpdateRestriction(ctx, owner.Handle, client.RestrictionUpdate{Suspended: new(true)}))
		loss := prepareLogLoss(mesh, home)
		relaytest.Check(owner.API().SetBlocked(ctx, "user6", false))
		relaytest.Check(owner.API().SetBlocked(ctx, "user5", true))
		relaytest.Must(home.Admin.UpdateRestriction(ctx, owner.Handle, client.RestrictionUpdate{Suspended: new(false)}))
		for index := range 400 {
			if users[0].Deliver(owner, strings.Repeat("x", 15000)); index == 200 {
				home.Restart()
			}
			owner.AcknowledgeEvents()
		}
		loss.returnTail(loss.acceptLoss())
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: "user1", Blocked: []string{"user5"}, Unblocked: []string{"user6"}, Restriction: &client.Restriction{}})
		relaytest.Must(home.RunCommand("quarantine", "apply", "user1"))
		owner.ReissueToken()
		if blocked := relaytest.Must(owner.API().ListBlocked(ctx)); !slices.Equal(blocked, []string{"user5"}) {
			t.Errorf("the block list is %q, expected only user5", blocked)
		}
		owner.Deliver(users[0], "the suspension is lifted")
	})
}

// The restriction stays on the relay while the account is away.
func TestLostMoveKeepsItsRestrictionForTheReturn(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"suspended": true, "lifted": false}, func(t *testing.T, mesh *relaytest.Mesh, isSuspended bool) {
		relays, users := mesh.Start(8)
		home, owner := relays[1], users[1]
		relaytest.Must(home.Admin.UpdateRestriction(t.Context(), owner.Handle, client.RestrictionUpdate{Suspended: new(!isSuspended)}))
		loss := prepareLogLoss(mesh, home)
		relaytest.Must(home.Admin.UpdateRestriction(t.Context(), owner.Handle, client.RestrictionUpdate{Suspended: &isSuspended}))
		owner.Move(mesh.FindNonReplica(home))
		loss.returnTail(loss.acceptLoss())
		relaytest.Must(home.RunCommand("quarantine", "apply", owner.Handle))
		relaytest.Retry(func() error { return relaytest.GetError(home.RunCommand("account", "discard", owner.Handle)) })
		mesh.PublishNewcomer()
		owner.Move(home)
		if restriction := relaytest.Must(home.Admin.GetRestriction(t.Context(), owner.Handle)); restriction.Suspended != isSuspended {
			t.Errorf("after the return, suspended is %t, expected %t", restriction.Suspended, isSuspended)
		}
	})
}

func TestRebalanceEndsWithoutTheAccountsThatHaveQuarantinedChanges(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		owners := append(relaytest.AddResidents(mesh, home, 1), users[1])
		loss := prepareLogLoss(mesh, home)
		for _, owner := range owners {
			relaytest.Check(owner.API().SetBlocked(t.Context(), "user3", true))
		}
		loss.returnTail(loss.acceptLoss())
		home.AddShards(2)
		home.Rebalance()
		expectShardSizes(home, 2, 0)
		relaytest.Check(home.Admin.ApplyQuarantine(t.Context(), owners[0].Handle))
		home.Rebalance()
		expectShardSizes(home, 1, 1)
	})
}

func TestAccountWithQuarantinedChangesDoesNotMove(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, destination, owner := relays[1], relays[2], users[1]
		deleted, unchanged := home.CreateAccount("deleted"), home.CreateAccount("unchanged")
		mesh.PublishEpoch()
		loss := prepareLogLoss(mesh, home)
		relaytest.Check(owner.API().SetBlocked(t.Context(), "user3", true))
		relaytest.Check(home.Admin.DeleteAccount(t.Context(), deleted.Handle))
		loss.returnTail(loss.acceptLoss())

		_, err := home.RunCommand("retire", "--to", destination.GetID(), "--out", mesh.GetPath("exports"), "--timeout", "10s")
		relaytest.ExpectErrorText(t, err, "quarantine list")
		if state := home.ListAccounts()[unchanged.Handle].State; state != client.AccountActive {
			t.Errorf("after the refused retire, the state of %s is %s, expected active", unchanged, state)
		}
		for _, account := range []*relaytest.Account{owner, deleted} {
			relaytest.ExpectErrorText(t, relaytest.GetError(account.TryExport(client.Move{To: destination.GetID()})), "quarantine apply")
		}
		relaytest.Must(home.RunCommand("quarantine", "apply", owner.Handle))
		owner.Move(destination)
		owner.ReissueToken()
		if blocked := relaytest.Must(owner.API().ListBlocked(t.Context())); !slices.Equal(blocked, []string{"user3"}) {
			t.Errorf("at the new home the block list is %q, expected user3", blocked)
		}
	})
}

func expectOperatorBlocks(ctx context.Context, home *relaytest.Relay, expected ...string) {
	if blocked := relaytest.Must(home.Admin.ListBlocked(ctx)); !slices.Equal(blocked, expected) {
		relaytest.Failf("the operator's list is %q, expected %q", blocked, expected)
	}
}

func TestLateOperatorBlocksWaitInTheQuarantineAndRevertNoLaterChoice(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(8)
		ctx, home := t.Context(), relays[1]
		setBlocked := func(isBlocked bool, senders ...string) {
			for _, sender := range senders {
				relaytest.Check(home.Admin.SetBlocked(ctx, sender, isBlocked))
			}
		}
		setBlocked(true, "user2", "user3")
		loss := prepareLogLoss(mesh, home)
		setBlocked(true, "user4", "user5", "user6")
		setBlocked(false, "user2")
		replicas := loss.acceptLoss()
		setBlocked(false, "user3", "user6")
		setBlocked(true, "user7")
		loss.returnTail(replicas[:1])
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: "user2", OperatorBlocked: new(false)},
			client.QuarantinedAccount{Account: "user4", OperatorBlocked: new(true)}, client.QuarantinedAccount{Account: "user5", OperatorBlocked: new(true)})
		home.Restart()
		relaytest.Retry(func() error { return home.Admin.DiscardQuarantine(ctx, "user4") })
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		expectOperatorBlocks(ctx, home, "user5", "user7")
		loss.returnTail(replicas[1:])
		expectQuarantine(ctx, home)
		expectOperatorBlocks(ctx, home, "user5", "user7")
	})
}

func TestLossOfTheFirstShardKeepsTheOperatorBlocksOfAnother(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, _ := startWithShardedHome(mesh, 1)
		ctx, home := t.Context(), loss.home
		relaytest.Check(home.Admin.SetBlocked(ctx, "user5", true))
		separateSecondShard(home)
		loss.restoreWithout(home.ListHolders(0)...)
		time.Sleep(time.Minute)
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: "user5", OperatorBlocked: new(true)})
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		expectOperatorBlocks(ctx, home, "user5")
	})
}

// This is an expected failure: a missing record may have removed the stranger again, and the quarantine has no subject for that list.
func TestLateTailDropsTheWrittenToList(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		owner, stranger := users[1], users[5]
		loss := prepareLogLoss(mesh, relays[1])
		owner.Deliver(stranger, "question")
		expectMark(stranger, owner, false)
		loss.returnTail(loss.acceptLoss())
		owner.ReissueToken()
		expectMark(stranger, owner, true) // once this fails, remove the known issue
	})
}
