package membership

import (
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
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

// absenceRule is the part of a membership that lets a start go on without some named relays.
type absenceRule struct {
	AbsenceTolerance int
	// These describe the earlier memberships since the last confirmed one, from which a start may not learn of this one.
	formerTolerance int                // the highest
	formerPrimaries []identity.RelayID // without the present primary; immutable
}

func (a absenceRule) appendAbsenceRule(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(a.AbsenceTolerance), byte(a.formerTolerance)), uint64(len(a.formerPrimaries)))
	for _, id := range a.formerPrimaries {
		buffer = append(buffer, id[:]...)
	}
	return buffer
}

func readAbsenceRule(reader *wire.Reader) absenceRule {
	a := absenceRule{AbsenceTolerance: int(reader.Uint8()), formerTolerance: int(reader.Uint8())}
	for range reader.Count(len(protocol.NoRelay)) {
		var id identity.RelayID
		reader.Fill(id[:])
		a.formerPrimaries = append(a.formerPrimaries, id)
	}
	return a
}

// GetBindingTolerance returns the highest absence tolerance of a start that may not learn of the next membership.
func (a absenceRule) GetBindingTolerance() int { return max(a.AbsenceTolerance, a.formerTolerance) }

func (m *Membership) setAbsenceTolerance(tolerance int) {
	m.formerTolerance, m.AbsenceTolerance = m.GetBindingTolerance(), tolerance
}

func (m *Membership) setPrimary(next identity.RelayID) {
	if next != m.Primary && m.GetBindingTolerance() > 0 {
		m.formerPrimaries = slices.DeleteFunc(append(slices.Clone(m.formerPrimaries), m.Primary), func(id identity.RelayID) bool { return id == next })
	}
	m.Primary = next
}

// countRemovableRelays returns how many established relays a successor of m may omit before the next confirmation.
// Only those that remain can give it, and a binding tolerance forbids making do with fewer.
func (m *Membership) countRemovableRelays() int {
	if m.GetBindingTolerance() == 0 {
		return len(m.ListEstablished())
	}
	return len(m.ListEstablished()) - protocol.ReadQuorum
}

// retainConfirmers makes witnesses of the established relays that next may not omit, in place of newcomers if necessary.
func (m *Membership) retainConfirmers(next *Membership) {
	omitted := slices.DeleteFunc(m.ListEstablished(), func(relay protocol.Member) bool { return next.HasRelay(relay.ID) })
	for _, relay := range omitted[:max(0, min(len(omitted), len(omitted)-m.countRemovableRelays()))] {
		next.Witnesses = slices.Clone(next.Witnesses)
		if index := slices.IndexFunc(next.Witnesses, func(w protocol.Member) bool { return !m.IsEstablished(w.ID) }); index >= 0 && len(next.Witnesses) == protocol.WitnessCount {
			next.Witnesses = slices.Delete(next.Witnesses, index, index+1)
		}
		next.Witnesses = append(next.Witnesses, relay)
	}
}
