package replica

import (
	"fmt"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
)

// blockageLogDelay is how long a wait for particular relays lasts before it is logged.
const blockageLogDelay = 5 * time.Second

// Status describes replication for the operator.
type Status struct {
	// State is "verifying", "comparing", "blocked", "restoring", "replicating", "ready" or "stopped".
	State   string `json:"state"`
	Summary string `json:"summary"`
	// Healthy means ready, with free space, and with at least one replica that is caught up.
	Healthy bool `json:"healthy"`
	// Warnings are conditions that need attention although the log may be healthy.
	Warnings           []string `json:"warnings,omitempty"`
	Generation         uint64   `json:"generation"`
	DataLossGeneration uint64   `json:"data_loss_generation,omitempty"`

	LogBytes         int64 `json:"log_bytes"`
	AllocatedBytes   int64 `json:"allocated_bytes"`
	UncommittedBytes int64 `json:"uncommitted_bytes"`
	RestoredBytes    int64 `json:"restored_bytes,omitempty"` // of RestoreBytes
	RestoreBytes     int64 `json:"restore_bytes,omitempty"`

	Replicas  []MemberStatus      `json:"replicas"`
	HeldLogs  int                 `json:"held_logs"`
	HeldBytes int64               `json:"held_bytes"`
	Held      []holder.HeldStatus `json:"held"` // the largest first
	// IsVerifyingHeld means that Held is not complete yet.
	IsVerifyingHeld bool `json:"verifying_held,omitempty"`
}

// MemberStatus describes one replica of the relay's own log.
type MemberStatus struct {
	Relay    identity.RelayID `json:"relay"`
	Endpoint netip.AddrPort   `json:"endpoint"`
	Primary  bool             `json:"primary"`
	// State is "unreachable", "comparing", "catching_up", "suffix" or "caught_up".
	State           string  `json:"state"`
	Awaited         bool    `json:"awaited,omitempty"` // recovery cannot go on without it
	SameMachine     bool    `json:"same_machine,omitempty"`
	LagBytes        int64   `json:"lag_bytes"`
	RoundTripMillis float64 `json:"round_trip_ms"`
}

// IsVerifying reports whether the relay's own log is still being read from the data directory.
func (r *Replicator) IsVerifying() bool { return !r.isOwnLogOpen() }

// Status returns the current state.
func (r *Replicator) Status() Status {
	if !r.isOwnLogOpen() {
		return Status{State: "verifying", Summary: "verifying the logs in the data directory", Replicas: []MemberStatus{}, IsVerifyingHeld: true}
	}
	o := r.owner
	status := Status{
		Generation: r.log.Generation(), DataLossGeneration: r.log.DataLossGeneration(),
		LogBytes: int64(o.log.End() - o.log.Start()), AllocatedBytes: o.log.AllocatedBytes(),
		UncommittedBytes: int64(r.log.End() - max(o.pipeline.GetCommitted(), o.log.Start())), IsVerifyingHeld: r.opening != nil,
		Held: r.holder.DescribeHeldLogs(), Warnings: o.listWarnings(),
	}
	status.HeldLogs, status.HeldBytes = r.holder.MeasureUsage()
	var caughtUpCount int
	status.Replicas, caughtUpCount = o.describeMembers()
	switch source, blockage := o.findRestoreSource(), o.describeBlockage(); {
	case r.env.Err != nil:
		status.State, status.Summary = "stopped", r.env.Err.Error()
	case blockage != "":
		status.State, status.Summary = "blocked", blockage
	case r.log.IsReady():
		status.State, status.Summary = "ready", o.describeRunning(caughtUpCount)
		status.Healthy = caughtUpCount > 0 && o.pipeline.HasFreeSpace()
	case !o.log.HasFreeSpace() && o.log.GetWritableBytes(0) < 0:
		status.State, status.Summary = "replicating", "the disk is full; the start continues once a few megabytes are free"
	case o.run.Phase == membership.PhaseRestoring && source != nil:
		status.RestoredBytes, status.RestoreBytes = int64(source.Fetch.Next-source.Fetch.Start), int64(source.Fetch.End-source.Fetch.Start)
		status.State = "restoring"
		status.Summary = fmt.Sprintf("restoring the log from replica %v: %d of %d bytes", source.Member, status.RestoredBytes, status.RestoreBytes)
	case o.run.Phase > membership.PhaseRestoring:
		status.State, status.Summary = "replicating", "waiting until the local disk and one replica hold the log"
	case o.startup.firstPeerAt == 0:
		status.State, status.Summary = "comparing", "waiting for a first peer"
	default:
		status.State, status.Summary = "comparing", "waiting briefly for replicas that may know a later state of this relay"
	}
	return status
}

func (o *owner) describeMembers() (members []MemberStatus, caughtUpCount int) {
	members = []MemberStatus{}
	var awaited recovery.RelaySet
	if o.run.Phase <= membership.PhaseFencing {
		awaited = recovery.Decide(o.startup.collectEvidence()).Awaited // the evidence starts with the members, in the same order
	}
	for _, r := range o.roster.ListRemotes() {
		if !r.IsMember() {
			continue
		}
		members = append(members, MemberStatus{
			Relay: r.ID, Endpoint: r.Endpoint, Primary: r.ID == o.roster.GetCurrent().Primary, State: o.describeCopy(r),
			Awaited: awaited.HasIndex(len(members)), SameMachine: o.placer.IsOnSameMachine(r),
			LagBytes:        int64(o.log.End() - max(r.GetAcknowledged(), o.log.Start())),
			RoundTripMillis: float64(r.MinRoundTrip) / float64(time.Millisecond),
		})
		if r.IsCaughtUp() && !r.IsUnreachable() {
			caughtUpCount++
		}
	}
	return members, caughtUpCount
}

// describeCopy returns the MemberStatus.State of r.
func (o *owner) describeCopy(r *membership.Remote) string {
	switch {
	case r.IsUnreachable():
		return "unreachable"
	case !r.IsStreaming():
		return "comparing"
	case r.HasSuffix():
		return "suffix"
	case r.IsCaughtUp() && (o.roster.GetCurrent().IsEstablished(r.ID) || !o.roster.IsPrimaryResponsive()): // a newcomer cannot take over yet
		return "caught_up"
	}
	return "catching_up"
}

func (o *owner) listWarnings() (warnings []string) {
	if primary := o.roster.FindPrimary(); primary != nil && o.placer.IsOnSameMachine(primary) && !o.env.Limits.AllowSameMachine {
		warnings = append(warnings, fmt.Sprintf("the primary replica %v is on the same machine as this relay, so one failed disk can lose saved messages; "+
			"it moves as soon as a peer on another machine takes the log", primary.Member))
	}
	if o.roster.GetCurrent().Base.ID != protocol.NoRelay && o.run.Phase == membership.PhaseRunning {
		warnings = append(warnings, "the replicas failed, and the older part of the log is still being copied to a new one")
	}
	if _, count := o.placer.DescribeSpace(); count > 0 {
		warnings = append(warnings, fmt.Sprintf("a replica is needed, and peers have answered %d times that they have no space for a log of %d bytes", count, o.log.End()-o.log.Start()))
	}
	if shortage := o.spool.describeShortage(); shortage != "" {
		warnings = append(warnings, shortage)
	}
	return warnings
}

func (o *owner) describeRunning(caughtUpCount int) string {
	switch areReplicasFull, _ := o.placer.DescribeSpace(); {
	case !o.log.HasFreeSpace():
		return "new messages are refused: the disk is nearly full, or the log has reached max_log_bytes"
	case areReplicasFull:
		return "new messages are refused: every replica is nearly out of space"
	case !o.pipeline.GetBudget().FitsMessages():
		return "new messages are refused: compaction needs the space that the disk or the primary replica has left"
	case caughtUpCount == 0:
		return "nothing can be saved until a replica is reachable and has the log"
	}
	return fmt.Sprintf("the log is on %d of %d replicas", caughtUpCount, max(protocol.ReplicaCount, caughtUpCount))
}

// describeBlockage returns "" unless the log waits for particular relays.
func (o *owner) describeBlockage() string {
	if o.run.Phase <= membership.PhaseFencing {
		e := o.startup.collectEvidence()
		return recovery.DescribeWait(e, recovery.Decide(e))
	} else if o.roster.IsFailoverBlocked() {
		relays, requiredCount := o.confirmer.ListAwaitedConfirmers()
		return recovery.DescribeQuorumWait("the change of replicas", requiredCount, relays)
	}
	return ""
}

// logBlockage warns once of each blockage that lasts blockageLogDelay.
func (o *owner) logBlockage(now clock.Instant) {
	switch {
	case !o.needsParticularRelays():
		o.blockageLogAt = 0
	case o.blockageLogAt == 0:
		o.blockageLogAt = now.Add(blockageLogDelay)
		o.timer.ScheduleRun(o.blockageLogAt)
	case o.timer.PollDeadline(now, o.blockageLogAt):
		o.blockageLogAt = clock.Never
		o.env.Logger.Warn("the log is blocked: " + o.describeBlockage())
	}
}
