package relay

import (
	"runtime"
	"testing"
	"time"
)

func TestBacklogOfJobsAddsProcessorsAndLeavesOneFree(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	scaler := processorScaler{count: 1, limit: 4}
	for index, expected := range []int{1, 1, 4, 5, 5} {
		if scaler.addJob(startInstant.Add(time.Duration(index)*backlogDelay/2), false); runtime.GOMAXPROCS(0) != expected {
			t.Errorf("with %d jobs GOMAXPROCS = %d, expected %d", index+1, runtime.GOMAXPROCS(0), expected)
		}
	}
}
