package clock

import (
	"math"
	"time"
)

// Offset is how far a relay's calendar clock is ahead of its peers', to the second. It is 0 if no peer has answered.
// Its low 32 bits hold the seconds. Above them are unconfirmedFlag, the PeerTag of its reference, and the seconds by
// which the fastest peer led the reference.
type Offset uint64

// PeerTag abbreviates the peer that an Offset was measured against. 0 stands for all peers.
type PeerTag uint16

const (
	unconfirmedFlag Offset = 1 << 32
	referenceShift         = 33
	leadShift              = 49
	maxLeadSeconds         = 1<<(64-leadShift) - 1
)

// NewOffset returns the Offset that is nearest to ahead.
func NewOffset(ahead time.Duration) Offset {
	seconds := int32(min(max(ahead.Round(time.Second)/time.Second, -math.MaxInt32), math.MaxInt32))
	return Offset(uint32(seconds<<1^seconds>>31)) + 1 // zigzag, so that a small offset is a short varint
}

// NewUnconfirmedOffset returns the offset from one peer's clock. It does not count as known.
func NewUnconfirmedOffset(ahead time.Duration) Offset { return NewOffset(ahead) | unconfirmedFlag }

// AddReference returns o, which must have no reference, with that of tag.
func (o Offset) AddReference(tag PeerTag) Offset { return o | Offset(tag)<<referenceShift }

// AddLead returns o, which must have no lead, with that of the fastest peer over the reference.
func (o Offset) AddLead(lead time.Duration) Offset {
	return o | Offset(min(max(lead.Round(time.Second)/time.Second, 0), maxLeadSeconds))<<leadShift
}

// GetLead returns what AddLead has stored.
func (o Offset) GetLead() time.Duration { return time.Duration(o>>leadShift) * time.Second }

// GetReference returns the reference of o, which must not be 0, and how far the clock was ahead of it.
func (o Offset) GetReference() (tag PeerTag, ahead time.Duration) {
	zigzag := uint32(o) - 1
	return PeerTag(o >> referenceShift), time.Duration(int32(zigzag>>1)^-int32(zigzag&1)) * time.Second
}

// IsKnown reports whether the peers agreed on the time.
func (o Offset) IsKnown() bool { return o != 0 && o&unconfirmedFlag == 0 }

// Duration returns the offset, or 0 if it is unknown.
func (o Offset) Duration() time.Duration {
	if !o.IsKnown() {
		return 0
	}
	_, ahead := o.GetReference()
	return ahead
}

// Sub returns how far the clock that o describes is ahead of other's, or 0 unless both are known.
func (o Offset) Sub(other Offset) time.Duration {
	if !o.IsKnown() || !other.IsKnown() {
		return 0
	}
	return o.Duration() - other.Duration()
}
