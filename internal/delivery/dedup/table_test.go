package dedup

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

func TestIDsOfEarlierIncarnationsLastOneToTwoRetentions(t *testing.T) {
	const restartsPerHour = 6
	table, now := NewTable(time.Hour), clock.Instant(1)
	pair := table.CreatePair(now, Key{}, 0)
	for count := 1; count <= 10*restartsPerHour; count++ {
		sequence := protocol.Sequence{Incarnation: protocol.Incarnation(count), Counter: 1}
		table.Merge(now, pair, &State{Watermark: sequence, Floor: sequence, Accepted: []Accepted{{Sequence: sequence}}})
		if kept := table.AcceptedCount(); kept < min(count, restartsPerHour+1) || kept > 2*restartsPerHour+1 {
			t.Fatalf("%d IDs are kept after %d incarnations, expected those of the last one to two hours", kept, count)
		}
		now = now.Add(time.Hour / restartsPerHour)
	}
}
