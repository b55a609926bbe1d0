package bench

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// scheduledState is what the faults so far have done to a relay.
type scheduledState struct{ isKilled, isPaused, isInOutage bool }

func (s *scheduledState) isUp() bool { return *s == scheduledState{} }

func (s *scheduledState) trackFault(action workload.Action) {
	switch action {
	case workload.Kill, workload.Wipe, workload.Restart:
		s.isKilled, s.isPaused = action != workload.Restart, false
	case workload.Pause, workload.Resume:
		s.isPaused = action == workload.Pause && !s.isKilled
	case workload.Outage, workload.OutageEnd:
		s.isInOutage = action == workload.Outage
	}
}

// recordSchedule records the availability that the fault schedule implies. A shard cannot observe
// the relays of the others, and all shards must judge eligibility alike.
func (r *run) recordSchedule(recorder *history.Recorder, _ time.Duration) {
	states, groups := make([]scheduledState, r.load.RelayCount), r.options.Cluster.SelectGroups(&r.load.Placement)
	for _, fault := range r.load.ListFaultsWithRecovery() {
		if fault.Action.ChangesPartition() {
			recorder.RecordPartition(fault.Offset, fault.Relays)
			continue
		}
		for _, relay := range fault.Relays {
			if groups[relay] && fault.Action.ChangesProcess() { // of one machine
				continue
			}
			states[relay].trackFault(fault.Action)
			switch {
			case !states[relay].isUp():
				recorder.RecordRelayDown(fault.Offset, relay)
			case fault.Action == workload.Restart:
				recorder.RecordRelayDown(fault.Offset, relay)
				recorder.RecordRelayUp(fault.Offset+r.options.RestartAllowance, relay)
			default:
				recorder.RecordRelayUp(fault.Offset, relay)
			}
		}
	}
}

// listScheduledRelays returns the relays that the faults before offset leave running.
func (r *run) listScheduledRelays(offset time.Duration) []*cluster.Process {
	for _, fault := range r.load.ListFaultsWithRecovery() {
		for _, process := range r.selectProcesses(fault.Relays) {
			if fault.Offset < offset && !process.IsInGroup() {
				r.relays[process.Index].trackFault(fault.Action)
			}
		}
	}
	return r.listResponsiveRelays()
}
