package rawio

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

// Each expiry makes more goroutines runnable than one call of Gosched lets run.
func TestSuspensionLeavesNoGoroutineRunnable(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const expiryCount, goroutineCount = 20, 500
	var mutex sync.Mutex
	var timer *Timer
	backlogs, runnableCount := make(chan int, expiryCount), 0
	timer, err := NewTimer(func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		if len(backlogs) == expiryCount {
			return false
		}
		backlogs <- runnableCount
		runnableCount += goroutineCount
		for range goroutineCount {
			go func() {
				mutex.Lock()
				defer mutex.Unlock()
				runnableCount--
			}()
		}
		timer.Reset(time.Millisecond)
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	timer.Reset(0)
	for len(backlogs) < expiryCount {
		time.Sleep(10 * time.Millisecond)
	}
	timer.Close()
	for range expiryCount {
		if backlog := <-backlogs; backlog > goroutineCount {
			t.Fatalf("%d goroutines had not run at an expiry, expected at most %d", backlog, goroutineCount)
		}
	}
}
