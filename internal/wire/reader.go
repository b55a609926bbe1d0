// Package wire holds the primitives of every binary format: little-endian integers, unsigned
// varints and length-prefixed byte strings. Encoders append with encoding/binary and this
// package; decoders use Reader.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is truncated, has trailing bytes or holds an out-of-range value.
var ErrMalformed = errors.New("malformed encoding")

// AppendBytes appends value with a varint length prefix.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Reader decodes fields from untrusted bytes. After the first failure every read returns a zero
// value, so a decoder reads all of its fields and checks Err or Finish once.
// Returned slices alias the input.
type Reader struct {
	data   []byte
	failed bool
}

// NewReader returns a Reader positioned at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.failed = nil, true }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Finish returns ErrMalformed if any read failed or unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Next reads exactly size bytes.
func (r *Reader) Next(size int) []byte {
	if size < 0 || size > len(r.data) {
		r.Fail()
		return nil
	}
	field := r.data[:size:size]
	r.data = r.data[size:]
	return field
}

// Rest reads all remaining bytes.
func (r *Reader) Rest() []byte { return r.Next(len(r.data)) }

// Fill copies the next len(destination) bytes into destination.
func (r *Reader) Fill(destination []byte) { copy(destination, r.Next(len(destination))) }

// Uint8 reads one byte.
func (r *Reader) Uint8() uint8 {
	if field := r.Next(1); len(field) == 1 {
		return field[0]
	}
	return 0
}

// Bool reads one byte that must be 0 or 1.
func (r *Reader) Bool() bool {
	value := r.Uint8()
	if value > 1 {
		r.Fail()
	}
	return value == 1
}

// Uint16 reads a little-endian integer.
func (r *Reader) Uint16() uint16 {
	if field := r.Next(2); len(field) == 2 {
		return binary.LittleEndian.Uint16(field)
	}
	return 0
}

// Uint32 reads a little-endian integer.
func (r *Reader) Uint32() uint32 {
	if field := r.Next(4); len(field) == 4 {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

// Uint64 reads a little-endian integer.
func (r *Reader) Uint64() uint64 {
	if field := r.Next(8); len(field) == 8 {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.data = r.data[size:]
	return value
}

// Count reads a varint element count. It fails unless that many elements of at least
// minElementSize bytes fit in the unread input, which bounds the caller's allocation.
func (r *Reader) Count(minElementSize int) int {
	count := r.Uvarint()
	if count > uint64(len(r.data)/minElementSize) {
		r.Fail()
		return 0
	}
	return int(count)
}

// Bytes reads a byte string written by AppendBytes.
func (r *Reader) Bytes() []byte { return r.Next(r.Count(1)) }
