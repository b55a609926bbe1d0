package overlay

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	lookupTimeout    = time.Second
	lookupRoundTrips = 16
	linkTimeout      = 2 * time.Second
	linkRoundTrips   = 4
	// slowLinkRoundTrips counts those of the request's own link, whose estimate follows a growing queue late, and only to 2 s.
	slowLinkRoundTrips = 8

	// Each epoch may run one task on nearest slots for every accountsPerTask hosted accounts, within
	// these limits. Far and follow entries get backgroundWindow tasks.
	accountsPerTask  = 8
	minTaskWindow    = 128
	maxTaskWindow    = 4096
	backgroundWindow = 32
	// A queueing delay of n times windowQueueDelay divides a window by n + 1.
	windowQueueDelay = 25 * time.Millisecond
)

// operation is what a task waits for.
type operation uint8

const (
	operationNone operation = iota
	operationLookup
	operationDial
	operationLink
)

// contact is an unauthenticated statement of where an account is hosted. It never becomes an
// entry by itself: only that relay's own answer does.
type contact struct {
	account graph.Index
	relayAddress
}

// taskGroup counts the running tasks of one purpose in one epoch.
type taskGroup struct {
	ring         *epochRing
	runningCount int
	noRouteUntil clock.Instant
}

// task is a sequence of lookups and link requests, one at a time.
type task struct {
	group *taskGroup
	// step runs at the start and whenever an operation ends. It returns true if it started another.
	step func(*task) bool

	operation operation
	timer     clock.Timer
	requestID uint64 // random, so that only the relays on the path can answer
	waitIndex int    // in taskRunner.byRelay

	lookup     forward.Request
	lookupRing *epochRing // of the last lookup, or nil
	contacts   []contact  // the result of the last lookup; nil if it failed

	candidate contact    // of the last link request
	peer      *peerState // to which it was sent
	request   linkFields
	result    linkResult    // of the last link request; linkUnanswered without a valid reply
	tried     []graph.Index // accounts of all link requests
}

// findContact returns the contact for account in the result of the last lookup, which may have run
// in another epoch.
func (t *task) findContact(account graph.Index) (contact, bool) {
	if t.lookupRing == nil || t.lookupRing.isRemoved {
		return contact{}, false
	}
	target, exists := t.lookupRing.translateAccount(t.group.ring, account)
	for _, candidate := range t.contacts {
		if exists && candidate.account == target {
			return contact{account, candidate.relayAddress}, true
		}
	}
	return contact{}, false
}

// taskRunner runs tasks, and matches replies, handshakes and timeouts to them in constant time.
type taskRunner struct {
	*environment
	sender    forward.Sender
	accounts  *accountSet
	peers     *peerSet
	announcer *announcer
	dialer    *dialer
	discovery *discovery
	holder    *linkHolder

	byRequestID map[uint64]*task             // tasks that wait for a reply
	byRelay     map[identity.RelayID][]*task // tasks that wait for a handshake or a link reply
	timeouts    clock.TimerHeap[*task]
	ready       deque.Deque[endedOperation]
}

type endedOperation struct {
	task *task
	// unanswered is the operation if it ended without a reply, and otherwise operationNone.
	unanswered operation
}

func (r *taskRunner) getWindow() int {
	return min(max(r.accounts.countAccounts()/accountsPerTask, minTaskWindow), maxTaskWindow)
}

// hasCapacity reports whether group may start a task, if window tasks may run without queueing delay.
func (r *taskRunner) hasCapacity(group *taskGroup, window int) bool {
	return r.hasBudget() && group.runningCount <= (window-1)/int(1+r.getQueueDelay()/windowQueueDelay)
}

// startTask runs the first step of a task.
func (r *taskRunner) startTask(group *taskGroup, step func(*task) bool) {
	group.runningCount++
	r.runStep(&task{group: group, step: step, result: linkUnanswered})
}

// queueTask starts a task in the next Advance.
func (r *taskRunner) queueTask(group *taskGroup, step func(*task) bool) {
	group.runningCount++
	r.ready.PushBack(endedOperation{task: &task{group: group, step: step, result: linkUnanswered}})
	r.wakeAt(r.now)
}

func (r *taskRunner) runStep(running *task) {
	r.spendBudget(2 * entryCost)
	if !running.step(running) {
		running.group.runningCount--
	}
}

func (r *taskRunner) advance() {
	for r.timeouts.Deadline() <= r.now && r.hasBudget() {
		r.spendBudget(entryCost)
		r.endOperation(r.timeouts.PopEarliest(), false)
	}
	for r.ready.Len() > 0 && r.hasBudget() {
		ended := r.ready.PopFront()
		if !ended.task.group.ring.isRemoved && !r.continueOperation(ended) {
			r.runStep(ended.task)
		}
	}
	if r.timeouts.Len()+r.ready.Len() == 0 && r.byRequestID != nil { // releases the memory of a burst
		r.byRequestID, r.byRelay, r.timeouts, r.ready = nil, nil, clock.TimerHeap[*task]{}, deque.Deque[endedOperation]{}
	}
	r.wakeAt(r.timeouts.Deadline())
}

// continueOperation reports whether it started the sequel of an operation that had no reply.
func (r *taskRunner) continueOperation(ended endedOperation) bool {
	running := ended.task
	switch ended.unanswered {
	case operationLookup:
		return r.retryLookup(running)
	case operationDial:
		return r.finishDial(running)
	case operationLink:
		// If the link has ended, the task may try the account again, but only once.
		if running.peer.isClosed && !slices.Contains(running.tried, noAccount) {
			running.tried[len(running.tried)-1] = noAccount
		}
	case operationNone:
	}
	return false
}

func (r *taskRunner) beginOperation(running *task, started operation, timeout time.Duration) {
	if r.byRequestID == nil {
		r.byRequestID, r.byRelay = map[uint64]*task{}, map[identity.RelayID][]*task{}
	}
	running.operation, r.byRequestID[running.requestID] = started, running
	if started != operationLookup {
		waiting := r.byRelay[running.candidate.relay]
		running.waitIndex, r.byRelay[running.candidate.relay] = len(waiting), append(waiting, running)
	}
	r.timeouts.SetTimer(&running.timer, running, r.now.Add(timeout))
	r.wakeAt(r.timeouts.Deadline())
}

// endOperation queues the next step of running, unless its operation has already ended.
func (r *taskRunner) endOperation(running *task, isAnswered bool) {
	ended := endedOperation{running, running.operation}
	if ended.unanswered == operationNone {
		return
	}
	if ended.unanswered != operationLookup {
		r.removeWaitingTask(running)
	}
	if isAnswered {
		ended.unanswered = operationNone
	}
	running.operation = operationNone
	delete(r.byRequestID, running.requestID)
	r.timeouts.StopTimer(&running.timer)
	r.ready.PushBack(ended)
	r.wakeAt(r.now)
}

func (r *taskRunner) removeWaitingTask(running *task) {
	relay := running.candidate.relay
	waiting := r.byRelay[relay]
	last := waiting[len(waiting)-1]
	waiting[running.waitIndex], last.waitIndex = last, running.waitIndex
	r.byRelay[relay] = waiting[:len(waiting)-1]
	if len(waiting) == 1 {
		delete(r.byRelay, relay)
	}
}

// findTask returns the task that waits for the reply with request ID, or nil.
func (r *taskRunner) findTask(awaited operation, requestID uint64) *task {
	if running := r.byRequestID[requestID]; running != nil && running.operation == awaited {
		return running
	}
	return nil
}

// resumeTasks ends the wait of the tasks that depend on relay, whose link has opened or failed.
func (r *taskRunner) resumeTasks(relay identity.RelayID) {
	for len(r.byRelay[relay]) > 0 {
		r.endOperation(r.byRelay[relay][0], false)
	}
}
