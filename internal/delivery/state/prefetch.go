package state

import (
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

// PrefetchRecords loads what Apply reads for a batch of records into the processor's cache. A replay would otherwise spend
// most of its time on about five dependent cache misses for each. Every loop loads one level of pointers for the whole
// batch, so that its misses overlap. owners is scratch space of the same length.
func (s *State) PrefetchRecords(records []record.Record, owners []*Account) {
	for index := range records {
		s.accountsByID.Prefetch(records[index].Account)
	}
	for index := range records {
		owners[index] = s.accountsByID.Get(records[index].Account)
		prefetch.Object(owners[index])
	}
	for index, owner := range owners {
		if owner == nil {
			continue
		}
		owner.PrefetchData()
		if sender, concernsPair := records[index].GetPairSender(); concernsPair {
			s.pairs.PrefetchKey(dedup.Key{Sender: sender, Recipient: owner.index})
		} else if records[index].Kind == record.KindEvent {
			s.PrefetchMessageKey(s.history.GetKey(owner.index, records[index].Event.ID))
			s.history.PrefetchAccount(owner.index)
		}
	}
	for index, owner := range owners {
		if owner == nil {
			continue
		}
		owner.PrefetchTokensAndEvents()
		if sender, concernsPair := records[index].GetPairSender(); concernsPair {
			s.pairs.PrefetchPair(dedup.Key{Sender: sender, Recipient: owner.index})
		}
	}
}

// lookahead is how many items ahead of a walk each level of pointers is loaded.
const lookahead = 4

// PrefetchSettings precedes the EmitSettings of the account at index, in a walk over all accounts.
func (s *State) PrefetchSettings(index int) {
	if index+3*lookahead >= len(s.accounts) {
		return
	}
	prefetch.Object(s.accounts[index+3*lookahead])
	second := s.accounts[index+2*lookahead]
	second.PrefetchData()
	prefetch.Object(second.inlineKeys[0])
	s.accounts[index+lookahead].PrefetchTokensAndEvents()
}

// PrefetchSlots precedes a restatement of the pair in slot, in a walk over all slots.
func (s *State) PrefetchSlots(slot dedup.Slot) {
	if slot+3*lookahead >= s.pairs.SlotLimit() {
		return
	}
	prefetch.Object(s.pairs.At(slot + 3*lookahead))
	if second := s.pairs.At(slot + 2*lookahead); second.Slot != 0 {
		second.PrefetchReleased()
		prefetch.Object(&s.accounts[second.Recipient].id)
	}
	prefetch.Slice(s.pairs.At(slot + lookahead).GetReleased().Fingerprints)
}
