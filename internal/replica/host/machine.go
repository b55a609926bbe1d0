package host

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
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

// VolatileMarks stores positions, under a relay's ID or one derived from it, in memory that outlasts the process, but not the boot.
// It reveals a rollback that has left no trace in the directories, such as that of a file system snapshot.
type VolatileMarks interface {
	// GetPosition returns the last position that was set for relay, or 0.
	GetPosition(relay identity.RelayID) store.Position
	// SetPosition must not block. After a failure, GetPosition returns 0.
	SetPosition(relay identity.RelayID, position store.Position)
}

// DeriveMachineTags is specific to the receiver, so that tags reveal nothing to anyone else.
func (m *Machine) DeriveMachineTags(receiver identity.RelayID) protocol.MachineTags {
	computeTag := func(id []byte) uint64 {
		digest := blake3.Sum256(append(receiver[:], id...))
		return binary.LittleEndian.Uint64(digest[:])
	}
	tags := protocol.MachineTags{Kernel: computeTag(binary.LittleEndian.AppendUint64(nil, m.KernelID))}
	if m.MachineID != "" {
		tags.Machine = computeTag([]byte(m.MachineID))
	}
	return tags
}

// IsLocal reports whether relay has one of this machine's addresses.
func (e *Environment) IsLocal(relay protocol.Member) bool {
	address := relay.Endpoint.Addr()
	return address.IsLoopback() || slices.Contains(e.LocalAddresses, address)
}

// DeriveBootMarkID returns the key of this relay's mark called name, which counts only in the present boot.
func (e *Environment) DeriveBootMarkID(name string) identity.RelayID {
	return blake3.Sum256(binary.LittleEndian.AppendUint64(slices.Concat(e.ID[:], []byte(name)), e.Data.BootID()))
}

// GetVolatileMark returns 0 if there is no such mark, or no VolatileMarks.
func (e *Environment) GetVolatileMark(id identity.RelayID) store.Position {
	if e.VolatileMarks == nil {
		return 0
	}
	return e.VolatileMarks.GetPosition(id)
}

// SetVolatileMark does nothing without VolatileMarks.
func (e *Environment) SetVolatileMark(id identity.RelayID, position store.Position) {
	if e.VolatileMarks != nil {
		e.VolatileMarks.SetPosition(id, position)
	}
}
