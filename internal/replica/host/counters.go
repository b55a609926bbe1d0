package host

import (
	"mosaiccommons.example/hypermesh/internal/counter"
)

// Counters are the metrics of both roles.
type Counters struct {
	OwnSyncs, HeldSyncs                                         *counter.Counter
	SentBytes, RestoredBytes, LateRecords                       *counter.Counter
	AddedLearners, Failovers, Probes, SlowMembers, FencedOwners *counter.Counter
	ExpiredLogs, UnreliableLogs                                 *counter.Counter

	RejectedMalformed, RejectedForged, RejectedStale, RejectedUnexpected *counter.Counter
	RefusedSpread, RefusedSpace, RefusedWitness                          *counter.Counter
}

// RegisterCounters adds the metrics to set.
func RegisterCounters(set *counter.Set) Counters {
	const rejected, refused = "replica_frames_rejected", "replica_logs_refused"
	return Counters{
		OwnSyncs:           set.RegisterCause("replica_syncs", "own"),
		HeldSyncs:          set.RegisterCause("replica_syncs", "held"),
		SentBytes:          set.Register("replica_sent_bytes"),
		RestoredBytes:      set.Register("replica_restored_bytes"),
		LateRecords:        set.Register("replica_late_records"),
		AddedLearners:      set.Register("replica_recruitments"),
		Failovers:          set.Register("replica_failovers"),
		Probes:             set.Register("replica_probes"),
		SlowMembers:        set.Register("replica_slow_members"),
		FencedOwners:       set.Register("replica_fenced_owners"),
		ExpiredLogs:        set.Register("replica_expired_logs"),
		UnreliableLogs:     set.Register("replica_unreliable_logs"),
		RejectedMalformed:  set.RegisterCause(rejected, "malformed"),
		RejectedForged:     set.RegisterCause(rejected, "forged"),
		RejectedStale:      set.RegisterCause(rejected, "stale"),
		RejectedUnexpected: set.RegisterCause(rejected, "unexpected"),
		RefusedSpread:      set.RegisterCause(refused, "spread"),
		RefusedWitness:     set.RegisterCause(refused, "witness"),
		RefusedSpace:       set.RegisterCause(refused, "space"),
	}
}
