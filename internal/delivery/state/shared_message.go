package state

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// SharedMessage is what the deliveries of a message with several recipients have in common. It exists while one of them is
// pending or failed. Its status outlasts the history entries of those that arrived.
type SharedMessage struct {
	delivered       record.DeliverySet
	parts           [2]record.ContentReference // the list of recipients and the rest; either may be zero
	retainedCount   int
	unresolvedCount int // of the retained deliveries, those that can still cause an event

	// The instants are -clock.Never if their records were replayed. tickCount stands for resolvedAt then.
	savedAt, resolvedAt clock.Instant
	tickCount           uint32
}

type sharedKey struct {
	sender uint32
	id     message.ID
}

// retainedPart names a part of the content of an account's SharedMessages. The log stores it once, so it is charged once.
type retainedPart struct {
	sender uint32
	record.ContentReference
}

// Delivered returns the deliveries that are known to have arrived.
func (m *SharedMessage) Delivered() record.DeliverySet { return m.delivered }

// ContentSize returns the size of the content's shared records, in bytes.
func (m *SharedMessage) ContentSize() int { return int(m.parts[0].Size) + int(m.parts[1].Size) }

// HasUnresolved reports whether a delivery is pending, or awaits its settlement.
func (m *SharedMessage) HasUnresolved() bool { return m.unresolvedCount > 0 }

// IsSavedAfter reports whether this run has saved the message after start.
func (m *SharedMessage) IsSavedAfter(start clock.Instant) bool { return m.savedAt > start }

// IsResolvedAfter reports whether a delivery has arrived or failed in this run after start.
func (m *SharedMessage) IsResolvedAfter(start clock.Instant) bool { return m.resolvedAt > start }

// FillDeliveredSet must precede the append or export of an event of record.TypeSent and record.RoleState. A replay may begin after the
// receipts of the message's other deliveries, so the event repeats them.
func (s *State) FillDeliveredSet(sender *Account, event *record.Event) {
	if shared := s.findShared(sender, &event.Descriptor); shared != nil && event.Roles&record.RoleMailbox == 0 {
		delivered := event.GetDeliveredSet()
		delivered.Merge(shared.delivered)
		event.SetDeliveredSet(delivered)
	}
}

func (s *State) findShared(sender *Account, delivery *protocol.Descriptor) *SharedMessage {
	if !delivery.FanOut.IsShared() {
		return nil
	}
	return s.sharedMessages[sharedKey{sender.index, delivery.GetMessageID()}]
}

// retainShared counts one more delivery of the message of event. It returns nil if that has one recipient.
func (s *State) retainShared(sender *Account, event *record.Event) *SharedMessage {
	if !event.FanOut.IsShared() {
		return nil
	}
	shared := s.findShared(sender, &event.Descriptor)
	if shared == nil {
		shared = &SharedMessage{savedAt: -clock.Never, resolvedAt: -clock.Never}
		shared.parts = [2]record.ContentReference{event.SharedList.ContentReference, event.SharedContent}
		s.sharedMessages[sharedKey{sender.index, event.GetMessageID()}] = shared
		s.chargeContent(sender, shared, 1)
	}
	shared.retainedCount++
	return shared
}

func (s *State) releaseShared(removed *Message) {
	shared := removed.shared
	if shared == nil {
		return
	}
	if shared.retainedCount--; shared.retainedCount == 0 {
		delete(s.sharedMessages, sharedKey{removed.sender.index, removed.descriptor.GetMessageID()})
		s.chargeContent(removed.sender, shared, -1)
	}
}

// chargeContent adds the references of shared to its parts if sign is 1, and removes them if sign is -1.
func (s *State) chargeContent(sender *Account, shared *SharedMessage, sign int) {
	for _, reference := range shared.parts {
		part := retainedPart{sender.index, reference}
		formerCount := s.retainedParts[part]
		if s.retainedParts[part] = formerCount + sign; formerCount+sign == 0 {
			delete(s.retainedParts, part)
		}
		if min(formerCount, formerCount+sign) == 0 {
			s.counts.RecordBytes += int64(sign) * int64(part.Size)
			s.charge(sender, quota.ClassRetained, int64(sign)*int64(part.Size))
		}
	}
}

func (s *State) noteResolution(now clock.Instant, shared *SharedMessage) {
	shared.resolvedAt, shared.tickCount = s.uptime.getLiveInstant(now), s.uptime.tickCount
}
