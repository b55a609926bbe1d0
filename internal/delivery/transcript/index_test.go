package transcript

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

func TestPackingMovesFewItems(t *testing.T) {
	const itemCount, chunkLength = 100_000, 100
	var index Index
	getStamp := func(counter int) protocol.Sequence { return protocol.Sequence{Counter: uint64(counter)} }
	for counter := 1; counter <= itemCount; counter++ {
		index.Replace(getStamp(counter), getStamp(counter), &Item{Last: getStamp(counter)})
	}
	movedCount := 0 // of the unpacked items
	for last := chunkLength; last <= itemCount; last += chunkLength {
		newest := &index.items[len(index.items)-1]
		index.Replace(getStamp(last-chunkLength+1), getStamp(last), &Item{Last: getStamp(last), Conversations: "01234567"})
		if newest != &index.items[len(index.items)-1] {
			movedCount += index.usage.UnpackedCount
		}
	}
	if movedCount > 2*itemCount || index.skippedCount+cap(index.items) > 4*itemCount/chunkLength {
		t.Errorf("packing moved %d items and left an array of %d, expected at most %d and %d", movedCount, index.skippedCount+cap(index.items), 2*itemCount, 4*itemCount/chunkLength)
	}
	for offset, item := range index.Items() {
		if item.Last != getStamp((offset+1)*chunkLength) || item.IsUnpacked() || len(index.items) != itemCount/chunkLength {
			t.Fatalf("item %d of %d is %+v, expected a chunk for each %d events", offset, len(index.items), item, chunkLength)
		}
	}
}
