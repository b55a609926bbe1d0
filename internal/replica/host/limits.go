package host

import (
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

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
	// AbandonTimeout is how long an owner must be absent before its log may be deleted for another.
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
		MaxAbsentRelays:     protocol.MaxAbsenceTolerance,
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
	case l.MaxAbsentRelays < 0 || l.MaxAbsentRelays > protocol.MaxAbsenceTolerance:
		return fmt.Errorf("max_absent_relays (%d) must be from 0 to %d", l.MaxAbsentRelays, protocol.MaxAbsenceTolerance)
	case l.MinCommitInterval.Duration < 0 || l.MinCommitInterval.Duration > time.Second:
		return fmt.Errorf("min_commit_interval (%v) must be from 0 to 1s", l.MinCommitInterval)
	case min(l.DiscoveryTimeout.Duration, l.AbandonTimeout.Duration) <= 0:
		return fmt.Errorf("discovery_timeout (%v) and abandon_timeout (%v) must be positive", l.DiscoveryTimeout, l.AbandonTimeout)
	}
	return nil
}
