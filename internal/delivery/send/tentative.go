package send

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A message's first attempt may leave before its commit in two cases. To an account of the same log it leaves at once,
// because the recipient's record follows the sender's. To any other it leaves once it is on the local disk, as a
// tentative attempt that the commit confirms. See package receive, and journal/tentative-forwarding.md.

const (
	// With a nearer primary, a tentative attempt gains less than its confirmation costs.
	minPrimaryRoundTrip = 10 * time.Millisecond
	// With a more distant one, the attempt waits until it precedes the commit by maxLead.
	maxLead = protocol.ConfirmationTimeout / 2
	// No attempt is tentative while its confirmation would follow after more than maxConfirmationDelay.
	maxConfirmationDelay = protocol.ConfirmationTimeout * 3 / 4
	// maxConfirmationBytes keeps a confirmation within one datagram.
	maxConfirmationBytes = 1024
)

// earlyRelease says how the first attempt of a message may leave before its commit.
type earlyRelease uint8

const (
	releaseNone earlyRelease = iota
	releaseLocal
	releaseTentative
)

// uncommittedMessage is a queued message that may be transmitted once Log.Committed reaches end.
type uncommittedMessage struct {
	end           store.Position
	correlationID uint64      // of its conversation, which may have closed
	arrival       arrivalKind // arrivalRestored once flow control knows of it
	candidate     *outgoing   // unless it is nil, the message could leave tentatively; see findCandidate
	syncedAt      clock.Instant
}

// findCandidate returns nil if the message has had an outcome since, after which its memory is reused.
func (m *uncommittedMessage) findCandidate() *outgoing {
	if m.candidate == nil || m.candidate.savedEnd != m.end || m.candidate.conversation == nil {
		return nil
	}
	return m.candidate
}

// uncommittedQueue holds the uncommitted messages in log order.
type uncommittedQueue struct {
	deque.Deque[uncommittedMessage]
	// The first syncedCount messages are synced, and the first passedCount of those have had their turn to leave.
	syncedCount, passedCount int
	nextTurnAt               clock.Instant // of the one that follows, if it is synced
	commitDelay              time.Duration // from the sync to the commit of the latest committed message
}

// mayLeave reports whether the next attempt of m may be made.
func (m *outgoing) mayLeave(committed store.Position) bool {
	return m.isCommitted(committed) || m.release != releaseNone && m.attempts == 0
}

// awaitCommit has a message that was just appended released as early as is safe.
func (s *scheduler) awaitCommit(now clock.Instant, c *conversation, added *outgoing, arrival arrivalKind) {
	waiting := uncommittedMessage{end: added.savedEnd, correlationID: c.flow.CorrelationID(), arrival: arrival}
	switch {
	case arrival != arrivalNew || added.HasAutoRetry():
	case s.FindAccount(c.destination.id).IsServed():
		s.releaseEarly(now, added, &waiting, releaseLocal)
	default:
		waiting.candidate = added
	}
	s.uncommitted.PushBack(waiting)
}

func (s *scheduler) releaseEarly(now clock.Instant, released *outgoing, waiting *uncommittedMessage, release earlyRelease) {
	if c := released.conversation; s.Load.HasSpareCapacity(now) && !c.isStalled() && !c.destination.flow.IsReportedQueued() {
		s.releaseMessage(now, c, waiting.arrival)
		released.release, waiting.arrival = release, arrivalRestored
	}
}

func (q *uncommittedQueue) getDeadline() clock.Instant {
	if q.passedCount == q.syncedCount {
		return clock.Never
	}
	return q.nextTurnAt
}

// releaseSynced releases the messages that have reached the local disk, if their confirmations will be in time.
func (s *scheduler) releaseSynced(now clock.Instant) {
	queue, roundTrip := &s.uncommitted, s.LocalLog.GetPrimaryRoundTrip()
	for synced := s.LocalLog.Synced(); queue.syncedCount < queue.Len() && queue.At(queue.syncedCount).end <= synced; queue.syncedCount++ {
		waiting := queue.At(queue.syncedCount)
		waiting.syncedAt = now
		queue.Set(queue.syncedCount, waiting)
	}
	for ; queue.passedCount < queue.syncedCount; queue.passedCount++ {
		waiting := queue.At(queue.passedCount)
		if queue.nextTurnAt = waiting.syncedAt.Add(max(0, roundTrip-maxLead)); now < queue.nextTurnAt {
			return
		}
		expectedAt := waiting.syncedAt.Add(max(roundTrip, queue.commitDelay, now.Sub(queue.Front().syncedAt)))
		if candidate := waiting.findCandidate(); candidate != nil && roundTrip >= minPrimaryRoundTrip && expectedAt.Sub(now) <= maxConfirmationDelay {
			s.releaseEarly(now, candidate, &waiting, releaseTentative)
			queue.Set(queue.passedCount, waiting)
		}
	}
}

// releaseCommitted schedules the messages whose records precede committed, and confirms those that have left.
func (t *transmitter) releaseCommitted(now clock.Instant, committed store.Position) {
	queue := &t.scheduler.uncommitted
	core.RetainCapacity(&queue.Deque)
	for queue.Len() > 0 && queue.Front().end <= committed {
		released := queue.PopFront()
		if queue.commitDelay = 0; queue.syncedCount > 0 {
			queue.syncedCount, queue.passedCount, queue.commitDelay = queue.syncedCount-1, max(0, queue.passedCount-1), now.Sub(released.syncedAt)
		}
		if candidate := released.findCandidate(); candidate != nil && candidate.nonce != 0 {
			t.confirmAttempt(now, candidate)
		}
		if c := t.scheduler.findByCorrelationID(released.correlationID); c != nil {
			t.scheduler.releaseMessage(now, c, released.arrival)
		}
	}
	for index := range t.confirmations.requests {
		t.sendConfirmation(now, &t.confirmations.requests[index])
	}
	t.confirmations.requests = t.confirmations.requests[:0]
	clear(t.confirmations.indexByHome)
}

// confirmationBatch combines the nonces of one commit that go to the same home.
type confirmationBatch struct {
	requests    []forward.Request // empty between calls, but each keeps its Payload's memory
	indexByHome map[link.Peer]int
}

// confirmAttempt reveals the nonce of a committed message. It takes the path of the attempt, so that it does not overtake that.
func (t *transmitter) confirmAttempt(now clock.Instant, confirmed *outgoing) {
	batch, binding := &t.confirmations, confirmed.conversation.channel.binding
	index, found := batch.indexByHome[confirmed.home]
	if !found {
		held := t.Epochs.FindByTag(binding.Epoch)
		if held == nil {
			return
		}
		index = len(batch.requests)
		batch.requests = slices.Grow(batch.requests, 1)[:index+1]
		request := newRequest(held, binding.Recipient, confirmed.home, confirmed.variation)
		request.Payload = batch.requests[index].Payload
		batch.requests[index] = request
		if confirmed.home != link.NoPeer {
			batch.indexByHome[confirmed.home] = index
		}
	}
	request := &batch.requests[index]
	if request.Payload = protocol.AppendNonce(request.Payload, confirmed.nonce); len(request.Payload) >= maxConfirmationBytes {
		t.sendConfirmation(now, request)
	}
}

func (t *transmitter) sendConfirmation(now clock.Instant, request *forward.Request) {
	if len(request.Payload) > 0 && t.network.Send(now, *request) {
		t.Counters.Confirmations.Increment()
	}
	request.Payload = request.Payload[:0]
}
