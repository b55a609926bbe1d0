package bench

import (
	"errors"
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// Options configures a run. Start from DefaultOptions.
type Options struct {
	// Cluster configures the relays. Without a Directory, a temporary one is used.
	Cluster           cluster.Options
	WorkloadDirectory string
	Script            *Script // if set, replaces WorkloadDirectory
	MinRelayCount     int     // adds relays that host no account
	HistoryPath       string  // optional, except that a shard resumes from it

	Start        time.Time     // of the trace; the default is Warmup after every relay is ready
	Warmup       time.Duration // lets the relays fill their route tables
	ReadyTimeout time.Duration
	// Drain limits the wait for outcomes after the last send or fault. A shard always waits this
	// long, because it cannot tell when the others no longer need its relays.
	Drain time.Duration
	// RestartAllowance is how long a shard counts a relay as down after its restart. An unsharded
	// run observes when the relay is ready instead.
	RestartAllowance time.Duration

	Phones              PhoneOptions
	SingleSends         bool // one HTTP request per message instead of one stream per relay
	MixedStreams        bool // each stream of a group has accounts of all shards, instead of those of one
	SentEvents          bool // also read each account's own messages back
	AcknowledgeInterval time.Duration
	// SendTimeout is how long a row may wait to be written to a send stream that the relay does not read.
	// It then counts as refused. With 0 it waits without limit.
	SendTimeout time.Duration
	// AcceptWithin, unless it is 0, gives each send an accept_by that long after its scheduled time.
	AcceptWithin time.Duration

	EpochLead      time.Duration // from an epoch's publication to its activation
	ClockSkew      time.Duration // between the slowest and the fastest relay's calendar time
	LateRelayShare float64       // of relays that take LateEpochDelay longer to load each new epoch
	LateEpochDelay time.Duration

	RelayNiceness  int
	ExemptHotRelay bool   // from RelayNiceness
	RelayCPUs      string // for taskset; empty means all
	HotRelayCPUs   string // likewise, for the relay that receives the most messages
	// IsolatedRelayCPUs, if not empty, gives the last relay these CPUs and a private cache, and
	// measures its epoch changes.
	IsolatedRelayCPUs string

	ProfileDirectory string
	ProfileRelays    []int // the default is the relay that receives the most messages, and the last one
}

// DefaultOptions returns the defaults of meshlab bench.
func DefaultOptions() Options {
	return Options{
		Warmup: 2 * time.Second, ReadyTimeout: cluster.ReadyTimeout, Drain: history.NoticeDeadline + 30*time.Second,
		RestartAllowance: 10 * time.Second, AcknowledgeInterval: 2 * time.Second, EpochLead: 10 * time.Second,
		LateEpochDelay: 2 * time.Minute, SendTimeout: 2 * time.Second,
	}
}

func (o *Options) validate() error {
	switch {
	case min(o.Warmup, o.Drain, o.RestartAllowance, o.SendTimeout, o.AcceptWithin, o.EpochLead, o.ClockSkew, o.LateEpochDelay) < 0:
		return errors.New("a duration is negative")
	case min(o.ReadyTimeout, o.AcknowledgeInterval) <= 0:
		return errors.New("the ready timeout and the acknowledgement interval must be positive")
	case !workload.IsShare(o.LateRelayShare):
		return fmt.Errorf("late relay share %v is not a fraction from 0 to 1", o.LateRelayShare)
	case o.Phones.Enabled && o.SingleSends:
		return errors.New("--phones cannot be combined with --single-sends")
	case o.IsolatedRelayCPUs != "" && o.Cluster.Shard.Count > 0:
		return errors.New("--isolated-relay-cpus cannot be combined with --shard")
	case o.Cluster.Resume && (o.Cluster.Directory == "" || o.HistoryPath == "" || o.Cluster.Shard.Count == 0):
		return errors.New("--resume needs the --shard and --dir that were prepared, and --history")
	}
	return errors.Join(o.Phones.validate(), o.Cluster.Validate())
}
