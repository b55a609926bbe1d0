package mailbox

import (
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

func newStamp(counter int) protocol.Sequence {
	return protocol.Sequence{Incarnation: 1, Counter: uint64(counter)}
}

func TestGetEntriesAfterFindsEverySuffix(t *testing.T) {
	var box Mailbox
	for length := range 70 {
		for counter := range length + 2 {
			if actual, expected := len(box.GetEntriesAfter(newStamp(counter))), max(0, length-counter); actual != expected {
				t.Fatalf("%d of %d entries follow stamp %d, expected %d", actual, length, counter, expected)
			}
		}
		box.Add(Entry{Stamp: newStamp(length + 1)})
	}
}

func TestSortKeepsTheNewestCopyOfEachLiveEvent(t *testing.T) {
	var box Mailbox
	box.FreeThrough(newStamp(1), nil)
	for position, counter := range []int{3, 1, 2, 3} {
		if !box.Relocate(newStamp(counter), store.Position(position)) {
			box.Add(Entry{Stamp: newStamp(counter), Position: store.Position(position)})
		}
	}
	box.Sort()
	if expected := []Entry{{Stamp: newStamp(2), Position: 2}, {Stamp: newStamp(3), Position: 3}}; !slices.Equal(box.Entries(), expected) {
		t.Fatalf("entries are %v, expected %v", box.Entries(), expected)
	}
}

func FuzzParseCursor(f *testing.F) {
	account := identity.AccountID{1}
	f.Add(string(Cursor{newStamp(1), newStamp(5), newStamp(1)}.AppendFormatted(nil, account, 7)))
	f.Fuzz(func(t *testing.T, text string) {
		first, lineage, err := ParseCursor(message.Cursor(text), account)
		if err != nil {
			return
		}
		second, secondLineage, err := ParseCursor(message.Cursor(first.AppendFormatted(nil, account, lineage)), account)
		if err != nil || secondLineage != lineage || second.Events != first.Events || second.BeforeLoss != first.BeforeLoss || first.Events.Less(first.Notices) && second != first {
			t.Fatalf("%v became %v with error %v", first, second, err)
		}
	})
}
