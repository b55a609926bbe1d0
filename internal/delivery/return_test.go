package delivery_test

import (
	"cmp"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/shortcut"
)

// newOutage returns a world in which a backlog for recipient has waited for 20 s, and another account of the same relay
// has just sent it a message.
func newOutage(t *testing.T) (w *world, recipient *user, backlog []string) {
	w, sender, recipient := newPair(t, nil)
	w.latency, w.jitter, w.dropRequest = 100*time.Millisecond, 0, func(forward.Request) bool { return true }
	backlog = sender.sendNumbered(recipient, "old", 500)
	w.runFor(20 * time.Second)
	w.users[3].send(recipient, "new")
	w.runFor(500 * time.Millisecond)
	return w, recipient, backlog
}

func (w *world) reportRouteChange(recipient *user) {
	index, _ := w.epochs[0].Snapshot.FindHandle(recipient.handle)
	w.users[0].home.engine.HandleRouteChange(w.now, w.epochs[0], index)
}

func TestNewMessagePrecedesTheBacklogOnTheShortestPath(t *testing.T) {
	w, recipient, backlog := newOutage(t)
	w.dropRequest = func(request forward.Request) bool { return request.VaryPath }
	w.reportRouteChange(recipient)
	w.runFor(190 * time.Millisecond) // less than a round trip
	recipient.expectBodies("new", backlog[0])
}

func TestMessagesReleasedByAFalseRouteChangeArriveLater(t *testing.T) {
	w, recipient, backlog := newOutage(t)
	w.reportRouteChange(recipient)
	w.runFor(10 * time.Second)
	w.dropRequest = nil
	w.runFor(15 * time.Second)
	expectEqual(t, "messages", len(recipient.readNewEvents()), len(backlog)+1)
}

func TestBacklogStopsGrowingOnceItQueues(t *testing.T) {
	w, recipient, _ := newOutage(t)
	w.dropRequest = nil
	w.reportRouteChange(recipient)
	w.runFor(250 * time.Millisecond)
	w.latency *= 2
	w.runFor(4 * time.Second)
	expectBetween(t, "messages in 10 round trips with about 8 in flight", len(recipient.readNewEvents()), 40, 100)
}

// fakeShortcuts has one link to the home of every account, or none.
type fakeShortcuts struct {
	self  identity.RelayTag
	tags  map[identity.AccountID]identity.RelayTag // from receipts
	peer  link.Peer
	homes map[identity.AccountID]link.Peer // override peer
}

// enableShortcuts tells every relay the present home of every account.
func (w *world) enableShortcuts() {
	homes := map[identity.AccountID]link.Peer{}
	for _, hosted := range w.users {
		homes[hosted.account.ID] = link.Peer(1 + hosted.home.index)
	}
	for _, relay := range w.relays {
		relay.homeLink.homes = homes
	}
}

func (s *fakeShortcuts) FindPeer(id identity.AccountID) link.Peer { return cmp.Or(s.homes[id], s.peer) }
func (s *fakeShortcuts) DescribeHome(bool) shortcut.Home          { return shortcut.Home{Tag: s.self} }
func (*fakeShortcuts) PrefetchHome(identity.AccountID)            {}
func (*fakeShortcuts) RecordMessage(clock.Instant, identity.AccountID, shortcut.Home, int) bool {
	return false
}

func (s *fakeShortcuts) FindHome(id identity.AccountID) (tag identity.RelayTag, isKnown bool) {
	tag, isKnown = s.tags[id]
	return tag, isKnown
}

func (s *fakeShortcuts) RecordReceipt(_ clock.Instant, id identity.AccountID, home shortcut.Home) {
	s.tags[id] = home.Tag
}

func TestNewMessageProbesAtOnceWhenTheRecipientsHomeAnswersAgain(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.reportAbsence(func(forward.Request) bool { return true })
	sender.send(recipient, "old")
	w.runFor(6 * time.Second)
	w.dropRequest, sender.home.homeLink.peer = nil, 1
	sender.send(recipient, "new")
	w.runFor(200 * time.Millisecond)
	recipient.expectBodies("old", "new")
}

func TestNewMessagesAddNoCopiesToAQueueAtTheRecipientsHome(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.home.homeLink.peer = 1
	w.dropRequest = func(request forward.Request) bool {
		w.transmit(func() { sender.home.engine.HandleReply(w.now, request.RequestID, nil) })
		return true
	}
	sender.send(recipient, "old")
	w.runFor(6 * time.Second)
	w.requestCount = 0
	for number := range 8 {
		sender.send(recipient, strconv.Itoa(number))
		w.runFor(time.Second)
	}
	expectBetween(t, "requests in 8 s", w.requestCount, 0, 1)
}

func TestNewLinkToAHomeEndsTheBackoffOfItsDestinations(t *testing.T) {
	for returned, expected := range map[int][]string{1: {"old"}, 2: nil} {
		w, sender, recipient := newPair(t, nil)
		sender.home.homeLink.tags[recipient.account.ID] = recipient.home.homeLink.self
		w.reportAbsence(func(forward.Request) bool { return true })
		sender.send(recipient, "old")
		w.runFor(10 * time.Second)
		w.dropRequest, sender.home.homeLink.peer = nil, 1
		sender.home.engine.HandleHomeReturn(w.now, w.relays[returned].homeLink.self, true)
		w.runFor(300 * time.Millisecond)
		recipient.expectBodies(expected...)
	}
}

// newLinkedHome returns a sender that has a link to the home of recipients, and knows that it hosts them.
func newLinkedHome(t *testing.T, recipientCount int) (w *world, sender *user, recipients []*user) {
	w = newWorld(t, 1, 2, 2*recipientCount, nil)
	w.latency, w.jitter, sender = 40*time.Millisecond, 0, w.users[0]
	sender.home.homeLink.peer = 1
	for index := 1; index < len(w.users); index += 2 {
		recipients = append(recipients, w.users[index])
	}
	w.sendToEach(sender, recipients, "first")
	w.runFor(2 * time.Second)
	return w, sender, recipients
}

func (w *world) sendToEach(sender *user, recipients []*user, body string) {
	w.requestCount = 0
	for _, recipient := range recipients {
		w.check(sender.send(recipient, body+" "+recipient.handle).err)
	}
}

func TestRequestOnAResponsiveLinkIsNotRepeatedDuringAShortStall(t *testing.T) {
	w, sender, recipients := newLinkedHome(t, 50)
	recipients[0].home.log.isReplicaStalled = true
	w.sendToEach(sender, recipients, "second")
	w.runFor(1500 * time.Millisecond)
	recipients[0].home.log.resumeReplica()
	w.runFor(time.Second)
	expectEqual(t, "requests", w.requestCount, len(recipients))
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), 2*len(recipients))
}

func TestNewChannelRepeatsTheRequestsOfTheFormerOneAtOnce(t *testing.T) {
	w, sender, recipients := newLinkedHome(t, 50)
	w.dropRequest = func(forward.Request) bool { return true }
	w.sendToEach(sender, recipients, "second")
	w.runFor(300 * time.Millisecond)
	w.dropRequest = func(request forward.Request) bool { return request.Home == link.NoPeer } // its ring is not built yet
	sender.home.engine.HandleHomeReturn(w.now, recipients[0].home.homeLink.self, true)
	w.runFor(200 * time.Millisecond)
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), 2*len(recipients))
}

func TestHomeThatIsDownGetsFewProbesAndOneAnswerReleasesAllItsDestinations(t *testing.T) {
	w, sender, recipients := newLinkedHome(t, 200)
	sender.home.homeLink.peer = link.NoPeer
	w.reportAbsence(func(forward.Request) bool { return true })
	w.sendToEach(sender, recipients[:1], "second")
	w.runFor(time.Second)
	w.sendToEach(sender, recipients[1:], "second")
	w.runFor(time.Second)
	expectBetween(t, "requests for 200 destinations", w.requestCount, 4, 20)
	w.dropRequest = nil
	w.runFor(time.Second)
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), 2*len(recipients))
}

func TestAccountThatHasLeftADeadHomeGetsItsMessageWithinTheProbeInterval(t *testing.T) {
	w, sender, recipients := newLinkedHome(t, 200)
	moved := w.users[len(w.users)-1]
	for _, recipient := range recipients {
		sender.home.homeLink.tags[recipient.account.ID] = 99
	}
	sender.home.homeLink.peer = link.NoPeer
	w.reportAbsence(func(request forward.Request) bool {
		return request.Epoch.Snapshot.ID(request.Target) != moved.account.ID
	})
	w.sendToEach(sender, recipients[:1], "second")
	w.runFor(time.Second)
	w.sendToEach(sender, recipients[1:], "second")
	w.runFor(4500 * time.Millisecond)
	moved.expectBodies("first "+moved.handle, "second "+moved.handle)
}

// The home answers at about a tenth of the rate of sends. Another home's quick receipts are frequent, or too rare to end a standing queue.
func TestOverloadedHomeCausesRefusalsForItAloneAndNoFailure(t *testing.T) {
	const sendCount = 3000
	for _, otherInterval := range []int{1, 150} {
		w := newWorld(t, 1, 3, 3000, nil)
		refusedCount, quick := 0, w.users[2]
		w.relays[1].congestion = 20
		w.dropRequest = func(request forward.Request) bool {
			isDelayed := request.Epoch.Snapshot.ID(request.Target) != quick.account.ID
			if isDelayed {
				w.schedule(2*time.Second, func() { w.deliverRequest(capturedRequest{request, w.relays[0]}) })
			}
			return isDelayed
		}
		for number := range sendCount {
			sender := w.users[3*w.random.IntN(20)]
			if err := sender.send(w.users[1+3*w.random.IntN(50)], strconv.Itoa(number)).err; err != nil {
				expectCode(t, err, message.CodeOverloaded)
				refusedCount++
			}
			if number%otherInterval == 0 {
				w.check(sender.send(quick, "other "+strconv.Itoa(number)).err)
			}
			w.runFor(20 * time.Millisecond)
		}
		expectBetween(t, "refusals", refusedCount, 1000, 2900)
		w.runFor(5 * time.Minute)
		expectEqual(t, "delivered messages", w.relays[0].getCount("messages_delivered"), sendCount+sendCount/otherInterval-refusedCount)
	}
}

// After a pause, a pair sends four times what its recipient's relay takes.
func TestPairIsRefusedBehindABacklogThatDrainsSlowly(t *testing.T) {
	w, sender, recipients := newLinkedHome(t, 1)
	isPaused, nextAt := true, w.now
	recipients[0].home.congestion = 10
	w.dropRequest = func(request forward.Request) bool {
		if !isPaused {
			nextAt = max(nextAt, w.now).Add(time.Second / 5)
			w.schedule(nextAt.Sub(w.now), func() { w.deliverRequest(capturedRequest{request, w.relays[0]}) })
		}
		return true
	}
	savedCount := 0
	for number := range 20 * 200 {
		isPaused = number < 20*15
		if err := sender.send(recipients[0], strconv.Itoa(number)).err; err == nil || isPaused {
			w.check(err)
			savedCount++
		}
		w.runFor(time.Second / 20)
	}
	w.runFor(5 * time.Minute)
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), savedCount+1)
}

func TestHomeThatHangsAfterAQueueCausesNoRefusal(t *testing.T) {
	w, sender, recipients := newLinkedHome(t, 500)
	home := recipients[0].home
	home.congestion, w.latency = 10, 500*time.Millisecond
	for number := range 3000 {
		if number == 300 {
			home.log.isReplicaStalled = true
		}
		w.check(w.users[2*w.random.IntN(500)].send(recipients[w.random.IntN(500)], strconv.Itoa(number)).err)
		w.runFor(20 * time.Millisecond)
	}
	home.congestion, w.latency = 0, 40*time.Millisecond
	home.log.resumeReplica()
	w.runFor(time.Minute)
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), 3000+len(recipients))
}
