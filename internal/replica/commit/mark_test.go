package commit

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

func FuzzCommitMark(f *testing.F) {
	f.Add(uint64(1<<32), uint64(100), uint8(0))
	f.Fuzz(func(t *testing.T, markTerm, position uint64, bitIndex uint8) {
		var mark commitMark
		mark.setPosition(protocol.Term(markTerm), store.Position(position))
		if mark.getPosition(protocol.Term(markTerm)) != store.Position(position) || mark.getPosition(protocol.Term(markTerm+1)) != 0 {
			t.Fatalf("mark %x does not give position %d for term %d only", mark.encoded, position, markTerm)
		}
		if mark.encoded[bitIndex/8%commitMarkSize] ^= 1 << (bitIndex % 8); mark.getPosition(protocol.Term(markTerm)) != 0 {
			t.Fatalf("damaged mark %x was accepted", mark.encoded)
		}
	})
}
