package replica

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
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Config holds a Replicator's identity and dependencies.
type Config struct {
	Key   *identity.PrivateKey
	Links link.Links
	// Keys holds the membership. Data holds the relay's log and its copies of other relays' logs.
	Keys, Data disk.Directory
	Phase      clock.Phase
	Random     *rand.ChaCha8
	Counters   *counter.Set
	Wall       clock.Wall
	Logger     *slog.Logger
	Limits     host.Limits
	// MeasureClockOffset, if set, returns how far Wall is ahead of the peers' clocks.
	MeasureClockOffset func(now clock.Instant) time.Duration
	// Offload runs work on any goroutine, and then done under the driver's mutex.
	Offload   func(work func(), done func(now clock.Instant))
	LateTails LateTailHandler
	// FindProcess, if set, is channel.Port.FindProcess.
	FindProcess func(shard identity.RelayID) (process identity.RelayID, isKnown bool)
	// GetOwnStallTime, if set, returns when the own log's write in progress counts as stalled, or clock.Never without one.
	GetOwnStallTime func() clock.Instant
	// GetQueueDelay, if set, returns the mean queueing delay of the relay's links.
	GetQueueDelay func(clock.Instant) time.Duration
	// IsBootstrap reports whether endpoint is one of the bootstrap endpoints.
	IsBootstrap func(endpoint netip.AddrPort) bool
	// IsEndpointAllowed reports whether an endpoint that a peer has named may be dialled.
	IsEndpointAllowed func(endpoint netip.AddrPort) bool
	// GetReservedBytes returns the disk space that other relays' logs must leave for the next snapshot.
	GetReservedBytes func() int64
	// MayHaveRunElsewhere says that a copy of Keys may have committed, although they are the original and never have.
	MayHaveRunElsewhere bool
	// SaveNewKey, unless it is nil, says that this process has generated Key, so no log of it exists. It is called for each new
	// peer, and returns once Key is durable. Nothing is sealed with Key or promised to a peer before that.
	SaveNewKey func() error
	host.Machine
}

// Limits bounds disk use, memory and the waiting at a start.
type Limits = host.Limits

// DefaultLimits returns the limits of a typical relay.
func DefaultLimits() Limits { return host.DefaultLimits() }

// Machine identifies the machine that a relay runs on, whose relays are assumed to share one disk.
type Machine = host.Machine

// VolatileMarks stores positions in memory that outlasts the process, but not the boot.
type VolatileMarks = host.VolatileMarks

// HeldStatus describes this relay's copy of another relay's log.
type HeldStatus = holder.HeldStatus

// StampName is the file that identifies a directory. Every directory that has been in use has one.
const StampName = host.StampName

// SharedKey names a shared record, which is one that other records refer to.
type SharedKey = [16]byte

// LateTailHandler receives the records of a lost tail that a replica turns out to hold. generation and position are
// those at which a record was written.
type LateTailHandler interface {
	// ParseSharedKeys returns the key of the shared record that record is, or those that it refers to. It may be called before
	// the log is ready.
	ParseSharedKeys(record []byte) (keys []SharedKey, isDefinition bool)
	// PreviewLateRecord receives all of a tail's records, and the earlier shared records that they refer to, before
	// HandleLateRecord receives any.
	PreviewLateRecord(generation uint64, position store.Position, record []byte)
	// HandleLateRecord receives them in order, and only while the log is ready. It may receive a record twice. The
	// tail is kept until everything that these calls appended is committed.
	HandleLateRecord(now clock.Instant, generation uint64, position store.Position, record []byte)
}
