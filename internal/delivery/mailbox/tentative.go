package mailbox

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// Confirm gives the entry of ClassTentative at stamp, which must exist, ClassPlain.
func (m *Mailbox) Confirm(stamp protocol.Sequence) {
	run, index := m.locateEntry(stamp)
	(*run)[index].Class = ClassPlain
}

// Discard removes and returns the entry of ClassTentative at stamp, which must exist.
func (m *Mailbox) Discard(stamp protocol.Sequence) Entry {
	run, index := m.locateEntry(stamp)
	removed := (*run)[index]
	*run = slices.Delete(*run, index, index+1)
	return removed
}

func (m *Mailbox) locateEntry(stamp protocol.Sequence) (run *[]Entry, index int) {
	for _, run = range [...]*[]Entry{&m.entries, m.copies} {
		index = len(*run) - len(getEntriesAfter(*run, stamp)) - 1
		if index >= 0 && (*run)[index].Stamp == stamp {
			break
		}
	}
	return run, index
}
