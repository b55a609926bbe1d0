package rawio

import (
	"runtime"
	"runtime/metrics"
)

// yieldCount is needed because Gosched returns at the scheduler's next multiple of 61 switches, which can be the first.
const yieldCount = 2

// RunQueue is the scheduler's queue of runnable goroutines, for a goroutine that is about to sleep in a raw system
// call and so keep its processor. The zero value is ready for use by one goroutine.
type RunQueue struct{ length [1]metrics.Sample }

// Yield lets about 60 runnable goroutines run, and reports whether none remains. Any others would wait for the end
// of the sleep, however busy the process is.
func (q *RunQueue) Yield() (isEmpty bool) {
	q.length[0].Name = "/sched/goroutines/runnable:goroutines"
	for round := 0; round < yieldCount && !isEmpty; round++ {
		runtime.Gosched()
		metrics.Read(q.length[:])
		isEmpty = q.length[0].Value.Uint64() == 0
	}
	return isEmpty
}
