package meshtest

// Invariant: after an accepted data loss, a client's stored cursor and idempotency keys still work. It reads data_loss once, then
// every recovered message that it had not read, and its repeated sends add no copy.

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// startBeforeLoss returns user1, whose relay is backed up, and a correspondent whose relay outlasts the loss.
func startBeforeLoss(mesh *relaytest.Mesh) (account, correspondent *relaytest.Account, loss logLoss) {
	relays, users := mesh.Start(8)
	loss = prepareLogLoss(mesh, relays[1])
	return users[1], users[mesh.FindNonReplica(relays[1]).Index], loss
}

// expectEvents compares the events after cursor with expected, which has the body of a message and the type of any other event.
func expectEvents(account *relaytest.Account, cursor string, expected ...string) {
	var actual []string
	relaytest.Poll(relaytest.DefaultTimeout, func() bool {
		page, _ := account.ReadEvents(cursor)
		actual = nil
		for _, event := range page.Events {
			actual = append(actual, cmp.Or(event.Body, string(event.Type)))
		}
		return len(actual) >= len(expected)
	})
	if !slices.Equal(actual, expected) {
		relaytest.Failf("%s reads %q, expected %q", account, actual, expected)
	}
}

// moveAwayAndBack raises the account's move counter.
func moveAwayAndBack(account *relaytest.Account, other *relaytest.Relay) {
	home := account.Home
	account.Move(other)
	account.Move(home)
}

// cancelMove takes back the account's export, which its destination has not imported.
func cancelMove(account *relaytest.Account) {
	account.Import(account.Home, relaytest.Must(account.TryExport(client.Move{To: account.Home.GetID(), Redirect: true})))
}

func exportAndCancel(account *relaytest.Account, other *relaytest.Relay) {
	account.Export(other)
	cancelMove(account)
}

func TestStoredCursorGetsDataLossAndThenOnlyUnreadLateMessages(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"tail before the epoch": false, "account from the quarantine": true}, func(_ *testing.T, mesh *relaytest.Mesh, isNewAccount bool) {
		account, sender, loss := startBeforeLoss(mesh)
		home := account.Home
		if isNewAccount {
			account = relaytest.AddResidents(mesh, home, 1)[0]
		}
		sender.Deliver(account, "read")
		cursor := relaytest.Must(account.ReadEvents("")).Cursor
		sender.Deliver(account, "unread")
		if isNewAccount {
			loss.returnTail(loss.acceptLoss())
			relaytest.Must(home.RunCommand("quarantine", "apply", account.Handle))
		} else {
			replicas := home.ListReplicas()
			for _, relay := range append(replicas, home) {
				relay.Kill()
			}
			loss.keys.Restore()
			home.Data.Wipe()
			home.SetBootstrap(sender.Home)
			home.SetConditions(config.Conditions{EpochDelay: clock.Duration{Duration: 50 * time.Second}})
			home.Start()
			time.Sleep(5 * time.Second)
			relaytest.Must(home.RunCommand("accept-data-loss", "--yes"))
			relaytest.WaitUntil("the log has started", func() bool { return strings.Contains(home.ReadLog(), "may lack committed records") })
			loss.returnTail(replicas)
		}
		account.ReissueToken()
		expectEvents(account, cursor, "data_loss", "unread")
		time.Sleep(5 * time.Second) // a duplicate could follow the expected events
		expectEvents(account, cursor, "data_loss", "unread")
	})
}

func TestLateTailRepeatsNoMessageThatWasAcknowledgedAfterARestart(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		account, sender, loss := startBeforeLoss(mesh)
		sender.Deliver(account, "first")
		account.Home.Restart()
		sender.Deliver(account, "second")
		account.AcknowledgeEvents()
		sender.Deliver(account, "unread")
		loss.returnTail(loss.acceptLoss())
		account.ReissueToken()
		expectEvents(account, "", "data_loss", "unread")
	})
}

func TestRepeatedKeysAddNoCopyAfterTheSendersDataLoss(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"same move counter": false, "lost moves": true}, func(_ *testing.T, mesh *relaytest.Mesh, hasMoved bool) {
		sender, recipient, loss := startBeforeLoss(mesh)
		if hasMoved {
			moveAwayAndBack(sender, mesh.Relays[0])
		}
		sendWithKeys := func(keys ...string) {
			for _, key := range keys {
				sender.WaitForOutcome(sender.Save(client.Message{To: recipient.Handle, Body: key, IdempotencyKey: key}).ID)
			}
		}
		sendWithKeys("first", "second", "third")
		loss.acceptLoss()
		sender.ReissueToken()
		sendWithKeys("first", "fourth", "fifth", "second", "third")
		time.Sleep(10 * time.Second)
		expectEvents(recipient, "", "first", "second", "third", "fourth", "fifth")
	})
}

func TestKeyThatExpiredBeforeADataLossArrivesOrFailsWithANotice(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		mesh.AddRelay()
		mesh.AddRelay("delivery.message_timeout=15s", "delivery.retention=30s") // the recipient's retention is longer
		sender, recipient, loss := startBeforeLoss(mesh)
		id := relaytest.DeliverWithKey(sender, recipient, "heartbeat").ID
		sender.Deliver(recipient, "probe")
		relaytest.ExpireKey(t, sender, id)
		loss.acceptLoss()
		sender.ReissueToken()
		var messages []client.Message
		for _, key := range []string{"heartbeat", "x", "y"} {
			messages = append(messages, client.Message{To: recipient.Handle, Body: key, IdempotencyKey: key})
		}
		results := sender.SendAll(messages...)
		relaytest.FinishWithin(time.Minute, func() { sender.WaitForState(results[2].ID, client.StateDelivered) })
		if sender.WaitForOutcome(id)[0].Type == client.EventFailed {
			recipient.ExpectBodies("heartbeat", "probe", "x", "y")
		} else {
			recipient.ExpectBodies("heartbeat", "probe", "heartbeat", "x", "y")
		}
	})
}

func TestAccountWhoseMovesWereLostKeepsItsCursorAndCorrespondents(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"cancelled move": true, "move and return": false}, func(_ *testing.T, mesh *relaytest.Mesh, isCancelled bool) {
		account, correspondent, loss := startBeforeLoss(mesh)
		home := account.Home
		if isCancelled {
			exportAndCancel(account, mesh.Relays[0])
		} else {
			moveAwayAndBack(account, mesh.Relays[0])
		}
		account.Deliver(correspondent, "before")
		cursor := relaytest.Must(account.ReadEvents("")).Cursor
		loss.acceptLoss()
		account.ReissueToken()
		expectEvents(account, cursor, "data_loss")
		time.Sleep(3 * time.Second)
		account.DeliverAtOnce(correspondent, "after the loss")
		mesh.PublishNewcomer()
		home.Restart()
		account.DeliverAtOnce(correspondent, "after an epoch and a restart")
	})
}

func TestEachDataLossHasItsOwnStableEventID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		account, _, loss := startBeforeLoss(mesh)
		getLatestID := func() string { return relaytest.Outcomes(account.ListEvents(client.EventDataLoss)).GetLast().ID }
		var ids []string
		for range 2 {
			loss.acceptLoss()
			account.ReissueToken()
			ids = append(ids, getLatestID())
			loss = prepareLogLoss(mesh, account.Home)
		}
		account.Home.Kill()
		account.Home.Restart()
		if ids[0] == "" || ids[1] == "" || ids[0] == ids[1] || getLatestID() != ids[1] {
			t.Errorf("the IDs are %q, and after a restart %q, expected two different ones and the second again", ids, getLatestID())
		}
	})
}

func TestDataLossOfAnEarlierLineageDoesNotAffectCursors(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		former, sender, loss := startBeforeLoss(mesh)
		home := former.Home
		loss.acceptLoss()
		others := mesh.ListRunningRelays(home, sender.Home)
		former.Move(others[0])
		relaytest.Must(others[0].RunCommand("account", "delete", former.Handle, "--yes"))
		account := relaytest.RecreateAccount(mesh, former, others[1])
		sender.Deliver(account, "first")
		account.Move(home)
		sender.Deliver(account, "second")
		sender.Deliver(account, "third")
		page := relaytest.Must(account.API().ReadEvents(t.Context(), client.EventQuery{}))
		relaytest.Check(account.API().Acknowledge(t.Context(), page.Cursor))
		for _, cursor := range []string{page.Cursor, ""} {
			if events := relaytest.Must(account.API().ReadEvents(t.Context(), client.EventQuery{After: cursor})).Events; len(events) > 0 {
				t.Errorf("after the acknowledgement, a read from cursor %q has %d events, expected none", cursor, len(events))
			}
		}
	})
}

func TestNoticeInTransitDoesNotRewindTheCursorToADataLoss(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		mesh.AddRelay()
		mesh.AddRelay(relaytest.ShortMessageTimeout)
		account, sender, loss := startBeforeLoss(mesh)
		loss.acceptLoss()
		account.ReissueToken()
		others := mesh.ListRunningRelays(account.Home, sender.Home)
		destination, stopped := others[0], others[1]
		sender.Deliver(account, "once")
		stopped.Stop()
		account.Save(client.Message{To: fmt.Sprint("user", stopped.Index), Body: "pending", IdempotencyKey: "key"})
		export := account.Export(destination)
		var page client.EventPage
		relaytest.WaitUntil("the former home shows the notice", func() bool {
			page, _ = account.API().ReadEvents(t.Context(), client.EventQuery{})
			return slices.ContainsFunc(page.Events, relaytest.IsFailure)
		})
		relaytest.ExpectRefusal(relaytest.GetError(account.API().ReadEvents(t.Context(), client.EventQuery{After: page.Cursor})), client.CodeForbidden)
		account.Import(destination, export)
		if later := relaytest.Must(account.ReadEvents(page.Cursor)).Events; slices.ContainsFunc(later, func(event client.Event) bool { return event.Body == "once" }) {
			t.Errorf("the events after the notice are %+v, expected no message that was read", later)
		}
	})
}

func TestRestoredFormerHomeTakesNoMessageForAMovedAccount(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, moved := relays[1], relaytest.AddResidents(mesh, relays[1], 1)[0]
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(moved, "before")
		moved.Move(mesh.FindNonReplica(home))
		loss.returnTail(loss.acceptLoss())
		users[1].ReissueToken()
		users[1].DeliverAtOnce(moved, "after")
		moved.ExpectBodies("before", "after")
	})
}

func TestDataLossInAnOutdatedEpochDeniesNothingOfTheNetworksEpoch(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		recipient, home := users[1], relays[1]
		sender := users[mesh.FindNonReplica(home).Index]
		relaytest.Check(recipient.API().SetBlocked(t.Context(), sender.Handle, true)) // so that a verdict comes without a race against a receipt
		home.SetConditions(config.Conditions{EpochDelay: clock.Duration{Duration: 20 * time.Second}})
		loss := prepareLogLoss(mesh, home)
		number := mesh.PublishNewcomer()
		replicas := loss.acceptLoss()
		home.SetConditions(config.Conditions{})
		for _, replica := range replicas {
			replica.Start()
		}
		for _, relay := range relays {
			relay.WaitForEpoch(number)
		}
		for _, expected := range []client.Delivery{client.DeliveryUnknown, client.DeliveryNo} {
			id := sender.Save(client.Message{To: recipient.Handle, Body: "payment"}).ID
			if outcomes := sender.WaitForFinalOutcome(id); outcomes.GetLast().Delivery != expected {
				t.Errorf("in epoch %d the outcomes are %v, expected the delivery %q", number, outcomes, expected)
			}
			number = mesh.PublishNewcomer()
		}
	})
}

func TestMailboxWithoutItsKeyIsAResidualAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		former, sender, loss := startBeforeLoss(mesh)
		home := former.Home
		resident := relaytest.AddResidents(mesh, home, 1)[0]
		sender.Deliver(resident, "acknowledged") // its pair and a data_loss event stay outside the quarantine
		resident.AcknowledgeEvents()
		sender.Deliver(resident, "unread")
		loss.returnTail(loss.acceptLoss())
		if status := home.GetStatus(); status.ResidualAccounts != 2 || !home.HasProblem(problem.AccountKeysMissing) {
			t.Errorf("the status has %d residual accounts and the problems %q, expected one in the quarantine and one without keys", status.ResidualAccounts, status.Problems)
		}
	})
}

func TestRevokedTokenReadsNothingAfterADataLossAndLateMessagesAreMarked(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		account, sender, loss := startBeforeLoss(mesh)
		sender.Deliver(account, "first")
		account.Revoke()
		replicas := loss.acceptLoss()
		sender.Deliver(account, "second")
		expectVoidToken(account)
		account.ReissueToken()
		expectEvents(account, "", "data_loss", "second")
		loss.returnTail(replicas)
		expectEvents(account, "", "data_loss", "second", "first")
		for _, event := range account.ListEvents() {
			if event.Recovered != (event.Body == "first") {
				t.Errorf("the event is %+v, expected only the late message to be marked as recovered", event)
			}
		}
	})
}

func TestDataLossWithdrawsADenialWhoseRetryMayBeLost(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		sender, recipient, _ := startBeforeLoss(mesh)
		recipient.Home.Stop()
		id := sender.Save(client.Message{To: recipient.Handle, Body: "payment", AutoRetry: true}).ID
		if status := sender.CancelMessage(id); status.Delivery != client.DeliveryNo {
			t.Fatalf("the status is %+v, expected a denial", status)
		}
		recipient.Home.Restart()
		loss := prepareLogLoss(mesh, sender.Home)
		sender.RetryMessage(id)
		recipient.WaitForBodies("payment")
		loss.acceptLoss()
		sender.ReissueToken()
		time.Sleep(10 * time.Second)
		if status, err := sender.API().GetMessageStatus(t.Context(), id); status.Delivery == client.DeliveryNo {
			t.Errorf("the status is %+v with the error %v, expected no denial", status, err)
		}
	})
}

func TestRepeatedKeysAddNoCopyAfterALostImportAndARestart(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		loss := prepareLogLoss(mesh, home)
		others := mesh.ListRunningRelays(append(home.ListReplicas(), home)...)
		sender, recipient, keys := users[others[1].Index], users[others[2].Index], []string{"first", "second", "third", "fourth"}
		export := sender.Export(home)
		sender.Import(home, export)
		for _, key := range keys[:3] {
			relaytest.DeliverWithKey(sender, recipient, key)
		}
		loss.acceptLoss()
		home.Restart()
		sender.Import(home, export)
		reissueVoidTokens(sender)
		for _, key := range keys {
			sender.WaitForOutcome(sender.Save(client.Message{To: recipient.Handle, Body: key, IdempotencyKey: key}).ID)
		}
		expectEvents(recipient, "", keys...)
	})
}

// loseRecreation deletes user1, creates it again, and calls prepare. Only its relay's data directory is then rolled back.
func loseRecreation(mesh *relaytest.Mesh, prepare func(account, correspondent *relaytest.Account)) (account, correspondent *relaytest.Account, returnTail func()) {
	former, correspondent, loss := startBeforeLoss(mesh)
	former.Delete()
	account = relaytest.RecreateAccount(mesh, former, former.Home)
	loss.keys = account.Home.Keys.BackUp()
	replicas := account.Home.ListReplicas()
	prepare(account, correspondent)
	loss.restoreWithout(replicas...)
	account.ReissueToken()
	return account, correspondent, func() { loss.returnTail(replicas) }
}

func TestAccountWhoseRecreationIsLostReachesItsCorrespondents(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		account, correspondent, _ := loseRecreation(mesh, func(account, correspondent *relaytest.Account) { account.Deliver(correspondent, "before") })
		correspondent.Deliver(account, "probe")
		account.DeliverAtOnce(correspondent, "after")
	})
}

func TestLateRecreationHidesNoMessageSinceTheLoss(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		account, sender, returnTail := loseRecreation(mesh, func(account, sender *relaytest.Account) {
			sender.Deliver(account, "earlier")
			account.Home.Kill()
			sender.Send(account, "waiting")
			time.Sleep(11 * time.Second) // an older message counts as a possible repetition
		})
		sender.Send(account, "new")
		account.WaitForBodies("waiting", "new")
		returnTail()
		replaceRevokedToken(account)
		account.ExpectBodies("waiting", "new", "earlier")
	})
}

func TestTailOfASecondLossFollowsItsAccountPastAKeptSpool(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		owner, sender, loss := startBeforeLoss(mesh)
		home := owner.Home
		owner.Move(sender.Home)
		loss.returnTail(loss.acceptLoss()[:1]) // the spool is kept until the other replica returns
		owner.Move(home)
		loss = prepareLogLoss(mesh, home)
		sender.Deliver(owner, "late")
		replicas := loss.acceptLoss()
		owner.ReissueToken()
		owner.ExpectBodies()
		owner.Move(mesh.ListRunningRelays(home)[0])
		loss.returnTail(replicas)
		owner.ExpectBodies("late")
	})
}

func TestKeptSpoolGivesWayToSends(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		owner, sender, loss := startBeforeLoss(mesh)
		relaytest.FillMailbox(sender, owner, 750)
		owner.AcknowledgeEvents()
		loss.returnTail(loss.acceptLoss()[:1])
		owner.ReissueToken()
		freeBytes := int64(40 << 20) // without the spool, which is more than min_free_bytes
		for _, path := range relaytest.Must(filepath.Glob(filepath.Join(owner.Home.Data.Path, "log-late.*.segment"))) {
			freeBytes -= relaytest.Must(os.Stat(path)).Size()
		}
		owner.Home.Data.SetFreeBytes(freeBytes)
		_ = owner.TrySend(sender.Handle, "first") // a write starts the check of the free space
		time.Sleep(3 * time.Second)
		owner.Deliver(sender, "second")
	})
}
