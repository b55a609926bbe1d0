package grouplink

import (
	"errors"
	"io"
	"testing"

	"mosaiccommons.example/hypermesh/internal/group"
)

func TestMachineAtARemovedOnesAddressDoesNotAnswerForIt(t *testing.T) {
	networks := startMachines(t, nil)
	other := networks[0].config
	other.Self, other.Others, other.Listener = Machine{ID: 7, Address: "another group"}, []Machine{{ID: 3, Address: networks[1].config.Self.Address}}, nil
	other.IsRemoved, other.ListRecoveryTerms = func(group.MemberID) bool { return true }, func() []uint64 { return nil }
	dialler, err := New(t.Context(), other)
	if err != nil {
		t.Fatal(err)
	}
	connection, err := dialler.findPeer(3).openConnection(other.Others[0])
	defer closeLanes([laneCount]laneConnection{connection})
	if !errors.Is(err, io.EOF) {
		t.Errorf("the dial ends with %v, expected the end of the connection before a greeting", err)
	}
	if machines := networks[1].ListMachines(); len(machines) != 2 {
		t.Errorf("machine 2 knows %+v, expected only itself and machine 1", machines)
	}
}
