package dedup

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// NewTombstone returns the entry of State.Accepted that bars a message above the watermark, and the earlier sends
// of its ID. It has the complement of that ID, so it is stored, moved and released like any other entry.
func NewTombstone(barred *protocol.Descriptor) Accepted {
	tombstone := Accepted{Sequence: barred.Sequence}
	for index, value := range barred.ID {
		tombstone.ID[index] = ^value
	}
	return tombstone
}

func (p *Pair) hasTombstone(descriptor *protocol.Descriptor) bool {
	start, _ := p.searchAccepted(descriptor.Sequence)
	if start == len(p.state.Accepted) {
		return false
	}
	id := NewTombstone(descriptor).ID
	return slices.ContainsFunc(p.state.Accepted[start:], func(entry Accepted) bool { return protocol.IsSameMessage(entry.ID, id) })
}
