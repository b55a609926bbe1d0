package parallel

import (
	"runtime"
	"sync/atomic"
	"time"
)

// spinTimeout is how long a goroutine polls before it gives up its thread. Waking a thread takes
// about as long on a virtual machine.
const spinTimeout = 200 * time.Microsecond

// Pool is ForEachChunk for a long series of short loops: its goroutines poll for the next loop, and
// exit after spinTimeout without one. It is not safe for concurrent use.
type Pool struct {
	current   atomic.Pointer[loop]
	isRunning []atomic.Bool // by worker
}

// NewPool returns a Pool of workerCount goroutines, that of the caller included.
func NewPool(workerCount int) *Pool { return &Pool{isRunning: make([]atomic.Bool, workerCount)} }

// ForEachChunk has the contract of the package's function.
func (p *Pool) ForEachChunk(count, chunkSize int, body func(worker, start, end int)) {
	l := newLoop(count, chunkSize, body)
	p.current.Store(l)
	defer p.current.Store(nil)
	for worker := 1; worker < min(len(p.isRunning), l.chunkCount); worker++ {
		if !p.isRunning[worker].Swap(true) {
			go p.runLoops(worker)
		}
	}
	l.runChunks(0)
	spinUntil(func() bool { return l.remainingCount.Load() == 0 })
	l.completion.Wait()
}

func (p *Pool) runLoops(worker int) {
	var previous, next *loop
	findNextLoop := func() bool {
		next = p.current.Load()
		return next != nil && next != previous
	}
	for {
		if !spinUntil(findNextLoop) {
			// A loop that began just before this store has started no goroutine for worker.
			p.isRunning[worker].Store(false)
			if !findNextLoop() || p.isRunning[worker].Swap(true) {
				return
			}
		}
		next.runChunks(worker)
		previous = next
	}
}

// spinUntil reports whether condition became true within spinTimeout.
func spinUntil(condition func() bool) bool {
	for start := time.Now(); !condition(); runtime.Gosched() {
		if time.Since(start) > spinTimeout {
			return false
		}
	}
	return true
}
