package delivery_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// newListSubmission has body as the idempotency key too, as far as it fits.
func newListSubmission(body string, recipients ...*user) *message.Submission {
	submission := &message.Submission{IdempotencyKey: body[:min(len(body), message.MaxIdempotencyKeySize)], Content: message.Content{Body: []byte(body)}}
	for _, recipient := range recipients {
		submission.Addressees = append(submission.Addressees, message.Addressee{To: recipient.handle})
	}
	return submission
}

func (u *user) sendToAll(body string, recipients ...*user) *result {
	return u.submit(newListSubmission(body, recipients...))
}

// expectOutcomes compares the new outcome events in any order, each as its recipient, type, reason and outcome.
func (u *user) expectOutcomes(id message.ID, expected ...string) {
	u.world.t.Helper()
	var actual []string
	for _, event := range u.readNewEvents() {
		if event.Peer != "" && event.Type != message.EventSent {
			expectEqual(u.world.t, "ID of an outcome", event.ID, id)
			actual = append(actual, strings.Join(strings.Fields(fmt.Sprintf("%s %s %s %s", event.Peer, event.Type, event.Reason, event.Outcome)), " "))
		}
	}
	slices.Sort(actual)
	expectEqual(u.world.t, "the outcomes", strings.Join(actual, ", "), strings.Join(slices.Sorted(slices.Values(expected)), ", "))
}

func (r *testRelay) countRecordsWith(body string) (count int) {
	for _, logged := range r.log.records {
		if bytes.Contains(logged.data, []byte(body)) {
			count++
		}
	}
	return count
}

func summarizeDeliveries(status message.Status) string {
	summary := fmt.Sprintf("%s, %d of %d", status.State, status.Deliveries.DeliveredCount, status.Deliveries.RecipientCount)
	for _, undelivered := range status.Deliveries.Undelivered {
		summary += fmt.Sprintf(", %s %s", undelivered.Recipient, undelivered.State)
	}
	return summary
}

func TestLargestMessageReachesAllRecipientsAndIsStoredOnceOnEachRelay(t *testing.T) {
	w := newWorld(t, 1, 3, message.MaxRecipients+1, nil)
	sender, recipients, body := w.users[0], w.users[1:], strings.Repeat("x", message.MaxBodySize)
	submission := newListSubmission(body, recipients...)
	submission.Thread, submission.ContentType = strings.Repeat("t", message.MaxThreadSize), strings.Repeat("c", message.MaxContentTypeSize)
	saved := sender.submit(submission)
	w.runFor(3 * time.Second)
	w.check(saved.err)
	var handles, outcomes []string
	for _, recipient := range recipients {
		handles, outcomes = append(handles, recipient.handle), append(outcomes, recipient.handle+" delivered")
	}
	expectEqual(t, "recipients of the confirmation", fmt.Sprint(saved.Recipients.Names), fmt.Sprint(handles))
	sender.expectOutcomes(saved.ID, outcomes...)
	expectEqual(t, "number of the sender's events", len(sender.events), 1+len(recipients))
	for _, reader := range w.users {
		if reader != sender {
			reader.expectBodies(body)
		}
		event := reader.events[0]
		expectEqual(t, "ID, thread and recipients", fmt.Sprint(event.ID, event.Thread, event.NamedRecipients.Names), fmt.Sprint(saved.ID, submission.Thread, handles))
	}
	expectEqual(t, "recipient of the sent event", sender.events[0].Peer, "")
	expectEqual(t, "status", summarizeDeliveries(sender.getStatus(saved.ID)), "delivered, 256 of 256")
	for _, relay := range w.relays {
		expectEqual(t, "copies of the body", relay.countRecordsWith(body), 1)
	}
}

func TestInvalidListSavesNothing(t *testing.T) {
	w := newWorld(t, 1, 3, message.MaxRecipients+1, nil)
	sender := w.users[0]
	unknown, changed, longThread := newListSubmission("a", w.users[1:3]...), newListSubmission("b", w.users[1:3]...), newListSubmission("c", w.users[1:3]...)
	unknown.Addressees[1].To, changed.Addressees[1].ExpectedID, longThread.Thread = "nobody", sender.account.ID, strings.Repeat("t", message.MaxThreadSize+1)
	end := sender.home.log.end
	expectCode(t, sender.submit(unknown).err, message.CodeUnknownRecipient)
	expectCode(t, sender.submit(changed).err, message.CodeRecipientChanged)
	expectCode(t, sender.submit(longThread).err, message.CodeInvalid)
	expectCode(t, sender.sendToAll("d", w.users...).err, message.CodeTooLarge)
	expectEqual(t, "end of the log", sender.home.log.end, end)
}

func TestRecipientThatIsListedTwiceGetsOneCopyInItsPairsOrder(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.jitter, w.lossRate = 80*time.Millisecond, 0.2
	submission := newListSubmission("second", recipient, w.users[2], recipient)
	submission.Addressees[2].To = recipient.account.ID.String()
	sender.send(recipient, "first")
	saved := sender.submit(submission)
	sender.sendToAll("third", recipient)
	w.runFor(time.Minute)
	recipient.expectBodies("first", "second", "third")
	expectEqual(t, "recipients", fmt.Sprint(saved.Recipients.Names, recipient.events[2].NamedRecipients.Names), "[u1 u2] [u1]")
}

func TestCrashKeepsAllDeliveriesOrNone(t *testing.T) {
	for keptCount := 0; ; keptCount++ {
		w, sender, _ := newPair(t, nil)
		log := &sender.home.log
		firstIndex := len(log.positions)
		sender.sendToAll("body", w.users[1:]...)
		boundaries := append(slices.Clone(log.positions[firstIndex:]), log.end)
		log.committed = boundaries[keptCount]
		sender.home.restart()
		w.runFor(5 * time.Second)
		isSaved := keptCount == len(boundaries)-1
		for _, recipient := range w.users[1:] {
			expectEqual(t, "arrival", len(recipient.readNewEvents()) == 1, isSaved)
		}
		if isSaved {
			return
		}
	}
}

func TestDeadOrBlockingRecipientDelaysNoOtherAndIsRetriedAlone(t *testing.T) {
	w, sender, live := newPair(t, nil)
	dead, blocking := w.users[2], w.users[4]
	w.check(w.await(func(done func(error)) {
		blocking.home.engine.SetBlocked(w.now, blocking.session, sender.handle, true, done)
	}))
	dead.home.crash()
	saved := sender.sendToAll("body", dead, blocking, live)
	w.runFor(100 * time.Millisecond)
	live.expectBodies("body")
	w.runFor(2 * time.Second)
	expectEqual(t, "status", summarizeDeliveries(sender.getStatus(saved.ID)), "pending, 1 of 3, u2 pending, u4 failed")
	w.check(w.await(func(done func(error)) { sender.home.engine.Cancel(w.now, sender.session, saved.ID, done) }))
	sender.expectOutcomes(saved.ID, "u1 delivered", "u4 failed blocked no", "u2 failed cancelled unknown")

	dead.home.start()
	w.runFor(time.Minute)
	sender.expectOutcomes(saved.ID, "u2 settled no")
	sender.home.readingDrift = time.Microsecond
	retried := sender.retry(saved.ID)
	w.runFor(time.Minute)
	expectEqual(t, "ID and recipients of the retry", fmt.Sprint(retried.ID, retried.Recipients.Names), fmt.Sprint(saved.ID, []string{"u2", "u4"}))
	sender.expectOutcomes(saved.ID, "u2 delivered", "u4 failed blocked no")
	expectEqual(t, "deadline of an outcome", sender.events[len(sender.events)-1].Deadline, retried.Deadline)
	dead.expectBodies("body")
	live.expectBodies()
	expectEqual(t, "status", summarizeDeliveries(sender.getStatus(saved.ID)), "failed, 2 of 3, u4 failed")
}

func TestHourlyLimitCountsRecipients(t *testing.T) {
	w, sender, _ := newPair(t, nil)
	sender.setRestriction(message.Restriction{MessagesPerHour: 4})
	expectCode(t, sender.sendToAll("too many", w.users[1:6]...).err, message.CodeForbidden)
	w.check(sender.sendToAll("three", w.users[1:4]...).err)
	w.runFor(2 * time.Second)
	sender.home.restart()
	expectCode(t, sender.sendToAll("two", w.users[1:3]...).err, message.CodeOverloaded)
	w.check(sender.send(w.users[1], "one").err)
}

func TestKeyOfAListLastsAsLongAsAnyDelivery(t *testing.T) {
	w, sender, live := newPair(t, nil)
	dead := w.users[2]
	dead.home.crash()
	submission := newListSubmission("body", live, dead)
	submission.AutoRetry = true
	saved := sender.submit(submission)
	w.runFor(2 * time.Second)
	expectCode(t, sender.sendToAll("body", dead, live).err, message.CodeConflict)
	expectCode(t, sender.sendToAll("body", live).err, message.CodeConflict)
	expectCode(t, sender.send(live, "body").err, message.CodeConflict)
	w.runFor(2 * time.Hour)
	w.users[3].deliverEach(w.users[4], "expires the history")
	expectEqual(t, "status", summarizeDeliveries(sender.getStatus(saved.ID)), "failed, 1 of 2, u2 failed")
	expectEqual(t, "ID of a repetition", sender.submit(submission).ID, saved.ID)

	index, _ := w.epochs[0].Snapshot.FindHandle(live.handle)
	w.changeEpoch(epochtest.Change{Rename: map[graph.Index]string{index: "renamed"}})
	expectEqual(t, "ID of a repetition after a rename", sender.submit(submission).ID, saved.ID)
	submission.Addressees[0].To = "renamed"
	expectEqual(t, "ID of a repetition with the new handle", sender.submit(submission).ID, saved.ID)
	dead.home.start()
	w.runFor(time.Minute)
	live.expectBodies("body")
	dead.expectBodies("body")
}

func TestCompactionKeepsOneCopyOfALiveContentAndNoneOfADeadOne(t *testing.T) {
	w := newWorld(t, 1, 3, 12, func(limits *delivery.Limits) { limits.CompactionSlackBytes, limits.CheckpointBytes = 4<<10, 2<<10 })
	sender, home, unread := w.users[0], w.relays[1], []*user{w.users[1], w.users[4]}
	home.log.loaded = map[store.Position]bool{}
	sender.sendToAll("live body", unread...)
	sender.sendToAll("dead body", w.users[7], w.users[10])
	for round := range 300 {
		sender.sendToAll(fmt.Sprint("filler", round), w.users[7], w.users[10])
		home.log.coldReadCount = 0 // the readers of this test do not stop at the disk
		w.runFor(time.Second)
		expectEqual(t, "reads that waited for the disk", home.log.coldReadCount, 0)
		readAndAcknowledge(sender, w.users[7], w.users[10])
	}
	expectBetween(t, "copies of the live body", home.countRecordsWith("live body"), 1, 2) // a trim may be in progress
	expectEqual(t, "copies of the dead body", home.countRecordsWith("dead body")+sender.home.countRecordsWith("live body"), 0)
	expectBetween(t, "checkpoints", home.getCount("checkpoints"), 1, 1000)
	w.limits.CompactionSlackBytes = 1 << 30 // another trim would copy both records, and leave the content in the cache
	home.restart()
	for range 30 { // so that both records are cold
		sender.deliverEach(w.users[7], fmt.Sprint("single", w.now))
	}
	clear(home.log.loaded)
	home.log.coldReadCount = 0
	page, readCount := message.Page{StopsAtDisk: true}, 0
	for ; len(page.Events) == 0; readCount++ {
		if page.Load != nil {
			page.Load()
		}
		page.Reset()
		_, err := home.engine.ReadEvents(unread[0].session, "", 1, &page)
		w.check(err)
	}
	expectEqual(t, "reads of the event, and those that waited for the disk", [2]int{readCount, home.log.coldReadCount}, [2]int{3, 0})
	for _, reader := range unread {
		reader.expectBodies("live body")
	}
}

func TestMovesKeepPendingDeliveriesAndOneCopy(t *testing.T) {
	w := newWorld(t, 1, 4, 12, nil)
	sender, live, dead := w.users[0], []*user{w.users[1], w.users[5]}, []*user{w.users[2], w.users[6]}
	w.relays[2].crash()
	saved := sender.sendToAll("moved body", slices.Concat(live, dead)...)
	w.runFor(2 * time.Second)
	for _, moved := range append(live, sender) {
		moved.moveTo(w.relays[3])
	}
	expectEqual(t, "status", summarizeDeliveries(sender.getStatus(saved.ID)), "pending, 2 of 4, u2 pending, u6 pending")
	w.relays[2].start()
	w.runFor(time.Minute)
	for _, recipient := range slices.Concat(live, dead) {
		recipient.expectBodies("moved body")
	}
	expectEqual(t, "status", summarizeDeliveries(sender.getStatus(saved.ID)), "delivered, 4 of 4")
	expectBetween(t, "copies of the body", w.relays[3].countRecordsWith("moved body"), 1, 3) // an account is not served during its import
}

func TestLateTailHasEachDeliveryOnce(t *testing.T) {
	for _, keepsContent := range []bool{false, true} {
		w, sender, first := newPair(t, nil)
		second, unreached := w.users[4], w.users[2]
		w.dropRequest = func(request forward.Request) bool {
			return request.Epoch.Snapshot.ID(request.Target) == unreached.account.ID
		}
		saved := sender.sendToAll("body", first, second, unreached)
		w.runFor(2 * time.Second)
		for _, relay := range w.relays[:2] {
			lostIndex := relay.findLastRecord(func(stored *record.Record) bool { return stored.Kind == record.KindContent })
			if keepsContent {
				lostIndex++
			}
			tail := relay.loseTail(relay.log.positions[lostIndex])
			w.dropRequest = nil
			for range 2 {
				relay.receiveLateTail(tail)
				relay.restart()
			}
		}
		sender.expectOutcomes(saved.ID, "u1 failed data_loss unknown", "u4 failed data_loss unknown", "u2 failed data_loss unknown", "u1 settled yes", "u4 settled yes", "u2 settled no")
		first.expectBodies("body")
		second.expectBodies("body")
		sender.retry(saved.ID)
		w.runFor(5 * time.Second)
		unreached.expectBodies("body")
	}
}

func TestLateDeliveriesFollowAMovedAccount(t *testing.T) {
	w, sender, first := newPair(t, nil)
	formerHome, second := sender.home, w.users[4]
	w.dropRequest = func(forward.Request) bool { return true }
	saved := sender.sendToAll("body", first, second)
	w.runFor(2 * time.Second)
	tail := formerHome.loseTail(0)
	w.dropRequest = nil
	sender.moveTo(w.relays[2])
	formerHome.receiveLateTail(tail)
	sender.expectOutcomes(saved.ID, "u1 failed data_loss unknown", "u4 failed data_loss unknown", "u1 settled no", "u4 settled no")
	sender.retry(saved.ID)
	w.runFor(5 * time.Second)
	first.expectBodies("body")
	second.expectBodies("body")
}

func TestStaleCopyHandsOverEachPendingDelivery(t *testing.T) {
	w, sender, first := newPair(t, nil)
	stale, second, backupEnd := *sender, w.users[4], sender.home.log.end
	sender.moveTo(w.relays[2])
	moved := *sender
	*sender = stale // for the keys directory
	stale.home.loseTail(backupEnd)
	w.dropRequest = func(forward.Request) bool { return true }
	saved := sender.sendToAll("body", first, second)
	w.runFor(2 * time.Second)
	*sender = moved
	stale.home.engine.Moves.HandleLaterHome(w.now, hosting.LaterHome{Account: stale.account.ID, Key: stale.account.Key.Public(), Relay: 2, MoveCounter: 1})
	w.dropRequest = nil
	w.runFor(time.Minute)
	sender.expectOutcomes(saved.ID, "u1 failed data_loss unknown", "u4 failed data_loss unknown", "u1 settled no", "u4 settled no")
	sender.retry(saved.ID)
	w.runFor(5 * time.Second)
	first.expectBodies("body")
	second.expectBodies("body")
}

// newListWorld has accounts u0 to u(3*countPerHome-1) on three relays, which know each other's homes and keys.
func newListWorld(t *testing.T, countPerHome int) (w *world, sender *user, remote []*user) {
	w = newWorld(t, 1, 3, 3*countPerHome, nil)
	w.enableShortcuts()
	sender = w.users[0]
	remote = slices.DeleteFunc(slices.Clone(w.users), func(u *user) bool { return u.home == sender.home })
	sender.sendToAll("derives the keys", remote...)
	w.runFor(time.Second)
	for _, recipient := range remote {
		recipient.expectBodies("derives the keys")
	}
	sender.readNewEvents()
	return w, sender, remote
}

func TestBodyCrossesTheNetworkOnceForEachHome(t *testing.T) {
	w, sender, recipients := newListWorld(t, 5)
	body, bodyCount := strings.Repeat("x", 1000), 0
	w.dropRequest = func(request forward.Request) bool {
		bodyCount += len(request.Payload) / len(body)
		return false
	}
	sender.sendToAll(body, recipients...)
	w.runFor(time.Second)
	for _, recipient := range recipients {
		recipient.expectBodies(body)
	}
	expectEqual(t, "requests with the body", bodyCount, 2)
}

func TestLostBodyCostsTheOtherRecipientsOfItsHomeOneRoundTrip(t *testing.T) {
	w, sender, recipients := newListWorld(t, 3)
	unreached := recipients[0]
	w.dropRequest = func(request forward.Request) bool {
		return request.Epoch.Snapshot.ID(request.Target) == unreached.account.ID
	}
	sender.sendToAll("first", recipients...)
	sender.sendToAll("second", recipients...)
	w.runFor(3*w.latency + 3*w.replicaDelay)
	for _, recipient := range recipients[1:] {
		recipient.expectBodies("first", "second")
	}
	expectEqual(t, "missing contents", unreached.home.getCount("packets_rejected.content_missing"), 4)

	w.runFor(30 * time.Second) // until it counts as absent
	sender.sendToAll("third", recipients...)
	w.runFor(w.latency + 3*w.replicaDelay)
	for _, recipient := range recipients[1:] {
		recipient.expectBodies("third")
	}
	w.dropRequest = nil
	w.runFor(time.Minute)
	unreached.expectBodies("first", "second", "third")
}

func encodeIDs(users []*user) (encoded string) {
	for _, listed := range users {
		encoded += string(listed.account.ID[:])
	}
	return encoded
}

func TestListOfRecipientsIsStoredOnceForItsConversationWhileAnEventNeedsIt(t *testing.T) {
	w := newWorld(t, 1, 3, 30, func(limits *delivery.Limits) { limits.CompactionSlackBytes, limits.CheckpointBytes = 16<<10, 8<<10 })
	sender, home, unread := w.users[0], w.relays[1], w.users[1]
	ended, continued := w.users[20:], w.users[1:11]
	sender.sendToAll("ended", ended...)
	for _, body := range []string{"first", "second", "third"} {
		sender.sendToAll(body, continued...)
		w.runFor(time.Second)
	}
	for _, relay := range w.relays {
		expectEqual(t, "copies of the list", relay.countRecordsWith(encodeIDs(continued)), 1)
	}
	readAndAcknowledge(w.users[2:]...)
	for round := range 300 {
		sender.deliverEach(w.users[4], fmt.Sprint(round, strings.Repeat("x", 100)))
		readAndAcknowledge(sender, w.users[4])
	}
	expectEqual(t, "copies of the unused list", home.countRecordsWith(encodeIDs(ended)), 0)
	expectBetween(t, "copies of the list of unread messages", home.countRecordsWith(encodeIDs(continued)), 1, 2) // a trim may be in progress
	home.restart()
	unread.expectBodies("first", "second", "third")
	for _, event := range unread.events {
		expectEqual(t, "recipients", string(event.Recipients), encodeIDs(continued))
	}
	sender.sendToAll("resumed", ended...)
	w.runFor(time.Minute)
	home.restart()
	w.users[22].expectBodies("resumed")
}
