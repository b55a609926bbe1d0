package transport

import (
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Instance places a Transport among those that share one UDP socket. The zero value is the only one.
type Instance struct {
	Index  int
	Relays []identity.RelayID // of all instances, by Index; at most 256
	// IsIndependent means that the instances are separate relays, as a machine and its group are. Otherwise they are siblings.
	IsIndependent    bool
	WithheldFeatures link.Features
}

// AllInstances is the result of SelectInstance for a datagram that every instance must be given.
// HandleDatagram does not overwrite such a datagram.
const AllInstances = -1

func (i Instance) isSibling(relay identity.RelayID) bool {
	return !i.IsIndependent && slices.Contains(i.Relays, relay)
}

// ownsIndex reports whether datagrams that name index are for this instance.
func (i Instance) ownsIndex(index sessionIndex) bool {
	return int(uint8(index))%max(len(i.Relays), 1) == i.Index
}

// SelectInstance returns the Instance.Index of the Transport that a datagram is for, or AllInstances.
// relays is Instance.Relays. Instance 0 answers hellos and rejects what is for none.
func SelectInstance(datagram []byte, relays []identity.RelayID) int {
	switch {
	case !hasTunnelHeader(datagram):
	case datagram[0] != kindTransit:
		return int(datagram[1]) % len(relays)
	case binary.LittleEndian.Uint64(datagram[1:]) != 0: // only instance 0 is a gateway
		return 0
	default:
		datagram = datagram[transitHeaderSize:]
	}
	if len(datagram) == 0 || !hasValidSize(datagram[0], len(datagram)) {
		return 0
	}
	switch datagram[0] {
	case kindHello:
		return 0
	case kindInitiation:
		tag := identity.RelayTag(binary.LittleEndian.Uint64(datagram[responderTagOffset:]))
		return max(slices.IndexFunc(relays, func(relay identity.RelayID) bool { return relay.Tag() == tag }), 0)
	case kindUnknown: // it holds the peer's index
		return AllInstances
	}
	return int(datagram[1]) % len(relays)
}

// IsInitiation reports whether a datagram starts a handshake with the relay that it names.
func IsInitiation(datagram []byte) bool {
	return len(datagram) >= initiationSize && datagram[0] == kindInitiation
}
