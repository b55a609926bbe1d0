package replica

import (
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A start that may be a restore must hear from every group of relays with which a later membership could have
// committed. A membership with an absence tolerance of t limits those groups to two kinds:
//
//   - its primary, because a commit needs every primary that was named since the last confirmation;
//   - any t+1 of its named relays, because a confirmation needs that many.
//
// So a start from it needs the primary, and all but t of the others. The cost is that a failover waits for
// t+1 relays instead of one (journal/restore-with-absent-relays.md).

// maxAbsenceTolerance bounds Limits.MaxAbsentRelays.
const maxAbsenceTolerance = 2

// absenceRule is the part of a membership that lets a start go on without some named relays.
type absenceRule struct {
	absenceTolerance int
	// These describe the earlier memberships since the last confirmed one, from which a start may not learn of this one.
	formerTolerance int                // the highest
	formerPrimaries []identity.RelayID // without the present primary; immutable
}

func (a absenceRule) appendAbsenceRule(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(a.absenceTolerance), byte(a.formerTolerance)), uint64(len(a.formerPrimaries)))
	for _, id := range a.formerPrimaries {
		buffer = append(buffer, id[:]...)
	}
	return buffer
}

func readAbsenceRule(reader *wire.Reader) absenceRule {
	a := absenceRule{absenceTolerance: int(reader.Uint8()), formerTolerance: int(reader.Uint8())}
	for range reader.Count(len(noRelay)) {
		var id identity.RelayID
		reader.Fill(id[:])
		a.formerPrimaries = append(a.formerPrimaries, id)
	}
	return a
}

// getBindingTolerance returns the highest absence tolerance of a start that may not learn of the next membership.
func (a absenceRule) getBindingTolerance() int { return max(a.absenceTolerance, a.formerTolerance) }

func (m *membership) setAbsenceTolerance(tolerance int) {
	m.formerTolerance, m.absenceTolerance = m.getBindingTolerance(), tolerance
}

func (m *membership) setPrimary(next identity.RelayID) {
	if next != m.primary && m.getBindingTolerance() > 0 {
		m.formerPrimaries = slices.DeleteFunc(append(slices.Clone(m.formerPrimaries), m.primary), func(id identity.RelayID) bool { return id == next })
	}
	m.primary = next
}

// chooseAbsenceTolerance leaves a start its read quorum, and raises the tolerance only while that many relays are linked.
func (o *owner) chooseAbsenceTolerance(next *membership) int {
	established := next.listEstablished()
	limit := len(established) - readQuorum
	linked := slices.DeleteFunc(established, func(relay member) bool { return o.findPeer(relay.id) == link.NoPeer })
	return max(0, min(limit, o.Limits.MaxAbsentRelays, max(next.absenceTolerance, len(linked)-readQuorum)))
}

// countRemovableRelays returns how many established relays a successor of m may omit before the next confirmation.
// Only those that remain can give it, and a binding tolerance forbids making do with fewer.
func (m *membership) countRemovableRelays() int {
	if m.getBindingTolerance() == 0 {
		return len(m.listEstablished())
	}
	return len(m.listEstablished()) - readQuorum
}

// retainConfirmers makes witnesses of the established relays that next may not omit, in place of newcomers if necessary.
func (m *membership) retainConfirmers(next *membership) {
	omitted := slices.DeleteFunc(m.listEstablished(), func(relay member) bool { return next.hasRelay(relay.id) })
	for _, relay := range omitted[:max(0, min(len(omitted), len(omitted)-m.countRemovableRelays()))] {
		next.witnesses = slices.Clone(next.witnesses)
		if index := slices.IndexFunc(next.witnesses, func(w member) bool { return !m.isEstablished(w.id) }); index >= 0 && len(next.witnesses) == witnessCount {
			next.witnesses = slices.Delete(next.witnesses, index, index+1)
		}
		next.witnesses = append(next.witnesses, relay)
	}
}

// areFormerPrimariesResponsive reports whether commits can go on before the membership is confirmed.
func (o *owner) areFormerPrimariesResponsive() bool {
	return !slices.ContainsFunc(o.membership.formerPrimaries, func(id identity.RelayID) bool {
		r := o.findRemoteByID(id)
		return !isResponsive(r) || !o.isActive(id, r.peer)
	})
}

// toleratesAbsentRelays reports whether the answers so far prove that the primary has every committed record. A relay
// whose disk may have lost a membership counts as absent. The read quorum ranks this start above every earlier one.
func (o *owner) toleratesAbsentRelays() bool {
	// Discovery may have ended on the primary's statement. Its answer is then too late to lead to a later membership.
	if _, hasStated := o.recovery.statements[o.membership.primary]; hasStated && !o.isCoveredByStatement(o.membership.primary) {
		return false
	}
	absentCount := 0
	for _, relay := range o.membership.listDistinctRelays() {
		switch r := o.findRemoteByID(relay.id); {
		case o.hasVote(relay.id) && (r == nil || !r.isMember || o.hasAnswered(r)) || o.isCoveredByStatement(relay.id):
		case relay.id == o.membership.primary:
			return false
		default:
			absentCount++
		}
	}
	return absentCount <= o.membership.absenceTolerance && o.countMissingVotes() <= 0
}
