package wire

import (
	"encoding/binary"
	"testing"
)

func TestReaderAcceptsOnlyTheExactEncoding(t *testing.T) {
	encoded := AppendBytes(AppendBool(binary.LittleEndian.AppendUint32(nil, 7), true), "text")
	extended := append(encoded[:len(encoded):len(encoded)], 0)
	for size := range len(extended) + 1 {
		reader := NewReader(extended[:size])
		number, flag, text := reader.Uint32(), reader.Bool(), string(reader.Bytes())
		if valid := reader.Finish() == nil; valid != (size == len(encoded)) || valid && (number != 7 || !flag || text != "text") {
			t.Errorf("%d of %d bytes: valid = %t with fields %d, %t, %q", size, len(encoded), valid, number, flag, text)
		}
	}
}

func FuzzCountIsBoundedByInput(f *testing.F) {
	f.Add(binary.AppendUvarint(nil, 1<<63))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := NewReader(data)
		if count := reader.Count(4); count < 0 || count*4 > reader.Len() {
			t.Errorf("count = %d with %d unread bytes", count, reader.Len())
		}
	})
}
