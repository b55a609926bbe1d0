package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// isAwaited reports whether recovery cannot safely go on without hearing more from member r.
func (o *owner) isAwaited(r *remote) bool {
	if r.id == o.membership.base.id && o.isBaseAwaited() {
		return true
	}
	// A relay that looks intact needs only answers: if the primary has lost its copy, then the
	// primary's disk is the one that failed.
	needsCopy := r.id == o.membership.primary && o.hasRollbackEvidence()
	if !o.hasAnswered(r) || r.report.mayHaveEvicted {
		return r.isMember && (needsCopy || o.mayMembershipBeStale() && !o.isExcused(r.id))
	}
	_, isRelated := r.report.findFork(o.membership.lineage)
	return needsCopy && (r.report.state != copyComplete || !isRelated)
}

// hasAnswered reports whether r's report is final for the current phase. A replica that is fenced,
// or has no copy, acknowledges nothing more for an earlier term.
func (o *owner) hasAnswered(r *remote) bool {
	return r.report != nil && (o.phase == phaseDiscovering || r.version.term == o.header.term || r.report.state < copyIncomplete)
}

// isMembershipMissing reports whether the local log shows that a later term than the membership's
// has committed records. The replicas of that term will make contact.
func (o *owner) isMembershipMissing() bool {
	index, _ := o.log.history.findTerm(o.membership.term + 1)
	return index < len(o.log.history) && o.log.committed > o.log.history[index].start
}

// isHistoryUnknown reports whether the keys may date from before the first commit, and no replica
// has shown what followed. Silence does not prove that the relay never ran.
func (o *owner) isHistoryUnknown() bool {
	return o.mayMembershipBeStale() && o.membership.primary == noRelay && !o.recovery.isFirstStartConfirmed
}

// mayBeFirstStart reports whether the history is unknown, and the local log shows no commit either.
func (o *owner) mayBeFirstStart() bool {
	return o.isHistoryUnknown() && o.log.committed == 0 && !o.recovery.isFirstStartExcluded
}

func (o *owner) isBlocked() bool {
	if required := o.recovery.requiredEnd; required > 0 && o.findReachableEnd(o.recovery.lineage) >= required {
		return false
	}
	return o.isMembershipMissing() || o.isHistoryUnknown() || o.hasRemote(o.isAwaited) ||
		o.isBaseAwaited() || slices.ContainsFunc(o.witnesses, o.isWitnessAwaited) || o.lacksCommittedRecords() || o.listLostDisks() != nil
}

// lacksCommittedRecords reports whether every reachable copy ends before a position that is known to be committed.
// The primary's disk was then rolled back too.
func (o *owner) lacksCommittedRecords() bool {
	r := &o.recovery
	return r.dataProblem != "" && r.branchStart == 0 && o.membership.lossTerm == r.knownLossTerm &&
		r.committedEnd > max(o.findReachableEnd(o.getLineage()), 1)
}

// needsParticularRelays reports whether only certain relays, or the operator, can end the current wait.
func (o *owner) needsParticularRelays() bool {
	return o.phase <= phaseFencing && (o.isBlocked() || o.listUnfencedRelays() != nil) || o.isFailoverBlocked()
}

// canProceed applies the operator's override only while a peer is reachable. Nothing could be
// committed before then, and that peer may be the awaited one.
func (o *owner) canProceed() bool {
	return o.recovery.firstPeerAt != 0 && (!o.isBlocked() || o.recovery.isLossAccepted && o.hasResponsivePeer() && !o.isOfferedCopyMissing())
}

// isOfferedCopyMissing reports whether a replica has become unreachable since the operator's override, which did not cover it.
func (o *owner) isOfferedCopyMissing() bool {
	return o.recovery.offeredEnd > o.findReachableEnd(o.getLineage())
}

func (o *owner) hasResponsivePeer() bool {
	for range o.listPeers() {
		return true
	}
	return false
}

func (o *owner) isDiscoveryComplete(now clock.Instant) bool {
	return o.canProceed() && o.pollTimer(now, o.recovery.firstPeerAt.Add(o.getDiscoveryTimeout())) && o.isRecheckComplete(now)
}

// getDiscoveryTimeout returns how long a start waits for the relays that it does not require. That
// matters only if a second disk has failed.
func (o *owner) getDiscoveryTimeout() time.Duration {
	isStoredByAll := true
	for relay, storedTerm := range o.iterateStoredTerms() {
		isStoredByAll = isStoredByAll && (storedTerm != 0 || !o.membership.hasRelay(relay.id) || o.isExcused(relay.id))
	}
	switch {
	case !o.recovery.areKeysCurrent || o.recovery.hasRebooted && !isStoredByAll:
		return o.Limits.DiscoveryTimeout.Duration
	case o.hasRemote(func(r *remote) bool { return r.isMember && r.report == nil }):
		return comparisonTimeout
	}
	return 0
}
