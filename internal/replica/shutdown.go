package replica

import (
	"iter"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// readQuorum is how many named relays prove that no run has followed a clean shutdown, or the last
// run that absent relays have made statements about. That holds because the next run gives its term to all but readQuorum-1 of them, the write quorum, before it
// commits. Old disk images rely on the value, so it must not change.
const readQuorum = 6

// Shutdown ends all commits, and records beside the keys that this run ended with the present log.
// It reports whether that is finished, and is called until it is.
func (r *Replicator) Shutdown() (isFinished bool) {
	o := r.owner
	if r.isOwnLogOpen() && o.phase == phaseRunning {
		o.phase = phaseClosed
		o.requestReview()
	}
	return !r.isOwnLogOpen() || o.phase != phaseClosed || o.recovery.closedTerm != 0 && o.saving == nil
}

func (o *owner) saveShutdown() {
	if o.recovery.closedTerm == 0 {
		o.recovery.closedTerm = o.header.term
		o.saveMembership(o.membership)
		o.Logger.Info("recording a clean shutdown")
	}
}

// iterateStoredTerms yields each named or departed relay once, with the term of the membership that it has
// reported, or 0.
func (o *owner) iterateStoredTerms() iter.Seq2[member, term] {
	return func(yield func(member, term) bool) {
		for _, r := range o.remotes {
			if r.isMember && !yield(r.member, r.version.term) {
				return
			}
		}
		for _, w := range o.witnesses {
			if !o.membership.hasMember(w.id) && !yield(w.member, w.answer.storedTerm) {
				return
			}
		}
	}
}

// acceptsReadQuorum reports whether the keys directory is as a clean shutdown left it.
func (o *owner) acceptsReadQuorum() bool {
	return o.recovery.areKeysCurrent && o.recovery.closedTerm == o.membership.term && o.membership.primary != noRelay
}

// countMissingVotes returns how many answers the read quorum lacks. A newcomer has no vote, because a
// run that started from an older backup may not know it.
func (o *owner) countMissingVotes() int {
	missingCount := readQuorum
	for _, relay := range o.membership.listEstablished() {
		if o.hasVote(relay.id) {
			missingCount--
		}
	}
	return missingCount
}

// hasVote reports whether the relay id has answered from a disk that shows no sign of a restore.
func (o *owner) hasVote(id identity.RelayID) bool {
	return o.hasRemote(func(r *remote) bool { return r.id == id && r.report != nil && r.report.isReliable() }) ||
		slices.ContainsFunc(o.witnesses, func(w *witness) bool { return w.id == id && w.answer.isReliable })
}

func (o *owner) needsWriteQuorum() bool {
	return o.recovery.closedTerm != 0 || o.mayMembershipBeStale()
}

// listUnfencedRelays returns the named relays that lack this run's term, or nil if the others are a
// write quorum. A restart after a crash needs none, because the crashed run had one.
func (o *owner) listUnfencedRelays() (unfenced []member) {
	for relay, storedTerm := range o.iterateStoredTerms() {
		if storedTerm != o.header.term {
			unfenced = append(unfenced, relay)
		}
	}
	if o.phase != phaseFencing || !o.needsWriteQuorum() || len(unfenced) < readQuorum {
		return nil
	}
	return unfenced
}
