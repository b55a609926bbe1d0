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

func TestLostRotationReachesARebalancedAccount(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		loss, owners := startBeforeLossAndRebalance(mesh)
		for _, owner := range owners {
			owner.RotateKey()
		}
		mesh.PublishEpoch()
		for _, owner := range owners {
			owner.Deliver(owner, "in the tail")
		}
		loss.returnTail(loss.acceptLossAndRebalance())
		loss.home.Restart()
		loss.home.WaitUntilReady()
		for _, owner := range owners {
			owner.ReissueToken()
			owner.Deliver(owner, "since the loss")
			owner.ExpectBodies("in the tail", "since the loss")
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

func TestAppliedRecreationKeepsOneCopyOfARebalancedAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, owners := startBeforeLossAndRebalance(mesh)
		ctx, home := t.Context(), loss.home
		for index, former := range owners {
			owners[index] = replaceAccount(ctx, mesh, former)
			relaytest.Check(owners[index].API().SetBlocked(ctx, "user3", true))
			owners[index].Deliver(owners[index], "for the new owner")
		}
		loss.returnTail(loss.acceptLossAndRebalance())
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		for _, owner := range owners {
			owner.ReissueToken()
			owner.WaitForBodies("for the new owner")
		}
		for range 2 {
			expectQuarantine(ctx, home)
			expectStatusText(home, "exists on shards", false)
			expectShardSizes(home, 1, 1)
			for _, owner := range owners {
				if blocked := relaytest.Must(owner.API().ListBlocked(ctx)); !slices.Equal(blocked, []string{"user3"}) {
					t.Errorf("%s blocks %q, expected user3", owner, blocked)
				}
			}
			owners[0].Deliver(owners[1], "sent")
			owners[1].Deliver(owners[0], "answered")
			home.Restart()
			home.WaitUntilReady()
		}
	})
}

func TestAppliedDeletionSupersedesARebalancedAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, owners := startBeforeLossAndRebalance(mesh)
		for _, owner := range owners {
			owner.Delete()
		}
		replicas := loss.acceptLossAndRebalance()
		for _, owner := range owners {
			owner.ReissueToken()
		}
		loss.returnTail(replicas)
		relaytest.Must(loss.home.RunCommand("quarantine", "apply", "--all"))
		expectQuarantine(t.Context(), loss.home)
		for _, owner := range owners {
			owner.ExpectReadRefusal(client.CodeForbidden)
		}
	})
}

func TestLostReturnToADefaultFollowsALaterRebalance(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		loss, owners := startBeforeLossAndRebalance(mesh)
		ctx, home := t.Context(), loss.home
		changeSettings := func(isBlocked bool, historyDays string) {
			for _, owner := range owners {
				relaytest.Check(owner.API().SetBlocked(ctx, "user3", isBlocked))
				relaytest.Must(runOwnerCommand(owner, "preferences", "--history-days", historyDays))
			}
		}
		changeSettings(true, "30")
		loss = prepareLogLoss(mesh, home)
		changeSettings(false, "0")
		loss.returnTail(loss.acceptLossAndRebalance())
		listed := relaytest.Must(home.Admin.ListQuarantine(ctx))
		if len(listed) != 2 || slices.ContainsFunc(listed, func(entry client.QuarantinedAccount) bool {
			return len(entry.Unblocked) != 1 || entry.Preferences == nil
		}) {
			t.Errorf("the quarantine is %+v, expected an unblocking and preferences for both accounts", listed)
		}
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		expectQuarantine(ctx, home)
		for _, owner := range owners {
			owner.ReissueToken()
			if blocked, preferences := relaytest.Must(owner.API().ListBlocked(ctx)), relaytest.Must(owner.API().GetPreferences(ctx)); len(blocked) > 0 || preferences.HistoryDays != 0 {
				t.Errorf("%s blocks %q and has %+v, expected the default values", owner, blocked, preferences)
			}
		}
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
