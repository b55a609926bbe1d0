package clock

import (
	"math"
	"time"
)

// Offset is how far a relay's calendar clock is ahead of its peers', to the second. It is 0 if no peer has answered.
// Its low 32 bits hold the seconds. Above them are unconfirmedFlag, the PeerTag of its reference, and the seconds by
// which the fastest peer led the reference. An offset of over 68 years has no reference, and its high bits replace that lead.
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
	seconds := int64(ahead.Round(time.Second) / time.Second)
	encoded := Offset(seconds<<1^seconds>>63) + 1 // zigzag, so that a small offset is a short varint
	return encoded&math.MaxUint32 | encoded>>32<<leadShift
}

// getHighBits returns the part of the encoded seconds that exceeds 32 bits.
func (o Offset) getHighBits() uint64 {
	if PeerTag(o>>referenceShift) != 0 {
		return 0
	}
	return uint64(o >> leadShift)
}

// NewUnconfirmedOffset returns the offset from one peer's clock. It does not count as known.
func NewUnconfirmedOffset(ahead time.Duration) Offset { return NewOffset(ahead) | unconfirmedFlag }

// AddReference returns o, which must have no reference, with that of tag and the lead of the fastest peer over it.
// It returns o itself if tag is 0 or o has no room for them.
func (o Offset) AddReference(tag PeerTag, lead time.Duration) Offset {
	if tag == 0 || o.getHighBits() != 0 {
		return o
	}
	return o | Offset(tag)<<referenceShift | Offset(min(max(lead.Round(time.Second)/time.Second, 0), maxLeadSeconds))<<leadShift
}

// GetLead returns the lead of an offset that has a reference.
func (o Offset) GetLead() time.Duration { return time.Duration(o>>leadShift) * time.Second }

// GetReference returns the reference of o, which must not be 0, and how far the clock was ahead of it.
func (o Offset) GetReference() (tag PeerTag, ahead time.Duration) {
	zigzag := o.getHighBits()<<32 + uint64(uint32(o)) - 1
	return PeerTag(o >> referenceShift), time.Duration(int64(zigzag>>1)^-int64(zigzag&1)) * time.Second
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
