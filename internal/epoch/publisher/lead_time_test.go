package publisher

import (
	"testing"
	"time"
)

func TestBaseLeadTimeCoversTheSmallestLine(t *testing.T) {
	for baseSize, expected := range map[int64]time.Duration{646_000_000: NewBaseLeadTime, 3_000_000_000: 80 * time.Minute} {
		if actual := computeBaseLeadTime(baseSize); actual != expected {
			t.Errorf("a base of %d bytes gets %v, expected %v", baseSize, actual, expected)
		}
	}
}
