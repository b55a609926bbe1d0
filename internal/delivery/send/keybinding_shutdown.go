package send

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// bindingShutdown is what a stopping relay waits for, so that no message stays bound needlessly.
type bindingShutdown struct {
	unbindingEnd store.Position // the unbindings are committed once Log.Committed reaches it
	inFlight     []*outgoing
}

func (m *outgoing) isBoundInFlight() bool {
	return m.HasAutoRetry() && m.keyBinding == keyFinal && m.state != attemptNone && !m.conversation.sendsOnlyOldest()
}

// unbindUntransmitted unbinds those of messages that are bound in advance, while the log has space. It returns the end of its records, or 0.
func (t *transmitter) unbindUntransmitted(now clock.Instant, messages []*outgoing) (end store.Position) {
	remaining := slices.DeleteFunc(messages, func(queued *outgoing) bool { return queued.conversation == nil || !queued.isBoundInAdvance() })
	for len(remaining) > 0 && t.Log.HasFreeSpace() {
		count := 1
		for count < len(remaining) && remaining[count].conversation == remaining[0].conversation {
			count++
		}
		t.appendUnbindings(now, remaining[0].conversation, remaining[:count])
		remaining, end = remaining[count:], t.events.Commits.UrgentEnd
	}
	return end
}

// BeginDrain unbinds every untransmitted message, because a replayed binding counts as a transmission. The role must be Draining.
func (s *Sender) BeginDrain(now clock.Instant) {
	s.shutdown.inFlight = s.outbox.listMessages((*outgoing).isBoundInFlight)
	s.shutdown.unbindingEnd = s.dispatcher.transmitter.unbindUntransmitted(now, s.outbox.listMessages((*outgoing).isBoundInAdvance))
}

// CheckDrain reports whether the records of BeginDrain are committed, and the transmitted messages have their answers.
func (s *Sender) CheckDrain(now clock.Instant) (isFinished bool) {
	if len(s.shutdown.inFlight) > 0 {
		s.Log.ScheduleCommit(now) // of their receipts
	}
	committed := s.Log.Committed()
	return s.shutdown.unbindingEnd <= committed &&
		!slices.ContainsFunc(s.shutdown.inFlight, func(sent *outgoing) bool { return sent.isBoundInFlight() || sent.outcomeEnd > committed })
}
