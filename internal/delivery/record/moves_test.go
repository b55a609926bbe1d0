package record

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/wire"
)

func TestMoveStateWithAnEarlierProgramsBaselineDecodes(t *testing.T) {
	expected := Record{Kind: KindMoveState, MoveState: MoveState{NotifiedGeneration: 7}}
	encoded := new(Policy).append(wire.AppendBytes(expected.Append(nil), "12345678"))
	expected.MoveState.Barriers = Barriers{BaselineGeneration: 7, BaselineTokens: "12345678"}
	var decoded Record
	if err := decoded.Decode(encoded); err != nil || decoded.MoveState != expected.MoveState {
		t.Fatalf("move state is %+v with error %v, expected %+v", decoded.MoveState, err, expected.MoveState)
	}
}
