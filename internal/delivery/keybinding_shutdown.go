package delivery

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
	return m.HasAutoRetry() && !m.isKeyUnbound && m.state != attemptNone && !m.conversation.sendsOnlyOldest()
}

// UnbindForShutdown makes the Engine Draining, and unbinds every untransmitted message, because a replayed binding counts
// as a transmission. It reports whether that is committed and the transmitted ones have their answers, and is called until then.
func (e *Engine) UnbindForShutdown(now clock.Instant) (isFinished bool) {
	if !e.isPromoted() {
		return true
	}
	shutdown := &e.shutdown
	if e.role == Active {
		e.role, shutdown.inFlight = Draining, e.listMessages((*outgoing).isBoundInFlight)
		shutdown.unbindingEnd = e.dispatcher.transmitter.unbindUntransmitted(now, e.listMessages((*outgoing).isBoundInAdvance))
	}
	if len(shutdown.inFlight) > 0 {
		e.log.ScheduleCommit(now) // of their receipts
	}
	committed := e.log.Committed()
	return shutdown.unbindingEnd <= committed &&
		!slices.ContainsFunc(shutdown.inFlight, func(sent *outgoing) bool { return sent.isBoundInFlight() || sent.outcomeEnd > committed })
}

// unbindUntransmitted unbinds those of messages that are bound in advance, while the log has space. It returns the end of its records, or 0.
func (t *transmitter) unbindUntransmitted(now clock.Instant, messages []*outgoing) (end store.Position) {
	remaining := slices.DeleteFunc(messages, func(queued *outgoing) bool { return queued.conversation == nil || !queued.isBoundInAdvance() })
	for len(remaining) > 0 && t.log.HasFreeSpace() {
		count := 1
		for count < len(remaining) && remaining[count].conversation == remaining[0].conversation {
			count++
		}
		t.appendUnbindings(now, remaining[0].conversation, remaining[:count])
		remaining, end = remaining[count:], t.events.commits.urgentEnd
	}
	return end
}
