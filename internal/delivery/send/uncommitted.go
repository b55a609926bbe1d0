package send

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/store"
)

// An attempt leaves only after its message's commit. The first one to an account of the same log leaves at once, because the
// recipient's record follows the sender's. journal/commits-in-sequence.md says why no other does.

// uncommittedMessage is a queued message that may be transmitted once Log.Committed reaches end.
type uncommittedMessage struct {
	end           store.Position
	correlationID uint64      // of its conversation, which may have closed
	arrival       arrivalKind // arrivalRestored once flow control knows of it
}

// mayLeave reports whether the next attempt of m may be made.
func (m *outgoing) mayLeave(committed store.Position) bool {
	return m.isCommitted(committed) || m.sharesCommit && m.attempts == 0
}

// awaitCommit has a message that was just appended released as early as is safe.
func (s *scheduler) awaitCommit(now clock.Instant, c *conversation, added *outgoing, arrival arrivalKind) {
	isLocal := arrival == arrivalNew && !added.HasAutoRetry() && s.FindAccount(c.destination.id).IsServed()
	if isLocal && s.Load.HasSpareCapacity(now) && !c.isStalled() && !c.destination.flow.IsReportedQueued() {
		s.releaseMessage(now, c, arrival)
		added.sharesCommit, arrival = true, arrivalRestored
	}
	s.uncommitted.PushBack(uncommittedMessage{end: added.savedEnd, correlationID: c.flow.CorrelationID(), arrival: arrival})
}

// releaseCommitted schedules the messages whose records precede committed.
func (s *scheduler) releaseCommitted(now clock.Instant, committed store.Position) {
	core.RetainCapacity(&s.uncommitted)
	for s.uncommitted.Len() > 0 && s.uncommitted.Front().end <= committed {
		released := s.uncommitted.PopFront()
		if c := s.findByCorrelationID(released.correlationID); c != nil {
			s.releaseMessage(now, c, released.arrival)
		}
	}
}
