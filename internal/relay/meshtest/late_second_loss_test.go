package meshtest

// Invariant: after two losses, no account or token reads another creation's messages without a warning.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// acceptLossWithoutData is acceptLoss without a backup of the data directory.
func (l logLoss) acceptLossWithoutData() []*relaytest.Relay {
	l.home.WaitForReplicas(2)
	time.Sleep(5 * time.Second)
	replicas := l.home.ListReplicas()
	for _, relay := range append([]*relaytest.Relay{l.home}, replicas...) {
		relay.Kill()
	}
	l.keys.Restore()
	l.home.Data.Wipe()
	l.home.SetBootstrap(l.mesh.ListRunningRelays()...)
	l.home.Start()
	l.home.AcceptDataLoss()
	l.home.WaitUntilReady()
	return replicas
}

func (l logLoss) returnTails(first, second []*relaytest.Relay, isReversed bool) {
	if isReversed {
		first, second = second, first
	}
	l.returnTail(first)
	l.returnTail(second)
}

// hasToken reports whether home lists the token of owner, which "account token reissue" would then replace with a valid one.
func hasToken(home *relaytest.Relay, owner *relaytest.Account) bool {
	return strings.Contains(relaytest.Must(home.RunCommand("account", "token", "list", owner.ID)), relaytest.GetTokenID(owner.Token))
}

// The second tail has the revived creation, whose last record therefore follows that of its successor.
func TestRevivedCreationInASecondTailHidesNoRecreation(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"in order": false, "reversed": true}, func(t *testing.T, mesh *relaytest.Mesh, isReversed bool) {
		relays, users := mesh.Start(12)
		home, former := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(former, "for the former owner")
		home.Restart() // so the move has another generation than the message
		home.WaitUntilReady()
		home.WaitForReplicas(2)
		former.Move(mesh.FindNonReplica(home))
		former.Delete()
		created := home.CreateAccount(former.Handle)
		mesh.PublishEpoch()
		users[0].Deliver(created, "for the next owner")
		first := loss.acceptLossWithoutData()
		loss.returnTails(first, loss.acceptLossWithoutData(), isReversed)
		created.WithToken(relaytest.Must(home.Admin.CreateUnrestrictedToken(t.Context(), created.ID)).Token).ExpectBodies("for the next owner")
	})
}

// applyRecreationAfterTwoLosses expects a warning of withheldCount messages, and that the applied creation gets its own message
// but not the token that the revived one had between the losses.
func applyRecreationAfterTwoLosses(t *testing.T, mesh *relaytest.Mesh, acceptLoss func(logLoss) []*relaytest.Relay, isReversed bool, withheldCount int) {
	relays, users := mesh.Start(12)
	home, former := relays[1], users[1]
	loss := prepareLogLoss(mesh, home)
	users[0].Deliver(replaceAccount(t.Context(), mesh, former), "for the next owner")
	first := acceptLoss(loss)
	former.ReissueToken()
	second := acceptLoss(loss)
	relaytest.Retry(func() error { return home.Admin.DeleteAccount(t.Context(), former.Handle) })
	loss.returnTails(first, second, isReversed)
	expectQuarantine(t.Context(), home, client.QuarantinedAccount{Account: former.Handle, Keys: true, Withheld: withheldCount})
	relaytest.Must(home.RunCommand("quarantine", "apply", former.ID))
	former.WithToken(relaytest.Must(home.Admin.CreateUnrestrictedToken(t.Context(), former.ID)).Token).WaitForBodies("for the next owner")
	if hasToken(home, former) {
		t.Error("the applied creation has the former owner's token, expected no such token")
	}
}

func TestQuarantineWarnsOfARevivedCreationInASecondTail(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"in order": false, "reversed": true}, func(t *testing.T, mesh *relaytest.Mesh, isReversed bool) {
		applyRecreationAfterTwoLosses(t, mesh, logLoss.acceptLossWithoutData, isReversed, 1)
	})
}

// The restored log already has the revived creation, so the second tail has no record that names it.
func TestAppliedCreationGetsNoTokenOfTheRevivedOneAfterTwoRestores(t *testing.T) {
	type history struct{ hasLaterBackup, isReversed bool }
	relaytest.RunTable(t, map[string]history{
		"in order": {}, "reversed": {isReversed: true}, "later backup, in order": {hasLaterBackup: true}, "later backup, reversed": {true, true},
	}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		var later *logLoss // its backup has the first loss, so the second tail does not name that either
		acceptLoss := func(loss logLoss) []*relaytest.Relay {
			if later != nil {
				return later.acceptLoss()
			}
			replicas := loss.acceptLoss()
			if h.hasLaterBackup {
				later = new(prepareLogLoss(mesh, loss.home))
			}
			return replicas
		}
		applyRecreationAfterTwoLosses(t, mesh, acceptLoss, h.isReversed, 0)
	})
}

func TestSecondTailAddsNoTokenThatTheFirstLeftInTheQuarantine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(12)
		home, former := relays[1], users[1]
		home.WaitForReplicas(2)
		former.Move(mesh.FindNonReplica(home))
		loss := prepareLogLoss(mesh, home)
		former.Delete()
		first := loss.acceptLossWithoutData()
		home.CreateAccount(former.Handle)
		mesh.PublishEpoch()
		loss.returnTail(first)
		loss = prepareLogLoss(mesh, home)
		if loss.returnTail(loss.acceptLossWithoutData()); hasToken(home, former) {
			t.Error("the new creation has the former owner's token, expected only its own")
		}
	})
}

func TestAppliedCreationGetsNoBlockOfItsDeletedSuccessor(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(12)
		home, ctx := relays[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		lost := home.CreateAccount("newcomer")
		mesh.PublishEpoch()
		users[0].Deliver(lost, "for the lost creation")
		relaytest.Check(lost.API().SetBlocked(ctx, "user4", true))
		first := loss.acceptLoss()
		created := home.CreateAccount(lost.Handle)
		mesh.PublishEpoch()
		loss.returnTail(first)
		loss = prepareLogLoss(mesh, home)
		relaytest.Check(created.API().SetBlocked(ctx, "user3", true))
		second := loss.acceptLoss()
		relaytest.Retry(func() error { return home.Admin.DeleteAccount(ctx, created.Handle) })
		loss.returnTail(second)
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: lost.Handle, Keys: true, Blocked: []string{"user4"}})
		relaytest.Must(home.RunCommand("quarantine", "apply", lost.ID))
		lost = lost.WithToken(relaytest.Must(home.Admin.CreateUnrestrictedToken(ctx, lost.ID)).Token)
		lost.WaitForBodies("for the lost creation")
		if blocked := relaytest.Must(lost.API().ListBlocked(ctx)); !slices.Equal(blocked, []string{"user4"}) {
			t.Errorf("the applied creation blocks %v, expected only user4", blocked)
		}
	})
}

// Only a decided entry of the lost quarantine names the creation of the withheld message.
func TestQuarantineWarnsOfAMessageThatAnEarlierTailWithheld(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(12)
		home, ctx := relays[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		other := mesh.FindNonReplica(home)
		former := other.CreateAccount("newcomer")
		mesh.PublishEpoch()
		users[0].Deliver(former, "for the former owner")
		former.Move(home)
		home.Restart() // so the move has another generation than the message
		home.WaitUntilReady()
		former.Move(other)
		first := loss.acceptLossWithoutData()
		former.Delete()
		loss.returnTail(first)
		loss = prepareLogLoss(mesh, home)
		created := home.CreateAccount(former.Handle)
		mesh.PublishEpoch()
		users[0].Deliver(created, "for the next owner")
		loss.returnTail(loss.acceptLossWithoutData())
		// CountForeignMessages counts both creations' messages, because each may have had another owner.
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: created.Handle, Keys: true, Withheld: 2})
		if listed := relaytest.Must(home.RunCommand("quarantine", "list")); !strings.Contains(listed, " 2 messages of an earlier creation") {
			t.Errorf("the quarantine lists %q, expected a warning of 2 messages", listed)
		}
		relaytest.Must(home.RunCommand("quarantine", "apply", created.ID))
		created.WithToken(relaytest.Must(home.Admin.CreateUnrestrictedToken(ctx, created.ID)).Token).WaitForBodies("for the former owner", "for the next owner")
	})
}

// The first tail returns after its creation has moved away, so its records follow that creation's last. The second loss takes the next creation.
func TestNextCreationGetsNothingThatATailLeftForAMovedOne(t *testing.T) {
	type history struct{ hasCurrentKeys, isWiped bool }
	relaytest.RunTable(t, map[string]history{"old keys": {}, "current keys": {hasCurrentKeys: true}, "no data": {isWiped: true}}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		relays, users := mesh.Start(12)
		home, former, ctx := relays[1], users[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(former, "for the former owner")
		relaytest.Check(former.API().SetBlocked(ctx, "user3", true))
		first := loss.acceptLoss()
		former.ReissueToken()
		home.WaitForReplicas(2)
		former.Move(mesh.FindNonReplica(home))
		loss.returnTail(first)
		loss = prepareLogLoss(mesh, home)
		former.Delete()
		created := home.CreateAccount(former.Handle)
		mesh.PublishEpoch()
		users[0].Deliver(created, "for the next owner")
		relaytest.Check(created.API().SetBlocked(ctx, "user4", true))
		if h.hasCurrentKeys {
			loss.keys = home.Keys.BackUp()
		}
		expected := client.QuarantinedAccount{Account: created.Handle, Blocked: []string{"user4"}}
		if !h.hasCurrentKeys { // without data that is the former owner's message; with it, a pending transfer that may be
			expected.Keys, expected.Withheld = true, 1
		}
		if h.isWiped {
			loss.returnTail(loss.acceptLossWithoutData())
		} else {
			loss.returnTail(loss.acceptLoss())
		}
		home.Restart()
		home.WaitUntilReady()
		expectQuarantine(ctx, home, expected)
	})
}

// The second loss takes the move of the revived creation, whose copy is then superseded under the move counter of its lost deletion.
func TestLostRecreationRevokesTheTokensAtTheHomeOfASecondLostMove(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(12)
		home, former := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(replaceAccount(t.Context(), mesh, former), "for the next owner")
		first := loss.acceptLossWithoutData()
		former.RotateKey()
		mesh.PublishEpoch()
		former.ReissueToken()
		loss = prepareLogLoss(mesh, home)
		former.Move(mesh.FindNonReplica(home))
		loss.acceptLossWithoutData()
		mesh.PublishEpoch()
		time.Sleep(time.Minute)
		expectStatusText(home, "proved a later move", true)
		loss.returnTail(first)
		expectRevokedToken(former)
	})
}

func TestSecondTailAddsNoTokenOfAReplacedCreation(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"in order": false, "reversed": true}, func(t *testing.T, mesh *relaytest.Mesh, isReversed bool) {
		relays, users := mesh.Start(12)
		home, former := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		created := replaceAccount(t.Context(), mesh, former)
		users[0].Deliver(created, "for the next owner")
		first := loss.acceptLossWithoutData()
		former.ReissueToken()
		if loss.returnTails(first, loss.acceptLossWithoutData(), isReversed); hasToken(home, former) || !hasToken(home, created) {
			t.Errorf("the presence of the former owner's token is %t and of the next one's %t, expected only the latter", hasToken(home, former), hasToken(home, created))
		}
	})
}
