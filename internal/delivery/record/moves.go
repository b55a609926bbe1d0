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
	// Renounced is the latest promise of this relay not to import an export, and Requested the latest that it has asked for.
	Renounced, Requested Renunciation
	// NotifiedGeneration is the latest data loss of this log for which the account has a data_loss event.
	NotifiedGeneration uint64
	// ChangedGeneration is the latest data loss of this log after which a command has changed the account's keys or home.
	ChangedGeneration uint64
	// ConfirmedMoveCounter is that of the latest export whose new home has answered, or 0.
	ConfirmedMoveCounter uint32
	Loss                 Loss // the only field that an export has
	Barriers             Barriers
}

// Barriers holds the versions of an account's latest changes that no setting records. Each bars a part of the
// late tails that do not follow it.
type Barriers struct {
	Command    Version // changed the keys or the home; bars all settings
	Home       Version // a start or a late tail changed the home; bars the settings of a tail that names none
	Revocation Version // a revoked token was forgotten; bars new tokens
	Unblocking Version // an unblocked sender was forgotten; bars new blocks
	Purge      Version // bars nothing; in a tail, it shows a discard whose record was trimmed

	// An earlier program's tokens have no Provenance. It stored the TokenPrefix of each that preceded the loss of BaselineGeneration.
	BaselineGeneration uint64
	BaselineTokens     string

	BarredTokens string // the TokenPrefix of each that was revoked while only a late tail could have it
	// ListedLineage is another lineage whose key the keys directory has added since the last discard, or 0.
	ListedLineage identity.Lineage
}

// readBarriers also reads the baseline that an earlier program stored in their place.
func readBarriers(reader *wire.Reader, notifiedGeneration uint64) Barriers {
	if reader.Len() == 0 {
		return Barriers{}
	}
	nested := wire.NewReader(reader.Bytes())
	if len(reader.Rest()) > 0 {
		return Barriers{BaselineGeneration: notifiedGeneration, BaselineTokens: string(nested.Rest())}
	}
	var barriers Barriers
	for _, version := range [...]*Version{&barriers.Command, &barriers.Home, &barriers.Revocation, &barriers.Unblocking, &barriers.Purge} {
		*version = protocol.ReadSequence(&nested)
	}
	if nested.Len() > 0 {
		barriers.BaselineGeneration, barriers.BaselineTokens, barriers.BarredTokens = nested.Uvarint(), string(nested.Bytes()), string(nested.Bytes())
	}
	if nested.Len() > 0 {
		barriers.ListedLineage = identity.Lineage(nested.Uint32())
	}
	if nested.Finish() != nil {
		reader.Fail()
	}
	return barriers
}

// Renunciation bars the files of one export that were written before its old home had made RequestCount requests
// for it. A later file is valid, because that home may not have got the answer. It is zero if there is none.
type Renunciation struct {
	Lineage      identity.Lineage
	MoveCounter  uint32
	RequestCount uint32
}

func (r Renunciation) append(buffer []byte) []byte {
	for _, field := range [...]uint32{uint32(r.Lineage), r.MoveCounter, r.RequestCount} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return buffer
}

func readRenunciation(reader *wire.Reader) Renunciation {
	return Renunciation{identity.Lineage(reader.Uint32()), reader.Uint32(), reader.Uint32()}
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
	buffer = s.Requested.append(s.Renounced.append(buffer))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, s.NotifiedGeneration), s.ChangedGeneration)
	buffer = binary.LittleEndian.AppendUint32(buffer, s.ConfirmedMoveCounter)
	buffer = wire.AppendBool(binary.AppendUvarint(s.Loss.Stamp.Append(buffer), uint64(s.Loss.ResumedAt)), s.Loss.HasForcedRedirect)
	if b := s.Barriers; b != (Barriers{}) {
		versions := b.Purge.Append(b.Unblocking.Append(b.Revocation.Append(b.Home.Append(b.Command.Append(nil)))))
		if b.BaselineGeneration != 0 || b.BaselineTokens != "" || b.BarredTokens != "" || b.ListedLineage != 0 {
			versions = wire.AppendBytes(wire.AppendBytes(binary.AppendUvarint(versions, b.BaselineGeneration), b.BaselineTokens), b.BarredTokens)
			versions = binary.LittleEndian.AppendUint32(versions, uint32(b.ListedLineage))
		}
		buffer = wire.AppendBytes(buffer, versions)
	}
	return buffer
}

func readMoveState(reader *wire.Reader) MoveState {
	state := MoveState{
		readRenunciation(reader), readRenunciation(reader), reader.Uvarint(), reader.Uvarint(), reader.Uint32(),
		Loss{protocol.ReadSequence(reader), protocol.Incarnation(reader.Uvarint()), reader.Bool()},
		Barriers{},
	}
	state.Barriers = readBarriers(reader, state.NotifiedGeneration)
	return state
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
