package meshtest

// Invariant: an account gets no message, token or device name from another creation unless the operator applies it.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// After a loss the operator deletes the revived account and creates it again. The tail returns after or between the two commands.
func TestNewCreationGetsNothingFromALateTail(t *testing.T) {
	type history struct{ isRecreationLost, isTailBeforeCreation bool }
	relaytest.RunTable(t, map[string]history{
		"tail last": {}, "tail before the creation": {isTailBeforeCreation: true},
		"lost recreation, tail last": {isRecreationLost: true}, "lost recreation, tail before the creation": {true, true},
	}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		relays, users := mesh.Start(8)
		home, former, ctx := relays[1], users[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		if h.isRecreationLost {
			former = replaceAccount(ctx, mesh, former)
		}
		relaytest.Must(former.API().CreateDevice(ctx, client.NewDevice{Name: "former phone"}))
		users[0].Deliver(former, "for the former owner")
		replicas := loss.acceptLoss()
		relaytest.Retry(func() error { return home.Admin.DeleteAccount(ctx, former.Handle) })
		if h.isTailBeforeCreation {
			loss.returnTail(replicas)
		}
		created := home.CreateAccount(former.Handle)
		if mesh.PublishEpoch(); !h.isTailBeforeCreation {
			loss.returnTail(replicas)
		}
		for range 2 {
			time.Sleep(time.Minute)
			if bodies := created.ListBodies(); len(bodies) > 0 {
				t.Errorf("the new creation has the messages %q, expected none", bodies)
			}
			// "account token reissue" would replace a void token with a valid one, for the former owner's device.
			if devices := relaytest.Must(created.API().ListDevices(ctx)); len(devices) != 1 {
				t.Errorf("the new creation has the devices %+v, expected only its own", devices)
			}
			if listed := relaytest.Must(home.RunCommand("quarantine", "list")); strings.Contains(listed, "1 messages of an earlier creation") != h.isRecreationLost {
				t.Errorf("the quarantine lists %q, expected the presence of a withheld message to be %t", listed, h.isRecreationLost)
			}
			home.Restart()
			home.WaitUntilReady()
		}
	})
}

// The account exists only in the tail, whose copies return one by one.
func TestLostCreationLeavesNothingForTheNextUnlessItIsApplied(t *testing.T) {
	type history struct{ isDiscarded, isApplied bool }
	relaytest.RunTable(t, map[string]history{"discarded": {isDiscarded: true}, "undecided": {}, "applied": {isApplied: true}}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		relays, users := mesh.Start(8)
		home, ctx := relays[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		lost := home.CreateAccount("newcomer")
		mesh.PublishEpoch()
		relaytest.Must(lost.API().CreateDevice(ctx, client.NewDevice{Name: "former phone"}))
		users[0].Deliver(lost, "for the lost creation")
		replicas := loss.acceptLoss()
		if loss.returnTail(replicas[:1]); h.isDiscarded {
			relaytest.Must(home.RunCommand("quarantine", "discard", lost.Handle, "--yes"))
		}
		created := home.CreateAccount(lost.Handle)
		loss.returnTail(replicas[1:])
		mesh.PublishEpoch()
		if listed := relaytest.Must(home.RunCommand("quarantine", "list")); strings.Contains(listed, "1 messages of an earlier creation") == h.isDiscarded {
			t.Errorf("the quarantine lists %q, expected the presence of a withheld message to be %t", listed, !h.isDiscarded)
		}
		expectedBodies, expectedDeviceCount := []string(nil), 1
		if h.isApplied {
			relaytest.Must(home.RunCommand("quarantine", "apply", lost.Handle))
			expectedBodies, expectedDeviceCount = []string{"for the lost creation"}, 3
		}
		time.Sleep(time.Minute)
		created.ExpectBodies(expectedBodies...)
		if devices := relaytest.Must(created.API().ListDevices(ctx)); len(devices) != expectedDeviceCount {
			t.Errorf("the new creation has the devices %+v, expected %d", devices, expectedDeviceCount)
		}
	})
}

func TestDiscardedCreationLeavesNoMessageForTheNext(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		loss := prepareLogLoss(mesh, home)
		discarded := home.CreateAccount("newcomer")
		mesh.PublishEpoch()
		users[0].Deliver(discarded, "for the discarded creation")
		loss.returnTail(loss.acceptLoss())
		relaytest.Must(home.RunCommand("quarantine", "discard", discarded.Handle, "--yes"))
		created := home.CreateAccount(discarded.Handle)
		mesh.PublishEpoch()
		time.Sleep(time.Minute)
		created.ExpectBodies()
	})
}

// The account moves after the loss, and is deleted at its new home. Its former home knows of no deletion.
func TestNewCreationAtAFormerHomeGetsNothingFromALateTail(t *testing.T) {
	type history struct{ isTailBeforeCreation, isImported bool }
	relaytest.RunTable(t, map[string]history{
		"tail last": {}, "tail first": {isTailBeforeCreation: true}, "imported, tail last": {isImported: true}, "imported, tail first": {true, true},
	}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		relays, users := mesh.Start(8)
		home, former, ctx := relays[1], users[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		relaytest.Must(former.API().CreateDevice(ctx, client.NewDevice{Name: "former phone"}))
		users[0].Deliver(former, "for the former owner")
		replicas := loss.acceptLoss()
		former.ReissueToken()
		former.Move(findRunningUser(mesh, users, home).Home)
		relaytest.Retry(func() error { return former.Home.Admin.DeleteAccount(ctx, former.Handle) })
		if h.isTailBeforeCreation {
			loss.returnTail(replicas)
		}
		creator := home
		if h.isImported {
			creator = former.Home
		}
		created := creator.CreateAccount(former.Handle)
		if mesh.PublishEpoch(mesh.ListRunningRelays()...); h.isImported {
			created.Move(home)
		}
		if !h.isTailBeforeCreation {
			loss.returnTail(replicas)
		}
		time.Sleep(time.Minute)
		created.ExpectBodies()
		if devices := relaytest.Must(created.API().ListDevices(ctx)); len(devices) != 1 {
			t.Errorf("the new creation has the devices %+v, expected only its own", devices)
		}
		relaytest.Must(home.RunCommand("quarantine", "apply", created.Handle))
		created.WaitForBodies("for the former owner")
	})
}

// The tail has another creation, and returns to the former home while the account is elsewhere.
func TestNewCreationAtAFormerHomeGetsNoTokenOfALostCreation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, ctx := relays[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		former := replaceAccount(ctx, mesh, users[1])
		relaytest.Must(former.API().CreateDevice(ctx, client.NewDevice{Name: "former phone"}))
		loss.keys = home.Keys.BackUp()
		replicas := loss.acceptLoss()
		former.ReissueToken()
		former.Move(findRunningUser(mesh, users, home).Home)
		loss.returnTail(replicas)
		relaytest.Retry(func() error { return former.Home.Admin.DeleteAccount(ctx, former.Handle) })
		created := home.CreateAccount(former.Handle)
		mesh.PublishEpoch()
		if devices := relaytest.Must(created.API().ListDevices(ctx)); len(devices) != 1 {
			t.Errorf("the new creation has the devices %+v, expected only its own", devices)
		}
	})
}

// No record deletes the lost creation, and the operator creates the account before its tail returns.
func TestLostCreationWaitsInTheQuarantineOfTheNext(t *testing.T) {
	type history struct{ isApplied, isImported, isSecondLost bool }
	relaytest.RunTable(t, map[string]history{
		"discarded": {}, "applied": {isApplied: true}, "imported": {isImported: true}, "second loss": {isSecondLost: true},
	}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		relays, users := mesh.Start(12)
		home, ctx := relays[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		lost := home.CreateAccount("newcomer")
		mesh.PublishEpoch()
		relaytest.Check(lost.API().SetBlocked(ctx, "user3", true))
		users[0].Deliver(lost, "for the lost creation")
		replicas := loss.acceptLoss()
		creator := home
		if h.isImported {
			creator = findRunningUser(mesh, users, home).Home
		} else if h.isSecondLost {
			loss = prepareLogLoss(mesh, home)
		}
		created := creator.CreateAccount(lost.Handle)
		if mesh.PublishEpoch(); h.isImported {
			created.Move(home)
		}
		if created.Deliver(created, "own"); h.isSecondLost {
			loss.keys = home.Keys.BackUp()
			replicas = append(replicas, loss.acceptLoss()...)
			created.ReissueToken()
		}
		loss.returnTail(replicas)
		created.ExpectBodies("own")
		if devices := relaytest.Must(created.API().ListDevices(ctx)); len(devices) != 1 {
			t.Errorf("the new creation has the devices %+v, expected only its own", devices)
		}
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: lost.Handle, Keys: true, Withheld: 1, Blocked: []string{"user3"}})
		expected := []string{"own"}
		if h.isApplied {
			relaytest.Must(home.RunCommand("quarantine", "apply", lost.Handle))
			lost.ReissueToken()
			expected = append(expected, "for the lost creation")
			lost.ExpectBodies(expected...)
		} else {
			relaytest.Must(home.RunCommand("quarantine", "discard", lost.Handle, "--yes"))
		}
		home.Restart()
		time.Sleep(time.Minute)
		created.ExpectBodies(expected...)
	})
}

func TestQuarantineWarnsOfALostCreationWithoutMessages(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(8)
		home, ctx := relays[1], t.Context()
		loss := prepareLogLoss(mesh, home)
		lost := home.CreateAccount("newcomer")
		mesh.PublishEpoch()
		relaytest.Check(lost.API().SetBlocked(ctx, "user3", true))
		replicas := loss.acceptLoss()
		home.CreateAccount(lost.Handle)
		mesh.PublishEpoch()
		loss.returnTail(replicas)
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: lost.Handle, Keys: true, OtherCreation: true, Blocked: []string{"user3"}})
		if listed := relaytest.Must(home.RunCommand("quarantine", "list")); !strings.Contains(listed, "only if that had the same owner") {
			t.Errorf("the quarantine lists %q, expected a warning", listed)
		}
	})
}

// The keys directory has the account's next creation, and the log the former one.
func TestMailboxOfAnotherCreationThanTheKeysWaitsInTheQuarantine(t *testing.T) {
	relaytest.RunTable(t, map[string]string{"same owner": "apply", "another owner": "discard", "tail": ""}, func(t *testing.T, mesh *relaytest.Mesh, decision string) {
		relays, users := mesh.Start(8)
		home, ctx := relays[1], t.Context()
		users[0].Deliver(users[1], "for the former owner")
		users[1].Deliver(users[0], "from the former owner")
		loss := prepareLogLoss(mesh, home)
		created := replaceAccount(ctx, mesh, users[1])
		loss.keys = home.Keys.BackUp()
		replicas := loss.acceptLoss()
		home.WaitUntilReady()
		expectRevokedToken(users[1])
		created.ReissueToken()
		for range 2 {
			if events := created.ListEvents(client.EventMessage, client.EventSent); len(events) > 0 {
				t.Errorf("the new owner reads %+v, expected no message", events)
			}
			expectQuarantine(ctx, home, client.QuarantinedAccount{Account: created.Handle, Withheld: 1})
			home.Restart()
			home.WaitUntilReady()
		}
		var expected []string
		switch decision {
		case "apply":
			relaytest.Must(home.RunCommand("quarantine", decision, created.Handle))
			expected = []string{"for the former owner"}
		case "discard":
			relaytest.Must(home.RunCommand("quarantine", decision, created.Handle, "--yes"))
		default:
			loss.returnTail(replicas)
			replaceRevokedToken(created)
		}
		expectQuarantine(ctx, home)
		created.ExpectBodies(expected...)
	})
}

func TestLateRecreationDeletesOnlyTheFormerOwnersHistory(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"old keys": false, "current keys": true}, func(t *testing.T, mesh *relaytest.Mesh, hasCurrentKeys bool) {
		relays, users := mesh.Start(12)
		home, account, ctx := relays[1], users[1], t.Context()
		keepHistory(account)
		account.Deliver(account, "in the backup")
		account.AcknowledgeEvents()
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(account, "in the tail")
		time.Sleep(5 * time.Second)
		lagging := home.ListReplicas()[0]
		lagging.Kill()
		relaytest.WaitUntil("the replica is replaced", func() bool { return !slices.Contains(home.ListReplicas(), lagging) })
		created := replaceAccount(ctx, mesh, account)
		if hasCurrentKeys {
			loss.keys = home.Keys.BackUp()
		}
		replicas := loss.acceptLoss()
		if hasCurrentKeys {
			adoptNextToken(account, created)
		}
		if account.ReissueToken(); !hasCurrentKeys {
			account.RotateKey()
			mesh.PublishEpoch()
		}
		sender := mesh.ListRunningRelays(home)[0].CreateAccount("sender")
		mesh.PublishEpoch()
		sender.Deliver(account, "first")
		loss.returnTail([]*relaytest.Relay{lagging})
		account.Deliver(sender, "second")
		account.ExpectBodies("first", "in the tail")
		account.AcknowledgeEvents()
		loss.returnTail(replicas)
		replaceRevokedToken(account)
		for range 2 {
			expectHistory(ctx, account, []string{"second", "first"})
			home.Restart()
			time.Sleep(time.Minute)
		}
	})
}

func TestRevivedAccountGetsNoNewTokenWhileItsListedKeyIsLost(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"recreation": true, "rotation": false}, func(t *testing.T, mesh *relaytest.Mesh, isRecreated bool) {
		relays, users := mesh.Start(8)
		ctx, home, account := t.Context(), relays[1], users[1]
		users[0].Deliver(account, "in the backup")
		loss := prepareLogLoss(mesh, home)
		if isRecreated {
			replaceAccount(ctx, mesh, account)
		} else {
			account.RotateKey()
			mesh.PublishEpoch()
		}
		loss.acceptLoss()
		home.WaitUntilReady()
		relaytest.ExpectRefusal(relaytest.GetError(home.Admin.CreateUnrestrictedToken(ctx, account.ID)), client.CodeConflict)
		if isRecreated {
			replaceAccount(ctx, mesh, account).ExpectBodies()
		} else {
			account.RotateKey()
			account.WithToken(relaytest.Must(home.Admin.CreateUnrestrictedToken(ctx, account.ID)).Token).ExpectBodies("in the backup")
		}
	})
}

func TestCreationThatMovedAwayInTheTailLeavesNothingToTheNext(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"old keys": false, "current keys": true}, func(t *testing.T, mesh *relaytest.Mesh, hasCurrentKeys bool) {
		relays, users := mesh.Start(8)
		ctx, home, former := t.Context(), relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		relaytest.Must(former.API().CreateDevice(ctx, client.NewDevice{Name: "former phone"}))
		users[0].Deliver(former, "for the former owner")
		home.Restart() // so the move has another generation than the message
		home.WaitUntilReady()
		former.Move(mesh.FindNonReplica(home))
		former.Delete()
		created := home.CreateAccount(former.Handle)
		mesh.PublishEpoch()
		if users[0].Deliver(created, "for the next owner"); hasCurrentKeys {
			loss.keys = home.Keys.BackUp()
		}
		loss.returnTail(loss.acceptLoss())
		listed := relaytest.Must(home.RunCommand("account", "token", "list", created.ID))
		if strings.Contains(listed, "former phone") || strings.Contains(listed, relaytest.GetTokenID(former.Token)) {
			t.Errorf("the new creation has the tokens %q, expected none of the former one", listed)
		}
		created.WithToken(relaytest.Must(home.Admin.CreateUnrestrictedToken(ctx, created.ID)).Token).ExpectBodies("for the next owner")
	})
}

func TestQuarantineWarnsBeforeItSendsALostCreationsMessageToTheNext(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		loss := prepareLogLoss(mesh, home)
		lost := home.CreateAccount("newcomer")
		mesh.PublishEpoch()
		users[0].Deliver(lost, "for the lost creation")
		replicas := loss.acceptLoss()
		created := home.CreateAccount(lost.Handle)
		mesh.PublishEpoch()
		created.Move(findRunningUser(mesh, users, home).Home)
		loss.returnTail(replicas)
		created.ExpectBodies()
		expectQuarantine(t.Context(), home, client.QuarantinedAccount{Account: lost.Handle, Keys: true, Withheld: 1})
	})
}

func TestAppliedMessageFollowsAnAccountThatMovedBetweenTwoLosses(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(12)
		home, owner := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(owner, "before the first loss")
		first := loss.acceptLoss()
		owner.ReissueToken()
		home.WaitForReplicas(2)
		owner.Move(mesh.FindNonReplica(home))
		time.Sleep(5 * time.Second)
		second, keys := home.ListReplicas(), home.Keys.BackUp()
		home.Kill()
		for _, replica := range second {
			replica.Kill()
		}
		keys.Restore()
		home.Data.Wipe()
		home.SetBootstrap(mesh.ListRunningRelays()...)
		home.Start()
		home.AcceptDataLoss()
		loss.returnTail(first)
		loss.returnTail(second)
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		owner.WaitForBodies("before the first loss")
	})
}
