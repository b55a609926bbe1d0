package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// snapshotter restates messages and events, whose contents it reads from the log, for compaction and exports. Package
// state restates all else.
type snapshotter struct {
	*environment
	events *eventLog
}

func (s *snapshotter) emitMessage(now clock.Instant, retained *outgoing, emit state.Emit) error {
	event, err := s.events.readEvent(retained.Position())
	if err == nil {
		event.Roles, event.Outcome, event.Reason, event.Attempts = record.RoleState, retained.Outcome(), retained.Reason(), retained.attempts
		event.RecipientKey, event.NeedsKeyBinding = retained.Descriptor().RecipientKey, retained.needsKeyBinding
		if retained.IsPending() {
			storeTimers(now, retained, event)
		}
		if retained.IsPending() && retained.IsOverdue() {
			event.Roles |= record.RoleOverdue
		}
		emit(&s.buffers.record)
	}
	return err
}

func (s *snapshotter) emitEvent(entry *mailbox.Entry, emit state.Emit) error {
	event, err := s.events.readEvent(entry.Position)
	if err == nil {
		event.Roles &^= record.RoleState
		emit(&s.buffers.record)
	}
	return err
}
