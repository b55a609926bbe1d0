package replica

import (
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// A start that may be a restore follows the newest membership that a named relay stores. If the relays that
// stored a later one have lost their data directories, the answers look as if the log had never moved. A relay that
// has kept its keys directory says which version it has lost (version_marks.go). One that has not gives a token with
// another diskID, so the start can count those losses, and waits once two disks may have failed.

const (
	maxRetainedStatements = 64
	maxLostVersions       = 1024
)

// diskID identifies a relay's version marks to one owner. Zero is unknown.
type diskID [4]byte

func (t token) getDiskID() diskID { return diskID(t[:]) }

// lossEvidence includes that of relays which only a membership that discovery has yet to learn may name.
type lossEvidence struct {
	lostVersions       map[identity.RelayID]version
	retainedStatements []signedStatement
}

// compareVersionMarks finds the memberships that the data directory has lost.
func (s *service) compareVersionMarks() {
	for _, mark := range slices.Clone(s.versionMarks.marks) {
		if stored, _ := s.findStoredVersion(mark.ownerID); stored.isBefore(mark.version) {
			s.versionMarks.markLost(mark.ownerID, mark.version)
		}
	}
}

// sendLostVersion precedes every report on a link.
func (e *environment) sendLostVersion(now clock.Instant, peer link.Peer) {
	if mark := e.versionMarks.marks.findMark(e.Links.Info(peer).Relay); mark.isLost {
		e.sendFrame(now, peer, appendVersion(beginFrame(e.frame, kindLostVersion, 0), mark.version))
	}
}

func (o *owner) handleLostVersion(peer link.Peer, lost version) {
	r, id := &o.recovery, o.Links.Info(peer).Relay
	if o.phase == phaseDiscovering && (len(r.lostVersions) < maxLostVersions || o.membership.hasRelay(id)) {
		r.lostVersions[id] = lost
	}
}

func (o *owner) retainStatement(signed signedStatement) {
	r := &o.recovery
	isDuplicate := slices.ContainsFunc(r.retainedStatements, func(other signedStatement) bool { return other.mac == signed.mac })
	if o.phase == phaseDiscovering && !isDuplicate && len(r.retainedStatements) < maxRetainedStatements {
		r.retainedStatements = append(r.retainedStatements, signed)
		o.requestReview()
	}
}

// findHighestLostTerm ignores a generation above the calendar bound's maximum, because lost versions are not authenticated.
func (o *owner) findHighestLostTerm() (highest term) {
	for _, relay := range o.membership.listRelays() {
		if lost := o.recovery.lostVersions[relay.id].term; lost.getGeneration() <= math.MaxInt32 {
			highest = max(highest, lost)
		}
	}
	return highest
}

// mayHideMembership reports whether relay, whose answer is unreliable and whose token is present, may have
// committed records under a membership that no answer shows.
func (o *owner) mayHideMembership(relay member, present token) bool {
	named := o.membership.tokens[relay.id].token.getDiskID()
	_, hasLostData := o.recovery.lostVersions[relay.id]
	// A member's acknowledgements count as soon as it is the primary, which may be before it has marked that version.
	mayHaveBeenPrimary := hasLostData && o.membership.hasMember(relay.id) && o.recovery.closedTerm != o.membership.term
	return (mayHaveBeenPrimary || named != diskID{} && named != present.getDiskID()) && !o.isCoveredByStatement(relay.id)
}

// countToleratedLosses returns how many relays may hide a membership without blocking the start.
func (o *owner) countToleratedLosses() int {
	switch {
	case o.recovery.closedTerm == o.membership.term:
		// A planned stop is no failure. A later run would have reached only the lost relays, and needed a write quorum.
		return max(1, min(len(o.membership.listDistinctRelays())-1, replicaCount+witnessCount-readQuorum))
	case o.recovery.areKeysCurrent:
		return 1 // it is then the only disk that has failed
	}
	return 0
}

// listLostDisks returns the named relays whose lost disks may hide a later membership, or nil.
func (o *owner) listLostDisks() (lost []member) {
	if o.phase != phaseDiscovering || !o.mayMembershipBeStale() || o.membership.primary == noRelay {
		return nil
	}
	for _, relay := range o.membership.listDistinctRelays() {
		if o.membership.isBefore(o.recovery.lostVersions[relay.id]) {
			lost = append(lost, relay)
		}
	}
	if lost != nil {
		return lost
	}
	if o.toleratesAbsentRelays() {
		return nil
	}
	for _, r := range o.remotes {
		if r.isMember && r.report != nil && !r.report.isReliable() && o.mayHideMembership(r.member, o.peers[r.peer].token) {
			lost = append(lost, r.member)
		}
	}
	for _, w := range o.witnesses {
		if !w.isDeparted && !o.membership.hasMember(w.id) &&
			w.answer.isPresent && !w.answer.isReliable && o.mayHideMembership(w.member, w.answer.token) {
			lost = append(lost, w.member)
		}
	}
	if len(lost) <= o.countToleratedLosses() {
		return nil
	}
	return lost
}
