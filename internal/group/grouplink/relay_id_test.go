package grouplink

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/identity"
)

func TestHasRelayIDFindsEveryMachineWithoutAllocation(t *testing.T) {
	own, other, foreign := identity.RelayID{0xa1}, identity.RelayID{0xb2}, identity.RelayID{0xc3}
	n, err := New(t.Context(), Config{Self: Machine{ID: 1, RelayID: own.String()}, Others: []Machine{{ID: 2}, {ID: 3, RelayID: other.String()}}})
	if err != nil {
		t.Fatal(err)
	}
	for id, expected := range map[identity.RelayID]bool{own: true, other: true, foreign: false, {}: false} {
		if n.HasRelayID(id) != expected {
			t.Errorf("HasRelayID(%v) is %t, expected %t", id, !expected, expected)
		}
	}
	if allocationCount := testing.AllocsPerRun(100, func() { n.HasRelayID(foreign) }); allocationCount > 0 {
		t.Errorf("HasRelayID makes %v allocations, expected none", allocationCount)
	}
}
