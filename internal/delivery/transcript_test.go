package delivery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

func (u *user) setHistoryDays(dayCount uint16) {
	u.world.check(u.world.await(func(done func(error)) {
		u.home.engine.SetPreferences(u.world.now, u.session, message.Preferences{HistoryDays: dayCount}, []message.PolicyField{message.FieldHistoryDays}, done)
	}))
}

// readHistory returns all pages, newest first. It calls pause, which may be nil, between two calls of the engine.
func (u *user) readHistory(conversation message.ConversationID, pageSize int, pause func()) (events []message.Event, end message.HistoryEnd) {
	u.world.t.Helper()
	for before := message.Cursor(""); ; before = events[len(events)-1].Cursor {
		read := &message.HistoryRead{Conversation: conversation, Before: before, Limit: pageSize}
		for !read.IsComplete {
			u.world.check(u.home.engine.ReadHistory(u.session, u.home.readClock(u.world.now), read))
			for _, load := range read.Loads {
				load()
			}
			if pause != nil {
				pause()
			}
		}
		if events = append(events, read.Page.Events...); !read.HasMore {
			return events, read.End
		}
		expectEqual(u.world.t, "events of a page that is not the last", len(read.Page.Events), pageSize)
	}
}

func (u *user) deleteHistory(conversation message.ConversationID) {
	u.world.t.Helper()
	for deletion := (&message.HistoryDeletion{Conversation: conversation}); !deletion.IsComplete; {
		u.world.check(u.world.await(func(done func(error)) { u.home.engine.DeleteHistory(u.world.now, u.session, deletion, done) }))
		for _, load := range deletion.Loads {
			load()
		}
	}
}

func describeKept(events []message.Event) (described []string) {
	for _, event := range events {
		described = append(described, fmt.Sprint(event.Type, event.ID, event.Conversation, event.Peer, event.SentAt.UnixMicro(), event.Thread, len(event.Recipients), event.IsStranger, string(event.Body)))
	}
	return described
}

// expectHistory compares every conversation and their list with expected, which is oldest first.
func (u *user) expectHistory(expected []message.Event, pageSize int, pause func()) {
	u.world.t.Helper()
	var lastEvents []message.Event
	byConversation := map[message.ConversationID][]message.Event{}
	for _, event := range slices.Backward(expected) {
		if len(byConversation[event.Conversation]) == 0 {
			lastEvents = append(lastEvents, event)
		}
		byConversation[event.Conversation] = append(byConversation[event.Conversation], event)
	}
	expectPages := func(conversation message.ConversationID, expected []message.Event) {
		if actual, _ := u.readHistory(conversation, pageSize, pause); !slices.Equal(describeKept(actual), describeKept(expected)) {
			u.world.t.Fatalf("conversation %s of %s has %d events %.90q, expected %d: %.90q", conversation, u.handle, len(actual), describeKept(actual), len(expected), describeKept(expected))
		}
	}
	expectPages(message.ConversationID{}, lastEvents)
	for _, last := range lastEvents {
		expectPages(last.Conversation, byConversation[last.Conversation])
	}
}

func (u *user) readKeptEvents() []message.Event {
	return slices.DeleteFunc(slices.Clone(u.readNewEvents()), func(event message.Event) bool { return event.Conversation.IsZero() })
}

func TestHistoryHasWhatItsClientHasReadThroughRandomChanges(t *testing.T) {
	for seed := range uint64(*seedCount/8 + 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runHistoryScenario(t, seed) })
	}
}

func runHistoryScenario(t *testing.T, seed uint64) {
	w := newWorld(t, seed, 2, 6, func(limits *delivery.Limits) {
		limits.CompactionSlackBytes, limits.CheckpointBytes = 16<<10, []int64{32 << 10, 1 << 30}[seed%2]
	})
	if seed%3 == 0 {
		w.startFollowers()
	}
	for _, relay := range w.relays {
		if seed%4 < 2 {
			relay.log.loaded = map[store.Position]bool{}
		}
	}
	owner, random := w.users[0], w.random
	owner.setHistoryDays(30)
	laptop := owner.addDevice("laptop") // which seldom acknowledges
	var expected []message.Event
	sendMessage := func() {
		sender, recipient := owner, w.users[random.IntN(len(w.users))]
		if random.IntN(2) == 0 {
			sender, recipient = recipient, sender
		}
		submission := message.Submission{To: recipient.handle}
		submission.Body = fmt.Append(nil, random.Uint32(), strings.Repeat("x", []int{0, 100, 100, 300, 300, 300, 2000, 16000}[random.IntN(8)]))
		if random.IntN(4) == 0 {
			submission.Thread = fmt.Sprint("post", random.IntN(5))
		}
		if random.IntN(5) == 0 {
			submission.Addressees = []message.Addressee{{To: recipient.handle}, {To: w.users[2].handle}, {To: w.users[random.IntN(2)+3].handle}}
		}
		w.check(sender.submit(&submission).err)
	}
	for range 40 {
		for range random.IntN(40) {
			sendMessage()
		}
		w.runFor(3 * time.Second)
		expected = append(expected, owner.readKeptEvents()...)
		for _, u := range w.users {
			if u != owner || random.IntN(3) > 0 {
				u.readNewEvents()
				u.acknowledge()
			}
		}
		switch laptop.home = owner.home; random.IntN(12) {
		case 0, 1, 2:
			laptop.readNewEvents()
			laptop.acknowledge()
		case 3, 4:
			owner.home.restart()
		case 5:
			owner.moveTo(w.relays[1-owner.home.index])
		case 6, 7:
			if len(expected) > 0 {
				deleted := expected[random.IntN(len(expected))].Conversation
				owner.deleteHistory(deleted)
				expected = slices.DeleteFunc(expected, func(event message.Event) bool { return event.Conversation == deleted })
			}
		case 8:
			if random.IntN(3) == 0 {
				owner.deleteHistory(message.ConversationID{})
				expected = nil
			}
		}
		if random.IntN(4) == 0 {
			owner.expectHistory(expected, 1+random.IntN(30), func() { w.runFor(time.Duration(random.IntN(2)) * time.Millisecond) })
		}
	}
	owner.expectHistory(expected, 1000, nil)
	expectBetween(t, "start of the log, which only a trim raises", owner.home.log.start, 1, owner.home.log.end)
}

func TestHistoryExpiresAndSaysWhereItEnds(t *testing.T) {
	const day = 24 * time.Hour
	w, sender, owner := newPair(t, nil)
	expectEnd := func(expectedCount int, expectedCause message.HistoryCause, expectedTime time.Time) {
		t.Helper()
		conversations, end := owner.readHistory(message.ConversationID{}, 10, nil)
		var events []message.Event
		if len(conversations) > 0 {
			events, _ = owner.readHistory(conversations[0].Conversation, 10, nil)
		}
		expectEqual(t, "events", len(events), expectedCount)
		expectEqual(t, "cause", end.Cause, expectedCause)
		expectBetween(t, "error of the time", end.Time.Sub(expectedTime), -2*time.Second, time.Second)
	}
	receiveMessages := func(prefix string) {
		sender.sendNumbered(owner, prefix, 20)
		w.runFor(time.Second)
		owner.readNewEvents()
	}
	getDate := func() time.Time { return owner.home.readClock(w.now) }
	receiveMessages("not kept")
	owner.acknowledge()
	receiveMessages("unacknowledged")
	expectEnd(0, message.HistoryDisabled, getDate())
	owner.setHistoryDays(3)
	enabledAt := getDate()
	owner.acknowledge()
	w.runFor(2 * day)
	receiveMessages("later")
	owner.acknowledge()
	expectEnd(40, message.HistoryDisabled, enabledAt)
	w.runFor(2 * day)
	expectEnd(20, message.HistoryExpired, getDate().Add(-3*day))
	owner.home.restart()
	w.runFor(day + 2*time.Hour)
	expectEqual(t, "bytes after the expiry of all events", owner.home.engine.Status().TranscriptBytes, 0)

	receiveMessages("deleted")
	owner.deleteHistory(message.ConversationID{})
	owner.acknowledge()
	expectEnd(0, message.HistoryDeleted, getDate())
	receiveMessages("last")
	owner.acknowledge()
	owner.setHistoryDays(0)
	owner.setHistoryDays(3)
	expectEnd(0, message.HistoryDisabled, getDate())
}

// sendPadded sends count messages of 2 KB.
func (u *user) sendPadded(to *user, count int) {
	for range count {
		u.world.check(u.submit(&message.Submission{To: to.handle, Content: message.Content{Body: fmt.Appendf(nil, "%-2000d", u.world.random.Uint64())}}).err)
	}
}

// receiveKept has u acknowledge count messages of sendPadded from sender, and returns their events.
func (u *user) receiveKept(sender *user, count int) (kept []message.Event) {
	for range count / 10 {
		sender.sendPadded(u, 10)
		u.world.runFor(time.Second)
		kept = append(kept, u.readKeptEvents()...)
		u.acknowledge()
		sender.readNewEvents()
		sender.acknowledge()
	}
	return kept
}

// newSmallLogWorld has two relays. The second hosts the users with odd indexes, and has a capacity of 8 MiB.
func newSmallLogWorld(t *testing.T, userCount int) *world {
	w := newWorld(t, 1, 2, userCount, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 << 10 })
	w.relays[1].log.capacity = 8 << 20
	return w
}

func TestUnreadMailAndHistoryHaveSeparateBudgets(t *testing.T) {
	// fillMailboxes returns how many messages two recipients take without acknowledging, after a third has filled its history.
	fillMailboxes := func(dayCount uint16) (unreadCount int) {
		w := newSmallLogWorld(t, 6)
		owner := w.users[1]
		owner.setHistoryDays(dayCount)
		kept := owner.receiveKept(w.users[0], 450)
		for _, u := range []*user{w.users[0], w.users[2], w.users[4]} {
			for index := range 1200 {
				w.check(u.submit(&message.Submission{To: w.users[3+index%2*2].handle, Content: message.Content{Body: make([]byte, 2000)}}).err)
			}
			w.runFor(5 * time.Second)
		}
		expectEqual(t, "refusals for lack of space in the log", owner.home.getCount("packets_rejected.storage_full"), 0)
		owner.expectHistory(kept, 200, nil)
		return owner.home.engine.Status().MailboxEvents
	}
	withoutHistory := fillMailboxes(0)
	expectBetween(t, "unread messages without a history", withoutHistory, 100, 3000)
	expectBetween(t, "unread messages with a history", fillMailboxes(30), withoutHistory, withoutHistory+1)
}

func TestFullHistoryKeepsEventsInTheMailboxUntilItHasSpace(t *testing.T) {
	for name, freeSpace := range map[string]func(owner *user, kept []message.Event) []message.Event{
		"a higher capacity": func(owner *user, kept []message.Event) []message.Event { owner.home.log.capacity *= 4; return kept },
		"a higher capacity at a start": func(owner *user, kept []message.Event) []message.Event {
			owner.home.restart()
			owner.home.log.capacity *= 4
			return kept
		},
		"a deletion": func(owner *user, kept []message.Event) []message.Event {
			owner.deleteHistory(kept[0].Conversation)
			return nil
		},
		"a deletion of all": func(owner *user, _ []message.Event) []message.Event {
			owner.deleteHistory(message.ConversationID{})
			return nil
		},
		"history_days 0": func(owner *user, _ []message.Event) []message.Event {
			owner.setHistoryDays(0)
			owner.setHistoryDays(30)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSmallLogWorld(t, 4)
			sender, owner, other := w.users[0], w.users[1], w.users[3]
			owner.setHistoryDays(30)
			other.setHistoryDays(30)
			kept := owner.receiveKept(sender, 1000)
			expectBetween(t, "events that the history and the mailbox take", len(kept), 650, 750)
			owner.expectHistory(kept, 200, nil)
			expectBetween(t, "bytes of the history", owner.home.engine.Status().TranscriptBytes, 900<<10, 1<<20)
			expectEqual(t, "shortages", owner.home.engine.DescribeShortages(), delivery.Shortages{WaitingCount: 1, WaitingAccount: owner.handle})
			otherKept := other.receiveKept(sender, 100)
			expectEqual(t, "events of another account", len(otherKept), 100)

			waitingCount := 1000 - len(kept)
			kept = freeSpace(owner, kept)
			w.runFor(2 * time.Minute)
			expectEqual(t, "shortages afterwards", owner.home.engine.DescribeShortages(), delivery.Shortages{})
			expectEqual(t, "events in the mailboxes, which have waited at their sender", owner.home.engine.Status().MailboxEvents, waitingCount)
			owner.expectHistory(append(kept, owner.readKeptEvents()...), 200, nil)
			other.expectHistory(otherKept, 200, nil)
		})
	}
}

func TestDeletionsDoNotLetAHistoryOutgrowItsShares(t *testing.T) {
	w := newSmallLogWorld(t, 2)
	sender, owner := w.users[0], w.users[1]
	owner.setHistoryDays(30)
	for range 30 {
		sender.sendPadded(owner, 50)
		w.runFor(time.Second)
		owner.deleteHistory(message.ConversationID{1})
		owner.readNewEvents()
		owner.acknowledge()
	}
	expectBetween(t, "bytes of the history", owner.home.engine.Status().TranscriptBytes, 1<<20, 2<<20)
}

func TestNewEventsDisplaceOnlyTheirOwnSizeBeyondTheAllowance(t *testing.T) {
	w, sender, owner := newPair(t, nil)
	owner.setHistoryDays(30)
	kept := owner.receiveKept(sender, 500)
	w.limits.AccountHistoryBytes = 200 << 10
	owner.home.restart()
	w.runFor(2 * time.Hour)
	owner.expectHistory(kept, 200, nil)
	kept = append(kept, owner.receiveKept(sender, 100)...)
	w.runFor(time.Minute)
	events, end := owner.readHistory(kept[0].Conversation, 200, nil)
	expectBetween(t, "kept events", len(events), 495, 510)
	expectEqual(t, "cause of the end", end.Cause, message.HistoryEvicted)
	owner.expectHistory(kept[len(kept)-len(events):], 200, nil)
}

func TestDeletionStartsNoExpiryOfOtherConversations(t *testing.T) {
	const day = 24 * time.Hour
	for _, count := range []int{1, 300} { // the latter fill several chunks
		w := newWorld(t, 1, 2, 4, nil)
		owner := w.users[1]
		owner.setHistoryDays(1)
		w.users[0].sendNumbered(owner, "deleted", count)
		w.users[2].sendNumbered(owner, "kept", count)
		w.runFor(time.Second)
		expected := owner.readKeptEvents()
		deleted := expected[0].Conversation
		owner.deleteHistory(deleted)
		expected = slices.DeleteFunc(expected, func(event message.Event) bool { return event.Conversation == deleted })
		w.runFor(2 * day)
		owner.moveTo(w.relays[0])
		owner.expectHistory(expected, 200, nil)
		owner.acknowledge()
		owner.home.restart()
		w.runFor(day - time.Minute)
		owner.expectHistory(expected, 200, nil)
		w.runFor(2 * time.Hour)
		expectEqual(t, "bytes a day after the acknowledgement", owner.home.engine.Status().TranscriptBytes, 0)
	}
}

func TestImportDeletesNoHistoryOfAnActiveAccount(t *testing.T) {
	_, sender, owner := newPair(t, nil)
	owner.setHistoryDays(30)
	kept := owner.receiveKept(sender, 10)
	expectCode(t, owner.importPieces(owner.home, 1, nil), message.CodeForbidden)
	owner.expectHistory(kept, 200, nil)
}

func TestSharedContentIsChargedOnceAlsoAfterACheckpoint(t *testing.T) {
	const recipientCount, messageCount, bodySize = 40, 60, 16000 // 38 MB in the mailboxes, and 1 MB in the log
	w := newWorld(t, 1, 2, 2*recipientCount, func(limits *delivery.Limits) { limits.CompactionSlackBytes, limits.CheckpointBytes = 256<<10, 64<<10 })
	sender, home := w.users[0], w.relays[1]
	home.log.capacity = 32 << 20
	var addressees []message.Addressee
	for index := 1; index < len(w.users); index += 2 {
		addressees = append(addressees, message.Addressee{To: w.users[index].handle})
	}
	for index := range messageCount {
		w.check(sender.submit(&message.Submission{Addressees: addressees, Content: message.Content{Body: fmt.Appendf(nil, "%*d", bodySize, index)}}).err)
		w.runFor(time.Second)
		sender.readNewEvents()
		sender.acknowledge()
	}
	before := home.engine.Status()
	expectEqual(t, "events", before.MailboxEvents, recipientCount*messageCount)
	expectBetween(t, "stored bytes", before.StoredBytes, messageCount*bodySize, 4*messageCount*bodySize)
	expectBetween(t, "bytes of a replay, which begins at a checkpoint", before.ReplayBytes, 1, int64(home.log.end-home.log.start)-1)
	home.restart()
	expectEqual(t, "stored bytes after a restart", home.engine.Status().StoredBytes, before.StoredBytes)
	for index := 3; index < len(w.users); index += 2 {
		w.users[index].readNewEvents()
		w.users[index].acknowledge()
	}
	const listSize = recipientCount * int64(len(identity.AccountID{})) // which all messages share
	expectEqual(t, "stored bytes with one recipient left", home.engine.Status().StoredBytes, home.engine.GetStoredBytes(w.users[1].account.ID)-(messageCount-1)*listSize)
}

func TestPairsLeaveSpaceForMailAndHistory(t *testing.T) {
	const capacity = 1 << 20
	w := newWorld(t, 1, 2, 240, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 64 << 10 })
	owner, home := w.users[1], w.relays[1]
	home.log.capacity = capacity
	owner.setHistoryDays(30)
	kept := owner.receiveKept(w.users[0], 10)
	for senderIndex := 4; senderIndex < len(w.users); senderIndex += 2 {
		for index := 3; index < len(w.users); index += 2 {
			w.check(w.users[senderIndex].submit(&message.Submission{To: w.users[index].handle}).err)
		}
		w.runFor(100 * time.Millisecond)
		for index := 3; index < len(w.users); index += 2 {
			w.users[index].readNewEvents()
			w.users[index].acknowledge()
		}
	}
	expectEqual(t, "shortages", home.engine.DescribeShortages(), delivery.Shortages{RefusesPairs: true})
	expectBetween(t, "limit of the mail", home.engine.Status().StorageLimitBytes, capacity/5, capacity/2)
	w.check(w.users[2].send(owner, "from a new sender").err)
	w.check(owner.send(w.users[2], "answer").err)
	w.runFor(time.Second)
	kept = append(kept, owner.readKeptEvents()...)
	expectEqual(t, "kept events", len(kept), 12)
	owner.expectHistory(kept, 200, nil)

	w.runFor(3 * time.Hour)
	last := w.users[len(w.users)-2]
	for index := 3; index < len(w.users); index += 2 {
		w.check(last.submit(&message.Submission{To: w.users[index].handle}).err)
	}
	w.runFor(time.Minute)
	expectEqual(t, "shortages after the retention", home.engine.DescribeShortages(), delivery.Shortages{})
}

func TestHistoryReadsNoColdRecordInAStep(t *testing.T) {
	w, sender, owner := newPair(t, nil)
	owner.setHistoryDays(1)
	log := &owner.home.log
	log.loaded = map[store.Position]bool{}
	sender.sendNumbered(owner, "old", 5000)
	w.runFor(5 * time.Second)
	expected := owner.readKeptEvents()
	clear(log.loaded)
	log.coldReadCount = 0
	owner.acknowledge()
	w.runFor(time.Minute) // packing waits for commits that are not urgent
	clear(log.loaded)
	owner.readHistory(message.ConversationID{}, 50, nil)
	expectBetween(t, "loads for a list of one conversation", len(log.loaded), 1, 1+16) // one chunk, and the unpacked events
	clear(log.loaded)
	log.readCount = 0
	owner.expectHistory(expected, 1000, nil)
	expectBetween(t, "reads for 5,000 events", log.readCount, 2, 100)
	clear(log.loaded)
	owner.deleteHistory(expected[0].Conversation)
	expectEqual(t, "reads that waited for the disk", log.coldReadCount, 0)
	expectEqual(t, "bytes after the deletion", owner.home.engine.Status().TranscriptBytes, 0)
}
