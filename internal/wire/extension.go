package wire

import (
	"encoding/binary"
	"iter"
	"slices"
)

// ExtensionKey identifies a field among the Extensions of one kind of packet. Its lowest bit tells
// a relay that does not know the field what to do: skip an even key, and refuse the packet of an odd one.
type ExtensionKey uint64

// IsRequired reports whether the field changes the meaning of its packet.
func (k ExtensionKey) IsRequired() bool { return k&1 != 0 }

// Extensions is the encoded list of a packet's rare and later fields. Each is a varint key and a
// byte string. Unlike trailing fields, they can be added by independent changes, in any order.
type Extensions []byte

// Add returns e with one more field.
func (e Extensions) Add(key ExtensionKey, value []byte) Extensions {
	return AppendBytes(binary.AppendUvarint(e, uint64(key)), value)
}

// All yields the fields of a list that Add or Reader.Extensions has returned.
func (e Extensions) All() iter.Seq2[ExtensionKey, []byte] {
	return func(yield func(ExtensionKey, []byte) bool) {
		for reader := NewReader(e); reader.Len() > 0; {
			if !yield(ExtensionKey(reader.Uvarint()), reader.Bytes()) {
				return
			}
		}
	}
}

// IsSupported reports whether knownKeys lists every required field of e.
func (e Extensions) IsSupported(knownKeys ...ExtensionKey) bool {
	for key := range e.All() {
		if key.IsRequired() && !slices.Contains(knownKeys, key) {
			return false
		}
	}
	return true
}

// Extensions reads a list that AppendBytes has written, and checks its structure.
func (r *Reader) Extensions() Extensions {
	encoded := r.Bytes()
	for fields := NewReader(encoded); fields.Len() > 0; {
		if _, _ = fields.Uvarint(), fields.Bytes(); fields.failed {
			r.Fail()
			return nil
		}
	}
	return encoded
}
