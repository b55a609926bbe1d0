package api

import (
	"context"
	"sync"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// MaxShards is the most shards that a Backend can have.
const MaxShards = 16

// maxCallsPerStep bounds a hold of a shard's mutex to about 10 ms. A busy shard grants the mutex only
// some tens of times a second, so a smaller bound would cap its clients below what it can serve.
const maxCallsPerStep = 1024

// Executor runs calls that change a message.Service.
type Executor interface {
	// Do calls work under the shard's mutex, then flushes packets and log writes.
	Do(work func(now clock.Instant, service message.Service))
}

// Shard is the part of a relay that hosts a subset of its accounts under one mutex. Its methods
// return after work has.
type Shard interface {
	Executor
	// DoInBatch is Do, but waits for the shard's next batch if there is one. Its packets and log writes
	// would wait for that anyway. One goroutine at a time may call it.
	DoInBatch(work func(now clock.Instant, service message.Service))
	// DefersInput reports whether DoInBatch can wait for a batch.
	DefersInput() bool
	// Query is Do for work that causes no packet and no log write.
	Query(work func(service message.Service))
}

// task is work that waits in a shardQueue.
type task interface {
	// runLocked returns the number of Service calls that it made.
	runLocked(now clock.Instant, service message.Service, shardIndex int) (callCount int)
}

type funcTask func(now clock.Instant, service message.Service)

func (f funcTask) runLocked(now clock.Instant, service message.Service, _ int) int {
	f(now, service)
	return 1
}

// shardQueue runs the writes of all connections to one Shard on one goroutine, in arrival order.
// Tasks that wait together share one Shard.Do, so one flush serves them all. A busy shard delays
// no other, and the state machines' deep calls do not grow the stack of each connection.
type shardQueue struct {
	shard   Shard
	index   int
	usage   usageTable
	gate    gate
	ready   signal
	closing <-chan struct{} // once it is closed, the goroutine exits whenever the queue is empty

	readerLag readerLag

	mutex     sync.Mutex
	tasks     deque.Deque[task]
	commands  deque.Deque[task] // of event streams, which would otherwise wait behind seconds of sends
	isRunning bool

	// Owned by the goroutine that runs tasks.
	taken       []task
	submissions []message.SubmissionFrom // of taken
	hasBacklog  bool                     // the latest step ended at its limit of calls
}

// Do implements Executor. It returns before work has run.
func (q *shardQueue) Do(work func(now clock.Instant, service message.Service)) {
	q.pushTask(funcTask(work))
}

func (q *shardQueue) pushTask(added task) { q.appendToQueue(&q.tasks, added) }

func (q *shardQueue) pushCommands(added task) { q.appendToQueue(&q.commands, added) }

func (q *shardQueue) appendToQueue(queue *deque.Deque[task], added task) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue.PushBack(added)
	if !q.isRunning {
		q.isRunning = true
		go q.runTasks()
	} else if q.tasks.Len()+q.commands.Len() == 1 {
		q.ready.notify()
	}
}

func (q *shardQueue) runTasks() {
	runBatch := q.runBatchLocked
	for q.waitForTask() {
		if q.hasBacklog {
			q.shard.Do(runBatch)
		} else {
			q.shard.DoInBatch(runBatch)
		}
	}
}

// waitForTask returns false if the goroutine must exit.
func (q *shardQueue) waitForTask() bool {
	for isClosing := false; ; {
		q.mutex.Lock()
		hasTask := q.tasks.Len()+q.commands.Len() > 0
		q.isRunning = hasTask || !isClosing
		q.mutex.Unlock()
		if hasTask || isClosing {
			return hasTask
		}
		select {
		case <-q.ready:
		case <-q.closing:
			isClosing = true
		}
	}
}

// runBatchLocked gives commands and other tasks a limit each, so neither starves the other.
func (q *shardQueue) runBatchLocked(now clock.Instant, service message.Service) {
	hasCommands := q.runCommandsLocked(now, service)
	for callCount, callLimit := 0, q.readerLag.getCallLimitLocked(); callCount < callLimit; {
		q.takeTasks()
		if q.hasBacklog = hasCommands || len(q.taken) > 0; len(q.taken) == 0 {
			return
		}
		service.PrefetchSubmissions(q.submissions)
		for _, next := range q.taken {
			callCount += next.runLocked(now, service, q.index)
		}
		clear(q.taken)
		clear(q.submissions)
	}
}

// runCommandsLocked reports whether it has stopped at its limit of calls.
func (q *shardQueue) runCommandsLocked(now clock.Instant, service message.Service) bool {
	for callCount := 0; callCount < maxCallsPerStep; {
		q.mutex.Lock()
		if q.commands.Len() == 0 {
			q.mutex.Unlock()
			return false
		}
		next := q.commands.PopFront()
		q.mutex.Unlock()
		callCount += next.runLocked(now, service, q.index)
	}
	return true
}

// takeTasks sets taken to the next tasks: those whose submissions are prefetched together, and at most one other.
func (q *shardQueue) takeTasks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.taken, q.submissions = q.taken[:0], q.submissions[:0]
	for q.tasks.Len() > 0 && len(q.taken) < message.PrefetchCount && len(q.submissions) < message.PrefetchCount {
		next := q.tasks.PopFront()
		q.taken = append(q.taken, next)
		batch, hasLines := next.(*lineBatch)
		if !hasLines {
			return
		}
		q.submissions = batch.appendSubmissions(q.submissions, q.index)
	}
}

func (h *Handler) findShard(handle string) *shardQueue {
	shardIndexes := []int{0}
	h.backend.FindShards([]string{handle}, shardIndexes)
	return h.getShard(shardIndexes[0])
}

// getShard creates the queue of a shard on its first use.
func (h *Handler) getShard(index int) *shardQueue {
	if queue := h.shards[index].Load(); queue != nil {
		return queue
	}
	created := &shardQueue{shard: h.backend.GetShard(index), index: index, ready: newSignal(), closing: h.running.Done()}
	created.gate.leases, created.gate.queue, created.gate.draining = h.leases, created, h.draining
	created.usage.byAccount = map[identity.AccountID]*accountUsage{}
	h.shards[index].CompareAndSwap(nil, created)
	return h.shards[index].Load()
}

// queryService makes a call that returns at once.
func queryService[T any](queue *shardQueue, query func(message.Service) (T, error)) (result T, err error) {
	queue.shard.Query(func(service message.Service) { result, err = query(service) })
	return result, err
}

// QueryCommitted returns the result of query once no restart can undo it. query reads the status of account's
// message id or, if that is zero, the account's settings.
func QueryCommitted[T any](ctx context.Context, shard Shard, account identity.AccountID, id message.ID, query func(message.Service) (T, error)) (result T, err error) {
	isUncommitted := false
	shard.Query(func(service message.Service) {
		result, err = query(service)
		isUncommitted = err == nil && service.HasUncommittedChange(account, id)
	})
	if isUncommitted {
		err = AwaitCommit(ctx, shard, func(now clock.Instant, service message.Service, done func(error)) { service.AwaitCommit(now, done) })
	}
	return result, err
}

func querySettings[T any](ctx context.Context, account caller, query func(message.Service) (T, error)) (T, error) {
	return QueryCommitted(ctx, account.shard.shard, account.session.Account, message.ID{}, query)
}

// AwaitResult starts a call under a shard's mutex and waits for its done callback.
func AwaitResult[T any](ctx context.Context, executor Executor, start func(now clock.Instant, service message.Service, done func(T, error))) (T, error) {
	var result T
	completed := make(chan error, 1)
	complete := func(err error) { completed <- err }
	executor.Do(func(now clock.Instant, service message.Service) {
		write := func(done func(error)) {
			start(now, service, func(value T, err error) {
				result = value
				done(err)
			})
		}
		if queue, hasGate := executor.(*shardQueue); hasGate {
			queue.gate.startWriteLocked(service, write, complete)
		} else {
			write(complete)
		}
	})
	select {
	case err := <-completed:
		return result, err
	case <-ctx.Done():
		return *new(T), errAbandoned
	}
}

var errAbandoned = message.Refuse(message.CodeUnavailable, "the request ended before its write was committed")

// AwaitCommit is AwaitResult for a call without a result.
func AwaitCommit(ctx context.Context, executor Executor, start func(now clock.Instant, service message.Service, done func(error))) error {
	_, err := AwaitResult(ctx, executor, func(now clock.Instant, service message.Service, done func(struct{}, error)) {
		start(now, service, func(err error) { done(struct{}{}, err) })
	})
	return err
}
