package relay

import (
	"runtime"
	"testing"
	"time"
)

func TestBacklogOfJobsAddsProcessorsAndLeavesOneFree(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for mode, expectedCounts := range map[batcher][]int{
		{}: {1, 1, 4, 5, 5}, {active: true}: {1, 1, 4, 5, 5}, {hasHotRecipient: true}: {2, 3, 4, 5, 5},
	} {
		scaler, step := processorScaler{count: 1, limit: 4}, backlogDelay/2
		if mode.active {
			step = batchingBacklogDelay / 2
		}
		runtime.GOMAXPROCS(1)
		for index, expected := range expectedCounts {
			if scaler.addJob(startInstant.Add(time.Duration(index)*step), &mode); runtime.GOMAXPROCS(0) != expected {
				t.Errorf("mode %+v, %d jobs: GOMAXPROCS = %d, expected %d", mode, index+1, runtime.GOMAXPROCS(0), expected)
			}
		}
	}
}
