package record

import (
	"bytes"
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MoveState decides between conflicting homes and histories of an account. It outlasts KindPurge.
type MoveState struct {
	// Renounced is the latest export that this relay has promised not to import. Its MoveCounter is 0 if there is none.
	Renounced Departure
	// NotifiedGeneration is the latest data loss of this log for which the account has a data_loss event.
	NotifiedGeneration uint64
	// ChangedGeneration is the latest data loss of this log after which a command has changed the account's keys or home.
	ChangedGeneration uint64
	Loss              Loss // the only field that an export has
}

// Loss describes the latest loss of an account's records, at any home. It is zero if there was none.
type Loss struct {
	Stamp protocol.Sequence // of the data_loss event
	// ResumedAt is the incarnation from which the move counter is above those of the lost records, or 0.
	ResumedAt protocol.Incarnation
}

func (s *MoveState) append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(s.Renounced.Lineage)), s.Renounced.MoveCounter)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, s.NotifiedGeneration), s.ChangedGeneration)
	return binary.AppendUvarint(s.Loss.Stamp.Append(buffer), uint64(s.Loss.ResumedAt))
}

func readMoveState(reader *wire.Reader) MoveState {
	return MoveState{
		Departure{identity.Lineage(reader.Uint32()), reader.Uint32()}, reader.Uvarint(), reader.Uvarint(),
		Loss{protocol.ReadSequence(reader), protocol.Incarnation(reader.Uvarint())},
	}
}

// Stranded is a record of an account that has left this log, until its present home has committed it.
type Stranded struct {
	Index  uint64
	Record []byte // if empty, that home has committed every record below Index
}

func readStranded(reader *wire.Reader) Stranded {
	return Stranded{reader.Uvarint(), bytes.Clone(reader.Rest())}
}

// ForwardingKey seals Stranded records once the account's private keys are deleted.
type ForwardingKey struct {
	PublicKey identity.PublicKey
	PairKey   [32]byte // of the account with itself, in the epochs that list PublicKey
}
