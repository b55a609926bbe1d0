package accounts

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"runtime/debug"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	noTimeout = time.Duration(math.MaxInt64)
	// pollInterval separates the checks of a condition in a node, which reports no change of it.
	pollInterval = 100 * time.Millisecond
)

var errCancelled = message.Refuse(message.CodeUnavailable, "the request ended before its write was committed")

// Task is one running command, or one background job of a Coordinator.
type Task struct {
	scheduler *scheduler
	parent    *Task // whose cancellation applies to this task too; may be nil

	resume  func() (struct{}, bool)
	stop    func()
	suspend func(struct{}) bool

	// The task is resumed once canResume returns true, or at resumeAt.
	canResume func() bool
	resumeAt  clock.Instant

	hasCancelRequest, isFinished bool
}

// scheduler runs tasks in the order of their starts.
type scheduler struct {
	post    func(input func())
	offload func(work func(), done func())

	now      clock.Instant // of the latest Advance
	tasks    []*Task
	deadline clock.Instant
	isClosed bool
}

// closeSignal is the panic value that unwinds a task of a closed scheduler.
type closeSignal struct{}

// StartTask calls run from the next Advance on. run passes its Task to the Coordinator's commands.
func (s *scheduler) StartTask(run func(*Task)) *Task {
	t := &Task{scheduler: s}
	if s.isClosed {
		return t
	}
	t.resume, t.stop = iter.Pull(func(suspend func(struct{}) bool) {
		defer recoverCloseSignal()
		t.suspend = suspend
		run(t)
	})
	s.tasks, s.deadline = append(s.tasks, t), 0
	return t
}

// recoverCloseSignal adds the task's stack to any other panic, because iter.Pull raises that again on another stack.
func recoverCloseSignal() {
	if value := recover(); value != nil && value != (closeSignal{}) {
		panic(fmt.Sprintf("%v\n\n%s", value, debug.Stack()))
	}
}

// Advance runs tasks until all of them wait. The driver calls it after every batch of inputs, and at Deadline.
func (s *scheduler) Advance(now clock.Instant) {
	s.now = now
	for hasProgress := true; hasProgress; {
		hasProgress, s.deadline = false, clock.Never
		for index := 0; index < len(s.tasks); index++ { //nolint:intrange // a task may start others
			t := s.tasks[index]
			if t.resumeAt <= now || t.canResume() {
				_, isSuspended := t.resume()
				hasProgress, t.isFinished = true, !isSuspended
			}
			s.deadline = min(s.deadline, t.resumeAt)
		}
		s.tasks = slices.DeleteFunc(s.tasks, func(t *Task) bool { return t.isFinished })
	}
}

// Deadline returns when Advance is next needed, unless there is an input before.
func (s *scheduler) Deadline() clock.Instant { return s.deadline }

// Close ends all tasks where they wait, as a crash would. They make no further change.
func (s *scheduler) Close() {
	s.isClosed = true
	for _, t := range s.tasks {
		t.stop()
	}
	s.tasks, s.deadline = nil, clock.Never
}

// Cancel is an input that makes every wait of the task fail from now on, except for offloaded work.
// Records that the task has appended still take effect.
func (t *Task) Cancel() { t.hasCancelRequest = true }

func (t *Task) isCancelled() bool {
	return t.hasCancelRequest || t.parent != nil && t.parent.isCancelled()
}

func (t *Task) getDeadline(timeout time.Duration) clock.Instant {
	if timeout == noTimeout {
		return clock.Never
	}
	return t.scheduler.now.Add(timeout)
}

// blockUntil returns once condition holds or deadline has passed, whether or not the task is cancelled.
func (t *Task) blockUntil(deadline clock.Instant, condition func() bool) {
	if deadline <= t.scheduler.now || condition() {
		return
	}
	t.resumeAt, t.canResume = deadline, condition
	if !t.suspend(struct{}{}) {
		panic(closeSignal{})
	}
}

// waitUntil reports whether condition held within timeout. Only inputs and other tasks may change its result.
func (t *Task) waitUntil(timeout time.Duration, condition func() bool) bool {
	t.blockUntil(t.getDeadline(timeout), func() bool { return t.isCancelled() || condition() })
	return condition()
}

// sleep reports whether the task is still not cancelled after duration.
func (t *Task) sleep(duration time.Duration) bool {
	t.blockUntil(t.getDeadline(duration), t.isCancelled)
	return !t.isCancelled()
}

// pollUntil is waitUntil for a condition in a node.
func (t *Task) pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := t.getDeadline(timeout); !condition(); {
		if remaining := deadline.Sub(t.scheduler.now); remaining <= 0 || !t.sleep(min(remaining, pollInterval)) {
			return false
		}
	}
	return true
}

// offload has the driver call work, which may block. It outlasts a cancellation, because work uses the task's variables.
func (t *Task) offload(work func() error) (err error) {
	var isDone bool
	t.scheduler.offload(func() { err = work() }, func() { isDone = true })
	t.blockUntil(clock.Never, func() bool { return isDone })
	return err
}

// future is the result of an asynchronous call.
type future[T any] struct {
	value  T
	err    error
	isDone bool
}

// newFuture also returns the call's callback, which may run on any goroutine and under a shard's mutex.
func newFuture[T any](t *Task) (pending *future[T], done func(T, error)) {
	pending = &future[T]{err: errCancelled}
	return pending, func(value T, err error) {
		t.scheduler.post(func() { *pending = future[T]{value, err, true} })
	}
}

func (f *future[T]) hasResult() bool { return f.isDone }

// awaitResult returns what start passes to done, or errCancelled.
func awaitResult[T any](t *Task, start func(done func(T, error))) (T, error) {
	pending, done := newFuture[T](t)
	start(done)
	t.waitUntil(noTimeout, pending.hasResult)
	return pending.value, pending.err
}

// awaitCompletion is awaitResult for a call without a result.
func (t *Task) awaitCompletion(start func(done func(error))) error {
	_, err := awaitResult(t, func(done func(struct{}, error)) { start(func(err error) { done(struct{}{}, err) }) })
	return err
}

// runEach calls run for each item in a task of its own, so that their commits are shared. It waits for all, and returns the first error.
func runEach[T any](t *Task, items []T, run func(t *Task, index int, item T) error) (err error) {
	runningCount := len(items)
	for index, item := range items {
		t.scheduler.StartTask(func(child *Task) {
			result := run(child, index, item)
			err = cmp.Or(err, result)
			runningCount--
		}).parent = t
	}
	t.blockUntil(clock.Never, func() bool { return runningCount == 0 })
	return err
}
