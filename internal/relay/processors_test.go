package relay

import (
	"runtime"
	"testing"
	"time"
)

func TestBacklogOfJobsAddsProcessorsAndLeavesOneFree(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, isBatching := range []bool{false, true} {
		scaler, step := processorScaler{count: 1, limit: 4}, backlogDelay/2
		if isBatching {
			step = batchingBacklogDelay / 2
		}
		runtime.GOMAXPROCS(1)
		for index, expected := range []int{1, 1, 4, 5, 5} {
			if scaler.addJob(startInstant.Add(time.Duration(index)*step), isBatching); runtime.GOMAXPROCS(0) != expected {
				t.Errorf("batching %t, %d jobs: GOMAXPROCS = %d, expected %d", isBatching, index+1, runtime.GOMAXPROCS(0), expected)
			}
		}
	}
}

func TestRelayThatStartsAgainInItsProcessCanUseAllProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	t.Setenv("GOMAXPROCS", "")
	var first, second processorScaler
	first.start()
	second.start()
	if second.useAll(); runtime.GOMAXPROCS(0) != coreCount {
		t.Errorf("GOMAXPROCS = %d, expected %d", runtime.GOMAXPROCS(0), coreCount)
	}
}
