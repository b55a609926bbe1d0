package delivery_test

import (
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

func TestRepetitionSurvivesChangesOfItsRecipient(t *testing.T) {
	for _, name := range []string{"renamed", "handle reassigned", "removed", "unenrolled", "sender removed"} {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			saved := sender.send(recipient, "a")
			w.runFor(2 * time.Second)
			index, _ := w.epochs[0].Snapshot.FindID(recipient.account.ID)
			otherIndex, _ := w.epochs[0].Snapshot.FindID(w.users[2].account.ID)
			senderIndex, _ := w.epochs[0].Snapshot.FindID(sender.account.ID)
			w.changeEpoch(map[string]epochtest.Change{
				"renamed":           {Rename: map[graph.Index]string{index: "renamed"}},
				"handle reassigned": {Rename: map[graph.Index]string{index: "renamed", otherIndex: recipient.handle}},
				"removed":           {Remove: []graph.Index{index}},
				"unenrolled":        {Unenrol: []graph.Index{index}},
				"sender removed":    {Remove: []graph.Index{senderIndex}},
			}[name])
			w.removeOldestEpoch()
			sender.home.restart()
			for _, to := range []string{recipient.handle, recipient.account.ID.String()} {
				repeated := sender.send(&user{handle: to}, "a")
				w.runFor(time.Second)
				expected := *saved
				if keepsHandle := name == "unenrolled" || name == "sender removed"; to == recipient.handle && !keepsHandle {
					expected.RecipientID = identity.AccountID{} // nothing that the relay holds names the handle's former account
				}
				expectEqual(t, "reply", *repeated, expected)
			}
			pinned := sender.submit(&message.Submission{To: recipient.handle, ExpectedID: recipient.account.ID, IdempotencyKey: "a", Content: message.Content{Body: []byte("a")}})
			w.runFor(time.Second)
			expectEqual(t, "reply with ExpectedID", *pinned, *saved)
			expectCode(t, sender.send(w.users[3], "a").err, message.CodeConflict)
			changed := message.Submission{To: recipient.handle, IdempotencyKey: "a", Content: message.Content{Body: []byte("b")}}
			expectCode(t, sender.submit(&changed).err, message.CodeConflict)
		})
	}
}

func TestRepetitionThatAddsAutoRetryIsRefusedUntilDelivery(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	saved := sender.send(recipient, "a")
	expectCode(t, sender.sendWithAutoRetry(recipient, "a").err, message.CodeConflict)
	w.runFor(defaultTimeout)
	expectCode(t, sender.sendWithAutoRetry(recipient, "a").err, message.CodeConflict)
	recipient.home.isCutOff = false
	sender.retry(saved.ID)
	w.runFor(time.Minute)
	repeated := sender.sendWithAutoRetry(recipient, "a")
	w.runFor(time.Second)
	expectEqual(t, "ID of the repetition", repeated.ID, saved.ID)
}

func TestKeyRepeatedByASenderThatWasCreatedAgainAddsNoCopy(t *testing.T) {
	const batchCount, batchSize = 10, 500
	changeRecipient := func(recipient *user, step int) {
		recipient.acknowledge()
		recipient.home.restart()
		if step%4 == 0 {
			recipient.moveTo(recipient.world.relays[1+recipient.home.index%2])
		}
	}
	for _, compactionSlack := range []int64{256, 1 << 30} {
		t.Run(strconv.FormatInt(compactionSlack, 10), func(t *testing.T) {
			w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = compactionSlack })
			for batch := range batchCount {
				bodies := sender.sendNumbered(recipient, strconv.Itoa(batch)+"-", batchSize)
				w.runFor(3 * time.Minute)
				recipient.expectBodies(bodies...)
				changeRecipient(recipient, batch)
			}
			sender.deleteAccount()
			sender.createAgain(w.relays[2])
			for batch := range batchCount {
				sender.sendNumbered(recipient, strconv.Itoa(batch)+"-", batchSize)
				last := sender.send(recipient, "new"+strconv.Itoa(batch))
				w.runFor(2 * time.Minute)
				recipient.expectBodies("new" + strconv.Itoa(batch))
				expectEqual(t, "state", sender.getStatus(last.ID).State, message.StateDelivered)
				changeRecipient(recipient, batch)
			}
			expectEqual(t, "failed messages", sender.home.engine.Status().FailedMessages, 0)
		})
	}
}

func TestKeyOfAFormerLineageExpires(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.deliverEach(recipient, "a", "b")
	sender.createAgain(w.relays[2])
	sender.deliverEach(recipient, "c")
	w.runFor(3 * time.Hour)
	sender.deliverEach(recipient, "a")
	recipient.expectBodies("a", "b", "c", "a")
}

// An earlier version stored no recipient's key, and its IDs did not cover the handle.
func TestMessageOfAnEarlierVersionIsRepeatedAndSettledAfterARename(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.createAgain(w.relays[2])
	recipient.home.isCutOff = true
	sender.home.setBootID(1)
	saved := sender.send(recipient, "a")
	w.runFor(time.Second)
	sender.home.crash()
	saved.ID[protocol.StableIDSize]++
	for index, logged := range sender.home.log.records {
		var stored record.Record
		if w.check(stored.Decode(logged.data)); stored.Kind == record.KindEvent {
			stored.Event.ID, stored.Event.RecipientKey = saved.ID, 0
			sender.home.log.records[index].data = stored.Append(nil)
			if last := index + 1; last < len(sender.home.log.records) {
				t.Fatalf("the sent event is record %d, expected the last, whose size may change", index)
			}
			sender.home.log.end -= store.Position(len(logged.data) - len(sender.home.log.records[index].data))
			sender.home.log.committed = sender.home.log.end
		}
	}
	sender.home.start()
	w.runFor(defaultTimeout)
	index, _ := w.epochs[1].Snapshot.FindID(recipient.account.ID)
	w.changeEpoch(epochtest.Change{Rename: map[graph.Index]string{index: "renamed"}})
	recipient.home.isCutOff = false
	repeated := sender.send(recipient, "a")
	w.runFor(time.Minute)
	expectEqual(t, "ID of the repetition", repeated.ID, saved.ID)
	sender.expectEvents("sent a", "failed no_route unknown", "settled no")
}
