package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

var errChecksum = errors.New("checksum does not match")

// Piece is a part of an account's export.
//
//	version | account ID (16) | move counter (4) | offset (8) | next (8) | time (8) | records | CRC-32 (4)
type Piece struct {
	Account      identity.AccountID
	MoveCounter  uint32
	Offset, Next uint64 // chain the pieces, so that a missing one is detected
	WrittenAt    int64  // Unix microseconds on the old home's clock; 0 in version 1
	Records      []byte // each with a length prefix
}

// AddRecord appends an encoded record.
func (p *Piece) AddRecord(encoded []byte) { p.Records = wire.AppendBytes(p.Records, encoded) }

// Encode returns the encoding of p.
func (p *Piece) Encode() []byte {
	buffer := binary.LittleEndian.AppendUint32(append([]byte{byte(BaseVersion)}, p.Account[:]...), p.MoveCounter)
	for _, field := range [...]uint64{p.Offset, p.Next, uint64(p.WrittenAt)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	buffer = append(buffer, p.Records...)
	return binary.LittleEndian.AppendUint32(buffer, crc32.ChecksumIEEE(buffer))
}

// DecodePiece decodes a piece and its records, which alias data. It rejects a record that concerns
// any other account.
func DecodePiece(data []byte) (piece Piece, records []Record, err error) {
	size := len(data) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
		return piece, nil, errChecksum
	}
	reader := wire.NewReader(data[:size])
	found := reader.Uint8()
	if found < 1 || Version(found) > BaseVersion || len(data) > message.MaxExportPieceSize {
		reader.Fail()
	}
	reader.Fill(piece.Account[:])
	piece.MoveCounter, piece.Offset, piece.Next = reader.Uint32(), reader.Uint64(), reader.Uint64()
	if found > 1 {
		piece.WrittenAt = int64(reader.Uint64())
	}
	piece.Records = data[size-reader.Len() : size]
	for reader.Len() > 0 {
		var decoded Record
		if err := decoded.Decode(reader.Bytes()); err != nil {
			return piece, nil, err
		}
		if !decoded.IsExportOf(piece.Account) {
			return piece, nil, fmt.Errorf("record of kind %d is not valid in an export of account %s", decoded.Kind, piece.Account)
		}
		records = append(records, decoded)
	}
	return piece, records, reader.Err()
}

// IsExportOf reports whether another home of account may supply r.
func (r *Record) IsExportOf(account identity.AccountID) bool {
	switch {
	case r.Kind == KindGaps: // version 1 names no account, so the importer sets it
		return true
	case r.Credentials != nil:
		return false
	case r.Kind == KindHistory || r.Kind == KindAgedHistory:
		return !slices.ContainsFunc(r.History, func(entry HistoryEntry) bool { return entry.Sender != account || entry.ID.IsZero() })
	case r.Kind == KindTranscriptChunk:
		return r.Account == account && r.Chunk.isExportOf(account)
	case r.Kind == KindEvent && r.Event.HasContent():
		_, err := protocol.DecodeContent(r.Event.Content)
		return err == nil && r.Account == account && len(r.Event.Deliveries) == 0 && r.Event.SharedList.IsZero()
	}
	return !slices.Contains(localKinds, r.Kind) && r.Account == account
}

// localKinds are the kinds that never leave their log.
var localKinds = []Kind{
	KindPurge, KindTick, KindShard, KindClock, KindPendingTransfer, KindTransferKey, KindQuarantine,
	KindPage, KindRun, KindEvictions, KindEventReferences, KindCheckpoint, KindConfirmation, KindDiscard, KindOperatorBlocks,
	KindContent, KindContentLocations, KindTranscriptItems, KindSharedEntries, KindRestrictionChoice,
}
