package overlay

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Limits of the number of concurrent tasks, which grows with the number of hosted accounts.
const (
	minTaskWindow = 128
	maxTaskWindow = 4096
)

// operation is what a task waits for.
type operation uint8

const (
	operationNone operation = iota
	operationLookup
	operationDial
	operationLink
)

// task is a sequence of lookups and link requests, one at a time.
type task struct {
	view *view
	// step runs at the start and whenever an operation ends. It returns true if it started another.
	step func(*task) bool

	operation operation
	deadline  clock.Instant // the timeout of operation; 0 once it has ended
	token     uint64        // random, so that only the relays on the path can answer

	lookup     forward.Request
	lookupView *view
	contacts   []contact // the result of the last lookup; nil if it failed

	candidate contact    // of the last link request
	peer      *peerState // to which it was sent
	request   linkFields
	result    linkResult    // of the last link request; linkResultLimit without a valid reply
	tried     []graph.Index // accounts of all link requests
}

// hasTaskCapacity reports whether a task may start. Background work gets a fraction of the window,
// so that a repair never waits for it.
func (o *Overlay) hasTaskCapacity(isUrgent bool) bool {
	window := min(max(len(o.accounts.ids)/8, minTaskWindow), maxTaskWindow) >> o.getThrottleLevel()
	if !isUrgent {
		window /= 4
	}
	return o.budget > 0 && len(o.tasks) < window
}

// startTask reports whether the task's first step started an operation.
func (o *Overlay) startTask(v *view, step func(*task) bool) bool {
	o.budget -= entryCost
	started := &task{view: v, step: step, result: linkResultLimit}
	if !step(started) {
		return false
	}
	o.tasks = append(o.tasks, started)
	return true
}

func (o *Overlay) advanceTasks() {
	o.tasks = slices.DeleteFunc(o.tasks, func(running *task) bool {
		if running.deadline > o.now || o.budget <= 0 {
			return false
		}
		o.budget -= entryCost
		ended := running.operation
		running.operation = operationNone
		switch ended {
		case operationLookup:
			if o.retryLookup(running) {
				return false
			}
		case operationDial:
			if o.finishDial(running) {
				return false
			}
		case operationLink:
			o.handleLinkTimeout(running)
		case operationNone:
		}
		return !running.step(running)
	})
}

// beginOperation makes running wait for at most timeout plus a number of typical round trips,
// queueing included.
func (o *Overlay) beginOperation(running *task, started operation, timeout time.Duration, roundTrips int) {
	running.operation = started
	running.deadline = o.now.Add(o.extendTimeout(timeout) + time.Duration(roundTrips)*(o.peers.roundTrip+o.getQueueDelay()))
}

func (t *task) endOperation() { t.operation, t.deadline = operationNone, 0 }

func (o *Overlay) findTask(awaited operation, token uint64) *task {
	for _, running := range o.tasks {
		if running.token == token && running.operation == awaited {
			return running
		}
	}
	return nil
}

// resumeTasks ends the wait of the tasks that depend on relay, whose link has opened or failed.
func (o *Overlay) resumeTasks(relay identity.RelayID) {
	for _, running := range o.tasks {
		if running.operation >= operationDial && running.candidate.relay == relay {
			running.deadline = 0
			o.wakeAt(o.now)
		}
	}
}

// cancelTasks removes every reference of a task to a view that is no longer held.
func (o *Overlay) cancelTasks(removed *view) {
	o.tasks = slices.DeleteFunc(o.tasks, func(running *task) bool {
		if running.lookupView == removed {
			running.lookupView, running.contacts = nil, nil
			if running.operation == operationLookup {
				running.endOperation()
			}
		}
		return running.view == removed
	})
}
