package core

import (
	"iter"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A job takes loadsPerJob, which bounds how long a record waits behind the others of its job, or half of a longer
// queue. A saturated shard starts only some tens of jobs a second, and neighbouring records share their blocks.
const loadsPerJob, maxLoadsPerJob = 64, 2048

// Loader waits for the disk in the Engine's place. It runs results of Log.FindLoad, one job at a time.
type Loader struct {
	offload   func(work func(), done func(now clock.Instant))
	queue     deque.Deque[loadRequest]
	isRunning bool
}

type loadRequest struct {
	load func()
	done func(now clock.Instant) // may be nil
}

// RequestLoad queues load, which waits for the disk on another goroutine. done follows as an input.
func (l *Loader) RequestLoad(load func(), done func(now clock.Instant)) {
	l.queue.PushBack(loadRequest{load, done})
}

// CanStartJob reports whether StartJob has work.
func (l *Loader) CanStartJob() bool { return !l.isRunning && l.queue.Len() > 0 }

// StartJob offloads the queued loads together.
func (l *Loader) StartJob() {
	if !l.CanStartJob() {
		return
	}
	requests := make([]loadRequest, min(l.queue.Len(), max(loadsPerJob, l.queue.Len()/2), maxLoadsPerJob))
	for index := range requests {
		requests[index] = l.queue.PopFront()
	}
	l.isRunning = true
	l.offload(func() {
		for _, request := range requests {
			request.load()
		}
	}, func(now clock.Instant) {
		l.isRunning = false
		for _, request := range requests {
			if request.done != nil {
				request.done(now)
			}
		}
	})
}

// FindLoads returns one function that loads those of the first loadsPerJob positions that need it.
func FindLoads(log Log, positions iter.Seq[store.Position]) func() {
	var loads []func()
	count := 0
	for position := range positions {
		if load := log.FindLoad(position); load != nil {
			loads = append(loads, load)
		}
		count++
		if count == loadsPerJob {
			break
		}
	}
	return func() {
		for _, load := range loads {
			load()
		}
	}
}

// JoinLoads returns a function that runs two results of Log.FindLoad, or nil if both are.
func JoinLoads(first, second func()) func() {
	switch {
	case first == nil:
		return second
	case second == nil:
		return first
	}
	return func() {
		first()
		second()
	}
}
