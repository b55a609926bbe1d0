package record

import (
	"bytes"
	"encoding/binary"
	"unique"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MoveState decides between conflicting homes and histories of an account. It outlasts KindPurge.
type MoveState struct {
	// CancelledImport is the latest promise of this relay not to import an export, and Requested the latest that it has asked for.
	CancelledImport, Requested ImportCancellation
	// NotifiedGeneration is the latest data loss of this log for which the account has a data_loss event.
	NotifiedGeneration uint64
	// ChangedGeneration is the latest data loss of this log after which a command has changed the account's keys or home.
	ChangedGeneration uint64
	// ConfirmedMoveCounter is that of the latest export whose new home has answered, or 0.
	ConfirmedMoveCounter uint32
	// ExportEpoch is the epoch that was active when the latest export retired the account, or 0. No import precedes that epoch.
	ExportEpoch uint64
	// Destination is from the latest export that named URLs. It applies while the account's destination is its Relay. During an
	// import, Relay is the destination from before it.
	Destination message.Destination
	// Deletion is the latest one of the account, in this log or in a late tail.
	Deletion Deletion
	Loss     Loss // an export has only this field, ExportEpoch and Destination.IsAdoption
}

// ImportCancellation bars the files of one export that were written before its old home had made RequestCount requests
// for it. A later file is valid, because that home may not have got the answer. It is zero if there is none.
type ImportCancellation struct {
	Lineage      identity.Lineage
	MoveCounter  uint32
	RequestCount uint32
}

func (r ImportCancellation) append(buffer []byte) []byte {
	for _, field := range [...]uint32{uint32(r.Lineage), r.MoveCounter, r.RequestCount} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return buffer
}

func readImportCancellation(reader *wire.Reader) ImportCancellation {
	return ImportCancellation{identity.Lineage(reader.Uint32()), reader.Uint32(), reader.Uint32()}
}

// Loss describes the latest loss of an account's records, at any home. It is zero if there was none.
type Loss struct {
	Stamp protocol.Sequence // of the data_loss event
	// ResumedAt is the incarnation from which the move counter is above those of the lost records, or 0.
	ResumedAt protocol.Incarnation
	// HasForcedRedirect means that an export may have been imported elsewhere, with no data_loss event.
	HasForcedRedirect bool
}

func (s *MoveState) append(buffer []byte) []byte {
	buffer = s.Requested.append(s.CancelledImport.append(buffer))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, s.NotifiedGeneration), s.ChangedGeneration)
	buffer = binary.LittleEndian.AppendUint32(buffer, s.ConfirmedMoveCounter)
	buffer = wire.AppendBool(binary.AppendUvarint(s.Loss.Stamp.Append(buffer), uint64(s.Loss.ResumedAt)), s.Loss.HasForcedRedirect)
	buffer = s.Deletion.append(binary.AppendUvarint(buffer, s.ExportEpoch))
	if s.Destination != (message.Destination{}) {
		buffer = wire.AppendBool(wire.AppendBytes(binary.LittleEndian.AppendUint64(buffer, uint64(s.Destination.Relay)), s.Destination.URLs), s.Destination.IsAdoption)
	}
	return buffer
}

func readMoveState(reader *wire.Reader, foundVersion uint8) MoveState {
	state := MoveState{
		CancelledImport: readImportCancellation(reader), Requested: readImportCancellation(reader),
		NotifiedGeneration: reader.Uvarint(), ChangedGeneration: reader.Uvarint(), ConfirmedMoveCounter: reader.Uint32(),
		Loss: Loss{protocol.ReadSequence(reader), protocol.Incarnation(reader.Uvarint()), reader.Bool()},
	}
	if foundVersion > 2 {
		state.ExportEpoch, state.Deletion = reader.Uvarint(), readDeletion(reader)
	}
	if foundVersion > 2 && reader.Len() > 0 {
		// The accounts of an adoption share one string.
		state.Destination = message.Destination{Relay: identity.RelayTag(reader.Uint64()), URLs: unique.Make(string(reader.Bytes())).Value(), IsAdoption: reader.Bool()}
	}
	return state
}

// PendingTransfer is a record of an account that has left this log, until its present home has committed it.
type PendingTransfer struct {
	Index  uint64
	Record []byte // if empty, that home has committed every record below Index
}

func readPendingTransfer(reader *wire.Reader) PendingTransfer {
	return PendingTransfer{reader.Uvarint(), bytes.Clone(reader.Rest())}
}

// TransferKey seals PendingTransfer records once the account's private keys are deleted.
type TransferKey struct {
	PublicKey identity.PublicKey
	PairKey   [32]byte // of the account with itself, in the epochs that list PublicKey
}
