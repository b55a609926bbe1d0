package holder

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/replica/codectest"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

func FuzzDecodeStoredValues(f *testing.F) {
	f.Add(heldMetadata{sealedMembership: []byte("sealed")}.encode())
	f.Add(witnessState{witnessEntries{{sealedMembership: []byte("sealed")}, {}}, []ownerPrefix{{1, 2}}, []*namingOwner{{statements: make([]protocol.SignedStatement, 1)}}, secretSalt{1}, 1}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		codectest.CheckRoundTrip(t, encoded, decodeWitnessState, witnessState.encode)
		codectest.CheckRoundTrip(t, encoded, decodeHeldMetadata, heldMetadata.encode)
	})
}
