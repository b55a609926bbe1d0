package meshtest

// Invariant: late records revert no later choice of the operator, and the tail of one loss hides none of another's.

import (
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestQuarantinedPolicyRevertsNoLaterRestriction(t *testing.T) {
	type history struct{ isSuspended, precedesRebalance, followsTail bool }
	relaytest.RunTable(t, map[string]history{
		"suspension": {isSuspended: true}, "lifted suspension": {}, "before the rebalance": {true, true, false}, "after the tail": {true, false, true},
	}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		loss, owners := startBeforeLossAndRebalance(mesh)
		ctx, home := t.Context(), loss.home
		updateRestrictions := func(update client.RestrictionUpdate) {
			for _, owner := range owners {
				relaytest.Must(home.Admin.UpdateRestriction(ctx, owner.Handle, update))
			}
		}
		for _, owner := range owners {
			owner.SetStrangerQuota(3)
		}
		updateRestrictions(client.RestrictionUpdate{Suspended: new(!h.isSuspended), MessagesPerHour: new(uint32(5))})
		replicas, choice := loss.acceptLoss(), client.RestrictionUpdate{Suspended: &h.isSuspended}
		if h.precedesRebalance {
			updateRestrictions(choice)
		}
		home.AddShards(2)
		home.Rebalance()
		expectShardSizes(home, 1, 1)
		if h.followsTail {
			loss.returnTail(replicas)
		}
		if !h.precedesRebalance {
			updateRestrictions(choice)
		}
		home.Restart()
		if home.WaitUntilReady(); !h.followsTail {
			loss.returnTail(replicas)
		}
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		for _, owner := range owners {
			owner.ReissueToken()
			restriction, preferences := relaytest.Must(home.Admin.GetRestriction(ctx, owner.Handle)), relaytest.Must(owner.API().GetPreferences(ctx))
			if restriction.Suspended != h.isSuspended || restriction.MessagesPerHour != 5 || preferences.StrangerQuota != 3 {
				t.Errorf("%s has %+v and %+v, expected Suspended %t, the lost limit 5 and the lost quota 3", owner, restriction, preferences, h.isSuspended)
			}
		}
	})
}

func TestTailsOfTwoLossesKeepEachOperatorChoice(t *testing.T) {
	type order struct{ isReversed, isTogether bool }
	relaytest.RunTable(t, map[string]order{"in order": {}, "reversed": {isReversed: true}, "together": {isTogether: true}}, func(t *testing.T, mesh *relaytest.Mesh, o order) {
		relays, _ := mesh.Start(12)
		ctx, home := t.Context(), relays[1]
		relaytest.Check(home.Admin.SetBlocked(ctx, "user2", true))
		var tails [][]*relaytest.Relay
		for index, sender := range []string{"user4", "user5"} {
			loss := prepareLogLoss(mesh, home)
			relaytest.Check(home.Admin.SetBlocked(ctx, sender, true))
			relaytest.Check(home.Admin.SetBlocked(ctx, "user3", true))
			home.Restart() // so the unblocking has another generation than its block
			home.WaitUntilReady()
			relaytest.Check(home.Admin.SetBlocked(ctx, "user3", false))
			if index == 0 {
				relaytest.Check(home.Admin.SetBlocked(ctx, "user2", false))
			}
			tails = append(tails, loss.acceptLoss())
		}
		if o.isReversed {
			slices.Reverse(tails)
		} else if o.isTogether {
			tails = [][]*relaytest.Relay{slices.Concat(tails...)}
		}
		for _, replicas := range tails {
			logLoss{home: home}.returnTail(replicas)
		}
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		expectOperatorBlocks(ctx, home, "user4", "user5")
	})
}

func TestTailsOfTwoLossesKeepEachFieldOfAPolicy(t *testing.T) {
	type history struct{ isReversed, isTogether, appliesEach, discardsFirst, liftsSuspension bool }
	relaytest.RunTable(t, map[string]history{
		"in order": {}, "reversed": {isReversed: true}, "together": {isTogether: true}, "applied after each": {appliesEach: true},
		"first discarded": {discardsFirst: true}, "lifted in the second": {liftsSuspension: true}, "lifted and reversed": {liftsSuspension: true, isReversed: true},
	}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		relays, users := mesh.Start(12)
		ctx, home, owner := t.Context(), relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		relaytest.Must(home.Admin.UpdateRestriction(ctx, owner.Handle, client.RestrictionUpdate{MessagesPerHour: new(uint32(5))}))
		relaytest.Must(owner.API().UpdatePreferences(ctx, client.PreferencesUpdate{HistoryDays: new(uint32(7))}))
		restrictAccount(owner, "--suspended")
		home.Restart() // so the removal of the limit has another generation than the limit
		home.WaitUntilReady()
		relaytest.Must(home.Admin.UpdateRestriction(ctx, owner.Handle, client.RestrictionUpdate{MessagesPerHour: new(uint32(0))}))
		tails := [][]*relaytest.Relay{loss.acceptLoss()}
		owner.ReissueToken()
		loss = prepareLogLoss(mesh, home)
		if h.liftsSuspension {
			restrictAccount(owner, "--suspended=false")
		}
		owner.SetStrangerQuota(3)
		if tails = append(tails, loss.acceptLoss()); h.isReversed {
			slices.Reverse(tails)
		} else if h.isTogether {
			tails = [][]*relaytest.Relay{slices.Concat(tails...)}
		}
		for index, replicas := range tails {
			if loss.returnTail(replicas); h.discardsFirst && index == 0 {
				relaytest.Must(home.RunCommand("quarantine", "discard", owner.ID, "--yes"))
			} else if h.appliesEach || index == len(tails)-1 {
				relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
			}
		}
		owner.ReissueToken()
		restriction, preferences := relaytest.Must(home.Admin.GetRestriction(ctx, owner.Handle)), relaytest.Must(owner.API().GetPreferences(ctx))
		if isSuspended := !h.discardsFirst && !h.liftsSuspension; restriction.Suspended != isSuspended || restriction.MessagesPerHour != 0 {
			t.Errorf("the restriction is %+v, expected Suspended %t and no limit", restriction, isSuspended)
		}
		if hasHistory := !h.discardsFirst; preferences.StrangerQuota != 3 || (preferences.HistoryDays == 7) != hasHistory {
			t.Errorf("the preferences are %+v, expected the quota 3, and the presence of 7 history days to be %t", preferences, hasHistory)
		}
	})
}

func TestLostPreferenceIsNoChangeOfTheNextCreationOrHome(t *testing.T) {
	type history struct{ isRepeated, isMoved bool }
	relaytest.RunTable(t, map[string]history{"repeated": {isRepeated: true}, "undecided": {}, "repeated, and moved": {true, true}}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		relays, users := mesh.Start(8)
		ctx, home, owner := t.Context(), relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		owner.SetStrangerQuota(7)
		relaytest.Check(owner.API().SetBlocked(ctx, "user3", true))
		replicas := loss.acceptLoss()
		owner.ReissueToken()
		restrictAccount(owner, "--suspended")
		if loss.returnTail(replicas); h.isRepeated {
			owner.SetStrangerQuota(7)
			relaytest.Check(owner.API().SetBlocked(ctx, "user3", true))
			expectQuarantine(ctx, home)
		}
		if h.isMoved {
			owner.Move(relays[0])
		} else {
			replaceAccount(ctx, mesh, owner)
		}
		expectQuarantine(ctx, home)
	})
}
