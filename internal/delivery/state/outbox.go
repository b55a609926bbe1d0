package state

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// MessageCount returns the number of pending and failed messages.
func (s *State) MessageCount() int { return s.messages.Len() }

// FindMessageByKey returns the pending or failed message that has the idempotency key of id, or nil.
func (s *State) FindMessageByKey(sender *Account, id message.ID) *Message {
	return s.messages.Get(s.history.GetKey(sender.index, id))
}

// FindMessage returns the pending or failed message with that ID, or nil.
func (s *State) FindMessage(sender *Account, id message.ID) *Message {
	if found := s.FindMessageByKey(sender, id); found != nil && found.descriptor.ID == id {
		return found
	}
	return nil
}

// PrefetchMessageKey loads what a lookup of key in the messages and the history reads into the processor's cache.
func (s *State) PrefetchMessageKey(key history.Key) {
	s.history.resident.PrefetchKey(key)
	s.messages.Prefetch(key)
}

// OldestMessage returns the message with the lowest Position, or nil.
func (s *State) OldestMessage() *Message { return s.byPosition.oldest }

// Messages yields the pending and failed messages in order of Position. The caller must not call Apply meanwhile.
func (s *State) Messages(yield func(*Message) bool) {
	for retained := s.byPosition.oldest; retained != nil && yield(retained); {
		retained = retained.newer
	}
}

// ListMessages returns the messages that satisfy keep, by sender and then by sequence.
func (s *State) ListMessages(keep func(*Message) bool) (messages []*Message) {
	for retained := range s.Messages {
		if keep(retained) {
			messages = append(messages, retained)
		}
	}
	slices.SortFunc(messages, func(a, b *Message) int {
		return cmp.Or(cmp.Compare(a.sender.index, b.sender.index), a.descriptor.Sequence.Compare(b.descriptor.Sequence))
	})
	return messages
}

// ListOwnMessages returns the pending and failed messages of sender, in order of sequence.
func (s *State) ListOwnMessages(sender *Account) []*Message {
	if !sender.HasMessages() {
		return nil // without a scan
	}
	return s.ListMessages(func(retained *Message) bool { return retained.sender == sender })
}

// HasMessages reports whether the account has a pending or failed message.
func (a *Account) HasMessages() bool {
	return a.data.usage[quota.ClassRetained] > a.GetRelationBytes()
}

// isRestatedBy reports whether event is a copy of the record of m, and not a later send with its idempotency key. A
// failed send from a late tail can have the sequence of m, but then has a later deadline.
func (m *Message) isRestatedBy(event *record.Event) bool {
	if m.descriptor.ID != event.ID || m.descriptor.Sequence != event.Sequence {
		return false
	}
	if m.IsPending() {
		return event.Outcome == record.OutcomePending
	}
	return event.Outcome != record.OutcomePending && m.announcedDeadline == event.GetAnnouncedDeadline()
}

// applySend adds a message in place of any with its idempotency key. A restatement keeps the Message, so that its
// attempts are not disturbed. size omits the shared parts of the content.
func (s *State) applySend(sender *Account, event *record.Event, position store.Position, size int) *Message {
	key := s.history.GetKey(sender.index, event.ID)
	sent := s.messages.Get(key)
	if sent != nil && sent.isRestatedBy(event) {
		s.chargeMessage(sent, -1)
		s.byPosition.remove(sent)
	} else {
		sender.getData()
		shared := s.retainShared(sender, event) // first, so that it outlasts the replaced delivery
		if sent != nil {
			s.removeMessage(sent)
		}
		sent = s.host.AllocateMessage()
		sent.sender, sent.shared, sent.size, sent.isRetained = sender, shared, uint16(size), true
		s.messages.Put(key, sent)
	}
	if sent.shared != nil {
		sent.shared.delivered.Merge(event.GetDeliveredSet())
	}
	sent.descriptor, sent.recipient, sent.epoch, sent.announcedDeadline = event.Descriptor, event.Peer, event.Epoch, event.GetAnnouncedDeadline()
	sent.position, sent.tickCount = position, s.uptime.tickCount
	sent.latest = LatestRecord{event.Deadline, event.BootExpiry, event.RemainingTime, event.Attempts}
	sent.outcome, sent.reason, sent.needsKeyBinding = event.Outcome, event.Reason, event.NeedsKeyBinding
	sent.isOverdue = sent.isOverdue || event.Roles&record.RoleOverdue != 0
	s.byPosition.pushNewest(sent)
	s.chargeMessage(sent, 1)
	return sent
}

// ExpectOutcome spares Apply the lookup of resolved if the next outcome is about it. It changes no result.
func (s *State) ExpectOutcome(resolved *Message) { s.expected = resolved }

// applyOutcome applies a receipt, a failure notice or a settlement. If the message's record was trimmed, then it was
// delivered or forgotten, or a later copy of the record includes this outcome.
func (s *State) applyOutcome(now clock.Instant, sender *Account, event *record.Event, position store.Position) {
	resolved := s.expected
	if resolved == nil || !resolved.isRetained || resolved.sender != sender || resolved.descriptor.ID != event.ID {
		resolved = s.FindMessage(sender, event.ID)
	}
	switch {
	case event.Type == record.TypeDelivered || event.Outcome == record.OutcomeYes:
		entry := history.Entry{ID: event.ID, Epoch: event.Epoch, Deadline: event.GetAnnouncedDeadline(), Account: sender.index, Attempts: event.Attempts}
		s.history.resident.Add(now, entry, position)
		if shared := s.findShared(sender, &event.Descriptor); shared != nil {
			shared.delivered.Add(event.FanOut.Index)
			s.noteResolution(now, shared)
		}
		if resolved != nil {
			s.removeMessageWithOutcome(resolved, record.OutcomeYes)
		}
	case resolved == nil || resolved.descriptor.Sequence != event.Sequence:
	case event.Outcome == record.OutcomePending: // an obsolete conversion of its expiry
	default:
		s.chargeMessage(resolved, -1)
		resolved.reason = cmp.Or(event.Reason, resolved.reason)
		switch isNotice := event.Roles&record.RoleOverdue != 0; {
		case isNotice:
			resolved.isOverdue = resolved.isOverdue || resolved.IsPending()
		case resolved.IsPending():
			resolved.outcome, resolved.tickCount = event.Outcome, s.uptime.tickCount
			if resolved.shared != nil {
				s.noteResolution(now, resolved.shared)
			}
		default:
			resolved.outcome = event.Outcome
		}
		s.chargeMessage(resolved, 1)
	}
}

// applyKeyBinding skips a message whose record was trimmed, because a later copy has its state.
func (s *State) applyKeyBinding(sender *Account, binding *record.KeyBinding) {
	for _, id := range binding.IDs {
		if bound := s.FindMessage(sender, id); bound != nil {
			bound.needsKeyBinding = binding.Key == 0
			bound.descriptor.RecipientKey = cmp.Or(binding.Key, bound.descriptor.RecipientKey)
		}
	}
}

// removeMessage leaves a pending message with an unknown outcome.
func (s *State) removeMessage(removed *Message) {
	s.removeMessageWithOutcome(removed, cmp.Or(removed.outcome, record.OutcomeUnknown))
}

func (s *State) removeMessageWithOutcome(removed *Message, outcome record.Outcome) {
	s.messages.Delete(s.history.GetKey(removed.sender.index, removed.descriptor.ID))
	s.byPosition.remove(removed)
	s.chargeMessage(removed, -1)
	s.releaseShared(removed)
	removed.outcome, removed.isRetained = outcome, false
	s.host.ReleaseMessage(removed)
}
