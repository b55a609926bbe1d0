package clock

import (
	"math"
	"time"
)

// Offset is how far a relay's calendar clock is ahead of its peers', to the second. The zero value is unknown.
type Offset uint32

// NewOffset returns the Offset that is nearest to ahead.
func NewOffset(ahead time.Duration) Offset {
	seconds := int32(min(max(ahead.Round(time.Second)/time.Second, -math.MaxInt32), math.MaxInt32))
	return Offset(seconds<<1^seconds>>31) + 1 // zigzag, so that a small offset is a short varint
}

// IsKnown reports whether the peers agreed on the time.
func (o Offset) IsKnown() bool { return o != 0 }

// Duration returns the offset, or 0 if it is unknown.
func (o Offset) Duration() time.Duration {
	if !o.IsKnown() {
		return 0
	}
	return time.Duration(int32((o-1)>>1)^-int32((o-1)&1)) * time.Second
}

// Sub returns how far the clock that o describes is ahead of other's, or 0 unless both are known.
func (o Offset) Sub(other Offset) time.Duration {
	if !o.IsKnown() || !other.IsKnown() {
		return 0
	}
	return o.Duration() - other.Duration()
}
