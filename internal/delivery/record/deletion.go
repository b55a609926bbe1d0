package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Deletion locates the deletion of an account. It is zero if there was none.
type Deletion struct {
	Origin
	// FirstGeneration is that of the latest data loss before it. The deleting log had every record from then on.
	FirstGeneration uint64
	Lineage         identity.Lineage
}

func (d Deletion) append(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(binary.AppendUvarint(d.Origin.append(buffer), d.FirstGeneration), uint32(d.Lineage))
}

func readDeletion(reader *wire.Reader) Deletion {
	return Deletion{readOrigin(reader), reader.Uvarint(), identity.Lineage(reader.Uint32())}
}

// Replacement says that lost records end Lineage, which a backup has revived, and create Successor. It is stored only as
// a PendingTransfer.
type Replacement struct {
	Lineage, Successor identity.Lineage
	Through            protocol.Incarnation // see Covers
	// WithholdsRecovered sends the messages from late tails to the quarantine, because another loss has hidden a
	// successor of its own, which nobody has deleted.
	WithholdsRecovered bool
}

// Covers reports whether what an account first wrote in that incarnation precedes Successor, and so ends with Lineage.
func (r *Replacement) Covers(incarnation protocol.Incarnation) bool { return incarnation <= r.Through }

// MayCover is Covers for a late record. That can be from a later stay of Lineage than the revived one, or from an imported Successor.
func (r *Replacement) MayCover(incarnation protocol.Incarnation) bool {
	return r.Covers(incarnation) || incarnation.GetMoveCounter() > r.Through.GetMoveCounter()
}

func (r *Replacement) append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(r.Lineage)), uint32(r.Successor))
	return wire.AppendBool(binary.AppendUvarint(buffer, uint64(r.Through)), r.WithholdsRecovered)
}

func readReplacement(reader *wire.Reader) Replacement {
	return Replacement{identity.Lineage(reader.Uint32()), identity.Lineage(reader.Uint32()), protocol.Incarnation(reader.Uvarint()), reader.Bool()}
}
