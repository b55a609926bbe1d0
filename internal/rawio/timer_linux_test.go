package rawio

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTimerSuspendsOnlyWithoutRunnableGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const (
		goroutineCount = 200 // more than one Gosched lets run, and fewer than the processor's queue holds
		busyRoundCount = 20
	)
	var timer atomic.Pointer[Timer]
	var unfinishedCount, roundCount atomic.Int32
	suspensions := make(chan int32, busyRoundCount+1)
	created, err := NewTimer(func() (suspend bool) {
		if roundCount.Add(1) <= busyRoundCount {
			for range goroutineCount {
				unfinishedCount.Add(1)
				go unfinishedCount.Add(-1)
			}
		}
		timer.Load().Reset(time.Millisecond)
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	defer created.Close()
	created.suspend = func(uintptr) unix.Errno {
		select {
		case suspensions <- unfinishedCount.Load():
		default:
		}
		return 0
	}
	timer.Store(created)
	created.Reset(0)
	for range cap(suspensions) { // an idle process must still be suspended
		if count := <-suspensions; count > 0 {
			t.Fatalf("the process was suspended with %d runnable goroutines", count)
		}
	}
}
