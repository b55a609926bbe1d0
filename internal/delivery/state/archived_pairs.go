package state

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/archive"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A pair in memory is complete, and hides its states in record.TablePairs, of which the newest hides the others. So
// the leader restates an archived pair in the log before it appends another record about it, and Apply needs no read.
//
// A state that was hidden can outlast the one that hid it, which was then dropped. It is still true, and the horizon
// covers all that it lacks, as it would for an empty pair.

// MayHaveArchivedPair reports whether a pair is not in memory, and the archive has any.
func (s *State) MayHaveArchivedPair(recipient *Account, sender identity.AccountID) bool {
	return s.archive.CountItems(record.TablePairs) > 0 && s.pairs.PeekPair(dedup.Key{Sender: sender, Recipient: recipient.index}) == nil
}

// LocateArchivedPair returns the position of the page that probably has a pair which is not in memory.
func (s *State) LocateArchivedPair(recipient *Account, sender identity.AccountID) (position store.Position, mayExist bool) {
	if !s.MayHaveArchivedPair(recipient, sender) {
		return 0, false
	}
	for _, page := range s.archive.listCandidates(record.TablePairs, record.GetPairKey(record.PairName{Recipient: recipient.id, Sender: sender})) {
		return s.archive.LocatePage(record.TablePairs, page)
	}
	return 0, false
}

// FindArchivedPair decodes the newest archived state of a pair into found, with its ages at now.
func (s *State) FindArchivedPair(now clock.Instant, name record.PairName, read PageReader, found *record.ArchivedPair) (exists bool, err error) {
	key := record.GetPairKey(name)
	for _, page := range s.archive.listCandidates(record.TablePairs, key) {
		err = s.archive.visitPage(record.TablePairs, page, name.Recipient, read, func(run *archive.Run, item archive.Item) (err error) {
			if item.Suffix == key.Suffix && !exists {
				err = s.decodeArchivedPair(now, run, item, found)
				exists = err == nil && found.Sender == name.Sender
			}
			return err
		})
		if exists || err != nil {
			break
		}
	}
	return exists, err
}

func (s *State) decodeArchivedPair(now clock.Instant, run *archive.Run, item archive.Item, decoded *record.ArchivedPair) error {
	err := decoded.Decode(item.Value)
	decoded.AddAge(s.archive.tables[record.TablePairs].MeasureAge(now, run))
	return err
}

// EmitArchivedPairs restates the pairs of recipient in a result of Archive.ListPages, except those that are in memory.
// part is scratch space.
func (s *State) EmitArchivedPairs(now clock.Instant, recipient *Account, page archive.PageID, read PageReader, part *record.Record, emit Emit) error {
	var decoded record.ArchivedPair
	return s.archive.visitPage(record.TablePairs, page, recipient.id, read, func(run *archive.Run, item archive.Item) error {
		err := s.decodeArchivedPair(now, run, item, &decoded)
		if err == nil && s.pairs.PeekPair(dedup.Key{Sender: decoded.Sender, Recipient: recipient.index}) == nil {
			emitPair(record.KindPair, record.PairName{Recipient: recipient.id, Sender: decoded.Sender}, &decoded.Snapshot, part, emit)
		}
		return err
	})
}

// RestorePair brings a result of FindArchivedPair back into memory. emit must append and apply the records, for which part is
// scratch space. generation is that of this run.
func (s *State) RestorePair(now clock.Instant, recipient *Account, restored *record.ArchivedPair, generation uint64, part *record.Record, emit Emit) {
	for index := range restored.Accepted {
		if restored.Generation != generation {
			restored.Accepted[index].KeyValidUntil = 0
		}
	}
	restored.Age.IdleSeconds = 0
	emitPair(record.KindAgedPair, record.PairName{Recipient: recipient.id, Sender: restored.Sender}, &restored.Snapshot, part, emit)
	s.pairs.RestoreTimers(now, s.pairs.PeekPair(dedup.Key{Sender: restored.Sender, Recipient: recipient.index}), &restored.Snapshot)
}

func (s *State) applyEviction(names []record.PairName) {
	for _, name := range names {
		if pair := s.pairs.PeekPair(dedup.Key{Sender: name.Sender, Recipient: s.InternAccount(name.Recipient).index}); pair != nil && pair.UnreadBytes == 0 {
			s.pairs.RemovePair(pair)
		}
	}
}

// SweepPairs is dedup.Table.Sweep, and applies the same rule to the oldest run of archived pairs.
func (s *State) SweepPairs(now clock.Instant, slotCount int, retention, autoRetryPeriod time.Duration, cutoff protocol.Timestamp) {
	s.pairs.Sweep(slotCount, now.Add(-retention), autoRetryPeriod, cutoff)
	archived := &s.archive.tables[record.TablePairs]
	if runs := archived.Runs(); len(runs) > 0 && archived.MeasureAge(now, runs[0]) > retention && runs[0].Newest().Less(cutoff) {
		s.pairs.Gaps.Horizon.RaiseTo(runs[0].Newest())
		archived.DropRun(0)
	}
}

// PairSelection is the pairs that a run may take: those that will expire together, and are not in use.
type PairSelection struct {
	IdleSince clock.Instant      // none has been used after it
	Cutoff    protocol.Timestamp // none has seen a message from then on, so no clock that is ahead can delay the run's expiry
}

// MayArchivePair reports whether the pair in a slot, which may be free, is in selection. An export lists the slots of its account.
func (s *State) MayArchivePair(pair *dedup.Pair, selection PairSelection) bool {
	return pair.Slot != 0 && pair.UnreadBytes == 0 && !pair.HasAutoRetry && s.pairs.GetLastUse(pair) <= selection.IdleSince &&
		pair.Newest.Epoch <= selection.Cutoff.Epoch && pair.Newest.UnixMicro < selection.Cutoff.UnixMicro &&
		record.FitsArchive(pair) && s.accounts[pair.Recipient].home.Phase != record.PhaseExported
}

// NarrowSelection lowers IdleSince until about maxCount pairs are left, by a sample. It returns the estimate of their number.
func (s *State) NarrowSelection(selection *PairSelection, maxCount int) (count int) {
	const maxSampleCount = 1024
	var uses []clock.Instant
	stride := s.pairs.SlotLimit()/maxSampleCount + 1
	for slot := dedup.Slot(1); slot < s.pairs.SlotLimit(); slot += stride {
		if pair := s.pairs.At(slot); s.MayArchivePair(pair, *selection) {
			uses = append(uses, s.pairs.GetLastUse(pair))
		}
	}
	slices.Sort(uses)
	if uses = uses[:min(len(uses), maxCount/int(stride)+1)]; len(uses) > 0 {
		selection.IdleSince = uses[len(uses)-1]
	}
	return len(uses) * int(stride)
}

// AppendArchivedPair appends the value that stands for pair in a run whose age counts from idleSince.
func (s *State) AppendArchivedPair(buffer []byte, pair *dedup.Pair, idleSince clock.Instant, generation uint64) []byte {
	archived := record.ArchivedPair{Sender: pair.Sender, Snapshot: s.pairs.TakeSnapshot(idleSince, pair), Generation: generation}
	return archived.Append(buffer)
}

// GetPairName returns the name of pair in records.
func (s *State) GetPairName(pair *dedup.Pair) record.PairName {
	return record.PairName{Recipient: s.accounts[pair.Recipient].id, Sender: pair.Sender}
}
