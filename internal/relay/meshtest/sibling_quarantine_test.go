package meshtest

// Invariant: quarantined changes apply to the account on whichever shard serves it, and neither they nor an import delete a history.

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// listShardHolders returns the relays that hold the log of either shard.
func listShardHolders(home *relaytest.Relay) []*relaytest.Relay {
	first := home.ListHolders(0)
	return append(first, slices.DeleteFunc(home.ListHolders(1), func(holder *relaytest.Relay) bool { return slices.Contains(first, holder) })...)
}

func TestAppliedLostRebalanceKeepsHistoriesAndTokens(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, owners := startWithShardedHome(mesh, 1)
		ctx, home := t.Context(), loss.home
		sender := mesh.ListRunningRelays(append(listShardHolders(home), home)...)[0].CreateAccount("sender")
		mesh.PublishEpoch()
		home.Rebalance()
		expectShardSizes(home, 1, 1)
		for _, owner := range owners {
			sender.Deliver(owner, "lost")
			relaytest.Check(owner.API().SetBlocked(ctx, "user0", true))
			keepHistory(owner)
			relaytest.Must(runOwnerCommand(owner, "preferences", "--history-days", "0"))
		}
		time.Sleep(5 * time.Second)
		holders := listShardHolders(home)
		loss.restoreWithout(holders...)
		// A peer's route entry from the lost run can supersede an account at once.
		served := slices.DeleteFunc(slices.Clone(owners), func(owner *relaytest.Account) bool {
			return relaytest.GetError(home.RunCommand("account", "token", "list", owner.ID)) != nil
		})
		for _, owner := range served {
			owner.ReissueToken()
			keepHistory(owner)
			owner.Deliver(owner, "since the loss")
			owner.AcknowledgeEvents()
		}
		loss.returnTail(holders)
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		expectQuarantine(ctx, home)
		home.Restart()
		for _, owner := range owners {
			if !slices.Contains(served, owner) {
				owner.ReissueToken()
			} else if history := listHistory(ctx, owner); !slices.Contains(slices.Concat(history...), "since the loss") {
				t.Errorf("%s has the history %q, expected the message since the loss", owner, history)
			}
			owner.ExpectBodies("lost")
			if blocked := relaytest.Must(owner.API().ListBlocked(ctx)); !slices.Equal(blocked, []string{"user0"}) {
				t.Errorf("%s blocks %q, expected user0", owner, blocked)
			}
			owner.Deliver(sender, "sent")
			sender.Deliver(owner, "received")
		}
	})
}

func TestQuarantinedSettingsFollowALaterRebalance(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		ctx, home := t.Context(), relays[1]
		owners := append(relaytest.AddResidents(mesh, home, 1), users[1])
		loss := prepareLogLoss(mesh, home)
		for _, owner := range owners {
			relaytest.Check(owner.API().SetBlocked(ctx, "user3", true))
			relaytest.Must(home.Admin.UpdateRestriction(ctx, owner.Handle, client.RestrictionUpdate{Suspended: new(true)}))
		}
		replicas := loss.acceptLoss()
		home.AddShards(2)
		home.Rebalance()
		expectShardSizes(home, 1, 1)
		loss.returnTail(replicas)
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		expectQuarantine(ctx, home)
		for _, owner := range owners {
			owner.ReissueToken()
			relaytest.ExpectRefusal(owner.TrySend("user0", "suspended"), client.CodeForbidden)
			if blocked := relaytest.Must(owner.API().ListBlocked(ctx)); !slices.Equal(blocked, []string{"user3"}) {
				t.Errorf("%s blocks %q, expected user3", owner, blocked)
			}
		}
	})
}

func TestImportRefusesToDeleteTheHistoryOfASupersededCopy(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		owner, correspondent, loss := startBeforeLoss(mesh)
		home, laterHome := owner.Home, correspondent.Home
		export := owner.Export(laterHome)
		loss.acceptLoss()
		moved := owner.At(laterHome)
		owner.ReissueToken()
		keepHistory(owner)
		owner.Deliver(owner, "only here")
		owner.AcknowledgeEvents()
		moved.Import(laterHome, export)
		relaytest.WaitUntil("the copy is superseded", func() bool { return home.HasProblem(problem.AccountSuperseded) })
		export = moved.Export(home)
		relaytest.ExpectErrorText(t, home.TryImport(export), "history")
		relaytest.Must(home.RunCommand("account", "discard", owner.ID, "--force"))
		relaytest.Check(home.TryImport(export))
	})
}

// The keys directory follows the rebalance, so the second shard serves an account without its data.
func TestSupersededCopyOnAShardKeepsItsHistoryUntilItIsDiscarded(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, owners := startWithShardedHome(mesh, 1)
		home := loss.home
		for _, owner := range owners {
			keepHistory(owner)
			owner.Deliver(owner, "before the backup")
			owner.AcknowledgeEvents()
		}
		loss = prepareLogLoss(mesh, home)
		home.Rebalance()
		time.Sleep(5 * time.Second)
		loss.keys = home.Keys.BackUp()
		loss.restoreWithout(listShardHolders(home)...)
		time.Sleep(time.Minute)
		if !home.HasProblem(problem.AccountSuperseded) {
			t.Fatal("the status has no superseded account, expected the copy with the history")
		}
		for _, owner := range owners {
			_, _ = home.RunCommand("account", "discard", owner.ID) // it is refused for the one that stayed
		}
		expectShardSizes(home, 1, 1)
		if home.HasProblem(problem.AccountSuperseded) {
			t.Error("the superseded copy has outlasted its discard")
		}
	})
}

// loseCreationOnSecondShard returns the relays with the tail, and the account's next creation, which is on the first shard.
func loseCreationOnSecondShard(mesh *relaytest.Mesh) (loss logLoss, holders []*relaytest.Relay, created *relaytest.Account) {
	loss, _ = startWithShardedHome(mesh, 1)
	home := loss.home
	lost := home.CreateAccount("carol")
	expectShardSizes(home, 2, 1)
	mesh.PublishEpoch()
	lost.SetStrangerQuota(7)
	lost.Deliver(lost, "for the lost creation")
	time.Sleep(5 * time.Second)
	holders = listShardHolders(home)
	loss.restoreWithout(holders...)
	home.WaitUntilReady()
	home.CreateAccount("second")
	home.CreateAccount("third")
	created = home.CreateAccount(lost.Handle)
	expectShardSizes(home, 3, 2)
	mesh.PublishEpoch()
	return loss, holders, created
}

func TestLostCreationJoinsTheNextOneOnASibling(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, holders, created := loseCreationOnSecondShard(mesh)
		ctx, home := t.Context(), loss.home
		created.SetStrangerQuota(3)
		created.Deliver(created, "since the loss")
		loss.returnTail(holders)
		created.ExpectBodies("since the loss")
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: created.Handle, Keys: true, Withheld: 2})
		relaytest.Must(home.RunCommand("quarantine", "apply", created.Handle))
		created.ExpectBodies("since the loss", "for the lost creation")
		expectQuarantine(ctx, home)
		expectStatusText(home, "exists on shards", false)
		expectShardSizes(home, 3, 2)
	})
}

func TestQuarantineWarnsOfTwoLostCreationsOnTwoShards(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, holders, created := loseCreationOnSecondShard(mesh)
		created.Deliver(created, "for the next creation")
		loss.returnTail(holders)
		time.Sleep(5 * time.Second)
		holders = listShardHolders(loss.home)
		loss.restoreWithout(holders...)
		loss.returnTail(holders)
		listed := slices.DeleteFunc(relaytest.Must(loss.home.Admin.ListQuarantine(t.Context())), func(entry client.QuarantinedAccount) bool { return entry.ID != created.ID })
		if len(listed) != 2 || slices.ContainsFunc(listed, func(entry client.QuarantinedAccount) bool { return !entry.Keys || entry.Withheld != 2 }) {
			t.Errorf("the quarantine lists %+v, expected two creations, each with a warning about its message and its send", listed)
		}
	})
}

// The shard with the recreation has lost the account too, so it replaces nothing.
func TestQuarantineWarnsOfARecreationAfterALostRebalance(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, residents := startWithShardedHome(mesh, 1)
		_, moved := rebalanceEvenly(residents)
		created := replaceAccount(t.Context(), mesh, moved[0])
		expectShardSizes(loss.home, 1, 1)
		created.Deliver(created, "for the next owner")
		time.Sleep(5 * time.Second)
		holders := listShardHolders(loss.home)
		loss.restoreWithout(holders...)
		loss.returnTail(holders)
		listed := relaytest.Must(loss.home.Admin.ListQuarantine(t.Context()))
		if !slices.ContainsFunc(listed, func(entry client.QuarantinedAccount) bool {
			return entry.ID == created.ID && entry.Keys && entry.Withheld == 2
		}) {
			t.Errorf("the quarantine lists %+v, expected a creation with a warning about its message and its send", listed)
		}
	})
}

func TestLostCreationIsNotServedAfterTheNextOneHasLeft(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"exported": false, "moved": true}, func(t *testing.T, mesh *relaytest.Mesh, isMoved bool) {
		loss, holders, created := loseCreationOnSecondShard(mesh)
		home := loss.home
		if destination := mesh.ListRunningRelays(home)[0]; isMoved {
			created.Move(destination)
		} else {
			created.Export(destination)
		}
		loss.returnTail(holders)
		for range 2 { // the first may transfer the messages
			relaytest.ExpectRefusal(home.Admin.ApplyQuarantine(t.Context(), created.ID), client.CodeConflict)
		}
	})
}

func TestLostRebalanceWithoutItsImportSupersedesNothing(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, owners := startWithShardedHome(mesh, 1)
		home := loss.home
		home.Rebalance()
		time.Sleep(5 * time.Second)
		importHolders := home.ListHolders(1)
		exportHolders := slices.DeleteFunc(home.ListHolders(0), func(holder *relaytest.Relay) bool { return slices.Contains(importHolders, holder) })
		if len(exportHolders) == 0 {
			t.Skip("both shards have the same replicas")
		}
		loss.restoreWithout(listShardHolders(home)...)
		loss.returnTail(exportHolders)
		listed := relaytest.Must(home.Admin.ListQuarantine(t.Context()))
		for _, entry := range listed { // none if a peer's route entry from the lost run has superseded the account
			relaytest.ExpectRefusal(home.Admin.ApplyQuarantine(t.Context(), entry.ID), client.CodeConflict)
			moved := owners[slices.IndexFunc(owners, func(owner *relaytest.Account) bool { return owner.ID == entry.ID })]
			moved.ReissueToken()
			moved.Deliver(moved, "served")
		}
	})
}
