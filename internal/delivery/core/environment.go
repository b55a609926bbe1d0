package core

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/load"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// Environment is what every part of an Engine may use.
type Environment struct {
	Shortcuts  Shortcuts
	Log        Log
	Phase      clock.Phase
	Random     *rand.Rand
	Wall       clock.Wall
	Boot       clock.Boot
	Logger     *slog.Logger
	Role       Role
	PromotedAt clock.Instant
	State      *state.State
	Limits     Limits
	Counters   Counters
	Epochs     EpochSet
	Loader     Loader
	Load       *load.Meter
	Offload    func(work func(), done func(now clock.Instant))
	Buffers    Buffers

	getRecordVersion     func() record.Version
	getRestoreGeneration func() uint64
	awaitReadBarrier     func(now clock.Instant, done func(error))
	err                  error           // see EventLog.StopOnError
	archiveBuffers       *archiveBuffers // nil until it is needed
}

// Buffers is scratch space. No content is valid across calls of the Engine.
type Buffers struct {
	Content, Plaintext, Read, Write []byte
	Record, Emitted                 record.Record
	Reply                           protocol.Reply
}

// Role is the phase of an Engine's life. It only ever advances: a demoted leader has applied records that may never be
// committed, so it is discarded, and a new Engine replays the log.
//
//	Standby --Promote--> Active --UnbindForShutdown--> Draining
type Role uint8

// The roles of an Engine.
const (
	// Standby applies the committed records of another run or another machine. It appends nothing, has no volatile
	// state, refuses clients, and tells senders to try again.
	Standby Role = iota
	// Active serves clients and peers, and is the log's only writer.
	Active
	// Draining is Active, but binds no more messages to their recipients' keys, because the relay is about to stop.
	Draining
)

// IsPromoted reports whether the role is Active or Draining.
func (e *Environment) IsPromoted() bool { return e.Role != Standby }

// CanAppend reports whether every machine that replays the log reads the records of that kind. In a group, it is false
// for a kind after record.BaseVersion until the last machine has been upgraded.
func (e *Environment) CanAppend(kind record.Kind) bool {
	return e.getRecordVersion == nil || kind.GetVersion() <= e.getRecordVersion()
}

// MayLackSyncedRecords reports whether a start since generation may have lacked records that were only on the local disk.
func (e *Environment) MayLackSyncedRecords(generation uint64) bool {
	return e.getRestoreGeneration == nil || generation < e.getRestoreGeneration()
}

// confirmLeadership is Dependencies.AwaitReadBarrier, but calls done at once outside a group.
func (e *Environment) confirmLeadership(now clock.Instant, done func(error)) {
	if e.awaitReadBarrier == nil {
		done(nil)
		return
	}
	e.awaitReadBarrier(now, done)
}

// StepsPerAdvance bounds the timers, conversations and requests that one Advance handles, each to about
// a millisecond. After a pause all of them are due, and must not keep the driver from its sockets.
const StepsPerAdvance = 256

// NewEnvironment returns the Environment of a Standby. It needs CreateState.
func NewEnvironment(dependencies Dependencies) *Environment {
	return &Environment{
		Shortcuts: cmp.Or[Shortcuts](dependencies.Shortcuts, noShortcuts{}),
		Log:       dependencies.Log, Phase: dependencies.Phase, Random: rand.New(dependencies.Random), Wall: dependencies.Wall,
		Offload: dependencies.Offload, Loader: Loader{offload: dependencies.Offload}, Logger: dependencies.Logger, Limits: dependencies.Limits, Counters: registerCounters(dependencies.Counters),
		Epochs: EpochSet{EpochStatus: dependencies.Epochs}, getRecordVersion: dependencies.GetRecordVersion, awaitReadBarrier: dependencies.AwaitReadBarrier,
		getRestoreGeneration: dependencies.GetRestoreGeneration,
	}
}

// CreateState gives the environment an empty state, whose accounts and messages host allocates.
func (e *Environment) CreateState(host state.Host, historySalt uint64) {
	e.State = state.New(state.Config{
		Host: host, Retention: e.Limits.Retention.Duration, HistorySalt: historySalt,
		HistoryChunkLength: min(history.ChunkSize, max(1, e.Limits.HistoryMessages/4)),
	})
}

// GetRetryPeriod returns how long after its expiry a message is still attempted.
func (e *Environment) GetRetryPeriod(hasAutoRetry bool) time.Duration {
	if hasAutoRetry {
		return e.Limits.AutoRetryPeriod.Duration
	}
	return 0
}

// GetRetryEnd returns the retry_until of a message with that restated deadline.
func (e *Environment) GetRetryEnd(deadline int64, hasAutoRetry bool) time.Time {
	return time.UnixMicro(deadline).Add(e.GetRetryPeriod(hasAutoRetry)).UTC()
}
