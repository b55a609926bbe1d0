package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"

	"mosaiccommons.example/hypermesh/internal/fixed"
)

// An entry is a record as it is stored:
//
//	kind (1) | header check (1) | record size (2) | CRC-32C (4) | record | trailer (1)
//
// Both checks depend on the entry's position, so a misplaced entry is invalid. The first and last
// bytes are never zero, and no single bit flip makes them so: that separates damage from a sector
// that was never written.
const (
	// MaxRecordSize is the size limit of a record, in bytes.
	MaxRecordSize = 61 << 10
	// EntryOverhead is the number of bytes that a record occupies in addition to its own.
	EntryOverhead = headerSize + 1
	// MaxEntrySize is the size of the largest entry.
	MaxEntrySize = MaxRecordSize + EntryOverhead

	headerSize = 8

	kindPlain     = 0x5a
	kindAfterSync = 0xa5 // every earlier byte was durable before this entry was written
	trailer       = 0xc3
)

// ErrDamaged reports that data which had been synced cannot be read back.
var ErrDamaged = errors.New("synced data is damaged")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Next returns the position that follows record, which starts at p.
func (p Position) Next(record []byte) Position { return p + Position(len(record)+EntryOverhead) }

func hashHeader(position Position, recordSize int) (check byte, checksumSeed uint32) {
	hash := fixed.Hash(uint64(position)<<16 | uint64(recordSize))
	return byte(hash >> 32), uint32(hash)
}

func encodeHeader(position Position, record []byte) [headerSize]byte {
	check, seed := hashHeader(position, len(record))
	header := [headerSize]byte{kindPlain, check}
	binary.LittleEndian.PutUint16(header[2:], uint16(len(record)))
	binary.LittleEndian.PutUint32(header[4:], crc32.Update(seed, checksumTable, record))
	return header
}

// getEntrySize returns the size of the entry that data starts with, or 0 if it has no valid header.
func getEntrySize(data []byte, position Position) int {
	if len(data) < headerSize || data[0] != kindPlain && data[0] != kindAfterSync {
		return 0
	}
	recordSize := int(binary.LittleEndian.Uint16(data[2:]))
	if check, _ := hashHeader(position, recordSize); check != data[1] || recordSize > MaxRecordSize {
		return 0
	}
	return recordSize + EntryOverhead
}

// decodeEntry returns the record of the entry that data starts with.
func decodeEntry(data []byte, position Position) (record []byte, isValid bool) {
	size := getEntrySize(data, position)
	if size == 0 || size > len(data) || data[size-1] != trailer {
		return nil, false
	}
	record = data[headerSize : size-1]
	_, seed := hashHeader(position, len(record))
	return record, crc32.Update(seed, checksumTable, record) == binary.LittleEndian.Uint32(data[4:])
}

// Batch is a verified sequence of consecutive entries: the unit that is copied between logs.
type Batch struct {
	start   Position
	entries []byte
}

// ParseBatch verifies entries, which Log.ReadBatch returned for start. The Batch aliases them.
func ParseBatch(start Position, entries []byte) (Batch, bool) {
	for offset := 0; offset < len(entries); {
		record, isValid := decodeEntry(entries[offset:], start+Position(offset))
		if !isValid {
			return Batch{}, false
		}
		offset += len(record) + EntryOverhead
	}
	return Batch{start, entries}, true
}

// Start returns the position of the batch's first record.
func (b Batch) Start() Position { return b.start }

// End returns the position after the batch's last record.
func (b Batch) End() Position { return b.start + Position(len(b.entries)) }

// All yields each record with its position.
func (b Batch) All() iter.Seq2[Position, []byte] {
	return func(yield func(Position, []byte) bool) {
		for position := b.start; position != b.End(); {
			entry := b.entries[position-b.start:]
			record := entry[headerSize:][:binary.LittleEndian.Uint16(entry[2:])]
			if !yield(position, record) {
				return
			}
			position = position.Next(record)
		}
	}
}
