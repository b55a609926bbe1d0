package replica

import (
	"fmt"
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

// Config holds a Replicator's identity and dependencies.
type Config struct {
	Key   *identity.PrivateKey
	Links link.Links
	// Keys holds the membership. Data holds the relay's log and its copies of other relays' logs.
	Keys, Data disk.Directory
	Random     *rand.ChaCha8
	Counters   *counter.Set
	Wall       clock.Wall
	Logger     *slog.Logger
	Limits     Limits
	// MeasureClockOffset, if set, returns how far Wall is ahead of the peers' clocks.
	MeasureClockOffset func(now clock.Instant) time.Duration
	// Offload runs work on any goroutine, and then done under the driver's mutex.
	Offload func(work func(), done func(now clock.Instant))
	// HandleLateRecord receives, in order and only while the log is ready, the records of a lost
	// tail that a replica turns out to hold. It may receive a record twice. The tail is kept
	// until everything that these calls appended is committed.
	// generation and position are those at which the record was written.
	HandleLateRecord func(now clock.Instant, generation uint64, position store.Position, record []byte)
	// PreviewLateRecord, if set, receives all of a tail's records before HandleLateRecord receives any.
	PreviewLateRecord func(generation uint64, position store.Position, record []byte)
	// IdentifyRelay, if set, is overlay.Overlay.IdentifyRelay.
	IdentifyRelay func(shard identity.RelayID) (relay identity.RelayID, isKnown bool)
	// GetOwnStallTime, if set, returns when the own log's write in progress counts as stalled, or clock.Never without one.
	GetOwnStallTime func() clock.Instant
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
	Machine
}

// Limits bounds disk use, memory and the waiting at a start.
type Limits struct {
	MaxLogBytes         int64 `json:"max_log_bytes"`         // this relay's own records
	MaxUncommittedBytes int64 `json:"max_uncommitted_bytes"` // of those, not yet on a replica
	MaxHeldBytes        int64 `json:"max_held_bytes"`        // other relays' records
	MaxHeldLogs         int   `json:"max_held_logs"`
	MaxWitnessedLogs    int   `json:"max_witnessed_logs"` // linked owners whose membership is stored without the log
	MinFreeBytes        int64 `json:"min_free_bytes"`     // disk space in reserve for notices and compaction
	MinSegmentBytes     int64 `json:"min_segment_bytes"`
	MaxSegmentBytes     int64 `json:"max_segment_bytes"`
	// MaxAbsentRelays is how many named relays other than the primary a restore, or a start after a power loss, may go
	// on without. A failover needs one more than that, so 0 suits a relay that is often cut off from most of its peers.
	MaxAbsentRelays int `json:"max_absent_relays"`

	// AllowSameMachine lets the relays of a test cluster hold each other's logs on one machine whenever
	// no other machine will, and keeps Status from reporting that. One failed disk then loses records.
	AllowSameMachine bool `json:"allow_same_machine"`
	// MinCommitInterval is the least time from the start of one commit to that of the next. It trades
	// latency for fewer syncs where many relays share a disk (journal/commit-rule.md).
	MinCommitInterval clock.Duration `json:"min_commit_interval"`
	// DiscoveryTimeout is how long a relay whose keys directory is a copy, or names a relay that has lost
	// the membership, waits at least to be contacted by replicas that the directory does not name.
	DiscoveryTimeout clock.Duration `json:"discovery_timeout"`
	// AbandonTimeout is how long an owner must be absent before its log may make room for another.
	AbandonTimeout clock.Duration `json:"abandon_timeout"`
	// RemovedRebootQuorum has no effect, apart from a warning. Older settings may name it.
	RemovedRebootQuorum bool `json:"reboot_quorum,omitempty"`
}

// DefaultLimits returns the limits of a typical relay.
func DefaultLimits() Limits {
	return Limits{
		MaxLogBytes:         16 << 30,
		MaxUncommittedBytes: 32 << 20,
		MaxHeldBytes:        32 << 30,
		MaxHeldLogs:         32,
		MaxWitnessedLogs:    128,
		MaxAbsentRelays:     maxAbsenceTolerance,
		MinFreeBytes:        32 << 20,
		MinSegmentBytes:     1 << 20,
		MaxSegmentBytes:     64 << 20,
		DiscoveryTimeout:    clock.Duration{Duration: 20 * time.Second},
		AbandonTimeout:      clock.Duration{Duration: 30 * 24 * time.Hour},
	}
}

// Validate returns an error that names the first invalid limit.
func (l Limits) Validate() error {
	switch {
	case l.MaxLogBytes <= 0 || l.MaxUncommittedBytes <= 0:
		return fmt.Errorf("max_log_bytes (%d) and max_uncommitted_bytes (%d) must be positive", l.MaxLogBytes, l.MaxUncommittedBytes)
	case l.MaxHeldBytes < 0 || l.MaxHeldLogs < 0 || l.MaxWitnessedLogs < 0 || l.MinFreeBytes < 0:
		return fmt.Errorf("max_held_bytes (%d), max_held_logs (%d), max_witnessed_logs (%d) and min_free_bytes (%d) must not be negative",
			l.MaxHeldBytes, l.MaxHeldLogs, l.MaxWitnessedLogs, l.MinFreeBytes)
	case l.MinSegmentBytes < disk.BlockSize || l.MaxSegmentBytes < l.MinSegmentBytes || l.MaxSegmentBytes > 1<<30:
		return fmt.Errorf("min_segment_bytes (%d) and max_segment_bytes (%d) must ascend from %d to at most 1 GiB", l.MinSegmentBytes, l.MaxSegmentBytes, disk.BlockSize)
	case l.MaxAbsentRelays < 0 || l.MaxAbsentRelays > maxAbsenceTolerance:
		return fmt.Errorf("max_absent_relays (%d) must be from 0 to %d", l.MaxAbsentRelays, maxAbsenceTolerance)
	case l.MinCommitInterval.Duration < 0 || l.MinCommitInterval.Duration > time.Second:
		return fmt.Errorf("min_commit_interval (%v) must be from 0 to 1s", l.MinCommitInterval)
	case min(l.DiscoveryTimeout.Duration, l.AbandonTimeout.Duration) <= 0:
		return fmt.Errorf("discovery_timeout (%v) and abandon_timeout (%v) must be positive", l.DiscoveryTimeout, l.AbandonTimeout)
	}
	return nil
}

type counters struct {
	ownSyncs, heldSyncs                                        *counter.Counter
	sentBytes, restoredBytes, lateRecords                      *counter.Counter
	recruitments, failovers, probes, slowMembers, fencedOwners *counter.Counter
	expiredLogs, unreliableLogs                                *counter.Counter

	rejectedMalformed, rejectedForged, rejectedStale, rejectedUnexpected *counter.Counter
	refusedSpread, refusedSpace, refusedWitness                          *counter.Counter
}

func registerCounters(set *counter.Set) counters {
	const rejected, refused = "replica_frames_rejected", "replica_logs_refused"
	return counters{
		ownSyncs:           set.RegisterCause("replica_syncs", "own"),
		heldSyncs:          set.RegisterCause("replica_syncs", "held"),
		sentBytes:          set.Register("replica_sent_bytes"),
		restoredBytes:      set.Register("replica_restored_bytes"),
		lateRecords:        set.Register("replica_late_records"),
		recruitments:       set.Register("replica_recruitments"),
		failovers:          set.Register("replica_failovers"),
		probes:             set.Register("replica_probes"),
		slowMembers:        set.Register("replica_slow_members"),
		fencedOwners:       set.Register("replica_fenced_owners"),
		expiredLogs:        set.Register("replica_expired_logs"),
		unreliableLogs:     set.Register("replica_unreliable_logs"),
		rejectedMalformed:  set.RegisterCause(rejected, "malformed"),
		rejectedForged:     set.RegisterCause(rejected, "forged"),
		rejectedStale:      set.RegisterCause(rejected, "stale"),
		rejectedUnexpected: set.RegisterCause(rejected, "unexpected"),
		refusedSpread:      set.RegisterCause(refused, "spread"),
		refusedWitness:     set.RegisterCause(refused, "witness"),
		refusedSpace:       set.RegisterCause(refused, "space"),
	}
}
