package grouplink

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func TestOnlyAnUptimeThatHasFallenBehindCountsAsLostTime(t *testing.T) {
	former := UptimePair{Own: clock.BootTime{BootID: 1, Milliseconds: 50_000}, Other: clock.BootTime{BootID: 2, Milliseconds: 90_000}}
	for name, test := range map[string]struct {
		ownElapsed, otherElapsed int64
		ownBootID, otherBootID   uint32
		expected                 bool
	}{
		"both run":                {60_000, 60_000, 1, 2, false},
		"this one is restored":    {2_000, 60_000, 1, 2, true},
		"the other is restored":   {60_000, -30_000, 1, 2, false},
		"the answer is late":      {70_000, 60_000, 1, 2, false},
		"drift over a day":        {86_400_000, 86_440_000, 1, 2, false},
		"the other has rebooted":  {2_000, 60_000, 1, 3, false},
		"this one has rebooted":   {2_000, 60_000, 3, 2, false},
		"the other sends no time": {-50_000, -90_000, 1, 0, false},
	} {
		now := clock.BootTime{BootID: test.ownBootID, Milliseconds: uint64(50_000 + test.ownElapsed)}
		other := clock.BootTime{BootID: test.otherBootID, Milliseconds: uint64(90_000 + test.otherElapsed)}
		if lost := former.computeLostTime(now, other); lost >= minLostTime != test.expected {
			t.Errorf("%s: the lost time is %v, expected that it counts: %t", name, lost, test.expected)
		}
	}
}
