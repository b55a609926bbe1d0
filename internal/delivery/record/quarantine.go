package record

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/wire"
)

// Origin is where a record of a late tail was first written.
type Origin struct {
	Generation, Position uint64
}

// Compare orders two origins. That is the order of writing, unless a start has reused the generation of a lost run.
func (o Origin) Compare(other Origin) int {
	return cmp.Or(cmp.Compare(o.Generation, other.Generation), cmp.Compare(o.Position, other.Position))
}

func (o Origin) append(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, o.Generation), o.Position)
}

func readOrigin(reader *wire.Reader) Origin { return Origin{reader.Uvarint(), reader.Uvarint()} }

// Quarantine is the latest record that the late tails have about one setting or one lineage of an account.
type Quarantine struct {
	Origin    Origin
	IsPending bool   // the operator has yet to apply or discard it
	Record    []byte // has no private key unless IsPending
}

func (q *Quarantine) append(buffer []byte) []byte {
	return append(wire.AppendBool(q.Origin.append(buffer), q.IsPending), q.Record...)
}

func readQuarantine(reader *wire.Reader) Quarantine {
	return Quarantine{readOrigin(reader), reader.Bool(), bytes.Clone(reader.Rest())}
}
