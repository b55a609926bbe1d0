package clock

import (
	"math"
	"testing"
	"time"
)

func TestOffsetHoldsAnyDuration(t *testing.T) {
	for _, seconds := range []int64{0, 1, math.MaxInt32, 1 << 31, 1<<31 + 1, 1 << 32, math.MaxInt64 / int64(time.Second)} {
		for _, expected := range []time.Duration{time.Duration(seconds) * time.Second, -time.Duration(seconds) * time.Second} {
			for _, offset := range []Offset{NewOffset(expected), NewOffset(expected).AddReference(7, time.Minute)} {
				if !offset.IsKnown() || offset.Duration() != expected {
					t.Errorf("offset %#x is %v (known: %t), expected %v", uint64(offset), offset.Duration(), offset.IsKnown(), expected)
				}
			}
			unconfirmed := NewUnconfirmedOffset(expected)
			if _, actual := unconfirmed.GetReference(); unconfirmed.IsKnown() || actual != expected {
				t.Errorf("unconfirmed offset is %v (known: %t), expected %v", actual, unconfirmed.IsKnown(), expected)
			}
		}
	}
}

func TestOffsetKeepsTheStoredEncoding(t *testing.T) {
	const expected Offset = 60<<49 | 7<<33 | 180
	if actual := NewOffset(-90*time.Second).AddReference(7, time.Minute); actual != expected {
		t.Errorf("offset is %#x, expected %#x", uint64(actual), uint64(expected))
	}
}
