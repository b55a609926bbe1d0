package relay

import (
	"context"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/problem"
)

var errStopped = message.RefuseTemporarily(message.CodeUnavailable, "the relay stopped before the request had ended")

// accountDriver runs an accounts.Coordinator in real time. Unlike a shard's driver it has a goroutine and a queue,
// because the Coordinator takes the shards' mutexes, and most of its inputs arise under one of those.
type accountDriver struct {
	mutex       sync.Mutex // precedes any shard's
	coordinator *accounts.Coordinator

	queueMutex sync.Mutex
	queue      []func()
	hasInput   chan struct{} // with a capacity of 1

	workers sync.WaitGroup
	stopped chan struct{} // closed once no task and no offloaded work runs
}

func newAccountDriver(config accounts.Config) *accountDriver {
	d := &accountDriver{hasInput: make(chan struct{}, 1), stopped: make(chan struct{})}
	config.Post, config.Offload = d.postInput, d.offloadWork
	d.coordinator = accounts.New(config)
	return d
}

func (d *accountDriver) postInput(input func()) {
	d.queueMutex.Lock()
	d.queue = append(d.queue, input)
	d.queueMutex.Unlock()
	select {
	case d.hasInput <- struct{}{}:
	default:
	}
}

// offloadWork has no limit of goroutines, because work can wait for a client's stream.
func (d *accountDriver) offloadWork(work func(), done func()) {
	d.workers.Go(func() {
		work()
		d.postInput(done)
	})
}

// runUntilStopped advances the Coordinator until ctx ends.
func (d *accountDriver) runUntilStopped(ctx context.Context, readClock func() clock.Instant) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		timer.Reset(d.runStep(readClock).Sub(readClock()))
		select {
		case <-ctx.Done():
		case <-timer.C:
		case <-d.hasInput:
		}
	}
	d.mutex.Lock()
	d.coordinator.Close()
	d.mutex.Unlock()
	d.workers.Wait()
	close(d.stopped)
}

func (d *accountDriver) runStep(readClock func() clock.Instant) (deadline clock.Instant) {
	d.queueMutex.Lock()
	inputs := d.queue
	d.queue = nil
	d.queueMutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, input := range inputs {
		input()
	}
	d.coordinator.Advance(readClock())
	return d.coordinator.Deadline()
}

func (d *accountDriver) listProblems() []problem.Problem {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.coordinator.ListProblems()
}

// runCommand runs command as a task, and cancels that when ctx ends. It returns only once nothing uses command's arguments.
func (d *accountDriver) runCommand(ctx context.Context, command func(*accounts.Task) error) error {
	var task *accounts.Task
	result := make(chan error, 1)
	d.postInput(func() { task = d.coordinator.StartTask(func(t *accounts.Task) { result <- command(t) }) })
	defer context.AfterFunc(ctx, func() { d.postInput(func() { task.Cancel() }) })()
	select {
	case err := <-result:
		return err
	case <-d.stopped:
		return errStopped
	}
}

// runQuery is runCommand for a command with a result.
func runQuery[T any](ctx context.Context, d *accountDriver, query func(*accounts.Task) (T, error)) (result T, err error) {
	err = d.runCommand(ctx, func(t *accounts.Task) (err error) { result, err = query(t); return err })
	return result, err
}
