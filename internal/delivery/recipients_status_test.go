package delivery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

// fillBacklog stops the home of dead, and sends to it until the sender is refused.
func (u *user) fillBacklog(dead *user) {
	dead.home.crash()
	u.send(dead, "probe")
	u.world.runFor(30 * time.Second)
	for count := 0; u.send(dead, fmt.Sprint(count)).err == nil; count++ {
		u.world.runFor(20 * time.Millisecond)
		readAndAcknowledge(u)
	}
}

func (u *user) getStoredBytes() int64 {
	return u.home.engine.State.FindAccount(u.account.ID).Usage().Sum()
}

// expireHistory lets duration pass, while other accounts of the home of u make its history expire.
func (u *user) expireHistory(duration time.Duration) {
	w := u.world
	neighbour := w.users[slices.IndexFunc(w.users, func(other *user) bool { return other != u && other.home == u.home })]
	for range duration / time.Minute {
		neighbour.send(neighbour, fmt.Sprint("at ", w.now))
		w.runFor(time.Minute)
		readAndAcknowledge(neighbour)
	}
}

func TestDeadRecipientAtItsLimitFailsAloneAtOnce(t *testing.T) {
	const sendCount = 300
	for name, variant := range map[string]struct {
		adjust             func(*delivery.Limits)
		minSaved, maxSaved int
	}{
		"queue": {func(limits *delivery.Limits) { limits.PendingPerDestination = 16 }, sendCount, sendCount},
		// Each failure is charged 0.7 kB, and they may take half of what the backlog and they leave of the shared 768 KiB.
		"storage": {func(limits *delivery.Limits) { limits.TotalMailboxBytes = 1 << 20 }, 170, 200},
	} {
		t.Run(name, func(t *testing.T) {
			w, sender, live := newPair(t, variant.adjust)
			dead := w.users[2]
			sender.fillBacklog(dead)
			var savedIDs []message.ID
			for count := range sendCount {
				body := fmt.Sprint("list", count)
				saved := sender.sendToAll(body, dead, live)
				if saved.err != nil {
					expectCode(t, saved.err, message.CodeOverloaded)
					sender.send(live, body)
				}
				if w.runFor(2 * time.Second / 3); saved.err == nil {
					savedIDs = append(savedIDs, saved.ID)
					expectEqual(t, "failure for the dead recipient", slices.ContainsFunc(sender.readNewEvents(), func(event message.Event) bool {
						return event.Type == message.EventFailed && event.ID == saved.ID && event.Peer == dead.handle
					}), true)
				}
				live.expectBodies(body)
				readAndAcknowledge(sender, live)
			}
			expectBetween(t, "saved messages", len(savedIDs), variant.minSaved, variant.maxSaved)
			for _, id := range savedIDs {
				expectEqual(t, "status", summarizeDeliveries(sender.getStatus(id)), "failed, 1 of 2, u2 failed")
			}
		})
	}
}

func TestDeliveryBeyondTheShareCanBeRetried(t *testing.T) {
	w, sender, live := newPair(t, func(limits *delivery.Limits) { limits.TotalMailboxBytes = 1 << 20 })
	dead := w.users[2]
	sender.fillBacklog(dead)
	saved := sender.sendToAll("refused", dead, live)
	w.runFor(time.Second)
	dead.home.start()
	w.runFor(time.Minute)
	readAndAcknowledge(sender, dead)
	retried := sender.retry(saved.ID)
	w.runFor(2 * time.Second)
	w.check(retried.err)
	dead.expectBodies("refused")
	live.expectBodies("refused")
	expectEqual(t, "status", summarizeDeliveries(sender.getStatus(saved.ID)), "delivered, 2 of 2")
}

func TestRestartChangesNoUsageOfFailedDeliveries(t *testing.T) {
	for name, adjust := range map[string]func(*delivery.Limits){
		"share":           func(limits *delivery.Limits) { limits.TotalMailboxBytes = 1 << 20 },
		"failed_messages": func(limits *delivery.Limits) { limits.PendingPerDestination, limits.FailedMessages = 16, 4 },
	} {
		t.Run(name, func(t *testing.T) {
			w, sender, live := newPair(t, adjust)
			sender.fillBacklog(w.users[2])
			for count := range 20 {
				sender.sendToAll(fmt.Sprint("list", count), w.users[2], live)
				w.runFor(2 * time.Second)
				readAndAcknowledge(sender, live)
			}
			failedCount, storedBytes := sender.home.engine.Status().FailedMessages, sender.getStoredBytes()
			sender.home.restart()
			expectEqual(t, "failed messages", sender.home.engine.Status().FailedMessages, failedCount)
			expectEqual(t, "stored bytes", sender.getStoredBytes(), storedBytes)
			sender.sendToAll("list0", w.users[2], live)
			w.runFor(2 * time.Second)
			live.expectBodies()
		})
	}
}

func TestFailureExpiresDurablyOnAFullLog(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.crash()
	sender.send(recipient, "failed")
	w.runFor(5 * time.Minute)
	recipient.home.start()
	w.runFor(2 * time.Hour)
	sender.home.log.isFull = true
	expectCode(t, sender.send(recipient, "refused").err, message.CodeOverloaded)
	w.runFor(2 * time.Second)
	expectEqual(t, "failed messages", sender.home.engine.Status().FailedMessages, 0)
	sender.home.restart()
	expectEqual(t, "failed messages after a restart", sender.home.engine.Status().FailedMessages, 0)
}

func TestSharedBodyOfPendingDeliveriesIsChargedOnce(t *testing.T) {
	const recipientCount, maxDeliveryCharge = 20, 3 << 10
	w := newWorld(t, 1, 2, 2*recipientCount, nil)
	sender := w.users[0]
	w.relays[1].crash()
	sender.sendToAll(strings.Repeat("x", message.MaxBodySize), slices.DeleteFunc(slices.Clone(w.users), func(u *user) bool { return u.home == sender.home })...)
	w.runFor(time.Second)
	readAndAcknowledge(sender)
	expectBetween(t, "stored bytes", sender.getStoredBytes(), message.MaxBodySize, message.MaxBodySize+recipientCount*maxDeliveryCharge)
	expectBetween(t, "bytes of records", sender.home.engine.State.MessageCounts().RecordBytes, message.MaxBodySize, 2*message.MaxBodySize)
}

func TestStatusLastsAsLongAsAnyDelivery(t *testing.T) {
	const retention = 10 * time.Minute
	for name, changeHome := range homeChanges {
		for _, isBlocked := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",blocked=", isBlocked), func(t *testing.T) {
				w := newWorld(t, 1, 4, 12, func(limits *delivery.Limits) {
					limits.CheckpointBytes, limits.HistoryMessages, limits.CompactionSlackBytes, limits.Retention.Duration = 2<<10, 4, 8<<10, retention
				})
				sender, first, second, late := w.users[0], w.users[1], w.users[5], w.users[3]
				waitingStatus, finalStatus := "failed, 2 of 3, u3 failed", "delivered, 3 of 3"
				if isBlocked {
					second.setBlocked(sender, true)
					waitingStatus, finalStatus = "failed, 1 of 3, u5 failed, u3 failed", "failed, 2 of 3, u5 failed"
				}
				late.home.crash()
				submission := newListSubmission("body", first, second, late)
				submission.AutoRetry = true
				saved := sender.submit(submission)
				for range 2 {
					sender.expireHistory(3 * retention / 2)
					expectEqual(t, "status while one recipient is offline", summarizeDeliveries(sender.getStatus(saved.ID)), waitingStatus)
				}
				changeHome(sender)
				expectEqual(t, "status at the new home", summarizeDeliveries(sender.getStatus(saved.ID)), waitingStatus)
				late.home.start()
				sender.expireHistory(retention / 2)
				sender.home.restart()
				sender.expireHistory(retention / 3)
				expectEqual(t, "status after the last delivery", summarizeDeliveries(sender.getStatus(saved.ID)), finalStatus)
				sender.expireHistory(2 * retention)
				expectCode(t, sender.retry(saved.ID).err, message.CodeNotFound)
				expectEqual(t, "failed messages", sender.home.engine.Status().FailedMessages, 0)
			})
		}
	}
}

func TestRepeatedListMustExpectTheSameAccounts(t *testing.T) {
	w, sender, first := newPair(t, nil)
	submission := newListSubmission("body", first, w.users[2])
	submission.Addressees[0].ExpectedID = first.account.ID
	saved := sender.submit(submission)
	w.runFor(2 * time.Second)
	index, _ := w.epochs[0].Snapshot.FindHandle(w.users[2].handle)
	for range 2 {
		submission.Addressees[0].ExpectedID = w.users[3].account.ID
		expectCode(t, sender.submit(submission).err, message.CodeConflict)
		submission.Addressees[0].ExpectedID = first.account.ID
		expectEqual(t, "ID of a repetition", sender.submit(submission).ID, saved.ID)
		if len(w.epochs) == 1 {
			w.changeEpoch(epochtest.Change{Rename: map[graph.Index]string{index: "renamed"}})
			w.removeOldestEpoch()
		}
	}
}

func TestUndeliveredListsLeaveSpaceForOtherConversations(t *testing.T) {
	const memberCount = 100
	for name, stopDeliveries := range map[string]func(sender, member *user){
		"crash": func(_, member *user) { member.home.isCutOff = true },
		"block": func(sender, member *user) { member.setBlocked(sender, true) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 2, 2*memberCount, func(limits *delivery.Limits) { limits.TotalMailboxBytes = 8 << 20 })
			sender, other := w.users[0], w.users[2]
			members := slices.DeleteFunc(slices.Clone(w.users), func(u *user) bool { return u.home == sender.home })
			for _, member := range members {
				stopDeliveries(sender, member)
			}
			for count := range 100 {
				sender.sendToAll(fmt.Sprint(count, strings.Repeat("x", 4000)), members...)
				if w.runFor(time.Millisecond); name == "block" {
					w.runFor(time.Second)
					readAndAcknowledge(sender)
				}
			}
			expectCode(t, sender.sendToAll(strings.Repeat("x", 4000), members...).err, message.CodeOverloaded)
			w.runFor(30 * time.Second)
			readAndAcknowledge(sender)
			sender.deliverEach(other, "other")
			other.expectBodies("other")
		})
	}
}

// sendListUntilRefused returns how many of maxCount messages to recipients are saved.
func (u *user) sendListUntilRefused(maxCount int, getBody func(number int) string, recipients ...*user) (savedCount int) {
	for ; savedCount < maxCount; savedCount++ {
		submission := newListSubmission(getBody(savedCount), recipients...)
		submission.IdempotencyKey = ""
		if u.submit(submission).err != nil {
			break
		}
		u.world.runFor(2 * time.Second)
		readAndAcknowledge(append(recipients, u)...)
	}
	return savedCount
}

func TestEqualBodiesOfFailedDeliveriesAreChargedOnce(t *testing.T) {
	w, sender, blocking := newPair(t, func(limits *delivery.Limits) { limits.TotalMailboxBytes = 1 << 20 })
	blocking.setBlocked(sender, true)
	getBody := func(int) string { return strings.Repeat("x", 15000) }
	expectEqual(t, "saved messages", sender.sendListUntilRefused(100, getBody, blocking, w.users[2]), 100)
}

// This is an expected failure: a blocked delivery keeps its body for a retry, and no shortage ends its retention.
func TestBlockedDeliveriesStopTheirList(t *testing.T) {
	w, sender, blocking := newPair(t, func(limits *delivery.Limits) { limits.TotalMailboxBytes = 1 << 20 })
	blocking.setBlocked(sender, true)
	getBody := func(number int) string { return fmt.Sprint(number, strings.Repeat("x", 15000)) }
	expectBetween(t, "saved messages", sender.sendListUntilRefused(100, getBody, blocking, w.users[2]), 20, 99)
	sender.deliverEach(w.users[2], "alone")
	w.users[2].expectBodies("alone")
}

func TestSendThatTheLogQueueRefusesUsesNoHourlyLimit(t *testing.T) {
	const hourlyLimit = 100
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.QueuedSubmissionBytes = 64 << 10 })
	sender.setRestriction(message.Restriction{MessagesPerHour: hourlyLimit})
	sender.sendLarge(recipient, hourlyLimit)
	expectBetween(t, "refusals", sender.home.getCount("sends_refused.log_queue"), hourlyLimit/2, hourlyLimit)
	w.runFor(time.Second)
	readAndAcknowledge(recipient)
	bodies := sender.sendNumbered(recipient, "later", hourlyLimit/2)
	w.runFor(time.Second)
	recipient.expectBodies(bodies...)
}

func (u *user) setBlocked(peer *user, isBlocked bool) {
	w := u.world
	w.check(w.await(func(done func(error)) { u.home.engine.SetBlocked(w.now, u.session, peer.handle, isBlocked, done) }))
}

func TestListThatWasSentByIDsIsRepeatedByFormerHandles(t *testing.T) {
	w, sender, first := newPair(t, nil)
	submission := newListSubmission("body", first, w.users[2])
	submission.Addressees[0].To, submission.Addressees[1].To = first.account.ID.String(), w.users[2].account.ID.String()
	saved := sender.submit(submission)
	w.runFor(2 * time.Second)
	index, _ := w.epochs[0].Snapshot.FindHandle(first.handle)
	w.changeEpoch(epochtest.Change{Rename: map[graph.Index]string{index: "renamed"}})
	repeated := sender.sendToAll("body", first, w.users[2])
	w.check(repeated.err)
	expectEqual(t, "ID of a repetition", repeated.ID, saved.ID)
}
