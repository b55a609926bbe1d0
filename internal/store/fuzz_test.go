package store

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

func FuzzParseBatch(f *testing.F) {
	first, second := encodeHeader(0, []byte("a")), encodeHeader(1+EntryOverhead, nil)
	f.Add(slices.Concat(first[:], []byte{'a', trailer}, second[:], []byte{trailer}))
	f.Fuzz(func(t *testing.T, entries []byte) {
		batch, isValid := ParseBatch(0, entries)
		end := Position(0)
		for position, record := range batch.All() {
			end = position.Next(record)
		}
		if isValid && end != Position(len(entries)) {
			t.Fatalf("the records cover %d of %d bytes", end, len(entries))
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(manifest{5000, noTruncation, 2, []*segment{{number: 1, start: 4096, size: 8192}}, []byte("metadata")}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeManifest(encoded); err == nil {
			if again, err := decodeManifest(decoded.encode()); err != nil || !reflect.DeepEqual(again, decoded) {
				t.Fatalf("round trip gave %+v and error %v, expected %+v", again, err, decoded)
			}
		}
	})
}

func FuzzDecodeRegister(f *testing.F) {
	f.Add(encodeRegister([]byte("value"))[:16])
	f.Fuzz(func(t *testing.T, content []byte) {
		value, _ := decodeRegister(content)
		if again, err := decodeRegister(encodeRegister(value)); err != nil || !bytes.Equal(again, value) {
			t.Fatalf("round trip gave %q and error %v, expected %q", again, err, value)
		}
	})
}
