package overlay

import (
	"encoding/binary"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

func appendEpochHeader(buffer []byte, kind frameKind, tag epoch.Tag) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, byte(kind)), uint64(tag))
}

func appendList[T any](buffer []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(elements)))
	for _, element := range elements {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

func readList[T any](reader *wire.Reader, maxCount int, readElement func(*wire.Reader) T) []T {
	count := reader.Count(1)
	if count > maxCount {
		reader.Fail()
		return nil
	}
	elements := make([]T, count)
	for index := range elements {
		elements[index] = readElement(reader)
	}
	return elements
}

func readEndpoint(reader *wire.Reader) netip.AddrPort { return normalizeEndpoint(reader.Endpoint()) }

func normalizeEndpoint(endpoint netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(endpoint.Addr().Unmap().WithZone(""), endpoint.Port())
}

func appendAccountID(buffer []byte, id identity.AccountID) []byte { return append(buffer, id[:]...) }

func readAccountID(reader *wire.Reader) (id identity.AccountID) {
	reader.Fill(id[:])
	return id
}

func readRelayID(reader *wire.Reader) (id identity.RelayID) {
	reader.Fill(id[:])
	return id
}

func appendRelayAddress(buffer []byte, address relayAddress) []byte {
	return wire.AppendEndpoint(append(buffer, address.relay[:]...), address.endpoint)
}

func readRelayAddress(reader *wire.Reader) relayAddress {
	return relayAddress{readRelayID(reader), readEndpoint(reader)}
}

func appendContact(buffer []byte, candidate contact) []byte {
	return appendRelayAddress(binary.LittleEndian.AppendUint32(buffer, uint32(candidate.account)), candidate.relayAddress)
}

func readContact(reader *wire.Reader) contact {
	return contact{graph.Index(reader.Uint32()), readRelayAddress(reader)}
}

func appendAccountAddress(buffer []byte, claimed accountAddress) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(claimed.account))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(claimed.address.Radius))
	return binary.LittleEndian.AppendUint32(buffer, uint32(claimed.address.Angle))
}

func readAccountAddress(reader *wire.Reader) accountAddress {
	return accountAddress{
		graph.Index(reader.Uint32()),
		geometry.Address{Radius: geometry.Radius(reader.Uint32()), Angle: geometry.Angle(reader.Uint32())},
	}
}

func appendClaim(buffer []byte, claim identity.HostingClaim) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, claim.MoveCounter), claim.Signature[:]...)
}

func readClaim(reader *wire.Reader) identity.HostingClaim {
	claim := identity.HostingClaim{MoveCounter: reader.Uint32()}
	reader.Fill(claim.Signature[:])
	return claim
}

func appendLookupReply(buffer []byte, contacts []contact) []byte {
	return appendList(append(buffer, wireVersion), contacts, appendContact)
}

func decodeLookupReply(payload []byte) ([]contact, error) {
	reader := wire.NewReader(payload)
	if reader.Uint8() != wireVersion {
		reader.Fail()
	}
	contacts := readList(&reader, maxContacts, readContact)
	return contacts, reader.Finish()
}
