package relay

import (
	"runtime"
	"testing"
	"time"
)

func TestBacklogOfJobsAddsProcessorsAndLeavesOneFree(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for isBatching, expectedCounts := range map[bool][]int{false: {1, 3, 4, 5, 5}, true: {1, 1, 4, 5, 5}} {
		scaler := processorScaler{count: 1, limit: 4}
		runtime.GOMAXPROCS(1)
		for index, expected := range expectedCounts {
			if scaler.addJob(startInstant.Add(time.Duration(index)*batchingBacklogDelay/2), isBatching); runtime.GOMAXPROCS(0) != expected {
				t.Errorf("isBatching %t, %d jobs: GOMAXPROCS = %d, expected %d", isBatching, index+1, runtime.GOMAXPROCS(0), expected)
			}
		}
	}
}
