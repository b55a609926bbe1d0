package membership

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/replica/codectest"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

func FuzzDecodeMembership(f *testing.F) {
	f.Add((&Membership{Members: make([]protocol.Member, 2), Witnesses: make([]protocol.Member, 1), Ancestry: protocol.History{{Term: 1, Start: 0}, {Term: 2, Start: 100}}}).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		codectest.CheckRoundTrip(t, encoded, decodeMembership, func(m Membership) []byte { return m.encode() })
	})
}
