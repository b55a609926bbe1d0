package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MoveState restricts the moves of an account that this relay accepts. It is in no export, and outlasts KindPurge.
type MoveState struct {
	// Renounced is the latest export that this relay has promised not to import. Its MoveCounter is 0 if there is none.
	Renounced Departure
	// DistrustedKeyCount is the number of the account's oldest keys whose hosting claims cannot supersede this home.
	DistrustedKeyCount uint32
}

func (s MoveState) append(buffer []byte) []byte {
	for _, field := range [...]uint32{uint32(s.Renounced.Lineage), s.Renounced.MoveCounter, s.DistrustedKeyCount} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return buffer
}

func readMoveState(reader *wire.Reader) MoveState {
	return MoveState{Departure{identity.Lineage(reader.Uint32()), reader.Uint32()}, reader.Uint32()}
}
