package api

import "sync/atomic"

// maxIdlePumpWorkers serves a commit of 16 messages, each of which completes a result and an event.
const maxIdlePumpWorkers = 32

// pumpRunner runs each pump on a goroutine of its own, and keeps a few of those for later pumps.
// A new goroutine would grow its stack twice in every write, which on a quiet relay is every message.
type pumpRunner struct {
	handoff   chan *pump // unbuffered, so a pump never waits for another
	closing   <-chan struct{}
	idleCount atomic.Int32
}

// startPump does not block.
func (r *pumpRunner) startPump(started *pump) {
	select {
	case r.handoff <- started:
	default:
		go r.runPumps(started)
	}
}

func (r *pumpRunner) runPumps(first *pump) {
	for next := first; next != nil; next = r.waitForPump() {
		next.run()
	}
}

// waitForPump returns nil if the goroutine must exit.
func (r *pumpRunner) waitForPump() *pump {
	idleCount := r.idleCount.Add(1)
	defer r.idleCount.Add(-1)
	if idleCount > maxIdlePumpWorkers {
		return nil
	}
	select {
	case next := <-r.handoff:
		return next
	case <-r.closing:
		return nil
	}
}
