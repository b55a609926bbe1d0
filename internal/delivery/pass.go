package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

// maxExaminedCount bounds the items in a search for the next records to load.
const maxExaminedCount = 4096

// pass walks the in-memory indexes, and appends a fresh record for everything that depends on one before mark.
// A replay from mark on then yields the whole state. Dead records are never read.
type pass struct {
	*compactor
	mark store.Position
	// A checkpoint only refers to the events and pages before mark, which must stay. A trim copies them.
	isCheckpoint bool
	done         func(now clock.Instant, end store.Position) // end follows the pass's records

	now     clock.Instant // of the present step
	emit    state.Emit
	setting record.Record // scratch space

	// The position of the walk.
	phase         passPhase
	index         uint64
	stamp         protocol.Sequence
	itemStamp     protocol.Sequence // in the transcript
	runs          []runName         // that remain in phaseRuns
	copiedPages   []store.Position  // of the first of runs
	measuredBytes int64             // of the settings so far
}

type passPhase uint8

const (
	phaseAccounts passPhase = iota
	phasePairs
	phaseMessages
	phaseHistory
	phaseRuns
	phaseContents // last, because the copies of events decide which are live
	phaseEnd
)

type runName struct {
	table record.Table
	id    store.Position
}

func (c *compactor) newPass(mark store.Position, isCheckpoint bool, done func(now clock.Instant, end store.Position)) *pass {
	p := &pass{compactor: c, mark: mark, isCheckpoint: isCheckpoint, done: done}
	p.emit = func(copied *record.Record) { p.appendCopy(p.now, copied) }
	for table, run := range c.State.Archive().Runs { // no other job adds one meanwhile
		if run.Pages()[0] < mark {
			p.runs = append(p.runs, runName{table, run.ID()})
		}
	}
	return p
}

// runItem restates one item if it depends on a record before the mark, or starts the next phase. No pair depends on one
// before the latest checkpoint, so most trims of a large log skip their walk.
func (p *pass) runItem(now clock.Instant) (isDone bool, err error) {
	p.now = now
	firstChunk, endChunk := p.State.History().GetChunkRange()
	switch {
	case p.phase == phaseAccounts && p.index < uint64(len(p.State.Accounts())):
		p.State.PrefetchSettings(int(p.index))
		return false, p.restateAccount(p.GetAccount(int(p.index)))
	case p.phase == phasePairs && p.mark > p.checkpoints.replayStart && p.index+1 < uint64(p.State.Pairs().SlotLimit()):
		p.State.PrefetchSlots(dedup.Slot(p.index + 1))
		if pair := p.State.Pairs().At(dedup.Slot(p.index + 1)); pair.Slot != 0 && pair.Position() < p.mark {
			p.State.RelocatePair(now, pair, p.Log.End(), &p.Buffers.Emitted, p.emit)
		}
	case p.phase == phaseMessages && p.State.OldestMessage() != nil && p.State.OldestMessage().Position() < p.mark:
		return false, p.copyMessage(p.State.OldestMessage())
	case p.phase == phaseHistory && max(p.index, firstChunk) < endChunk:
		p.index = max(p.index, firstChunk)
		if position, _ := p.State.History().DescribeChunk(p.index); position < p.mark {
			p.State.History().RelocateChunk(now, p.index, p.Log.End(), &p.Buffers.Emitted, p.emit)
		}
	case p.phase == phaseRuns && len(p.runs) > 0:
		return false, p.restateRun()
	case p.phase == phaseContents && store.Position(p.index) < p.mark:
		return false, p.restateContents()
	case p.phase == phaseEnd:
		p.finishPass(now)
		return true, nil
	default:
		p.phase, p.index = p.phase+1, 0
		return false, nil
	}
	p.index++
	return false, nil
}

func (p *pass) finishPass(now clock.Instant) {
	p.settingsBytes = p.measuredBytes
	p.State.EmitRelaySettings(p.emit)
	// The horizon stands in for the dropped pairs, whose records no later replay finds.
	position, _ := p.events.AppendRecord(now, p.State.NewGapsRecord(), true)
	p.done(now, position+1)
}

// restateAccount restates an account's events and transcript as far as the budget allows, and then its settings.
func (p *pass) restateAccount(owner *core.Account) (err error) {
	var isComplete bool
	if entries := owner.GetEntriesAfter(p.stamp); p.isCheckpoint {
		isComplete = p.referToEvents(owner, entries)
	} else {
		isComplete, err = p.copyEvents(entries)
	}
	if isComplete {
		isComplete, err = p.restateTranscript(owner)
	}
	if !isComplete {
		return err
	}
	if owner.SettingsPosition() < p.mark {
		owner.RelocateSettings(p.Log.End())
		owner.EmitSettings(&p.setting, p.emit)
	}
	if owner.SettingsPosition() != state.NoPosition {
		p.measuredBytes += owner.EstimateSettingsBytes()
	}
	p.index, p.stamp, p.itemStamp = p.index+1, protocol.Sequence{}, protocol.Sequence{}
	return nil
}

func (p *pass) copyEvents(entries []mailbox.Entry) (isComplete bool, err error) {
	for index := range entries {
		if p.budget -= examineCost / 4; p.budget <= 0 {
			return false, nil
		}
		entry := &entries[index]
		if entry.Position < p.mark {
			if p.startLoad(p.events.FindEventLoad(entry.Position), p.listUpcomingEvents) {
				return false, nil
			}
			if err := p.events.EmitEvent(entry, p.emit); err != nil {
				return false, err
			}
			p.budget -= readCost
		}
		p.stamp = entry.Stamp
	}
	return true, nil
}

// referToEvents appends at most two records. Without the second, a replay counts each shared part for each of its events.
func (p *pass) referToEvents(owner *core.Account, entries []mailbox.Entry) (isComplete bool) {
	part, emitted := entries[:min(len(entries), record.MaxEventReferences)], &p.Buffers.Emitted
	emitted.Kind, emitted.Account, emitted.EventReferences = record.KindEventReferences, owner.ID(), emitted.EventReferences[:0]
	for _, entry := range part {
		if p.stamp = entry.Stamp; entry.Position < p.mark {
			emitted.EventReferences = append(emitted.EventReferences, p.State.NewEventReference(entry))
		}
	}
	if p.budget -= len(part) * examineCost; len(emitted.EventReferences) > 0 {
		p.emit(emitted)
	}
	emitted.Kind, emitted.Account, emitted.SharedEntries = record.KindSharedEntries, owner.ID(), p.State.AppendSharedEntries(emitted.SharedEntries[:0], &owner.Account, part)
	if len(emitted.SharedEntries) > 0 && p.CanAppend(emitted.Kind) {
		p.emit(emitted)
	}
	return len(part) == len(entries)
}

func (p *pass) copyMessage(retained *state.Message) error {
	if p.startLoad(p.events.FindEventLoad(retained.Position()), p.listUpcomingMessages) {
		return nil
	}
	p.budget -= readCost
	return p.sender.EmitMessage(p.now, retained, p.emit)
}

// restateRun copies the next page of the first of runs, or else appends its record. It skips a run that has expired meanwhile.
func (p *pass) restateRun() error {
	described, exists := p.State.Archive().DescribeRun(p.now, p.runs[0].table, p.runs[0].id)
	if exists && !p.isCheckpoint {
		if remaining := described.Pages[len(p.copiedPages):]; len(remaining) > 0 {
			return p.copyPage(remaining)
		}
		described.Pages = p.copiedPages
	}
	if exists {
		p.emit(&record.Record{Kind: record.KindRun, Run: described})
	}
	p.runs, p.copiedPages = p.runs[1:], p.copiedPages[:0]
	return nil
}

func (p *pass) copyPage(remaining []store.Position) error {
	if p.startLoad(p.Log.FindLoad(remaining[0]), slices.Values(remaining)) {
		return nil
	}
	page, err := p.ReadPage(remaining[0])
	if err == nil {
		p.copiedPages, p.budget = append(p.copiedPages, p.appendPage(p.now, page)), p.budget-readCost
	}
	return err
}

func (p *pass) listUpcomingMessages(yield func(store.Position) bool) {
	for retained := range p.State.Messages {
		if retained.Position() >= p.mark || !yield(retained.Position()) {
			return
		}
	}
}

func (p *pass) listUpcomingEvents(yield func(store.Position) bool) {
	stamp, examinedCount := p.stamp, 0
	for _, owner := range p.State.Accounts()[p.index:] {
		entries := owner.GetEntriesAfter(stamp)
		for _, entry := range entries[:min(len(entries), maxExaminedCount)] {
			if entry.Position < p.mark && !yield(entry.Position) {
				return
			}
		}
		stamp, examinedCount = protocol.Sequence{}, examinedCount+1+len(entries)
		if examinedCount >= maxExaminedCount {
			return
		}
	}
}
