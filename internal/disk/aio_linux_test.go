package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestWritesOmitNowaitOnlyWhileMostAreRefused(t *testing.T) {
	const writeCount = 2 * (aioMaxRefusalCount + aioWaitingWriteCount)
	for refusalPeriod, expected := range map[int]int{1: 2 * aioMaxRefusalCount, 3: writeCount} {
		var queue writeQueue
		nowaitCount := 0
		for index := range writeCount {
			hasNowait := queue.takeWriteFlags()&unix.RWF_NOWAIT != 0
			if hasNowait {
				nowaitCount++
			}
			queue.countResult(hasNowait && index%refusalPeriod == 0)
		}
		if nowaitCount != expected {
			t.Errorf("refusalPeriod %d: %d writes had RWF_NOWAIT, expected %d", refusalPeriod, nowaitCount, expected)
		}
	}
}
