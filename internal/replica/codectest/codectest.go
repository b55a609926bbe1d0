// Package codectest checks the encodings of stored values in fuzz tests.
package codectest

import (
	"bytes"
	"testing"
)

// CheckRoundTrip fails t if encoded decodes to a value whose own encoding does not decode to the same value.
func CheckRoundTrip[T any](t *testing.T, encoded []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	t.Helper()
	if value, err := decode(encoded); err == nil {
		if again, err := decode(encode(value)); err != nil || !bytes.Equal(encode(again), encode(value)) {
			t.Fatalf("round trip gave %+v and error %v, expected %+v", again, err, value)
		}
	}
}
