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

// An item of record.TablePairs is a state of a pair, and the fingerprints that it had in memory then.
//
// The dedup.State in memory is complete, and hides the archived ones, of which the newest hides the others. So the leader
// restates an archived pair in the log before it appends another record about it, and Apply needs no read. A state that
// was hidden can outlast the one that hid it. It is still true, and the horizon covers all that it lacks, as it would
// for an empty pair.
//
// Fingerprints never return to memory. Those of a pair are the union of its items, which only ClassifyMessage reads.

// minArchivedFingerprints is the number of fingerprints from which a run takes them from a pair that stays in memory.
const minArchivedFingerprints = 8

// PairArchive moves the idle pairs of a State to its Archive, and finds and restores them there.
type PairArchive struct{ state *State }

// PairArchive returns the part of s that handles archived pairs.
func (s *State) PairArchive() PairArchive { return PairArchive{s} }

// MayHaveArchivedPair reports whether a pair is not in memory, and the archive has any.
func (p PairArchive) MayHaveArchivedPair(recipient *Account, sender identity.AccountID) bool {
	return p.state.archive.CountItems(record.TablePairs) > 0 && p.state.pairs.PeekPair(dedup.Key{Sender: sender, Recipient: recipient.index}) == nil
}

// LocateArchivedPair returns the position of the page that probably has a pair which is not in memory.
func (p PairArchive) LocateArchivedPair(recipient *Account, sender identity.AccountID) (position store.Position, mayExist bool) {
	if !p.MayHaveArchivedPair(recipient, sender) {
		return 0, false
	}
	for _, page := range p.state.archive.listCandidates(record.TablePairs, record.GetPairKey(record.PairName{Recipient: recipient.id, Sender: sender})) {
		return p.state.archive.LocatePage(record.TablePairs, page)
	}
	return 0, false
}

// visitArchivedStates decodes the items of a pair into decoded, from the newest run on, until visit returns false.
func (p PairArchive) visitArchivedStates(now clock.Instant, name record.PairName, read PageReader, decoded *record.ArchivedPair, visit func() bool) (err error) {
	key, isDone := record.GetPairKey(name), false
	for _, page := range p.state.archive.listCandidates(record.TablePairs, key) {
		err = p.state.archive.visitPage(record.TablePairs, page, name.Recipient, read, func(run *archive.Run, item archive.Item) (err error) {
			if item.Suffix == key.Suffix && !isDone {
				err = p.decodeArchivedPair(now, run, item, decoded)
				isDone = err == nil && decoded.Sender == name.Sender && !visit()
			}
			return err
		})
		if isDone || err != nil {
			break
		}
	}
	return err
}

func (p PairArchive) decodeArchivedPair(now clock.Instant, run *archive.Run, item archive.Item, decoded *record.ArchivedPair) error {
	err := decoded.Decode(item.Value)
	decoded.AddAge(p.state.archive.tables[record.TablePairs].MeasureAge(now, run))
	return err
}

// FindArchivedPair decodes the newest archived state of a pair into found, with its ages at now.
func (p PairArchive) FindArchivedPair(now clock.Instant, name record.PairName, read PageReader, found *record.ArchivedPair) (exists bool, err error) {
	err = p.visitArchivedStates(now, name, read, found, func() bool {
		exists = true
		return false
	})
	return exists, err
}

// ClassifyMessage is dedup.Pair.Classify, with the archived fingerprints. It calls read only if they can matter.
func (p PairArchive) ClassifyMessage(now clock.Instant, pair *dedup.Pair, descriptor *protocol.Descriptor, horizon protocol.Timestamp, keyRetention time.Duration, read PageReader) (protocol.Verdict, error) {
	var matches []dedup.Fingerprint
	if pair.MayNeedFingerprints(descriptor) {
		var earlier record.ArchivedPair
		if err := p.visitArchivedStates(now, p.GetPairName(pair), read, &earlier, func() bool {
			matches = pair.AppendMatches(matches, &earlier.Snapshot, descriptor)
			return true
		}); err != nil {
			return 0, err
		}
	}
	return pair.Classify(now, descriptor, horizon, keyRetention, matches), nil
}

// EmitArchivedPairs is EmitPair for the items of recipient in a result of Archive.ListPages.
func (p PairArchive) EmitArchivedPairs(now clock.Instant, recipient *Account, page archive.PageID, read PageReader, part *record.Record, emit Emit) error {
	var decoded record.ArchivedPair
	return p.state.archive.visitPage(record.TablePairs, page, recipient.id, read, func(run *archive.Run, item archive.Item) error {
		err := p.decodeArchivedPair(now, run, item, &decoded)
		if err == nil {
			emitExportedPair(record.PairName{Recipient: recipient.id, Sender: decoded.Sender}, &decoded.Snapshot, part, emit)
		}
		return err
	})
}

// RestorePair brings a result of FindArchivedPair back into memory. emit must append and apply the records, for which part is
// scratch space. generation is that of this run.
func (p PairArchive) RestorePair(recipient *Account, restored *record.ArchivedPair, generation uint64, part *record.Record, emit Emit) {
	restored.Age.IdleSeconds = 0
	for index := range restored.Accepted { // the leader applies the record that it has encoded, with these volatile fields
		if restored.Generation != generation {
			restored.Accepted[index].KeyValidUntil = 0
		}
	}
	emitPairState(record.KindAgedPair, record.PairName{Recipient: recipient.id, Sender: restored.Sender}, &restored.Snapshot, part, emit)
}

func (p PairArchive) applyEvictions(evictions []record.Eviction) {
	for _, eviction := range evictions {
		switch pair := p.state.pairs.PeekPair(dedup.Key{Sender: eviction.Sender, Recipient: p.state.InternAccount(eviction.Recipient).index}); {
		case pair == nil:
		case eviction.IsPartial:
			p.state.pairs.DropFingerprintsThrough(pair, eviction.LastFingerprint)
		case pair.UnreadBytes() == 0:
			p.state.pairs.RemovePair(pair)
		}
	}
}

// SweepPairs is dedup.Table.Sweep, and applies the same rule to the oldest runs of archived pairs.
func (p PairArchive) SweepPairs(now clock.Instant, slotCount int, retention, autoRetryPeriod time.Duration, cutoff protocol.Timestamp) {
	p.state.pairs.Sweep(slotCount, now.Add(-retention), autoRetryPeriod, cutoff)
	archived := &p.state.archive.tables[record.TablePairs]
	for runs := archived.Runs(); len(runs) > 0 && archived.MeasureAge(now, runs[0]) > retention && runs[0].Newest().Less(cutoff); runs = archived.Runs() {
		p.state.pairs.Gaps.Horizon.RaiseTo(runs[0].Newest())
		archived.DropRun(0)
	}
}

// HasExcessFingerprints reports whether the pairs in memory, if they are at most maxPairCount, have fingerprints that a run would take.
func (p PairArchive) HasExcessFingerprints(maxPairCount int) bool {
	return p.state.pairs.ReleasedCount()/minArchivedFingerprints > maxPairCount
}

// PairSelection decides which pairs a run takes.
type PairSelection struct {
	IdleSince clock.Instant      // a pair that has been used after it stays in memory
	Cutoff    protocol.Timestamp // none has seen a message from then on, so no clock that is far ahead can delay the run's expiry
}

// PlanEviction returns what may leave memory once a run has the pair in a slot, which may be free. An export lists the
// slots and the pages of its account, so those must not change.
func (p PairArchive) PlanEviction(pair *dedup.Pair, selection PairSelection) (planned record.Eviction, isSelected bool) {
	fingerprints := pair.GetReleased().Fingerprints
	planned.IsPartial = pair.UnreadBytes() > 0 || pair.HasAutoRetry() || p.state.pairs.GetLastUse(pair) > selection.IdleSince
	if pair.Slot == 0 || planned.IsPartial && len(fingerprints) < minArchivedFingerprints || pair.AcceptedCount() > record.MaxArchivedAccepted ||
		pair.Newest().Epoch > selection.Cutoff.Epoch || pair.Newest().UnixMicro >= selection.Cutoff.UnixMicro || p.isExported(pair) {
		return planned, false
	}
	if planned.PairName = p.GetPairName(pair); len(fingerprints) > 0 {
		planned.LastFingerprint = fingerprints[len(fingerprints)-1].Hash
	}
	return planned, true
}

func (p PairArchive) isExported(pair *dedup.Pair) bool {
	return p.state.CountSubset(SubsetInactive) > 0 && p.state.accounts[pair.Recipient].home.Phase == record.PhaseExported
}

// ConfirmEviction narrows a result of PlanEviction to what is still right for the pair that is now in its slot.
func (p PairArchive) ConfirmEviction(pair *dedup.Pair, selection PairSelection, planned *record.Eviction) (isValid bool) {
	planned.IsPartial = planned.IsPartial || p.state.pairs.GetLastUse(pair) > selection.IdleSince
	return pair.Slot != 0 && pair.Sender == planned.Sender && p.GetPairName(pair) == planned.PairName && !p.isExported(pair) &&
		(!planned.IsPartial || planned.LastFingerprint != dedup.FingerprintHash{})
}

// NarrowSelection lowers IdleSince until about maxCount pairs would leave memory, by a sample. It returns the estimate of their number.
func (p PairArchive) NarrowSelection(selection *PairSelection, maxCount int) (count int) {
	const maxSampleCount = 1024
	var uses []clock.Instant
	stride := p.state.pairs.SlotLimit()/maxSampleCount + 1
	for slot := dedup.Slot(1); slot < p.state.pairs.SlotLimit(); slot += stride {
		if planned, isSelected := p.PlanEviction(p.state.pairs.At(slot), *selection); isSelected && !planned.IsPartial {
			uses = append(uses, p.state.pairs.GetLastUse(p.state.pairs.At(slot)))
		}
	}
	slices.Sort(uses)
	if uses = uses[:min(len(uses), max(0, maxCount+int(stride)-1)/int(stride))]; len(uses) == 0 {
		selection.IdleSince = -clock.Never
		return 0
	}
	selection.IdleSince = uses[len(uses)-1]
	return len(uses) * int(stride)
}

// CollectPair adds a pair that PlanEviction has selected to builder, with its ages at now. buffer is scratch space.
func (p PairArchive) CollectPair(now clock.Instant, pair *dedup.Pair, generation uint64, builder *archive.Builder, buffer *[]byte) {
	item := record.ArchivedPair{Sender: pair.Sender, Snapshot: p.state.pairs.TakeSnapshot(now, pair), Generation: generation}
	for remaining, more := item.Released, true; more; more = len(remaining.Fingerprints) > 0 {
		item.Released, remaining = remaining.Split(record.MaxArchivedFingerprints)
		*buffer = item.Append((*buffer)[:0])
		builder.Add(record.GetPairKey(p.GetPairName(pair)), *buffer)
	}
}

// GetPairName returns the name of pair in records.
func (p PairArchive) GetPairName(pair *dedup.Pair) record.PairName {
	return record.PairName{Recipient: p.state.accounts[pair.Recipient].id, Sender: pair.Sender}
}

// ByteCount returns the size of the pages of all archived pairs.
func (p PairArchive) ByteCount() int64 { return p.state.archive.tables[record.TablePairs].ByteCount() }
