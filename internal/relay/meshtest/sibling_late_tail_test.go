package meshtest

// Invariant: a rebalance since a data loss does not change what a late tail does, or what the quarantine lists.

import (
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// startBeforeLossAndRebalance returns the two accounts of a home with one shard.
func startBeforeLossAndRebalance(mesh *relaytest.Mesh) (logLoss, []*relaytest.Account) {
	relays, users := mesh.Start(8)
	owners := append(relaytest.AddResidents(mesh, relays[1], 1), users[1])
	return prepareLogLoss(mesh, relays[1]), owners
}

// acceptLossAndRebalance is acceptLoss, and then moves one of two accounts to a second shard.
func (l logLoss) acceptLossAndRebalance() (replicas []*relaytest.Relay) {
	replicas = l.acceptLoss()
	l.home.AddShards(2)
	l.home.Rebalance()
	expectShardSizes(l.home, 1, 1)
	return replicas
}

func TestQuarantineListsTheRestrictionThatItChangesOnASibling(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, owners := startBeforeLossAndRebalance(mesh)
		ctx, home := t.Context(), loss.home
		for _, owner := range owners {
			keepHistory(owner)
		}
		replicas := loss.acceptLossAndRebalance()
		for _, owner := range owners {
			relaytest.Must(home.Admin.UpdateRestriction(ctx, owner.Handle, client.RestrictionUpdate{Suspended: new(true)}))
		}
		loss.returnTail(replicas)
		listed := relaytest.Must(home.Admin.ListQuarantine(ctx))
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		for _, owner := range owners {
			owner.ReissueToken()
			isListed := slices.ContainsFunc(listed, func(entry client.QuarantinedAccount) bool {
				return entry.Account == owner.Handle && entry.Restriction != nil
			})
			if isLifted := owner.TrySend("user0", "probe") == nil; isLifted != isListed {
				t.Errorf("the suspension of %s is lifted: %t, and was listed: %t; expected equal values", owner, isLifted, isListed)
			}
		}
	})
}

// loseRecreationsAndRebalance returns once the late tail is merged. The tokens of formerOwners were reissued before that.
func loseRecreationsAndRebalance(t *testing.T, mesh *relaytest.Mesh) (formerOwners []*relaytest.Account) {
	loss, formerOwners := startBeforeLossAndRebalance(mesh)
	for _, owner := range formerOwners {
		replaceAccount(t.Context(), mesh, owner)
	}
	replicas := loss.acceptLossAndRebalance()
	for _, owner := range formerOwners {
		owner.ReissueToken()
	}
	loss.returnTail(replicas)
	return formerOwners
}

func TestLostRecreationRevokesTheTokensOnASibling(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		for _, owner := range loseRecreationsAndRebalance(t, mesh) {
			expectRevokedToken(owner)
		}
	})
}

// This is an expected failure: a quarantined creation of another lineage is restored on the shard that wrote it.
func TestAppliedRecreationDuplicatesARebalancedAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		home := loseRecreationsAndRebalance(t, mesh)[0].Home
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		expectStatusText(home, "exists on shards", true) // once this fails, remove the known issue
	})
}

// This is an expected failure: a late setting is pending only if it differs from the discarded copy, which has default values.
func TestRebalanceDropsALostUnblocking(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, owners := startBeforeLossAndRebalance(mesh)
		setBlocked := func(isBlocked bool) {
			for _, owner := range owners {
				relaytest.Check(owner.API().SetBlocked(t.Context(), "user3", isBlocked))
			}
		}
		setBlocked(true)
		loss = prepareLogLoss(mesh, loss.home)
		setBlocked(false)
		loss.returnTail(loss.acceptLossAndRebalance())
		if listed := relaytest.Must(loss.home.Admin.ListQuarantine(t.Context())); len(listed) != 1 {
			t.Errorf("the quarantine is %+v, expected only the account that stayed; if it has both, remove the known issue", listed)
		}
	})
}

// This is an expected failure: the latest late list counts as complete, although its branch of the log never had the first block.
func TestSecondLossDropsAnOperatorBlock(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(12)
		ctx, home := t.Context(), relays[1]
		var tails [][]*relaytest.Relay
		for _, sender := range []string{"user4", "user5"} {
			loss := prepareLogLoss(mesh, home)
			relaytest.Check(home.Admin.SetBlocked(ctx, sender, true))
			tails = append(tails, loss.acceptLoss())
		}
		for _, replicas := range tails {
			logLoss{home: home}.returnTail(replicas)
		}
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		expectOperatorBlocks(ctx, home, "user5") // once it has user4 too, remove the known issue
	})
}

func TestSecondShardNamesTheDestinationAfterAFailedReturnAndARestart(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, _ := startWithShardedHome(mesh, 1)
		formerHome := loss.home
		account := formerHome.CreateAccount("carol")
		expectShardSizes(formerHome, 2, 1)
		mesh.PublishEpoch()
		account.Move(mesh.ListRunningRelays(formerHome)[0])
		expected := account.At(formerHome).ExpectReadRefusal(client.CodeForbidden).MovedTo
		export := account.Export(formerHome)
		failImport(formerHome, export[:len(export)-20])
		cancelMove(account)
		formerHome.Restart()
		expectShardSizes(formerHome, 2, 0)
		if actual := account.At(formerHome).ExpectReadRefusal(client.CodeForbidden).MovedTo; actual != expected {
			t.Errorf("moved_to is %q, expected %q", actual, expected)
		}
	})
}
