package host

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Environment is the relay as its two roles see it. All of its users run under the driver's mutex.
type Environment struct {
	ID identity.RelayID
	// The fields of replica.Config with these names.
	Links             link.Links
	Keys, Data        disk.Directory
	Phase             clock.Phase
	Random            *rand.ChaCha8
	Logger            *slog.Logger
	Limits            Limits
	Offload           func(work func(), done func(now clock.Instant))
	FindProcess       func(shard identity.RelayID) (process identity.RelayID, isKnown bool)
	IsBootstrap       func(endpoint netip.AddrPort) bool
	IsEndpointAllowed func(endpoint netip.AddrPort) bool
	GetQueueDelay     func(clock.Instant) time.Duration
	Machine

	Counters             Counters
	KeysStamp, DataStamp Stamp
	// GetKeepalive returns 0 if neither role needs the link.
	GetKeepalive func(link.Peer) time.Duration

	Frame           []byte        // scratch space for the frame that is being sent
	FreeBytes       int64         // on the data directory's disk, as the holder last measured it
	OverloadedUntil clock.Instant // as the owner has detected it
	Err             error         // the first argument of fail that was not nil

	isLinked []bool // by link.Peer; see SetLinked
}

// Fail stops the state machine, unless err is nil. The first error is kept.
func (e *Environment) Fail(err error) {
	if e.Err == nil {
		e.Err = err
	}
}

// BuildStoreOptions returns the options of a log in the data directory, whose syncs it counts in syncs.
func (e *Environment) BuildStoreOptions(maxBytes int64, syncs *counter.Counter) store.Options {
	return store.Options{
		Directory: e.Data, Syncs: syncs, MaxBytes: maxBytes, Offload: e.Offload,
		MinSegmentBytes: e.Limits.MinSegmentBytes, MaxSegmentBytes: e.Limits.MaxSegmentBytes,
	}
}

// GetReserveBytes returns the space in a log that is kept for settings and starts. It is half of what a
// log keeps allocated besides the space for due records.
func (e *Environment) GetReserveBytes() int64 { return e.Limits.MinSegmentBytes / 4 }

// overloadFactor multiplies the timeouts by which an overloaded owner judges its members.
const overloadFactor = 6

// IsOverloaded reports whether the relay has lately been short of CPU or disk, or paused.
func (e *Environment) IsOverloaded(now clock.Instant) bool { return now < e.OverloadedUntil }

// ExtendTimeout returns the end of a timeout that began at start, which an overload postpones.
func (e *Environment) ExtendTimeout(start clock.Instant, timeout time.Duration) clock.Instant {
	return max(start.Add(timeout), min(start.Add(overloadFactor*timeout), e.OverloadedUntil))
}
