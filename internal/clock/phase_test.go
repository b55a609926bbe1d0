package clock

import (
	"math"
	"testing"
	"time"
)

func TestRoundUpReturnsTheFirstInstantOfThePhase(t *testing.T) {
	const second = Instant(time.Second)
	for _, test := range []struct {
		phase              Phase
		deadline, expected Instant
	}{
		{0, second, second},
		{0, second + 1, 2 * second},
		{7, 0, 7},
		{7, second + 7, second + 7},
		{7, second + 8, 2*second + 7},
		{7, -8, 7},
		{math.MaxUint64, second, second + 709_551_615},
	} {
		if actual := test.phase.RoundUp(test.deadline, time.Second); actual != test.expected {
			t.Errorf("Phase(%d).RoundUp(%d, 1s) = %d, expected %d", test.phase, test.deadline, actual, test.expected)
		}
	}
}
