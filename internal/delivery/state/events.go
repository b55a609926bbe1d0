package state

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Entries returns the index of the account's unacknowledged events, in order of stamp.
func (a *Account) Entries() []mailbox.Entry { return a.data.mailbox.Entries() }

// GetEntriesAfter returns the Entries whose stamps follow stamp.
func (a *Account) GetEntriesAfter(stamp protocol.Sequence) []mailbox.Entry {
	return a.data.mailbox.GetEntriesAfter(stamp)
}

// Mailbox returns the account's events for reading. The caller decides which are visible, which is volatile.
func (a *Account) Mailbox() *mailbox.View { return &a.getData().mailbox.View }

// Freed returns the stamp up to which the events are deleted.
func (a *Account) Freed() protocol.Sequence { return a.data.mailbox.Freed() }

// EventCount returns the number of events in all mailboxes.
func (s *State) EventCount() int { return s.eventCount }

// SortMailboxes must precede a read of a mailbox if Apply may have seen an event after a later one. That happens where
// a replay starts after the first record of an event, and meets its copy. The time depends only on those mailboxes.
func (s *State) SortMailboxes() {
	for _, owner := range s.unsorted {
		owner.data.mailbox.Sort()
	}
	s.unsorted = nil
}

// addEvent indexes a new event, and charges it to pair if it is a received message.
func (s *State) addEvent(owner *Account, event *record.Event, position store.Position, size int, pair *dedup.Pair) {
	entry := mailbox.Entry{Stamp: event.Stamp, Position: position, Size: uint16(size)}
	switch event.Type {
	case record.TypeMessage:
		if entry.Pair = pair.Slot; event.IsTentative {
			entry.Class = mailbox.ClassTentative
		} else if event.IsRequest {
			entry.Class = mailbox.ClassRequest
		}
	case record.TypeSent:
		entry.Class = mailbox.ClassSent
	case record.TypeDelivered:
		entry.Class = mailbox.ClassDelivered
	case record.TypeFailed:
		entry.Class, entry.RepeatsFailure = mailbox.ClassFailed, event.MayResumeRetries()
	case record.TypeDataLoss:
		entry.Class = mailbox.ClassDataLoss
	}
	s.addEntry(owner, entry)
}

func (s *State) addEntry(owner *Account, entry mailbox.Entry) {
	box := &owner.data.mailbox
	wasSorted := box.IsSorted()
	if box.Add(entry); wasSorted && !box.IsSorted() {
		s.unsorted = append(s.unsorted, owner)
	}
	if s.chargeEntry(owner, entry, 1); entry.Class == mailbox.ClassTentative {
		s.tentative[TentativeMessage{owner, entry.Stamp}] = struct{}{}
	}
}

// applyEventReferences skips an event that was trimmed. It has since been freed or copied.
func (s *State) applyEventReferences(now clock.Instant, owner *Account, references []record.EventReference, position store.Position) {
	for _, reference := range references {
		if reference.Position < s.logStart || owner.getData().mailbox.Relocate(reference.Stamp, reference.Position) {
			continue
		}
		if reference.Sender != NoAccount {
			reference.Pair = s.InternPair(now, owner, reference.Sender, position).Slot
		}
		s.addEntry(owner, reference.Entry)
	}
}

// NewEventReference restates an entry of a mailbox without its record.
func (s *State) NewEventReference(entry mailbox.Entry) record.EventReference {
	reference := record.EventReference{Entry: entry}
	if entry.Pair != 0 {
		reference.Pair, reference.Sender = 0, s.pairs.At(entry.Pair).Sender
	}
	return reference
}

// freeEntries deletes the events up to freed, for good: a later copy of one is ignored.
func (s *State) freeEntries(owner *Account, freed protocol.Sequence) {
	if owner.Freed().Less(freed) {
		owner.getData().mailbox.FreeThrough(freed, func(entry mailbox.Entry) {
			if s.chargeEntry(owner, entry, -1); entry.Class == mailbox.ClassTentative {
				delete(s.tentative, TentativeMessage{owner, entry.Stamp})
			}
		})
	}
}
