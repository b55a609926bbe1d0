// Package bundle encodes consecutive log records that are stored and replicated as one entry:
//
//	Version (1) | records, each preceded by its size (2)
//
// A record's offset is the sum of the sizes of the earlier records and of their prefixes.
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

// GetRecord returns the record at offset, which aliases encoded, and the offset that follows it.
// The error is wire.ErrMalformed if the record would extend beyond the bundle.
func GetRecord(encoded []byte, offset int) (record []byte, next int, err error) {
	reader := wire.NewReader(encoded)
	reader.Next(1 + offset)
	record = reader.Next(int(reader.Uint16()))
	return record, offset + PrefixSize + len(record), reader.Err()
}

// IsValid reports whether encoded has the current Version and consists of one or more whole records.
func IsValid(encoded []byte) bool {
	if len(encoded) <= 1 || len(encoded) > 1+PrefixSize+MaxRecordSize || encoded[0] != Version {
		return false
	}
	var err error
	for offset := 0; offset < GetEndOffset(encoded) && err == nil; {
		_, offset, err = GetRecord(encoded, offset)
	}
	return err == nil
}
