package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

// maxRenewalWait is half of the time in which the Go client expects a stream to open. A relay
// with a full disk takes a whole commit timeout to refuse a renewal.
const maxRenewalWait = 5 * time.Second

var (
	// ErrUnconfirmed is the refusal of a request whose answer the gate has not passed.
	ErrUnconfirmed = message.RefuseTemporarily(message.CodeNotReady, "no replica has confirmed that the relay's state is the latest")
	// errUnconfirmedWrite replaces the success of a write, which may have had an effect.
	errUnconfirmedWrite = message.RefuseTemporarily(message.CodeUnavailable,
		"no replica has confirmed that the relay's state is the latest, so the outcome is unknown; repeat the same request")
)

// BarrierResult is what a read barrier has shown about a shard's state.
type BarrierResult int

// The results of a read barrier.
const (
	// StateUnconfirmed means that only a commit can confirm the state.
	StateUnconfirmed BarrierResult = iota
	// StatePresumed means that no replica is reachable, and the shard has a lease. A group's shard never has this result.
	StatePresumed
	// StateConfirmed means that a replica, or a majority of the group, has confirmed the state after the barrier began.
	StateConfirmed
)

// Leases is a Backend that knows whether a shard's state is the latest, which that of a deposed leader, or of a VM
// restored with its memory, is not. Its methods take the index of a shard, and are safe for concurrent use.
type Leases interface {
	// HasLease reports whether the shard has run without a pause since it last knew that. It takes no shard's mutex.
	HasLease(shardIndex int) bool
	// RenewLease returns nil once a record that it appends is committed, and otherwise a *message.Refusal.
	RenewLease(shardIndex int) error
	// AwaitReadBarrier writes nothing. It returns a *message.Refusal if a later state is known, or ctx has ended.
	AwaitReadBarrier(ctx context.Context, shardIndex int) (BarrierResult, error)
}

// answerKind selects what an answer waits for. Answers that wait together take the highest kind.
type answerKind int

const (
	// ungatedAnswer is a temporary refusal, or one that depends only on the request.
	ungatedAnswer answerKind = iota
	// successAnswer shows only committed state, and waits for a barrier.
	successAnswer
	// writeAnswer is the success of a write that has appended no record. A later state may undo it, so StatePresumed does not suffice.
	writeAnswer
	// refusalAnswer may follow from an uncommitted record, and also waits for the commit of the records so far.
	refusalAnswer
	// denialAnswer says that the relay does not know a token, a cursor or a message. A client acts on that for good: it
	// signs out, reads its events again, or sends the message anew. So StatePresumed does not suffice.
	denialAnswer
	answerKindCount
)

// classifyAnswer takes the error of a request or a line, which is nil for a success.
func classifyAnswer(err error) answerKind {
	switch {
	case err == nil:
		return successAnswer
	case isTemporary(err) || message.HasCode(err, codeUpgradeRequired) || message.HasCode(err, codeSendExpired):
		return ungatedAnswer
	case isDenial(err):
		return denialAnswer
	}
	return refusalAnswer
}

func isDenial(err error) bool {
	return message.HasCode(err, message.CodeUnauthorized) || message.HasCode(err, message.CodeCursorExpired) || message.HasCode(err, message.CodeNotFound)
}

// replaceAnswer returns what a client gets in place of answer, which the gate has refused with cause.
func replaceAnswer(answer, cause error) error {
	switch {
	case answer == nil:
		return errUnconfirmedWrite
	case isTemporary(answer):
		return answer
	}
	return cause
}

// gate holds a shard's final answers until a commit or a barrier that began after their request has shown that no successor
// can contradict them. Requests, results of send lines, subscriptions and the last event of a stream all pass it.
type gate struct {
	leases   Leases // nil if every answer passes at once
	queue    *shardQueue
	draining context.Context

	// Writes are numbered as they arrive. A record that followed the arrival of write number committedWrite is committed.
	writeCount, committedWrite atomic.Uint64

	mutex  sync.Mutex
	rounds [answerKindCount]gateRound // separate, so that denials which wait for a commit delay no other answer
}

// gateRound has the waiters that share the next confirmation.
type gateRound struct {
	waiters   []func(error)
	isRunning bool
}

// awaitConfirmation returns nil once an answer of that kind may leave, and otherwise a temporary refusal. isExempt may be
// nil. It is asked whether the answer may leave unconfirmed, before and after the renewal that follows a failed barrier.
func (g *gate) awaitConfirmation(ctx context.Context, kind answerKind, isExempt func() bool) error {
	if g.leases == nil || kind == ungatedAnswer {
		return nil
	}
	committed := make(chan error, 1)
	if kind < refusalAnswer {
		committed <- nil
	} else {
		g.queue.shard.Do(func(now clock.Instant, service message.Service) {
			service.AwaitCommit(now, func(err error) { committed <- err })
		})
	}
	switch result, err := g.leases.AwaitReadBarrier(ctx, g.queue.index); {
	case err != nil:
		return err
	case result == StateConfirmed:
		return awaitOutcome(ctx, committed)
	case result == StatePresumed && kind != denialAnswer && kind != writeAnswer, isExempt != nil && isExempt():
		return nil
	}
	renewed := make(chan error, 1)
	go func() { renewed <- g.leases.RenewLease(g.queue.index) }()
	if err := awaitOutcome(ctx, renewed); err != nil && (isExempt == nil || !isExempt()) {
		return err
	}
	return nil
}

// awaitOutcome waits for up to maxRenewalWait for the outcome of a commit.
func awaitOutcome(ctx context.Context, outcome <-chan error) error {
	select {
	case err := <-outcome:
		if !message.HasCode(err, message.CodeUnavailable) { // that describes another request's record
			return err
		}
	case <-ctx.Done():
	case <-time.After(maxRenewalWait):
	}
	return ErrUnconfirmed
}

// confirmRefusal returns refusal once it may leave, or else a temporary one. It returns nil at once for nil.
func (g *gate) confirmRefusal(ctx context.Context, refusal error) error {
	if refusal != nil {
		if err := g.awaitConfirmation(ctx, classifyAnswer(refusal), nil); err != nil {
			return err
		}
	}
	return refusal
}

// beginWrite returns the number of a write that has just arrived.
func (g *gate) beginWrite() uint64 { return g.writeCount.Add(1) }

// confirmWrite returns nil once the success of the write with that number may leave. One that has committed a record does not wait.
func (g *gate) confirmWrite(ctx context.Context, number uint64) error {
	if g.committedWrite.Load() < number && g.awaitConfirmation(ctx, writeAnswer, nil) != nil {
		return errUnconfirmedWrite
	}
	return nil
}

// startWriteLocked calls start, and passes its outcome to done. If start has appended a record, its success confirms all writes so far.
func (g *gate) startWriteLocked(service message.Service, start func(done func(error)), done func(error)) {
	number, hasRecord := g.writeCount.Load(), false
	end, _ := service.GetLogEnds()
	start(func(err error) {
		if err == nil && hasRecord && number > g.committedWrite.Load() {
			g.committedWrite.Store(number)
		}
		done(err)
	})
	hasRecord = hasUrgentRecord(service, end)
}

// hasUrgentRecord reports whether the calls that are now waiting for a commit wait for a record at or after position.
func hasUrgentRecord(service message.Service, position uint64) bool {
	_, urgentEnd := service.GetLogEnds()
	return urgentEnd > position
}

// addWaiter passes the result of awaitConfirmation to done, on a goroutine that holds no mutex. It does not block.
func (g *gate) addWaiter(kind answerKind, done func(error)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	round := &g.rounds[kind]
	if round.waiters = append(round.waiters, done); !round.isRunning {
		round.isRunning = true
		go g.runRounds(kind)
	}
}

func (g *gate) runRounds(kind answerKind) {
	for round := &g.rounds[kind]; ; {
		g.mutex.Lock()
		waiters := round.waiters
		round.waiters, round.isRunning = nil, len(waiters) > 0
		g.mutex.Unlock()
		if len(waiters) == 0 {
			return
		}
		err := g.awaitConfirmation(g.draining, kind, nil)
		for _, done := range waiters {
			done(err)
		}
	}
}
