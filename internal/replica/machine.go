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
	// KernelID is equal in the containers of one kernel, whatever their addresses, unless each has a boot ID of its own.
	// Zero disables its use and that of MachineID.
	KernelID uint64
	// MachineID is the operator's name of the machine, or "". It can only add to the peers that count as local.
	MachineID string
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

// machineTags are hashes of Machine.KernelID and Machine.MachineID. The second is zero without a MachineID.
type machineTags struct{ kernel, machine uint64 }

// deriveMachineTags is specific to the receiver, so that tags reveal nothing to anyone else.
func (m *Machine) deriveMachineTags(receiver identity.RelayID) machineTags {
	computeTag := func(id []byte) uint64 {
		digest := blake3.Sum256(append(receiver[:], id...))
		return binary.LittleEndian.Uint64(digest[:])
	}
	tags := machineTags{kernel: computeTag(binary.LittleEndian.AppendUint64(nil, m.KernelID))}
	if m.MachineID != "" {
		tags.machine = computeTag([]byte(m.MachineID))
	}
	return tags
}

func (t machineTags) isSameMachine(other machineTags) bool {
	return t.kernel == other.kernel || t.machine != 0 && t.machine == other.machine
}

// getMachinePenalty assumes a shared kernel until peer has shown otherwise.
func (o *owner) getMachinePenalty(peer link.Peer, relay member) (total penalty) {
	if o.isLocal(relay) {
		total |= penaltyLocalAddress
	}
	if o.KernelID != 0 && !o.peers[peer].hasOtherKernel {
		total |= penaltySameKernel
	}
	return total
}
