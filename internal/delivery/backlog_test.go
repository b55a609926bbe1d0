package delivery_test

import (
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/forward"
)

// newBacklog returns a world in which user 0 has messageCount messages for each account of relay 1, which have waited
// for 20 s. That relay is reachable again, and no hint has announced it. A round trip takes 100 ms.
func newBacklog(t *testing.T, recipientCount, messageCount int) (w *world, sender *user, recipients []*user) {
	w = newWorld(t, 1, 3, 3*recipientCount, nil)
	sender, w.latency, w.dropRequest = w.users[0], 50*time.Millisecond, func(forward.Request) bool { return true }
	for index := 1; index < len(w.users); index += 3 {
		recipients = append(recipients, w.users[index])
		sender.sendNumbered(w.users[index], w.users[index].handle+"-old", messageCount)
	}
	w.runFor(20 * time.Second)
	w.dropRequest = nil
	return w, sender, recipients
}

func (w *world) reportRouteChanges(recipients []*user) {
	for _, recipient := range recipients {
		w.reportRouteChange(recipient)
	}
}

func TestBacklogThatANewMessageWaitsBehindArrivesFirst(t *testing.T) {
	const messageCount = 40
	w, sender, recipients := newBacklog(t, 100, messageCount)
	w.reportRouteChanges(recipients)
	w.runFor(300 * time.Millisecond)
	awaited := recipients[len(recipients)-1]
	w.check(sender.send(awaited, "new").err)
	w.runFor(250 * time.Millisecond) // a probe, its answer, and one more trip
	expectEqual(t, "messages of the pair", len(awaited.readNewEvents()), messageCount+1)
	expectBetween(t, "messages of another pair", len(recipients[0].readNewEvents()), 1, messageCount*2/3)
}

func TestCongestedRecipientSlowsBacklogsAndTakesNewMessages(t *testing.T) {
	const recipientCount, messageCount = 100, 20
	w, sender, recipients := newBacklog(t, recipientCount, messageCount)
	home := recipients[0].home
	w.dropRequest = func(forward.Request) bool { return true } // or a probe would release the backlog before the congestion
	w.check(recipients[1].send(recipients[0], "fast commit").err)
	w.runFor(time.Second)
	w.dropRequest, w.replicaDelay = nil, 300*time.Millisecond
	w.reportRouteChanges(recipients)
	w.runFor(500 * time.Millisecond)

	receivedCount := home.getCount("messages_received")
	for number := range 20 { // they also keep the recipient's log busy
		w.check(w.users[2].send(recipients[0], strconv.Itoa(number)).err)
		w.runFor(100 * time.Millisecond)
	}
	expectEqual(t, "requests that it has refused", home.getCount("packets_rejected.deferred"), 0)
	expectBetween(t, "messages in 2 s of congestion", home.getCount("messages_received")-receivedCount, 20, 160)
	expectEqual(t, "retransmissions of new messages", w.users[2].home.getCount("attempts.retransmission"), 0)

	w.replicaDelay = 5 * time.Millisecond
	w.runFor(5 * time.Second)
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), recipientCount*messageCount)
}

// At the smallest windows, the backlog would need over ten minutes.
func TestBacklogMeetsItsDeadlineInLastingCongestion(t *testing.T) {
	const recipientCount, messageCount = 100, 300
	for index, name := range []string{"sender", "recipient"} {
		w, sender, recipients := newBacklog(t, recipientCount, messageCount)
		w.relays[index].congestion = 5
		w.reportRouteChanges(recipients)
		w.runFor(5 * time.Minute)
		expectEqual(t, "delivered messages with a congested "+name, sender.home.getCount("messages_delivered"), recipientCount*messageCount)
	}
}

func TestFalseDeferralsLeadToAnotherPath(t *testing.T) {
	w, sender, recipients := newBacklog(t, 1, 100)
	w.reportRouteChanges(recipients)
	w.runFor(400 * time.Millisecond)
	deferredCount := 0
	w.dropRequest = func(request forward.Request) bool {
		if !request.VaryPath {
			deferredCount++
			w.transmit(func() { sender.home.engine.HandleReply(w.now, request.RequestID, sealing.NewDeferralReply()) })
		}
		return !request.VaryPath
	}
	w.runFor(10 * time.Second)
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), 100)
	expectBetween(t, "deferred requests", deferredCount, 1, 50)
}

// The sender goes on at 1,000 messages a second, which is far above the deliveries that admission has measured.
func TestReturnOfARecipientsRelayRefusesNoConversation(t *testing.T) {
	w, sender, recipients := newBacklog(t, 100, 100)
	w.reportRouteChanges(recipients)
	sender.home.congestion = 2 // as the backlog causes
	for second := range 4 {
		for _, recipient := range recipients {
			sender.sendNumbered(recipient, recipient.handle+"-"+strconv.Itoa(second)+"-", 10)
		}
		sender.sendNumbered(w.users[2], "other-"+strconv.Itoa(second)+"-", 20)
		w.runFor(time.Second)
	}
}

func TestAnswersFromBeforeAPauseAreNoSignOfAStalledLog(t *testing.T) {
	w, sender, recipients := newBacklog(t, 100, 0)
	home := recipients[0].home
	home.log.isReplicaStalled = true
	w.check(sender.send(recipients[0], "before").err)
	w.runFor(3 * time.Second)
	home.engine.HandleResume(w.now, false)
	for index, recipient := range recipients {
		w.users[3*index].sendNumbered(recipient, "after", 50)
	}
	w.runFor(500 * time.Millisecond)
	expectEqual(t, "requests that were not opened", home.getCount("packets_rejected.log_stalled"), 0)
	expectBetween(t, "received messages", home.getCount("messages_received"), 4500, 5001)
}
