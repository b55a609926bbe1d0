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

// Discard removes and returns the entry at stamp. It is absent if the replay has started after it.
func (m *Mailbox) Discard(stamp protocol.Sequence) (removed Entry, found bool) {
	run, index := m.locateEntry(stamp)
	if run == nil {
		return removed, false
	}
	removed = (*run)[index]
	*run = slices.Delete(*run, index, index+1)
	return removed, true
}

// HasEntry is FindEntry for a mailbox that need not be sorted.
func (m *Mailbox) HasEntry(stamp protocol.Sequence) bool {
	run, _ := m.locateEntry(stamp)
	return run != nil
}

// locateEntry returns a nil run if no entry has stamp.
func (m *Mailbox) locateEntry(stamp protocol.Sequence) (run *[]Entry, index int) {
	for _, run = range [...]*[]Entry{&m.entries, m.copies} {
		if run == nil {
			break
		}
		if index = len(*run) - len(getEntriesAfter(*run, stamp)) - 1; index >= 0 && (*run)[index].Stamp == stamp {
			return run, index
		}
	}
	return nil, 0
}
