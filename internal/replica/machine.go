package replica

import (
	"encoding/binary"
	"iter"
	"net/netip"
	"slices"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Machine identifies the machine that a relay runs on, whose relays are assumed to share one disk.
type Machine struct {
	// LocalAddresses are the machine's own, apart from loopback.
	LocalAddresses []netip.Addr
	// MachineID is equal in all containers of one kernel, whatever their addresses. Zero disables its use.
	MachineID uint64
	// VolatileMarks may be nil. A rollback of both directories without a reboot then looks like a crash.
	VolatileMarks VolatileMarks
}

// newMember returns the peer as a membership names it.
func newMember(info link.Info) member { return member{info.Relay, info.Advertised} }

// listPeers yields the peers that answer.
func (e *environment) listPeers() iter.Seq2[link.Peer, link.Info] {
	return func(yield func(link.Peer, link.Info) bool) {
		for peer := range e.Links.Peers() {
			if info := e.Links.Info(peer); !info.Silent && !yield(peer, info) {
				return
			}
		}
	}
}

func (e *environment) isLocal(relay member) bool {
	address := relay.endpoint.Addr()
	return address.IsLoopback() || slices.Contains(e.LocalAddresses, address)
}

// acceptsLocalPeers reports whether a relay at a local address may be named. Outside a test cluster
// it may only while the whole network seems to be on this machine. Being cut off is no such case.
func (o *owner) acceptsLocalPeers() bool {
	if o.Limits.AllowSameMachine {
		return true
	}
	for _, info := range o.listPeers() {
		if !o.isLocal(newMember(info)) {
			return false
		}
	}
	return !slices.ContainsFunc(o.membership.listRelays(), func(relay member) bool { return !o.isLocal(relay) })
}

// deriveMachineTag is specific to the receiver, so that tags reveal nothing to anyone else.
func (e *environment) deriveMachineTag(receiver identity.RelayID) uint64 {
	digest := blake3.Sum256(binary.LittleEndian.AppendUint64(receiver[:], e.MachineID))
	return binary.LittleEndian.Uint64(digest[:])
}

// getMachinePenalty assumes a shared kernel until peer has shown otherwise.
func (o *owner) getMachinePenalty(peer link.Peer, relay member) (total penalty) {
	if o.isLocal(relay) {
		total |= penaltyLocalAddress
	}
	if o.MachineID != 0 && !o.peers[peer].hasOtherKernel {
		total |= penaltySameKernel
	}
	return total
}
