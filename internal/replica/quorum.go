package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// hasReadQuorum reports whether a rebooted relay may start without the relays that have not answered:
// readQuorum members and witnesses store its membership, and nothing suggests a rollback.
// A relay that stores none may have lost a later one, so it does not count.
func (o *owner) hasReadQuorum() bool {
	return o.acceptsReadQuorum() && o.countVotes() >= readQuorum
}

func (o *owner) acceptsReadQuorum() bool { return o.Limits.RebootQuorum && !o.hasRollbackEvidence() }

func (o *owner) countVotes() (voteCount int) {
	for _, r := range o.remotes {
		if r.isMember && r.version.term != 0 {
			voteCount++
		}
	}
	for _, w := range o.witnesses {
		if w.storesMembership && !o.membership.hasMember(w.id) {
			voteCount++
		}
	}
	return voteCount
}

// isAwaited reports whether recovery cannot safely go on without hearing more from member r.
func (o *owner) isAwaited(r *remote) bool {
	// A relay that looks intact needs only answers: if the primary has lost its copy, then the
	// primary's disk is the one that failed.
	needsCopy := r.id == o.membership.primary && o.hasRollbackEvidence()
	if !o.hasAnswered(r) {
		isOptional := r.report == nil && o.hasReadQuorum()
		return r.isMember && (needsCopy || o.mayMembershipBeStale() && !isOptional)
	}
	_, isRelated := r.report.findFork(o.membership.lineage)
	return needsCopy && (r.report.state != copyComplete || !isRelated)
}

func (o *owner) isWitnessAwaited(w *witness) bool { return o.needsQuery(w) && !o.hasReadQuorum() }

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

// isHistoryUnknown reports whether the keys may be a copy from before the first commit, and no replica
// has shown what followed. Silence does not prove that the relay never ran.
func (o *owner) isHistoryUnknown() bool {
	hasCopy := func(r *remote) bool { return r.isMember && r.report != nil && r.report.state == copyComplete }
	return !o.recovery.areKeysCurrent && o.membership.primary == noRelay && !o.hasRemote(hasCopy)
}

func (o *owner) isBlocked() bool {
	if required, lineage := o.recovery.requiredEnd, o.recovery.lineage; required > 0 {
		if _, sourceEnd := o.chooseSource(lineage); max(sourceEnd, o.log.getExtent().findUsableEnd(lineage)) >= required {
			return false
		}
	}
	return o.isMembershipMissing() || o.isHistoryUnknown() || o.hasRemote(o.isAwaited) || slices.ContainsFunc(o.witnesses, o.isWitnessAwaited)
}

// canProceed applies the operator's override only while a peer is reachable. Nothing could be
// committed before then, and that peer may be the awaited one.
func (o *owner) canProceed() bool {
	return o.recovery.firstPeerAt != 0 && (!o.isBlocked() || o.recovery.isLossAccepted && o.hasResponsivePeer())
}

func (o *owner) hasResponsivePeer() bool {
	for peer := range o.Links.Peers() {
		if !o.Links.Info(peer).Silent {
			return true
		}
	}
	return false
}

func (o *owner) isDiscoveryComplete(now clock.Instant) bool {
	return o.canProceed() && o.hasPassed(now, o.recovery.firstPeerAt.Add(o.getDiscoveryTimeout()))
}

// getDiscoveryTimeout returns how long a start waits for the relays that it does not require.
func (o *owner) getDiscoveryTimeout() time.Duration {
	lacksReport := o.hasRemote(func(r *remote) bool { return r.isMember && r.report == nil })
	switch {
	case o.mayMembershipBeStale() && !o.hasReadQuorum():
		return o.Limits.DiscoveryTimeout.Duration
	case o.mayMembershipBeStale() && (lacksReport || slices.ContainsFunc(o.witnesses, o.needsQuery)):
		return rebootTimeout
	case lacksReport:
		return comparisonTimeout
	}
	return 0
}
