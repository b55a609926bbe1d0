package delivery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

func TestNoAccountTakesMoreThanItsShareOfTheLog(t *testing.T) {
	const capacity = 8 << 20
	large := message.Content{Body: []byte(strings.Repeat("x", 16000))}
	submitLarge := func(from, to *user) {
		from.submit(&message.Submission{To: to.handle, Content: large})
	}
	// Relay 0 hosts the users whose numbers are multiples of 3, and relay 2 is down.
	for name, flood := range map[string]func(users []*user, round int){
		"one dormant mailbox":    func(users []*user, _ int) { submitLarge(users[1], users[3]) },
		"many senders":           func(users []*user, round int) { submitLarge(users[1+round%30*3], users[3]) },
		"many dormant mailboxes": func(users []*user, round int) { submitLarge(users[1], users[3+round/60%30*3]) },
		"unacknowledged sends":   func(users []*user, _ int) { submitLarge(users[3], users[1]) },
		"undeliverable sends": func(users []*user, _ int) {
			submitLarge(users[3], users[2])
			users[3].readNewEvents()
			users[3].acknowledge()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 96, nil)
			home, bystander, peer := w.relays[0], w.users[0], w.users[94]
			home.log.capacity = capacity
			w.relays[2].crash()
			for round := range 1800 {
				flood(w.users, round)
				w.runFor(5 * time.Millisecond)
			}
			for round := range 600 { // over twice the capacity passes through the log
				body := fmt.Sprint(round, strings.Repeat("x", 16000))
				w.check(bystander.submit(&message.Submission{To: peer.handle, Content: message.Content{Body: []byte(body)}}).err)
				peer.submit(&message.Submission{To: bystander.handle, Content: message.Content{Body: []byte(body)}})
				w.runFor(100 * time.Millisecond)
				bystander.expectBodies(body)
				bystander.acknowledge()
			}
			largest := home.engine.ListLargestAccounts(1)
			expectEqual(t, "largest account", fmt.Sprint(largest[0].Account, largest[0].IsFull), "u3true")
		})
	}
}

func TestBusySenderKeepsItsIdempotencyKeysForAnHour(t *testing.T) {
	const messagesPerMinute = 300
	w, busy, recipient := newPair(t, func(limits *delivery.Limits) { limits.HistoryMessages, limits.CompactionSlackBytes = 500, 64<<10 })
	for _, relay := range w.relays {
		relay.log.loaded = map[store.Position]bool{}
	}
	first := busy.send(recipient, "first")
	for minute := range 180 {
		busy.sendNumbered(recipient, fmt.Sprint(minute, "."), messagesPerMinute)
		w.runFor(time.Minute)
		for _, reader := range []*user{busy, recipient} {
			reader.readNewEvents()
			reader.acknowledge()
		}
		if minute%25 == 20 {
			busy.home.restart()
		}
		if minute == 50 {
			coldReadCount := busy.home.log.coldReadCount
			busy.moveTo(w.relays[2])
			expectEqual(t, "reads of the disk under the mutex during the export", w.relays[0].log.coldReadCount, coldReadCount)
		}
		if minute == 58 {
			expectEqual(t, "reply to a repetition", busy.send(recipient, "first").Saved, first.Saved)
			expectEqual(t, "state", busy.getStatus(first.ID).State, message.StateDelivered)
			expectCode(t, busy.send(w.users[2], "first").err, message.CodeConflict)
		}
		busy.sendNumbered(recipient, fmt.Sprint(max(0, minute-58), "."), messagesPerMinute)
		expectEqual(t, "pending messages after the repetitions", busy.home.engine.Status().PendingMessages, 0)
	}
	expectBetween(t, "history size", busy.home.engine.Status().HistoryMessages, 60*messagesPerMinute, 100*messagesPerMinute)
}

func TestFullHistoryRefusesOnlyTheBusySender(t *testing.T) {
	w, busy, recipient := newPair(t, func(limits *delivery.Limits) { limits.HistoryMessages, limits.MaxHistoryMessages = 100, 500 })
	busy.sendNumbered(recipient, "a", 500)
	w.runFor(5 * time.Second)
	expectCode(t, busy.send(recipient, "b").err, message.CodeOverloaded)
	w.check(busy.send(recipient, "a0").err)
	w.users[3].deliverEach(recipient, "quiet")
}

func TestDroppedFailureKeepsItsIdempotencyKey(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.FailedMessages, limits.CompactionSlackBytes = 2, 256 })
	w.dropReplies = true
	first := sender.send(recipient, "first")
	w.runFor(time.Second)
	sender.sendNumbered(recipient, "later", 5)
	w.runFor(5 * time.Minute)
	w.dropReplies = false
	w.runFor(time.Minute)
	sender.deliverEach(recipient, "raises the floor", "again")
	recipient.readNewEvents()
	expectCode(t, sender.retry(first.ID).err, message.CodeNotFound)
	for range 2 {
		expectEqual(t, "reply to a repetition", sender.send(recipient, "first").Saved, first.Saved)
		w.runFor(time.Minute)
		recipient.expectBodies()
		sender.home.restart()
	}
}

func TestIdleLogOfSettingsIsNotCompactedForever(t *testing.T) {
	w, owner, _ := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 4096 })
	for number := range 1000 {
		owner.home.engine.SetBlocked(w.now, owner.session, fmt.Sprintf("%032x", number), true, w.check)
	}
	w.runFor(time.Second)
	compactedBytes := owner.home.getCount("compacted_bytes")
	w.runFor(time.Second)
	expectEqual(t, "bytes copied in an idle second", owner.home.getCount("compacted_bytes")-compactedBytes, 0)
}

func TestCompactionCopiesNoMoreThanTheLogHasSpaceFor(t *testing.T) {
	const compactionBudget = 20 << 10
	w, sender, dormant := newPair(t, nil)
	home, active := dormant.home, w.users[4]
	home.log.compactionBudget = 1
	var expected []string
	for number := range 60 {
		expected = append(expected, fmt.Sprint(number, strings.Repeat("x", 4000)))
		for _, recipient := range []*user{dormant, active, active} {
			sender.submit(&message.Submission{To: recipient.handle, Content: message.Content{Body: []byte(expected[number])}})
		}
		w.runFor(time.Second)
		active.expectBodies(expected[number], expected[number])
		active.acknowledge()
	}
	home.log.isFull = true
	sender.send(active, "finds the log full")
	w.runFor(10 * time.Second)
	expectEqual(t, "bytes copied without a budget", home.getCount("compacted_bytes"), 0)

	home.log.compactionBudget = compactionBudget
	for start, end, timeoutAt := home.log.start, home.log.end, w.now.Add(4*time.Minute); end-start > 450<<10; w.runFor(time.Millisecond) {
		if home.log.end-end > compactionBudget || w.now > timeoutAt {
			t.Fatalf("a pass has appended %d bytes to a log of %d, with a budget of %d", home.log.end-end, end-start, compactionBudget)
		}
		if home.log.start != start {
			start, end = home.log.start, home.log.end
		}
	}
	home.restart()
	dormant.expectBodies(expected...)
}

// floodDeadRecipients has sender write to accounts of relay 2, which is down, until each refuses.
func floodDeadRecipients(sender *user, recipientCount, bodySize int) {
	w, content := sender.world, message.Content{Body: []byte(strings.Repeat("x", bodySize))}
	for isAdmitted := true; isAdmitted; w.runFor(time.Millisecond) {
		isAdmitted = false
		for number := range recipientCount {
			isAdmitted = sender.submit(&message.Submission{To: w.users[2+3*number].handle, Content: content}).err == nil || isAdmitted
		}
	}
}

func TestDeadRecipientsRefuseNoOtherConversation(t *testing.T) {
	for _, flood := range []struct{ recipientCount, bodySize int }{{1, 16000}, {1, 2}, {20, 16000}, {20, 2}} {
		t.Run(fmt.Sprint(flood), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 60, nil)
			home, bystander, peer := w.relays[0], w.users[0], w.users[1]
			var senders []*user
			for number := 3; number < 30; number += 3 { // each shrinks the allowance of the earlier ones
				senders = append(senders, w.users[number])
			}
			home.log.capacity = 32 << 20
			w.relays[2].crash()
			for _, sender := range senders {
				floodDeadRecipients(sender, flood.recipientCount, flood.bodySize)
			}
			for step, wait := range []func(){func() {}, func() { w.runFor(5 * time.Minute) }, home.restart, w.relays[2].start} {
				wait()
				w.runFor(30 * time.Second)
				bystander.deliverEach(peer, fmt.Sprint("outbound", step))
				peer.deliverEach(bystander, fmt.Sprint("inbound", step))
				for _, sender := range senders {
					sender.readNewEvents()
					sender.acknowledge()
					sender.deliverEach(peer, fmt.Sprint("live", step))
					w.check(w.await(func(done func(error)) {
						home.engine.SetBlocked(w.now, sender.session, w.users[4+3*step].handle, true, done)
					}))
				}
			}
		})
	}
}

func TestFailuresThatFillBothSharesCanBeRetried(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.TotalMailboxBytes = 1 << 20 })
	recipient.home.crash()
	var ids []message.ID
	sendUntilRefused := func() {
		for range 100 {
			saved := sender.submit(&message.Submission{To: recipient.handle, Content: message.Content{Body: make([]byte, 15000)}})
			w.runFor(time.Second)
			if readAndAcknowledge(sender); saved.err != nil {
				return
			}
			ids = append(ids, saved.ID)
		}
	}
	sendUntilRefused()
	firstCount := len(ids)
	for range 10 {
		w.runFor(5 * time.Minute)
		readAndAcknowledge(sender)
		for _, id := range ids {
			retried := sender.retry(id)
			w.runFor(100 * time.Millisecond)
			w.check(retried.err)
		}
		sendUntilRefused()
	}
	expectBetween(t, "saved messages, for which retries must free no share", len(ids), 10, firstCount+1)
	recipient.home.start()
	for range 60 {
		w.runFor(time.Second)
		readAndAcknowledge(recipient)
	}
	for _, id := range ids {
		expectEqual(t, "state", sender.getStatus(id).State, message.StateDelivered)
	}
}

func TestOutcomesAddNothingToWhatASenderIsCharged(t *testing.T) {
	w := newWorld(t, 1, 3, 6, nil)
	home, sender := w.relays[0], w.users[0]
	w.dropReplies = true
	sender.sendNumbered(w.users[2], "unknown", 100)
	admittedBytes := home.engine.GetStoredBytes(sender.account.ID)
	w.runFor(5 * time.Minute)
	expectBetween(t, "bytes after the failures", home.engine.GetStoredBytes(sender.account.ID), admittedBytes/2, admittedBytes)
	w.dropReplies = false
	w.runFor(5 * time.Minute)
	sender.readNewEvents()
	sender.acknowledge()
	expectEqual(t, "bytes after the settlements and an acknowledgement", home.engine.GetStoredBytes(sender.account.ID), 0)
}

func TestLargeMessagesOfManySmallAccountsLeaveSpaceForOthers(t *testing.T) {
	large := message.Content{Body: []byte(strings.Repeat("x", 16000))}
	for name, flood := range map[string]func(users []*user, hosted *user){
		"to a dead recipient": func(users []*user, hosted *user) {
			hosted.submit(&message.Submission{To: users[2].handle, Content: large})
		},
		"to dormant mailboxes": func(users []*user, hosted *user) {
			users[4].submit(&message.Submission{To: hosted.handle, Content: large})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 900, nil)
			bystander, peer := w.users[0], w.users[1]
			bystander.home.log.capacity = 4 << 20 // an account's reserve is smaller than one message
			w.relays[2].crash()
			for number := 3; number < len(w.users); number += 3 {
				flood(w.users, w.users[number])
				w.runFor(20 * time.Millisecond)
			}
			bystander.deliverEach(peer, "outbound")
			peer.deliverEach(bystander, "inbound")
			bystander.expectBodies("inbound")
		})
	}
}

func TestLeavingLeaderBlamesNoStorage(t *testing.T) {
	w := newWorld(t, 1, 2, 2, nil)
	local, remote := w.users[0], w.users[1]
	local.home.log.isFull, local.home.log.isLeaving = true, true
	expectCode(t, local.send(remote, "refused").err, message.CodeNotReady)
	remote.send(local, "deferred")
	w.runFor(time.Second)
	expectEqual(t, "sends refused as not ready", local.home.getCount("sends_refused.not_ready"), 1)
	expectEqual(t, "sends refused for storage", local.home.getCount("sends_refused.storage"), 0)
	expectEqual(t, "arrivals rejected for storage", local.home.getCount("packets_rejected.storage_full"), 0)
}
