package rawio

import (
	"runtime"
	"runtime/metrics"
)

// RunQueue is the scheduler's queue of runnable goroutines, for a goroutine that is about to sleep in a raw system
// call and so keep its processor. The zero value is ready for use by one goroutine.
type RunQueue struct{ length [1]metrics.Sample }

// Yield lets the runnable goroutines run, and reports whether none remains. Gosched returns after at most 61 of
// them, and the rest would wait for the end of the sleep, however busy the process is.
func (q *RunQueue) Yield() (isEmpty bool) {
	runtime.Gosched()
	q.length[0].Name = "/sched/goroutines/runnable:goroutines"
	metrics.Read(q.length[:])
	return q.length[0].Value.Uint64() == 0
}
