package recovery

import (
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// proof derives from the evidence whether a start has, or can fetch, every committed record.
type proof struct {
	*Evidence
	chosenAncestry protocol.History // the result of chooseAncestry
	reachableEnd   store.Position
	hasReadQuorum  bool
	// toleratesAbsence says that the relays which have answered suffice, whatever the others store.
	toleratesAbsence bool
}

func newProof(e *Evidence) proof {
	p := proof{Evidence: e, chosenAncestry: e.chooseAncestry(), hasReadQuorum: e.countMissingVotes() <= 0}
	p.reachableEnd = e.findReachableEnd(p.chosenAncestry)
	p.toleratesAbsence = p.checkAbsence()
	return p
}

// isCoveredByStatement reports whether r has stated that it stored nothing which this start lacks.
//
// A start that may be a restore need not hear from a relay at that time. A named relay that loses its owner gives up its secret,
// and leaves a statement with the others. Nothing that it does afterwards counts, until a membership with its new secret is
// confirmed. The start would learn of that: from the answers or statements of active relays, or because a read quorum
// includes one relay of any write quorum.
func (p *proof) isCoveredByStatement(r *Relay) bool {
	return r.Stated != nil && p.hasReadQuorum && p.reachableEnd >= r.Stated.FindUsableEnd(p.chosenAncestry)
}

// checkAbsence reports whether the answers prove that the primary has every committed record: any later membership
// that committed without it is stored by more relays than are absent. One whose disk may have lost a membership counts as absent.
func (p *proof) checkAbsence() bool {
	absentCount := 0
	for index := range p.Relays {
		r := &p.Relays[index]
		switch isPresent := r.IsReliable && (!r.isReplica() || p.isFinal(r)); {
		case r.Role == RoleDeparted || p.isCoveredByStatement(r):
		// Discovery may have ended on the primary's statement. Its answer is then too late to lead to a later membership.
		case r.Role == RolePrimary && (!isPresent || r.Stated != nil):
			return false
		case !isPresent:
			absentCount++
		}
	}
	// The read quorum shows every start that began a run. One that this membership does not descend from may have
	// committed on its own primary, although it ranks lower here, and an absent relay may be the only one to show that.
	isForeign := func(r *Relay) bool {
		return r.Role != RoleDeparted && r.StoredTerm != 0 && !IsVersionKnown(protocol.Version{Term: r.StoredTerm}, p.Version, p.Ancestry)
	}
	return absentCount <= p.AbsenceTolerance && p.hasReadQuorum && (p.Term != 0 || p.selectRelays(isForeign) == 0)
}

// isExcused reports whether the start may go on without an answer from r.
func (p *proof) isExcused(r *Relay) bool { return p.toleratesAbsence || p.isCoveredByStatement(r) }

// listAwaited returns the relays from which the start must hear more.
func (p *proof) listAwaited() RelaySet {
	return p.selectRelays(func(r *Relay) bool {
		// A relay that looks intact needs only answers: if the primary has lost its copy, then the primary's disk is the one that failed.
		needsCopy := r.Role == RolePrimary && p.HasRollbackEvidence()
		switch {
		case r.Role == RoleDeparted:
			return false
		case r.Role == RoleBase && p.isBaseAwaited():
			return true
		case r.Role == RoleWitness && r.HasAnswered:
			return false
		case r.Role == RoleWitness || !p.isFinal(r) || r.Report.MayHaveEvicted:
			return needsCopy || p.MayMembershipBeStale() && !p.isExcused(r)
		}
		_, isRelated := r.Report.FindFork(p.Ancestry)
		return needsCopy && (r.Report.State != protocol.CopyComplete || !isRelated)
	})
}

// isBaseAwaited reports whether a restore lacks the records before the primary's suffix.
func (p *proof) isBaseAwaited() bool {
	primary := p.findPrimary()
	return p.HasRollbackEvidence() && primary != nil && primary.Report != nil && primary.Report.IsSuffix &&
		p.findReachableEnd(p.Ancestry) < primary.Report.Start
}

// lacksCommittedRecords reports whether every reachable copy ends before a position that is known to be committed.
// The primary's disk was then rolled back too.
func (p *proof) lacksCommittedRecords() bool {
	return p.DataProblem != "" && p.BranchStart == 0 && p.LossTerm == p.KnownLossTerm && p.CommittedEnd > max(p.reachableEnd, 1)
}

// classifyLoss needs the awaited relays and the lost disks of a.
func (p *proof) classifyLoss(a *Action) Loss {
	isSuspect := p.isMembershipMissing() || p.IsHistoryUnknown() || a.lostDisks != 0
	switch {
	case p.RequiredEnd > 0 && p.findReachableEnd(p.RequiredAncestry) >= p.RequiredEnd:
		return LossNone
	case !isSuspect && a.Awaited == 0 && !p.isBaseAwaited() && !p.lacksCommittedRecords():
		return LossNone
	case isSuspect || p.HasRollbackEvidence():
		return LossPossible
	}
	return LossUnproved
}

// listLostDisks returns the named relays whose lost disks may hide a later membership.
//
// If the relays that stored a later membership have lost their data directories, the answers look as if the log had
// never moved. A relay that has kept its keys directory says which version it has lost. One that has not gives a secret
// with another disk ID, so the start can count those losses, and waits once two disks may have failed.
func (p *proof) listLostDisks() RelaySet {
	if p.Term != 0 || !p.MayMembershipBeStale() || p.findPrimary() == nil {
		return 0
	}
	lost := p.selectRelays(func(r *Relay) bool { return r.Role != RoleDeparted && p.Version.IsBefore(r.LostVersion) })
	if lost != 0 || p.toleratesAbsence {
		return lost
	}
	if lost = p.selectRelays(p.mayHideMembership); lost.countRelays() > p.countToleratedLosses() {
		return lost
	}
	return 0
}

// mayHideMembership reports whether r has answered from a new disk, and may have committed records under a membership that no answer shows.
func (p *proof) mayHideMembership(r *Relay) bool {
	isUnreliable := r.Role == RoleWitness && r.HasAnswered && !r.IsReliable || r.Report != nil && !r.Report.IsReliable()
	// A member's acknowledgements count as soon as it is the primary, which may be before it has marked that version.
	mayHaveBeenPrimary := r.HasLostData && r.isReplica() && p.ClosedTerm != p.Version.Term
	return isUnreliable && (mayHaveBeenPrimary || r.HasOtherDisk) && !p.isCoveredByStatement(r)
}

// countToleratedLosses returns how many relays may hide a membership without blocking the start.
func (p *proof) countToleratedLosses() int {
	switch {
	case p.ClosedTerm == p.Version.Term:
		// A planned stop is no failure. A later run would have reached only the lost relays, and needed a write quorum.
		namedCount := p.selectRelays(func(r *Relay) bool { return r.Role != RoleDeparted }).countRelays()
		return max(1, min(namedCount-1, protocol.ReplicaCount+protocol.WitnessCount-protocol.ReadQuorum))
	case p.Keys != KeysStale:
		return 1 // it is then the only disk that has failed
	}
	return 0
}
