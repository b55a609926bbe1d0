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
	// lineage is the history of the owner's log, trimmed terms included.
	lineage history
	// lossTerm is the last term that the operator started without a required replica, or 0.
	lossTerm term
}

func (m *membership) hasMember(id identity.RelayID) bool {
	return slices.ContainsFunc(m.members, func(other member) bool { return other.id == id })
}

func (m *membership) encode() []byte {
	buffer := binary.AppendUvarint(appendVersion(nil, m.version), uint64(len(m.members)))
	for _, member := range m.members {
		buffer = wire.AppendEndpoint(append(buffer, member.id[:]...), member.endpoint)
	}
	buffer = appendHistory(append(buffer, m.primary[:]...), m.lineage)
	return binary.LittleEndian.AppendUint64(buffer, uint64(m.lossTerm))
}

func decodeMembership(encoded []byte) (membership, error) {
	reader := wire.NewReader(encoded)
	m := membership{version: readVersion(&reader), members: make([]member, reader.Count(len(noRelay)))}
	for index := range m.members {
		reader.Fill(m.members[index].id[:])
		m.members[index].endpoint = reader.Endpoint()
	}
	reader.Fill(m.primary[:])
	m.lineage, m.lossTerm = readHistory(&reader), term(reader.Uint64())
	return m, reader.Finish()
}
