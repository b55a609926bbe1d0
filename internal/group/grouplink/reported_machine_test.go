package grouplink

import (
	"slices"
	"testing"
)

func TestReportChangesOnlyTheAddressOfAnUnconnectedMachine(t *testing.T) {
	unconnected, connected := Machine{ID: 2, Address: "former", RecordVersion: 3}, Machine{ID: 3, Address: "former"}
	var saved []Machine
	n, err := New(t.Context(), Config{Self: Machine{ID: 1}, Others: []Machine{unconnected, connected}, SaveMachines: func(others []Machine) error {
		saved = others
		return nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	n.findPeer(connected.ID).inboundCount.Add(1)
	for _, reported := range n.ListMachines() {
		reported.Address, reported.RecordVersion = "reported", 4
		if err := n.AddReportedMachine(reported); err != nil {
			t.Fatal(err)
		}
	}
	if expected := []Machine{{ID: 2, Address: "reported", RecordVersion: 3}, connected}; !slices.Equal(saved, expected) {
		t.Errorf("the saved machines are %+v, expected %+v", saved, expected)
	}
}
