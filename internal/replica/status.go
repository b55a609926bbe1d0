package replica

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Status describes replication for the operator.
type Status struct {
	// State is "verifying", "comparing", "blocked", "restoring", "replicating", "ready" or "stopped".
	State   string `json:"state"`
	Summary string `json:"summary"`
	// Healthy means ready, with room, and with at least one replica that is caught up.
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

	Replicas  []MemberStatus `json:"replicas"`
	HeldLogs  int            `json:"held_logs"`
	HeldBytes int64          `json:"held_bytes"`
	Held      []HeldStatus   `json:"held"` // the largest first
	// IsVerifyingHeld means that Held is not complete yet.
	IsVerifyingHeld bool `json:"verifying_held,omitempty"`
}

// HeldStatus describes this relay's copy of another relay's log.
type HeldStatus struct {
	Owner          identity.RelayID `json:"owner"`
	Endpoint       netip.AddrPort   `json:"endpoint"`
	IsLinked       bool             `json:"linked"`
	IsStreaming    bool             `json:"streaming"`
	AllocatedBytes int64            `json:"allocated_bytes"`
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
	o, log := r.owner, r.Log()
	status := Status{
		Generation: log.Generation(), DataLossGeneration: log.DataLossGeneration(), Replicas: []MemberStatus{},
		LogBytes: int64(o.log.End() - o.log.Start()), AllocatedBytes: o.log.AllocatedBytes(),
		UncommittedBytes: int64((*Log)(o).End() - max(o.committed, o.log.Start())), IsVerifyingHeld: r.opening != nil,
	}
	status.HeldLogs, status.HeldBytes = r.service.measureUsage()
	status.Held, status.Warnings = r.service.describeHeldLogs(), o.listWarnings()
	caughtUpCount := 0
	for _, remote := range o.remotes {
		if remote.isMember {
			status.Replicas = append(status.Replicas, o.describeMember(remote))
			if remote.isCaughtUp() && !remote.isUnreachable() {
				caughtUpCount++
			}
		}
	}
	switch source, blockage := o.findRestoreSource(), o.describeBlockage(); {
	case r.err != nil:
		status.State, status.Summary = "stopped", r.err.Error()
	case blockage != "":
		status.State, status.Summary = "blocked", blockage
	case o.isReady():
		status.State, status.Summary = "ready", o.describeRunning(caughtUpCount)
		status.Healthy = caughtUpCount > 0 && log.HasRoom()
	case !o.log.HasRoom() && o.log.GetRoom(0) < 0:
		status.State, status.Summary = "replicating", "the disk is full; the start continues once a few megabytes are free"
	case o.phase == phaseRestoring && source != nil:
		status.RestoredBytes, status.RestoreBytes = int64(source.fetch.next-source.fetch.start), int64(source.fetch.end-source.fetch.start)
		status.State = "restoring"
		status.Summary = fmt.Sprintf("restoring the log from replica %v: %d of %d bytes", source.member, status.RestoredBytes, status.RestoreBytes)
	case o.phase > phaseRestoring:
		status.State, status.Summary = "replicating", "waiting until the local disk and one replica hold the log"
	case o.recovery.firstPeerAt == 0:
		status.State, status.Summary = "comparing", "waiting for a first peer"
	default:
		status.State, status.Summary = "comparing", "waiting briefly for replicas that may know a later state of this relay"
	}
	return status
}

func (m member) String() string { return fmt.Sprintf("%v at %v", m.id.Tag(), m.endpoint) }

func (o *owner) describeMember(r *remote) MemberStatus {
	status := MemberStatus{
		Relay: r.id, Endpoint: r.endpoint, Primary: r.id == o.membership.primary, State: "catching_up",
		Awaited:         o.phase <= phaseFencing && o.isAwaited(r),
		SameMachine:     o.isOnSameMachine(r),
		LagBytes:        int64(o.log.End() - max(o.getAcknowledged(r.id), o.log.Start())),
		RoundTripMillis: float64(r.minRoundTrip) / float64(time.Millisecond),
	}
	switch {
	case r.isUnreachable():
		status.State = "unreachable"
	case r.stream.id == 0:
		status.State = "comparing"
	case r.stream.isSuffix():
		status.State = "suffix"
	case r.isCaughtUp() && (o.membership.isEstablished(r.id) || !o.isPrimaryResponsive()): // a newcomer cannot take over yet
		status.State = "caught_up"
	}
	return status
}

// isUnreachable reports whether the link or the disk of r has stopped answering.
func (r *remote) isUnreachable() bool {
	return !r.isLinked() || r.isSilent || r.isDiskStalled || r.stream.isOverdue && r.failedSince != 0
}

// isOnSameMachine waits for a stream, by which time r has sent its machine tag.
func (o *owner) isOnSameMachine(r *remote) bool {
	return o.isLocal(r.member) || r.stream.id != 0 && o.getMachinePenalty(r.peer, r.member) != 0
}

func (o *owner) listWarnings() (warnings []string) {
	primary := o.findRemoteByID(o.membership.primary)
	if primary != nil && o.isOnSameMachine(primary) && !o.Limits.AllowSameMachine {
		warnings = append(warnings, fmt.Sprintf("the primary replica %v is on the same machine as this relay, so one failed disk can lose saved messages; "+
			"it moves as soon as a peer on another machine takes the log", primary.member))
	}
	if o.membership.base.id != noRelay && o.phase == phaseRunning {
		warnings = append(warnings, "the replicas failed, and the older part of the log is still being copied to a new one")
	}
	if count := o.placement.spaceRefusalCount; count > 0 && (o.placement.isSearching || o.areReplicasFull) {
		warnings = append(warnings, fmt.Sprintf("a replica is needed, and peers have answered %d times that they have no space for a log of %d bytes", count, o.log.End()-o.log.Start()))
	}
	return warnings
}

func (s *service) describeHeldLogs() (held []HeldStatus) {
	for _, h := range s.held {
		if !h.metadata.isRetired {
			held = append(held, HeldStatus{h.ownerID, h.metadata.ownerEndpoint, h.peer != link.NoPeer, h.streamID != 0 && !s.Links.Info(h.peer).Silent, h.log.AllocatedBytes()})
		}
	}
	slices.SortStableFunc(held, func(a, b HeldStatus) int { return cmp.Compare(b.AllocatedBytes, a.AllocatedBytes) })
	return held
}

func (o *owner) describeRunning(caughtUpCount int) string {
	switch {
	case !o.log.HasRoom():
		return "new messages are refused: the disk is nearly full, or the log has reached max_log_bytes"
	case o.areReplicasFull:
		return "new messages are refused: every replica is nearly out of space"
	case !o.hasSpace():
		return "new messages are refused: compaction needs the space that the disk or the primary replica has left"
	case caughtUpCount == 0:
		return "nothing can be saved until a replica is reachable and has the log"
	}
	return fmt.Sprintf("the log is on %d of %d replicas", caughtUpCount, max(replicaCount, caughtUpCount))
}

// describeBlockage returns "" unless the log waits for particular relays.
func (o *owner) describeBlockage() string {
	const format = "nothing can be saved until %s is recorded by any %d of %v; only accepting data loss overrides this"
	switch unfenced := o.listUnfencedRelays(); {
	case o.mayBeFirstStart():
		return `the keys directory could be an early backup, because it has a key but names no replica; waiting for a replica to make contact; ` +
			`if this relay is new and has never been ready, run "hypermesh confirm-first-start"`
	case o.phase <= phaseFencing && o.isBlocked():
		return o.describeAwaitedAnswers()
	case unfenced != nil:
		return fmt.Sprintf(format, "this start", len(unfenced)-readQuorum+1, unfenced)
	case o.isFailoverBlocked():
		active := slices.DeleteFunc(o.membership.listEstablished(), func(relay member) bool { return o.membership.tokens[relay.id].isUnconfirmed })
		if tolerance := o.membership.getBindingTolerance(); len(active) > tolerance {
			return fmt.Sprintf(format, "the change of replicas", tolerance+1, active)
		}
		missing := slices.DeleteFunc(slices.Concat(o.membership.listDistinctRelays(), o.membership.departed), func(relay member) bool { return o.findConfirmation(relay.id) != nil })
		return fmt.Sprintf(format, "the change of replicas", max(o.countMissingConfirmations(), 1), missing)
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
		o.scheduleReview(o.blockageLogAt)
	case o.pollTimer(now, o.blockageLogAt):
		o.blockageLogAt = clock.Never
		o.Logger.Warn("the log is blocked: " + o.describeBlockage())
	}
}

func (o *owner) describeAwaitedAnswers() string {
	reason := cmp.Or(o.recovery.dataProblem, "the machine restarted or the attributes of the files changed, so its disk may be an older image")
	if !o.recovery.areKeysCurrent {
		reason = "the keys directory may be out of date"
	}
	var awaited []string
	if o.isMembershipMissing() || o.isHistoryUnknown() {
		awaited = append(awaited, "the replicas of the last run to make contact")
	}
	for _, r := range o.remotes {
		switch {
		case !o.isAwaited(r):
		case o.hasAnswered(r):
			awaited = append(awaited, fmt.Sprintf("replica %v, which has lost part or all of its copy", r.member))
		default:
			awaited = append(awaited, fmt.Sprintf("replica %v, which has not answered", r.member))
		}
	}
	for _, w := range o.witnesses {
		if o.isWitnessAwaited(w) {
			awaited = append(awaited, fmt.Sprintf("witness %v, which may know of later replicas", w.member))
		}
	}
	if len(awaited) == 0 && o.lacksCommittedRecords() {
		awaited = append(awaited, fmt.Sprintf("a replica with the records that were committed up to position %d", o.recovery.committedEnd))
	}
	if o.isOfferedCopyMissing() {
		awaited = append(awaited, fmt.Sprintf("the replica that had records up to position %d when the loss was accepted", o.recovery.offeredEnd))
	}
	if lost := o.listLostDisks(); len(awaited) == 0 && lost != nil {
		awaited = append(awaited, fmt.Sprintf("the former data directories of %v, which may have known of later replicas", lost))
	}
	if missingCount := o.countMissingVotes(); o.acceptsReadQuorum() && missingCount > 0 && missingCount < len(awaited) {
		awaited[0] = fmt.Sprintf("any %d of: %s", missingCount, awaited[0])
	}
	return fmt.Sprintf("%s; waiting for %s; only accepting data loss overrides this", reason, strings.Join(awaited, " and "))
}
