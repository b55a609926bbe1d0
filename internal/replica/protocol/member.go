package protocol

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Version orders an owner's memberships.
type Version struct {
	Term   Term
	Number uint64
}

// IsBefore compares by term, and then by number.
func (v Version) IsBefore(other Version) bool {
	return v.Term < other.Term || v.Term == other.Term && v.Number < other.Number
}

// AppendVersion appends the encoding that ReadVersion reads.
func AppendVersion(buffer []byte, v Version) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, uint64(v.Term)), v.Number)
}

// ReadVersion reverses AppendVersion.
func ReadVersion(reader *wire.Reader) Version {
	return Version{Term(reader.Uint64()), reader.Uvarint()}
}

// Member is a relay as a membership names it.
type Member struct {
	ID       identity.RelayID
	Endpoint netip.AddrPort
}

// NoRelay is the primary of an owner that has never committed a record.
var NoRelay identity.RelayID

// AppendMember appends the encoding that ReadMember reads.
func AppendMember(buffer []byte, m Member) []byte {
	return wire.AppendEndpoint(append(buffer, m.ID[:]...), m.Endpoint)
}

// ReadMember reverses AppendMember.
func ReadMember(reader *wire.Reader) (m Member) {
	reader.Fill(m.ID[:])
	m.Endpoint = reader.Endpoint()
	return m
}

// AppendMembers appends a count and each member.
func AppendMembers(buffer []byte, members []Member) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(members)))
	for _, member := range members {
		buffer = AppendMember(buffer, member)
	}
	return buffer
}

// ReadMembers reverses AppendMembers.
func ReadMembers(reader *wire.Reader) []Member {
	members := make([]Member, reader.Count(len(NoRelay)))
	for index := range members {
		members[index] = ReadMember(reader)
	}
	return members
}

// NewMember returns the peer as a membership names it.
func NewMember(info link.Info) Member { return Member{info.Relay, info.Advertised} }

// HasAddressOf reports whether the two have one IP address.
func (m Member) HasAddressOf(other Member) bool { return m.Endpoint.Addr() == other.Endpoint.Addr() }

func (m Member) String() string { return fmt.Sprintf("%v at %v", m.ID.Tag(), m.Endpoint) }
