package record

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const listedDeliverySize = len(identity.AccountID{}) + 4

// DeliveryList is the recipients of a new message, each with its protocol.Descriptor.RecipientKey. With it one record
// saves all deliveries, so no crash can keep only some. The Event is that of the first delivery, and the others take the
// following sequence numbers.
type DeliveryList []byte

// Add returns l with one more delivery.
func (l DeliveryList) Add(recipient identity.AccountID, key protocol.KeyTag) DeliveryList {
	return binary.LittleEndian.AppendUint32(append(l, recipient[:]...), uint32(key))
}

// SelectDelivery changes an event with Deliveries to the event that saves only the one at index.
func (e *Event) SelectDelivery(index uint8) {
	if len(e.Deliveries) == 0 {
		return
	}
	listed, messageID := e.Deliveries[int(index)*listedDeliverySize:], e.GetMessageID()
	e.Peer, e.RecipientKey = identity.AccountID(listed), protocol.KeyTag(binary.LittleEndian.Uint32(listed[len(e.Peer):]))
	e.FanOut.Index = index
	e.Sequence.Counter += uint64(index)
	e.ID, e.Origin, e.Stamp = e.FanOut.ConvertID(messageID), e.Sequence, e.Sequence
	e.Roles, e.PeerHandle, e.Deliveries = RoleState, nil, nil
}

// SplitDeliveries yields the result of SelectDelivery for each of Deliveries, or else a copy of e.
func (e *Event) SplitDeliveries() iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for index := range max(1, len(e.Deliveries)/listedDeliverySize) {
			selected := *e
			if selected.SelectDelivery(uint8(index)); !yield(selected) {
				return
			}
		}
	}
}

func (e *Event) hasValidDeliveries() bool {
	return e.Type == TypeSent && e.FanOut.Index == 0 && len(e.Deliveries) == e.FanOut.CountRecipients()*listedDeliverySize
}

// DeliverySet is a set of protocol.FanOut.Index.
type DeliverySet [(math.MaxUint8 + 1) / 8]byte

// Add adds index.
func (s *DeliverySet) Add(index uint8) { s[index/8] |= 1 << (index % 8) }

// Merge adds the members of other.
func (s *DeliverySet) Merge(other DeliverySet) {
	for offset := range s {
		s[offset] |= other[offset]
	}
}

// Count returns the number of members.
func (s *DeliverySet) Count() (count int) {
	for _, members := range s {
		count += bits.OnesCount8(members)
	}
	return count
}

// A delivery of a list, of TypeSent and without RoleMailbox, is never shown, so no version reads its PeerHandle. That field holds the
// deliveries of its message that have arrived, after deliveredSetPrefix, with which no handle starts.
const deliveredSetPrefix = 0

// GetDeliveredSet returns the deliveries that are known to have arrived before an event of TypeSent.
func (e *Event) GetDeliveredSet() (delivered DeliverySet) {
	if len(e.PeerHandle) > 0 && e.PeerHandle[0] == deliveredSetPrefix {
		copy(delivered[:], e.PeerHandle[1:])
	}
	return delivered
}

// SetDeliveredSet sets the result of GetDeliveredSet. The event must not have RoleMailbox.
func (e *Event) SetDeliveredSet(delivered DeliverySet) {
	e.PeerHandle = append([]byte{deliveredSetPrefix}, delivered[:e.FanOut.LastIndex/8+1]...)
}
