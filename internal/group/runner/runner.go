// Package runner runs a group.Member in real time, under a mutex of its own, so that a busy engine delays no heartbeat.
// The engine's goroutines use the member's log through a Log, which takes that mutex for each call, but never waits for the disk with it.
package runner

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/group"
)

// Timer has the contract of rawio.Timer.
type Timer interface {
	Reset(delay time.Duration)
	Close()
}

// Config is what a Runner needs. The functions that handle an event run under its mutex, and must not block.
type Config struct {
	// Member lacks only Offload and its Directory, which OpenDirectory opens at Path.
	Member        group.Config
	Path          string
	OpenDirectory disk.Opener
	ReadClock     func() clock.Instant
	NewTimer      func(expire func() (suspend bool)) (Timer, error)

	// Stopping, once closed, ends the reads of a following Log that wait for the disk. It may be nil.
	Stopping <-chan struct{}

	// HandleLeaderChange is called when the result of GetLeader or IsLeaving has changed.
	HandleLeaderChange func()
	// HandleFailure is called when the member has stopped, because its disk has failed.
	HandleFailure func(error)
}

// Runner is safe for concurrent use. Its mutex follows that of any shard.
type Runner struct {
	config           Config
	timer            Timer
	releaseDirectory func()

	mutex     sync.Mutex
	member    *group.Member // nil unless it is open
	log       *Log          // the latest one
	deadline  clock.Instant // that timer is set to
	leader    atomic.Uint64 // a group.MemberID, which changes under the mutex
	isLeaving atomic.Bool
}

// Open reads the member's log, and starts it.
func Open(config Config) (_ *Runner, err error) {
	r := &Runner{config: config, deadline: clock.Never}
	r.mutex.Lock() // no completion may run before the member exists
	defer r.mutex.Unlock()
	if config.Member.Directory, r.releaseDirectory, err = config.OpenDirectory(config.Path, r.postCompletion); err != nil {
		return nil, err
	}
	if r.timer, err = config.NewTimer(r.handleTimer); err != nil {
		go r.releaseDirectory() // it waits for completions, which need the mutex
		return nil, err
	}
	config.Member.Offload = r.offload
	if r.member, err = group.Open(config.ReadClock(), config.Member); err != nil {
		go r.releaseResources()
		return nil, err
	}
	r.advance(config.ReadClock())
	return r, nil
}

// Close stops the member, and ends its Log.
func (r *Runner) Close() {
	r.mutex.Lock()
	r.member.Close()
	r.notifyLog()
	r.mutex.Unlock()
	r.releaseResources()
}

func (r *Runner) releaseResources() {
	r.timer.Close()
	r.releaseDirectory()
}

// RunStep calls input under the mutex, and then does the member's due work.
func (r *Runner) RunStep(input func(now clock.Instant, member *group.Member)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.config.ReadClock()
	input(now, r.member)
	r.advance(now)
}

// GetStatus is that of the member.
func (r *Runner) GetStatus() (status group.Status) {
	r.RunStep(func(now clock.Instant, member *group.Member) { status = member.GetStatus(now) })
	return status
}

// SetDraining is that of the member.
func (r *Runner) SetDraining(isDraining bool) {
	r.RunStep(func(_ clock.Instant, member *group.Member) { member.SetDraining(isDraining) })
}

// IsLeaving is that of the member, and takes no mutex.
func (r *Runner) IsLeaving() bool { return r.isLeaving.Load() }

// GetLeader returns the leader that the member hears, or 0.
func (r *Runner) GetLeader() group.MemberID { return group.MemberID(r.leader.Load()) }

func (r *Runner) postCompletion(completion func(now clock.Instant)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.member != nil && r.member.GetState() != group.StateStopped {
		now := r.config.ReadClock()
		completion(now)
		r.member.Advance(now) // the frames that waited for a write have no deadline
		r.advance(now)
	}
}

func (r *Runner) offload(work func(), done func(now clock.Instant)) {
	go func() {
		work()
		r.postCompletion(done)
	}()
}

// runLoad runs a result of group.Log.FindLoad without the mutex.
func (r *Runner) runLoad(load func()) {
	r.RunStep(func(_ clock.Instant, member *group.Member) { member.BeginLoad() })
	load()
	r.RunStep(func(_ clock.Instant, member *group.Member) { member.EndLoad() })
}

func (r *Runner) handleTimer() (suspend bool) {
	r.postCompletion(func(clock.Instant) { r.deadline = clock.Never })
	return false
}

// advance ends every step.
func (r *Runner) advance(now clock.Instant) {
	if r.member.Deadline() <= now {
		r.member.Advance(now)
	}
	r.notifyLog()
	if leader, isLeaving := r.member.GetLeader(now), r.member.IsLeaving(); leader != r.GetLeader() || isLeaving != r.IsLeaving() {
		r.leader.Store(uint64(leader))
		r.isLeaving.Store(isLeaving)
		r.config.HandleLeaderChange()
	}
	if err := r.member.Err(); errors.Is(err, group.ErrClosed) {
		return
	} else if err != nil {
		r.config.HandleFailure(err)
	} else if deadline := r.member.Deadline(); deadline < r.deadline { // an early expiry costs less than a reset for each commit
		r.deadline = deadline
		r.timer.Reset(deadline.Sub(now))
	}
}

func (r *Runner) notifyLog() {
	if r.log != nil {
		r.log.notifyIfChanged()
	}
}
