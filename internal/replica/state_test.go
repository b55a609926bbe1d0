package replica

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/replica/codectest"
)

func FuzzDecodeSavedState(f *testing.F) {
	f.Add(savedState{sealedMembership: []byte("sealed")}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		codectest.CheckRoundTrip(t, encoded, decodeSavedState, savedState.encode)
	})
}
