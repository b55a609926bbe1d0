package group

import (
	"fmt"
	"testing"
	"time"
)

// A candidate that starts over discards the votes that are still being written.
func TestElectionEndsAlthoughMostDisksAreSlowerThanItsTimeout(t *testing.T) {
	const writeTime, timeout = 2 * time.Second, time.Minute
	for _, test := range []struct{ slowCount, voterCount int }{{2, 3}, {3, 3}, {3, 5}, {5, 5}} {
		t.Run(fmt.Sprintf("%d of %d", test.slowCount, test.voterCount), func(t *testing.T) {
			for seed := range 8 {
				w := newWorld(t, uint64(seed)).startGroup(test.voterCount)
				leader := w.waitForLeader()
				for offset := range test.slowCount {
					w.machines[(seed+offset)%test.voterCount].disk.Latency = writeTime
				}
				leader.call(func() { leader.member.stepDown(w.now) })
				if !w.runUntil(timeout, func() bool { return w.findLeader() != nil }) {
					w.failf("seed %d has no leader after %v", seed, timeout)
				}
			}
		})
	}
}
