package runner

import (
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// errEnded is what a client gets whose read overlaps the end of a term.
var errEnded = message.RefuseTemporarily(message.CodeUnavailable, "this machine has lost the leadership of its group; repeat the same request")

// Log is a group.Log that shows the member's progress only in Advance, so that it stands still during a step of the engine.
// One goroutine at a time may use it. It implements node.GroupLog, and group.Log documents the methods.
type Log struct {
	runner *Runner
	shared *group.Log // guarded by the runner's mutex

	changes    chan struct{} // with a capacity of 1
	ended      chan struct{} // closed once notified has an error
	notified   progress      // guarded by the runner's mutex
	hasChanged atomic.Bool   // notified differs from shown

	shown      progress
	start, end store.Position
	trim       store.Position
	hasInput   bool         // for the member, since the last Advance
	lastRead   group.Bundle // a committed one, whose further records need no mutex
}

// progress is the part of a group.Log that the member changes.
type progress struct {
	committed store.Position
	passed    group.BarrierID
	isLeading bool
	err       error
}

// OpenLog is that of the member.
func (r *Runner) OpenLog() *Log {
	l := &Log{runner: r, changes: make(chan struct{}, 1), ended: make(chan struct{})}
	r.RunStep(func(now clock.Instant, member *group.Member) {
		l.shared = member.OpenLog(now)
		r.notifyLog()
		r.log = l
		l.showProgress()
	})
	return l
}

// Changes has a signal whenever Deadline has become due without a call of the Log.
func (l *Log) Changes() <-chan struct{} { return l.changes }

func (l *Log) readProgress() progress {
	return progress{l.shared.Committed(), l.shared.GetPassedBarrier(), l.shared.IsLeading(), l.shared.Err()}
}

func (l *Log) notifyIfChanged() {
	if current := l.readProgress(); current != l.notified {
		l.setNotified(current)
		l.hasChanged.Store(true)
		select {
		case l.changes <- struct{}{}:
		default:
		}
	}
}

func (l *Log) setNotified(current progress) {
	if current.err != nil && l.notified.err == nil {
		close(l.ended)
	}
	l.notified = current
}

func (l *Log) showProgress() {
	l.setNotified(l.readProgress())
	l.hasChanged.Store(false)
	l.shown, l.start, l.end, l.trim = l.notified, l.shared.Start(), l.shared.End(), l.shared.GetCommittedTrim()
}

// Deadline returns when Advance is next needed.
func (l *Log) Deadline() clock.Instant {
	if l.hasInput || l.hasChanged.Load() {
		return 0
	}
	return clock.Never
}

// Advance has the member propose the records that are due, and shows its progress.
func (l *Log) Advance(clock.Instant) {
	defer l.lock().unlock()
	l.runner.advance(l.runner.config.ReadClock())
	l.showProgress()
	l.hasInput = false
}

// ShowProgress may be called between the engine's steps. It proposes nothing, and makes Advance due.
func (l *Log) ShowProgress() {
	defer l.lock().unlock()
	l.showProgress()
	l.hasInput = true
}

func (l *Log) lock() *Log {
	l.runner.mutex.Lock()
	return l
}

func (l *Log) unlock() { l.runner.mutex.Unlock() }

// unlockAfterInput is unlock for a call that gives the member work, and may have moved either end of the log.
func (l *Log) unlockAfterInput() {
	if l.hasInput, l.start = true, l.shared.Start(); l.shown.isLeading {
		l.end = l.shared.End()
	}
	l.unlock()
}

//revive:disable:exported

func (l *Log) Err() error                             { return l.shown.err }
func (l *Log) IsLeading() bool                        { return l.shown.isLeading }
func (l *Log) Start() store.Position                  { return l.start }
func (l *Log) End() store.Position                    { return l.end }
func (l *Log) Committed() store.Position              { return l.shown.committed }
func (l *Log) GetCommittedTrim() store.Position       { return l.trim }
func (l *Log) HasPassed(barrier group.BarrierID) bool { return barrier <= l.shown.passed }
func (l *Log) GetDueTrim() store.Position             { return l.shared.GetDueTrim() }
func (l *Log) RequestCapacity()                       { l.shared.RequestCapacity() }

func (l *Log) Append(now clock.Instant, record []byte, urgent bool) store.Position {
	return l.AppendSimilar(now, record, urgent, store.MaxPosition)
}

func (l *Log) AppendSimilar(now clock.Instant, record []byte, urgent bool, similar store.Position) store.Position {
	defer l.lock().unlockAfterInput()
	return l.shared.AppendSimilar(now, record, urgent, similar)
}

func (l *Log) ScheduleCommit(deadline clock.Instant) {
	defer l.lock().unlockAfterInput()
	l.shared.ScheduleCommit(deadline)
}

func (l *Log) Trim(now clock.Instant, before store.Position) {
	defer l.lock().unlockAfterInput()
	l.shared.Trim(now, before)
}

func (l *Log) FollowTrim(before store.Position) {
	defer l.lock().unlockAfterInput()
	l.shared.FollowTrim(before)
}

func (l *Log) StartBarrier() group.BarrierID {
	defer l.lock().unlockAfterInput()
	return l.shared.StartBarrier()
}

func (l *Log) Read(position store.Position, buffer []byte) (record []byte, next store.Position, err error) {
	if l.lastRead.Contains(position) && position >= l.start && l.shown.err == nil {
		return l.lastRead.Read(position, buffer)
	}
	defer l.lock().unlock()
	if load := l.shared.FindLoad(position); load != nil && !l.waitForLoadLocked(load) || l.shared.Err() != nil {
		return nil, 0, errEnded
	}
	found, err := l.shared.FindBundle(position)
	if err != nil {
		return nil, 0, err
	}
	if position < l.shown.committed {
		l.lastRead = found
	}
	return found.Read(position, buffer)
}

// waitForLoadLocked releases the mutex meanwhile. A stalled disk makes the member pass its leadership on, which ends a leading Log and this wait.
func (l *Log) waitForLoadLocked(load func()) (isLoaded bool) {
	l.unlock()
	defer l.lock()
	loaded, stopping := make(chan struct{}), l.runner.config.Stopping
	if l.shown.isLeading { // its engine must not see a failed read while it can still commit
		stopping = nil
	}
	go func() {
		defer close(loaded)
		l.runner.runLoad(load)
	}()
	select {
	case <-loaded:
		return true
	case <-l.ended:
	case <-stopping:
	}
	return false
}

func (l *Log) FindRecord(position store.Position) store.Position {
	defer l.lock().unlock()
	if l.shared.Err() != nil {
		return l.start // the next Read reports it
	}
	return max(l.start, l.shared.FindRecord(position))
}

func (l *Log) FindLoad(position store.Position) (load func()) {
	defer l.lock().unlock()
	if found := l.shared.FindLoad(position); found != nil {
		return func() { l.runner.runLoad(found) }
	}
	return nil
}

func (l *Log) AwaitLoad(position store.Position) (isLoaded bool) {
	awaitLoad := l.lock().shared.PrepareAwaitLoad(position)
	l.unlock()
	return awaitLoad == nil || awaitLoad()
}

func (l *Log) Generation() uint64 {
	defer l.lock().unlock()
	return l.shared.Generation()
}

func (l *Log) DataLossGeneration() uint64 {
	defer l.lock().unlock()
	return l.shared.DataLossGeneration()
}

func (l *Log) VoidGeneration() uint64 {
	defer l.lock().unlock()
	return l.shared.VoidGeneration()
}

func (l *Log) IsBacklogged(now clock.Instant) bool {
	defer l.lock().unlock()
	return l.shared.IsBacklogged(now)
}

func (l *Log) HasFreeSpace() bool {
	defer l.lock().unlock()
	return l.shared.HasFreeSpace()
}

func (l *Log) IsLeaving() bool {
	defer l.lock().unlock()
	return l.shared.IsLeaving()
}

func (l *Log) GetCompactionBudget(before store.Position) int64 {
	defer l.lock().unlock()
	return l.shared.GetCompactionBudget(before)
}

func (l *Log) ReserveCompactionSpace(byteCount int64) {
	defer l.lock().unlock()
	l.shared.ReserveCompactionSpace(byteCount)
}

func (l *Log) ReserveDueSpace(noticeBytes, ackBytes int64) {
	defer l.lock().unlock()
	l.shared.ReserveDueSpace(noticeBytes, ackBytes) // the member's next tick allocates it
}

func (l *Log) GetSpareBytes() int64 {
	defer l.lock().unlock()
	return l.shared.GetSpareBytes()
}

func (l *Log) HasAckSpace() (onDisk, onReplica bool) {
	defer l.lock().unlock()
	return l.shared.HasAckSpace()
}

func (l *Log) IsPrimaryFull() bool {
	defer l.lock().unlock()
	return l.shared.IsPrimaryFull()
}

func (l *Log) IsAllocating() bool {
	defer l.lock().unlock()
	return l.shared.IsAllocating()
}

func (l *Log) GetCapacity() int64 {
	defer l.lock().unlock()
	return l.shared.GetCapacity()
}
