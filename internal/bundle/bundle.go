// Package bundle encodes consecutive log records that are stored and replicated as one entry:
//
//	Version (1) | records, each preceded by its size (2)
//
// A record's offset is the sum of the stored sizes of the earlier records and of their prefixes. One that resembles an
// earlier record may be stored as a patch: see AppendSimilar.
package bundle

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// Version is the first byte of a bundle.
	Version = 2
	// PrefixSize is the number of bytes that precede each record.
	PrefixSize = 2
	// MaxSize bounds what is read and decrypted to get one old record. A larger record is a bundle by itself.
	MaxSize = 4 << 10
	// MaxRecordSize is the size limit of a record, in bytes.
	MaxRecordSize = 60 << 10
)

// New returns a bundle without records, in buffer's memory.
func New(buffer []byte) []byte { return append(buffer[:0], Version) }

// CanAppend reports whether encoded stays within MaxSize when record is appended.
func CanAppend(encoded, record []byte) bool { return len(encoded)+PrefixSize+len(record) <= MaxSize }

// AppendRecord appends record, of at most MaxRecordSize bytes, to encoded.
func AppendRecord(encoded, record []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(encoded, uint16(len(record))), record...)
}

// GetEndOffset returns the offset that the next record of encoded would have.
func GetEndOffset(encoded []byte) int { return len(encoded) - 1 }

// GetRecord returns the record at offset, and the offset that follows it. The record aliases encoded, or buffer if it is
// stored as a patch. The error is wire.ErrMalformed if no whole record can start there.
func GetRecord(buffer, encoded []byte, offset int) (record []byte, next int, err error) {
	record, isPatch, err := getItem(encoded, offset)
	if next = offset + PrefixSize + len(record); isPatch && err == nil {
		record, err = applyPatch(buffer, encoded[:1+offset], record)
	}
	return record, next, err
}

// getItem returns the stored bytes of the record or patch at offset.
func getItem(encoded []byte, offset int) (item []byte, isPatch bool, err error) {
	reader := wire.NewReader(encoded)
	reader.Next(1 + offset)
	size := int(reader.Uint16())
	if isPatch = size > MaxRecordSize; isPatch {
		size -= MaxRecordSize
	}
	item = reader.Next(size)
	return item, isPatch, reader.Err()
}

// IsValid reports whether encoded has the current Version and consists of one or more whole records.
func IsValid(encoded []byte) bool {
	if len(encoded) <= 1 || len(encoded) > 1+PrefixSize+MaxRecordSize || encoded[0] != Version {
		return false
	}
	var err error
	var buffer [maxPatchedSize]byte
	for offset := 0; offset < GetEndOffset(encoded) && err == nil; {
		_, offset, err = GetRecord(buffer[:], encoded, offset)
	}
	return err == nil
}
