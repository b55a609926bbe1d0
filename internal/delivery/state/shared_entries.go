package state

import (
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// minCountedPartSize is the size in bytes from which a shared part is worth the memory of its references.
const minCountedPartSize = ChargeOverhead / 2

// sharedEntries counts the mailbox entries that refer to each shared part. An account is charged for the whole of each of
// its events, as its export or its history would store them. The total has each part once, as the log does.
type sharedEntries struct {
	partsByEntry map[entryName][2]*sharedPart // the second may be nil
	partsByKey   map[record.ContentKey]*sharedPart
}

type entryName struct {
	owner uint32
	stamp protocol.Sequence
}

type sharedPart struct {
	record.ContentReference
	entryCount int
}

// SharedEntryCount returns the number of mailbox entries that AppendSharedEntries restates.
func (s *State) SharedEntryCount() int { return len(s.sharedEntries.partsByEntry) }

// AppendSharedEntries appends those of the entries of owner that have a counted part.
func (s *State) AppendSharedEntries(shared []record.SharedEntry, owner *Account, entries []mailbox.Entry) []record.SharedEntry {
	for index := 0; index < len(entries) && s.SharedEntryCount() > 0; index++ {
		if parts, isShared := s.sharedEntries.partsByEntry[entryName{owner.index, entries[index].Stamp}]; isShared {
			entry := record.SharedEntry{Stamp: entries[index].Stamp}
			if entry.Parts[0] = parts[0].ContentReference; parts[1] != nil {
				entry.Parts[1] = parts[1].ContentReference
			}
			shared = append(shared, entry)
		}
	}
	return shared
}

// setSharedParts replaces the parts of the entry at stamp, if that exists. A copy of its event can share other parts than the original.
func (s *State) setSharedParts(owner *Account, stamp protocol.Sequence, references [2]record.ContentReference) {
	s.releaseSharedParts(owner, stamp)
	shared := &s.sharedEntries
	var parts [2]*sharedPart
	count := 0
	for _, reference := range references {
		if reference.Size < minCountedPartSize || !owner.data.mailbox.HasEntry(stamp) {
			continue
		}
		if shared.partsByKey == nil {
			*shared = sharedEntries{map[entryName][2]*sharedPart{}, map[record.ContentKey]*sharedPart{}}
		}
		part := shared.partsByKey[reference.Key]
		if part == nil {
			part = &sharedPart{ContentReference: reference}
			shared.partsByKey[reference.Key] = part
		} else {
			s.ledger.AddDuplicateBytes(int64(part.Size))
		}
		part.entryCount++
		parts[count], count = part, count+1
	}
	if count > 0 {
		shared.partsByEntry[entryName{owner.index, stamp}] = parts
	}
}

func (s *State) releaseSharedParts(owner *Account, stamp protocol.Sequence) {
	shared, name := &s.sharedEntries, entryName{owner.index, stamp}
	parts, isShared := shared.partsByEntry[name]
	if !isShared {
		return
	}
	delete(shared.partsByEntry, name)
	for _, part := range parts {
		if part == nil {
			break
		}
		if part.entryCount--; part.entryCount > 0 {
			s.ledger.AddDuplicateBytes(-int64(part.Size))
		} else {
			delete(shared.partsByKey, part.Key)
		}
	}
	if len(shared.partsByEntry) == 0 {
		*shared = sharedEntries{} // a map never shrinks
	}
}
