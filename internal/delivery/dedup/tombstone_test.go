package dedup

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestTombstoneBarsOnlyItsMessage(t *testing.T) {
	describeSend := func(id byte, counter uint64) *protocol.Descriptor {
		return &protocol.Descriptor{
			ID: message.ID{id}, Sequence: protocol.Sequence{Incarnation: 1, Counter: counter},
			Origin: protocol.Sequence{Incarnation: 1, Counter: uint64(id)}, SavedAt: protocol.Timestamp{Epoch: 1},
		}
	}
	table := NewTable(time.Hour)
	pair := table.CreatePair(1, Key{}, 0)
	table.Merge(1, pair, &State{Accepted: []Accepted{NewTombstone(describeSend(2, 4))}})
	for name, send := range map[string]struct {
		descriptor *protocol.Descriptor
		expected   protocol.Verdict
	}{
		"earlier message": {describeSend(1, 1), 0},
		"earlier send":    {describeSend(2, 2), protocol.VerdictBarred},
		"cancelled retry": {describeSend(2, 4), protocol.VerdictBarred},
		"later message":   {describeSend(5, 5), 0},
		"later retry":     {describeSend(2, 6), 0},
	} {
		if verdict := pair.Classify(1, send.descriptor, protocol.Timestamp{}, time.Hour, nil); verdict != send.expected {
			t.Errorf("%s: verdict is %v, expected %v", name, verdict, send.expected)
		}
	}
}
