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
