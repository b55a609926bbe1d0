package delivery_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// exchangeMessage requires that body arrives, and has both accounts acknowledge it.
func (u *user) exchangeMessage(recipient *user, body string) {
	u.submit(&message.Submission{To: recipient.handle, Content: message.Content{Body: []byte(body)}})
	u.world.runFor(2 * time.Second)
	recipient.expectBodies(body)
	readAndAcknowledge(u, recipient)
}

// The checkpoints that its copies cause can make a log look as if it needed another trim.
func TestWriteAmplificationIsBoundedAtAnyFill(t *testing.T) {
	const messageCount, maxMessageBytes = 600, 1400 // with its acknowledgement
	for livePercent, maxFactor := range map[int64]int{50: 4, 60: 4, 70: 8, 78: 8} {
		t.Run(strconv.FormatInt(livePercent, 10), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 2, 4, func(limits *delivery.Limits) { limits.CheckpointBytes = 2 << 10 })
			sender, offline, active, home := w.users[0], w.users[1], w.users[3], w.relays[1]
			for number := range 1500 { // each leaves two small events
				w.check(offline.submit(&message.Submission{To: w.users[2].handle, Content: message.Content{Body: []byte(strconv.Itoa(number))}}).err)
			}
			w.runFor(10 * time.Second)
			eventCount := home.engine.Status().MailboxEvents
			home.log.capacity = home.engine.Status().LiveLogBytes * 100 / livePercent
			sender.deliverEach(active, "finds the capacity")
			w.runFor(time.Minute)
			readAndAcknowledge(active)

			formerBytes := home.getCount("compacted_bytes")
			for number := range messageCount {
				sender.exchangeMessage(active, fmt.Sprintf("%900d", number))
				if copiedBytes := home.getCount("compacted_bytes") - formerBytes; copiedBytes > maxFactor*messageCount*maxMessageBytes {
					t.Fatalf("compaction has copied %d bytes for %d messages", copiedBytes, number+1)
				}
			}
			w.runFor(5 * time.Second)
			formerEnd := home.log.end
			w.runFor(5 * time.Second)
			expectEqual(t, "bytes that an idle log has taken", home.log.end-formerEnd, 0)
			home.restart()
			expectEqual(t, "events after a restart", home.engine.Status().MailboxEvents, eventCount)
		})
	}
}

func TestReturningPairsLeaveSpaceForMail(t *testing.T) {
	w := newWorld(t, 1, 2, 8, setAgedLimits)
	recipient, home := w.users[1], w.relays[1]
	home.log.capacity = 128 << 10
	for round := range 900 { // within the retention, so no run expires
		w.users[round%4*2].exchangeMessage(recipient, strconv.Itoa(round))
	}
	expectBetween(t, "runs", home.getCount("archived_runs"), 10, 900)
	expectBetween(t, "live bytes", home.engine.Status().LiveLogBytes, 1, home.log.capacity/2)
}

// fillMailboxesAsOneList sends messageCount messages of 16 KB, each to all recipients.
func fillMailboxesAsOneList(sender *user, recipients []*user, messageCount int) {
	var addressees []message.Addressee
	for _, recipient := range recipients {
		addressees = append(addressees, message.Addressee{To: recipient.handle})
	}
	for index := range messageCount {
		sender.world.check(sender.submit(&message.Submission{Addressees: addressees, Content: message.Content{Body: fmt.Appendf(nil, "%16000d", index)}}).err)
		sender.world.runFor(time.Second)
		readAndAcknowledge(sender)
	}
}

// listHostedUsers returns the users of r in the order of their indexes.
func (r *testRelay) listHostedUsers() (hosted []*user) {
	for _, u := range r.world.users {
		if u.home == r {
			hosted = append(hosted, u)
		}
	}
	return hosted
}

func TestSharedContentIsChargedOnceDuringARollingUpgrade(t *testing.T) {
	w := newWorld(t, 1, 2, 80, func(limits *delivery.Limits) { limits.CheckpointBytes = 64 << 10 })
	home, version := w.relays[1], record.BaseVersion
	home.getRecordVersion = func() record.Version { return version }
	home.restart()
	fillMailboxesAsOneList(w.users[0], home.listHostedUsers(), 20)
	storedBytes := home.engine.Status().StoredBytes
	home.restart()
	expectEqual(t, "stored bytes after a restart", home.engine.Status().StoredBytes, storedBytes)

	version = record.KindSharedEntries.GetVersion()
	fillMailboxesAsOneList(w.users[0], home.listHostedUsers(), 1)
	expectBetween(t, "checkpoints after the upgrade", home.getCount("checkpoints"), 1, 2)
}

// The checkpoints of dc4c931b have no record of KindSharedEntries, so a replay overestimates the live bytes.
func TestLogIsTrimmedAlthoughItsLiveBytesAreOverestimated(t *testing.T) {
	w := newWorld(t, 1, 2, 82, func(limits *delivery.Limits) { limits.CheckpointBytes = 64 << 10 })
	home := w.relays[1]
	sender, active, offline := w.users[0], w.users[1], home.listHostedUsers()[1:]
	fillMailboxesAsOneList(sender, offline, 20)
	home.crash()
	for index, stored := range home.log.records {
		if record.PeekKind(stored.data) == record.KindSharedEntries {
			page := &record.Record{Kind: record.KindPage} // of the same size, and without effect
			for len(page.Append(nil)) < len(stored.data) {
				page.Page = append(page.Page, 0)
			}
			home.log.records[index].data = page.Append(nil)
		}
	}
	home.log.capacity, home.hasEarlierCheckpoint = 2<<20, true
	home.start()
	expectBetween(t, "estimated live bytes", home.engine.Status().LiveLogBytes, home.log.capacity, 1<<30)
	for number := range 1500 {
		sender.exchangeMessage(active, fmt.Sprintf("%900d", number))
	}
}

// fillHistories lets each of owners acknowledge messages until its history and its mailbox are full. Each has first written to peer.
func fillHistories(sender, peer *user, owners []*user) (conversations []message.ConversationID) {
	for _, owner := range owners {
		owner.setHistoryDays(30)
		owner.deliverEach(peer, "short")
		conversations = append(conversations, owner.readKeptEvents()[0].Conversation)
		for len(owner.receiveKept(sender, 20)) > 0 {
			continue
		}
	}
	return conversations
}

func TestFullHistoriesLeaveSharedSpaceToOtherAccounts(t *testing.T) {
	for name, deletesConversations := range map[string]bool{"waiting events": false, "deletions": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newSmallLogWorld(t, 40)
			home, peer := w.relays[1], w.users[2]
			other, owners := w.users[1], home.listHostedUsers()[1:13]
			conversations := fillHistories(w.users[0], peer, owners)
			expectEqual(t, "accounts whose history is full", home.engine.DescribeShortages().WaitingCount, len(owners))
			for index := 0; deletesConversations && index < len(owners); index++ {
				deletion := &message.HistoryDeletion{Conversation: conversations[index]}
				for err := error(nil); err == nil && !deletion.IsComplete; {
					if err = w.await(func(done func(error)) { home.engine.DeleteHistory(w.now, owners[index].session, deletion, done) }); err != nil {
						expectCode(t, err, message.CodeOverloaded)
					}
				}
			}
			expectBetween(t, "bytes of the histories", home.engine.Status().TranscriptBytes, home.log.capacity/5, home.log.capacity/8*3)

			// Its reserve would hold 5 of these messages.
			peer.sendPadded(other, 50)
			w.runFor(5 * time.Second)
			expectEqual(t, "unacknowledged messages of another account", len(other.readNewEvents()), 50)
			other.acknowledge()
			for range 200 { // 4 MB, so that the log needs trims
				peer.sendPadded(other, 10)
				w.runFor(time.Second)
				expectEqual(t, "its later messages", len(other.readNewEvents()), 10)
				readAndAcknowledge(peer, other)
			}
		})
	}
}
