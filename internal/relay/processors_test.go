package relay

import (
	"runtime"
	"testing"
)

func TestQueuedJobsAddProcessorsUpToTheLimit(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	scaler := processorScaler{count: 1, limit: 3}
	for index, expected := range []int{1, 1, 2, 2, 3, 3, 3} {
		if scaler.addJob(startInstant); runtime.GOMAXPROCS(0) != expected {
			t.Errorf("with %d jobs GOMAXPROCS = %d, expected %d", index+1, runtime.GOMAXPROCS(0), expected)
		}
	}
}
