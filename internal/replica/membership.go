package replica

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// version orders an owner's memberships.
type version struct {
	term   term
	number uint64
}

func (v version) isBefore(other version) bool {
	return v.term < other.term || v.term == other.term && v.number < other.number
}

func appendVersion(buffer []byte, v version) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, uint64(v.term)), v.number)
}

func readVersion(reader *wire.Reader) version {
	return version{term(reader.Uint64()), reader.Uvarint()}
}

type member struct {
	id       identity.RelayID
	endpoint netip.AddrPort
}

// noRelay is the primary of an owner that has never committed a record.
var noRelay identity.RelayID

// membership is an owner's numbered replica set. It is synced beside the keys before it is used,
// and replicas keep a sealed copy.
type membership struct {
	version
	members []member
	// primary is the member that holds every committed record.
	primary identity.RelayID
	base    base // qualifies that while the primary has only a suffix
	// lineage is the history of the owner's log, trimmed terms included.
	lineage history
	// lossTerm is the last term that started without a required replica or found a late tail, or 0.
	lossTerm term
	// voidTerm is the last term that had evidence of missing records, or 0. A wait that ends with an intact log has none.
	voidTerm term
	// witnesses hold no records. They store the latest membership.
	witnesses []member
	// newcomers are the members and witnesses that an earlier membership may not lead to. The others
	// are established. Once one of those has synced this membership, all are.
	newcomers []identity.RelayID
	// departed are the established relays that were removed since the last confirmation. They still count
	// in the size of a write quorum.
	departed []member
	tokens   map[identity.RelayID]namedToken // immutable
	// quorumTerm is the last term that a write quorum stored before its run began (see isOutranked).
	quorumTerm term
	absenceRule
}

// isOutranked reports whether other describes the log better than m. A start that never finished may
// have had a higher term than a later one that did not hear of it, but not a higher quorumTerm.
func (m *membership) isOutranked(other *membership) bool {
	return m.quorumTerm < other.quorumTerm || m.quorumTerm == other.quorumTerm && m.isBefore(other.version)
}

// mergeMemberships returns the contents of the better one, with a version that is at least that of each.
func mergeMemberships(a, b membership) membership {
	if a.isOutranked(&b) {
		a, b = b, a
	}
	a.term = max(a.term, b.term)
	return a
}

func (m *membership) listRelays() []member { return slices.Concat(m.members, m.witnesses) }

// listDistinctRelays lists a relay once, even if it is both a member and a witness.
func (m *membership) listDistinctRelays() []member {
	return slices.Concat(m.members, slices.DeleteFunc(slices.Clone(m.witnesses), func(w member) bool { return m.hasMember(w.id) }))
}

func (m *membership) hasRelay(id identity.RelayID) bool {
	return m.hasMember(id) || slices.ContainsFunc(m.witnesses, func(other member) bool { return other.id == id })
}

func (m *membership) isEstablished(id identity.RelayID) bool {
	return m.hasRelay(id) && !slices.Contains(m.newcomers, id)
}

func (m *membership) listEstablished() []member {
	return slices.DeleteFunc(m.listDistinctRelays(), func(relay member) bool { return !m.isEstablished(relay.id) })
}

func (m *membership) listDeparted(previous *membership) []member {
	return slices.DeleteFunc(slices.Concat(previous.departed, previous.listEstablished()), func(relay member) bool {
		return m.hasRelay(relay.id) || previous.primary == noRelay
	})
}

// listNewcomers returns nil if previous has no primary, because no start trusts an old copy of it.
// The primary is established, so all relays are newcomers only in a membership of earlier software.
func (m *membership) listNewcomers(previous *membership) (newcomers []identity.RelayID) {
	relays := m.listRelays()
	for _, relay := range relays {
		if !previous.isEstablished(relay.id) {
			newcomers = append(newcomers, relay.id)
		}
	}
	if previous.primary == noRelay || len(newcomers) == len(relays) {
		return nil
	}
	return newcomers
}

// isRequired reports whether a restore needs the copy of the member id.
func (m *membership) isRequired(id identity.RelayID) bool { return id == m.primary || id == m.base.id }

func (m *membership) hasMember(id identity.RelayID) bool {
	return slices.ContainsFunc(m.members, func(other member) bool { return other.id == id })
}

func appendMember(buffer []byte, m member) []byte {
	return wire.AppendEndpoint(append(buffer, m.id[:]...), m.endpoint)
}

func readMember(reader *wire.Reader) (m member) {
	reader.Fill(m.id[:])
	m.endpoint = reader.Endpoint()
	return m
}

func appendMembers(buffer []byte, members []member) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(members)))
	for _, member := range members {
		buffer = appendMember(buffer, member)
	}
	return buffer
}

func readMembers(reader *wire.Reader) []member {
	members := make([]member, reader.Count(len(noRelay)))
	for index := range members {
		members[index] = readMember(reader)
	}
	return members
}

func (m *membership) encode() []byte {
	buffer := appendMembers(appendVersion(nil, m.version), m.members)
	buffer = appendHistory(append(buffer, m.primary[:]...), m.lineage)
	buffer = appendMembers(binary.LittleEndian.AppendUint64(buffer, uint64(m.lossTerm)), m.witnesses)
	for _, relay := range m.listRelays() {
		buffer = wire.AppendBool(buffer, slices.Contains(m.newcomers, relay.id))
	}
	buffer = appendMembers(binary.LittleEndian.AppendUint64(m.base.appendTo(buffer), uint64(m.quorumTerm)), m.departed)
	for _, relay := range m.listRelays() {
		named := m.tokens[relay.id]
		buffer = wire.AppendBool(append(buffer, named.token[:]...), named.isUnconfirmed)
	}
	return m.appendAbsenceRule(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, 0), uint64(m.voidTerm)))
}

// decodeMembership also accepts an encoding that ends before the witnesses, the base, the quorum term or the absence rule.
func decodeMembership(encoded []byte) (membership, error) {
	reader := wire.NewReader(encoded)
	m := membership{version: readVersion(&reader), members: readMembers(&reader)}
	reader.Fill(m.primary[:])
	m.lineage, m.lossTerm = readHistory(&reader), term(reader.Uint64())
	if reader.Len() > 0 {
		m.witnesses = readMembers(&reader)
		for _, relay := range m.listRelays() {
			if reader.Bool() {
				m.newcomers = append(m.newcomers, relay.id)
			}
		}
	}
	if reader.Len() > 0 {
		m.base = readBase(&reader)
	}
	m.quorumTerm = m.term
	if reader.Len() > 0 {
		m.quorumTerm, m.departed, m.tokens = term(reader.Uint64()), readMembers(&reader), map[identity.RelayID]namedToken{}
		for _, relay := range m.listRelays() {
			var named namedToken
			reader.Fill(named.token[:])
			named.isUnconfirmed = reader.Bool()
			m.tokens[relay.id] = named
		}
	}
	if reader.Len() > 0 && reader.Uint64() != 0 { // version 0.2 ends with the primaries of its lost runs
		reader.Rest()
	}
	if reader.Len() > 0 {
		m.voidTerm, m.absenceRule = term(reader.Uint64()), readAbsenceRule(&reader)
	}
	return m, reader.Finish()
}
