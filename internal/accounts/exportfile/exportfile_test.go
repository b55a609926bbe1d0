package exportfile

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"mosaiccommons.example/hypermesh/internal/config"
)

type file struct {
	header Header
	pieces [][]byte // the last one is empty
}

var sample = file{Header{Handle: "alice", Seeds: []config.SecretSeed{{1}, {2}}, MoveCounter: 3}, [][]byte{[]byte("first"), []byte("second"), {}}}

func encodeFile(t testing.TB, content file) []byte {
	var encoded bytes.Buffer
	err := WriteHeader(&encoded, content.header)
	for _, piece := range content.pieces {
		err = errors.Join(err, WritePiece(&encoded, piece))
	}
	if err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func decodeFile(encoded []byte) (content file, err error) {
	input := bytes.NewReader(encoded)
	content.header, err = ReadHeader(input)
	for isLast := false; err == nil && !isLast; {
		var piece []byte
		piece, err = ReadPiece(input)
		content.pieces, isLast = append(content.pieces, piece), len(piece) == 0
	}
	return content, err
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	encoded := encodeFile(t, sample)
	if decoded, err := decodeFile(encoded); err != nil || !reflect.DeepEqual(decoded, sample) {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, sample)
	}
	for bitIndex := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		for _, input := range [][]byte{damaged, encoded[:bitIndex/8]} {
			if _, err := decodeFile(input); err == nil {
				t.Fatalf("a file of %d bytes with damage at bit %d was accepted", len(input), bitIndex)
			}
		}
	}
}

func FuzzDecodeFile(f *testing.F) {
	f.Add(encodeFile(f, sample))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected, err := decodeFile(encoded)
		if err != nil {
			return
		}
		if actual, err := decodeFile(encodeFile(t, expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("round trip gave %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}
