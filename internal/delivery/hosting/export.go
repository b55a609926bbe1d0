package hosting

import (
	"cmp"
	"math"
	"unique"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/archive"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// The offset of an export piece is a section in the top byte and an index below it.
const (
	sectionSettings uint64 = iota << sectionShift
	sectionPairs
	sectionHistory
	sectionMessages
	sectionEvents
	sectionGaps // last, so that it covers the pairs that are dropped during the export
	sectionEnd

	sectionShift = 56
	// exportItemLimit bounds the work for one piece.
	exportItemLimit = 4096
	// lostMoveCount is assumed to exceed the number of one account's moves in lost records.
	lostMoveCount = 1000
)

// Mover implements message.Mover. The state of a move is in its account.
type Mover struct {
	*core.Environment
	events   *core.EventLog
	sender   *send.Sender
	host     Host
	accounts *AccountManager

	// relayLossEnd and relayVoidEnd are the highest GetLossEnd and GetVoidEnd of the relay's shards.
	relayLossEnd, relayVoidEnd uint64

	adopter message.Destination // see GetAdopter

	transit       *transitNotifier
	transferAgent *transferAgent
}

// moveProgress is the volatile state of an export or import.
type moveProgress struct {
	// records holds the encoded settings and the pairs that need more than one record.
	records [][]byte
	// sectionPairs has pairPages and then pairs, and sectionHistory has historyPages and then history.
	pairPages, historyPages []archive.PageID
	pairs                   []dedup.Slot
	history                 []history.AgedEntry // a copy, because an archival may move the entries meanwhile
	messages                []*state.Message
	// transcriptEnds follows the mailbox in sectionEvents. It has the Last of each item, because a trim may join items meanwhile.
	transcriptEnds []protocol.Sequence
	isLocal        bool               // the import is from another shard of this relay
	isAdoption     bool               // see message.Destination
	exportEpoch    uint64             // see MayHaveLostImport
	nextOffset     uint64             // of the piece that an import expects
	exportedAt     protocol.Timestamp // the latest epoch in an import's records, and the calendar time of their piece
}

// Promote resumes the notices and probes of the exported accounts.
func (m *Mover) Promote(now clock.Instant) {
	for _, owner := range m.ListAccounts(state.SubsetInactive) {
		if owner.Home().Phase == record.PhaseExported {
			m.transit.trackExport(now, owner)
		}
		m.updateAdopter(owner)
	}
}

func (m *Mover) updateAdopter(owner *core.Account) {
	if destination := owner.MoveState().Destination; destination.IsAdoption && destination.Relay == FindClientDestination(owner) {
		m.adopter = destination
	}
}

// GetAdopter returns a relay that has adopted an account of this log, or zero.
func (m *Mover) GetAdopter() message.Destination { return m.adopter }

// BeginExport implements message.Mover.
func (m *Mover) BeginExport(now clock.Instant, id identity.AccountID, move message.Move, done func(message.Export, error)) {
	wasServed := m.FindAccount(id).IsServed()
	owner, err := m.retireAccount(now, id, move)
	if err != nil {
		done(message.Export{}, err)
		return
	}
	m.recordDestination(now, owner, move, wasServed)
	m.sender.UnbindAccount(now, owner) // also for a repetition after a crash
	m.sender.SuspendAccount(owner)
	progress := &moveProgress{
		pairPages: m.State.Archive().ListPages(record.TablePairs, id), historyPages: m.State.Archive().ListPages(record.TableHistory, id),
		history: m.State.History().ListResident(now, &owner.Account), messages: m.State.ListOwnMessages(&owner.Account),
	}
	for _, item := range owner.Transcript().Items() {
		progress.transcriptEnds = append(progress.transcriptEnds, item.Last)
	}
	encode := func(exported *record.Record) { progress.records = append(progress.records, exported.Append(nil)) }
	encode(&record.Record{Kind: record.KindHome, Account: id, Freed: owner.Mailbox().Freed()})
	progress.exportEpoch = owner.MoveState().ExportEpoch
	if move.IsLocal && wasServed { // its import follows in this process, and so after every loss of the other shard
		progress.exportEpoch = math.MaxUint64
	}
	encode(&record.Record{Kind: record.KindMoveState, Account: id, MoveState: record.MoveState{
		Loss: owner.MoveState().Loss, ExportEpoch: progress.exportEpoch, Destination: message.Destination{IsAdoption: move.IsAdoption},
	}})
	owner.EmitExportedSettings(!move.IsLocal && !move.IsAdoption, func(setting *record.Record) {
		if device := setting.Device; move.IsAdoption && setting.Kind == record.KindDevice && device.Push.Endpoint != "" {
			device.Push.Signer = cmp.Or(device.Push.Signer, move.PushSigner)
		}
		encode(setting)
	})
	for _, slot := range m.State.Pairs().ListSlots(owner.Index()) {
		if pair := m.State.Pairs().At(slot); pair.AcceptedCount() > record.MaxAccepted || len(pair.GetReleased().Fingerprints) > record.MaxFingerprints {
			m.State.EmitPair(pair, &m.Buffers.Emitted, encode)
		} else {
			progress.pairs = append(progress.pairs, slot)
		}
	}
	getMoveState(owner).progress = progress
	m.transit.trackExport(now, owner)
	export := message.Export{Lineage: owner.Home().Lineage, MoveCounter: owner.Home().MoveCounter + 1}
	m.events.AwaitCommit(now, core.Completion{Done: func(err error) { done(export, err) }})
}

// recordDestination stores what move says about the new home. A first export also ends what an earlier move has said.
func (m *Mover) recordDestination(now clock.Instant, owner *core.Account, move message.Move, isFirstExport bool) {
	updated := owner.MoveState()
	if move.URLs != "" {
		updated.Destination = message.Destination{Relay: move.Destination, URLs: unique.Make(move.URLs).Value(), IsAdoption: move.IsAdoption}
	} else if isFirstExport {
		updated.Destination = message.Destination{}
	}
	m.accounts.setMoveState(now, owner, updated)
	m.updateAdopter(owner)
}

// retireAccount binds the account's next move counter to one destination, so that no two relays
// can become its home with the same counter.
func (m *Mover) retireAccount(now clock.Instant, id identity.AccountID, move message.Move) (*core.Account, error) {
	owner := m.FindAccount(id)
	var skippedCount uint32 // of move counters
	switch {
	case m.accounts.IsSuperseded(id):
		return nil, message.Refuse(message.CodeConflict, "this relay has only an outdated copy of account %s; discard it, or rotate its key to serve it here", id)
	case isInterruptedImport(owner):
		return nil, message.Refuse(message.CodeConflict, "this relay has only an unfinished import of account %s; repeat the import, or discard it once another home answers", id)
	case owner.IsServed() && salvage.HasChanges(&owner.Account): // an export would leave them behind, and undo a deletion
		return nil, message.Refuse(message.CodeConflict, `account %s has changes in the quarantine; the relay's operator must first run "quarantine apply" or "quarantine discard"`, id)
	case owner == nil || owner.Home().Phase != record.PhaseExported:
		if _, err := m.host.FindServedAccount(id); err != nil {
			return nil, err
		}
		if err := m.accounts.quarantine.CheckRevivedOwner(owner); err != nil && !move.IsLocal && !move.IsAdoption { // those two move many accounts, and must not stop at one
			return nil, err
		}
		m.sender.FlushSubmissions(now, owner)
		m.accounts.setConfirmedMoveCounter(now, owner, 0)
		skippedCount = m.skipLostMoveCounters(now, owner)
		m.recordExportEpoch(now, owner)
	case owner.Home().Destination == move.Destination:
		return owner, nil
	case move.Redirect:
		redirected := owner.MoveState()
		redirected.Loss.HasForcedRedirect = redirected.Loss.HasForcedRedirect || move.IsForced
		m.accounts.setMoveState(now, owner, redirected)
		if move.IsForced {
			m.recordUnknownHome(now, owner)
		}
		if skippedCount = 1; !move.IsCancellation {
			skippedCount += m.drawUnconfirmedMoveCount(owner, owner.Home().MoveCounter+1)
		}
	default:
		return nil, message.Refuse(message.CodeConflict,
			"the account is already exported to relay %s; if that relay has not imported it and never will, use redirect", owner.Home().Destination)
	}
	retired := editHome(owner)
	retired.MoveCounter, retired.Destination = retired.MoveCounter+skippedCount, move.Destination
	m.accounts.markChanged(now, owner)
	m.accounts.setPhase(now, owner, retired, record.PhaseExported)
	owner.NotifyWatchers()
	return owner, nil
}

// skipLostMoveCounters returns how many move counters the first export after a data loss skips, so that it repeats none
// of the lost records.
func (m *Mover) skipLostMoveCounters(now clock.Instant, owner *core.Account) (skippedCount uint32) {
	skipped, moveCounter := owner.MoveState(), owner.Home().MoveCounter
	if stamp := skipped.Loss.Stamp; stamp.IsZero() || stamp.Incarnation.GetMoveCounter() != moveCounter {
		return 0
	}
	skipped.Loss.ResumedAt = protocol.NewIncarnation(moveCounter+lostMoveCount, 0)
	m.accounts.setMoveState(now, owner, skipped)
	return lostMoveCount
}

// drawUnconfirmedMoveCount returns how many counters after moveCounter to skip: those that the earlier destination of a
// forced redirect can reach by its own moves and a data loss. The count is random in case that home forces a redirect
// too, and never exhausts the counter.
func (m *Mover) drawUnconfirmedMoveCount(owner *core.Account, moveCounter uint32) uint32 {
	if !owner.MoveState().Loss.HasForcedRedirect {
		return 0
	}
	remainingCount := protocol.MaxMoveCounter - min(moveCounter, protocol.MaxMoveCounter)
	return min(2*lostMoveCount+m.Random.Uint32N(2*lostMoveCount), remainingCount/lostMoveCount)
}

// FinishCancellation is CancelExport after a move with IsCancellation. It skips counters only now, so that
// until then a later export from the earlier destination can be imported instead.
func (m *Mover) FinishCancellation(now clock.Instant, id identity.AccountID, done func(error)) {
	var skippedCount uint32
	if owner := m.FindAccount(id); owner != nil && owner.Home().Phase == record.PhaseExported {
		skippedCount = m.drawUnconfirmedMoveCount(owner, owner.Home().MoveCounter)
	}
	m.cancelExport(now, id, skippedCount, done)
}

// ReadExport implements message.Mover.
func (m *Mover) ReadExport(now clock.Instant, id identity.AccountID, offset uint64) (encoded []byte, next uint64, err error) {
	owner := m.FindAccount(id)
	if owner == nil || owner.Home().Phase != record.PhaseExported || getMoveState(owner).progress == nil {
		return nil, 0, message.Refuse(message.CodeConflict, "no export of account %s has begun", id)
	}
	if offset >= sectionEnd {
		return nil, offset, nil
	}
	piece := record.Piece{Account: id, MoveCounter: owner.Home().MoveCounter + 1, Offset: offset, Next: offset, WrittenAt: m.Wall(now).UnixMicro()}
	for range exportItemLimit {
		if piece.Next >= sectionEnd || len(piece.Records) > message.MaxExportPieceSize-2*record.MaxSize {
			break
		}
		if position, isStored := m.findExportRecord(owner, piece.Next); isStored && piece.Next != offset && m.Log.FindLoad(position) != nil {
			break
		}
		if piece.Next, err = m.exportItem(now, owner, &piece); err != nil {
			return nil, 0, message.RefuseTemporarily(message.CodeUnavailable, "%v", err)
		}
	}
	return piece.Encode(), piece.Next, nil
}

// FindExportLoad returns a function that waits for the disk, on any goroutine, so that ReadExport at offset need not.
func (m *Mover) FindExportLoad(id identity.AccountID, offset uint64) (load func()) {
	owner := m.FindAccount(id)
	return core.FindLoads(m.Log, func(yield func(store.Position) bool) {
		for next := offset; owner != nil && getMoveState(owner).progress != nil; next++ {
			if position, isStored := m.findExportRecord(owner, next); !isStored || !yield(position) {
				return
			}
		}
	})
}

// findExportRecord returns the position of the item at offset, if exportItem reads it from the log.
func (m *Mover) findExportRecord(owner *core.Account, offset uint64) (position store.Position, isStored bool) {
	index := offset % (1 << sectionShift)
	progress := getMoveState(owner).progress
	switch messages, entries := progress.messages, owner.Entries(); {
	case offset-index == sectionPairs && index < uint64(len(progress.pairPages)):
		return m.State.Archive().LocatePage(record.TablePairs, progress.pairPages[index])
	case offset-index == sectionHistory && index < uint64(len(progress.historyPages)):
		return m.State.Archive().LocatePage(record.TableHistory, progress.historyPages[index])
	case offset-index == sectionMessages && index < uint64(len(messages)):
		return messages[index].Position(), true
	case offset-index == sectionEvents && index < uint64(len(entries)):
		return entries[index].Position, true
	case offset-index == sectionEvents && index-uint64(len(entries)) < uint64(len(progress.transcriptEnds)):
		if items := findExportedItem(owner, progress.transcriptEnds[index-uint64(len(entries))]); len(items) > 0 {
			return items[0].Position, true
		}
	}
	return 0, false
}

// exportItem adds the item at piece.Next to piece, and returns the offset of the following item.
func (m *Mover) exportItem(now clock.Instant, owner *core.Account, piece *record.Piece) (next uint64, err error) {
	emit := func(exported *record.Record) {
		m.Buffers.Write = exported.Append(m.Buffers.Write[:0])
		piece.AddRecord(m.Buffers.Write)
	}
	index := piece.Next % (1 << sectionShift)
	progress, entries := getMoveState(owner).progress, owner.Entries()
	pairPageCount, historyPageCount := uint64(len(progress.pairPages)), uint64(len(progress.historyPages))
	switch section := piece.Next - index; {
	case section == sectionSettings && index < uint64(len(progress.records)):
		piece.AddRecord(progress.records[index])
	case section == sectionPairs && index < pairPageCount:
		err = m.State.PairArchive().EmitArchivedPairs(now, &owner.Account, progress.pairPages[index], m.TryReadPage, &m.Buffers.Emitted, emit)
	case section == sectionPairs && index-pairPageCount < uint64(len(progress.pairs)):
		if pair := m.State.Pairs().At(progress.pairs[index-pairPageCount]); pair.Slot != 0 && pair.Recipient == owner.Index() {
			m.State.EmitPair(pair, &m.Buffers.Emitted, emit)
		}
	case section == sectionHistory && index < historyPageCount:
		var archived []history.AgedEntry
		archived, err = m.State.History().ListArchived(now, &owner.Account, progress.historyPages[index], m.TryReadPage)
		m.State.History().EmitEntries(archived, &m.Buffers.Emitted, emit)
	case section == sectionHistory && (index-historyPageCount)*history.ChunkSize < uint64(len(progress.history)):
		remaining := progress.history[(index-historyPageCount)*history.ChunkSize:]
		m.State.History().EmitEntries(remaining[:min(len(remaining), history.ChunkSize)], &m.Buffers.Emitted, emit)
	case section == sectionMessages && index < uint64(len(progress.messages)):
		err = m.sender.EmitMessage(now, progress.messages[index], emit)
	case section == sectionEvents && index < uint64(len(entries)):
		err = m.events.EmitEvent(&entries[index], emit)
	case section == sectionEvents && index-uint64(len(entries)) < uint64(len(progress.transcriptEnds)):
		err = m.exportTranscriptItem(owner, progress.transcriptEnds[:index-uint64(len(entries))+1], emit)
	case section == sectionGaps && index == 0:
		emit(&record.Record{Kind: record.KindGaps, Account: owner.ID(), Gaps: m.State.GetGapsAfterLoss(&owner.Account, m.Log.DataLossGeneration())})
	default:
		return section + 1<<sectionShift, nil
	}
	return piece.Next + 1, err
}

// mayHaveLaterHome reports whether a home with a higher move counter makes this log's data of the account redundant.
// That includes an import whose end a data loss may have taken: the later home has the export's data either way.
func mayHaveLaterHome(a *core.Account) bool {
	return a.Home().Phase >= record.PhaseExported || isInterruptedImport(a)
}

// isInterruptedImport reports whether a start has kept an unfinished import; see mayHaveLostImportEnd.
func isInterruptedImport(a *core.Account) bool {
	return a != nil && a.Home().Phase == record.PhaseImporting && len(a.Keys()) > 0 && getMoveState(a).progress == nil
}

// DiscardExport implements message.Mover.
func (m *Mover) DiscardExport(now clock.Instant, id identity.AccountID, done func(error)) {
	if owner := m.FindAccount(id); m.IsPromoted() && (owner == nil || !mayHaveLaterHome(owner)) {
		done(message.Refuse(message.CodeConflict, "account %s has not been exported from this relay", id))
		return
	}
	if err := m.handOverIfSuperseded(now, id); err != nil {
		done(err)
		return
	}
	m.accounts.removeAccount(now, id, done)
}

func (m *Mover) handOverIfSuperseded(now clock.Instant, id identity.AccountID) error {
	if !m.accounts.IsSuperseded(id) {
		return nil
	}
	return m.accounts.handOverRecords(now, m.FindAccount(id), handOverAll)
}

// DeleteAccount implements message.Mover. It also deletes the account's pending transfers.
func (m *Mover) DeleteAccount(now clock.Instant, id identity.AccountID, done func(error)) {
	if owner := m.FindAccount(id); m.IsPromoted() && owner != nil && owner.CountPendingTransfers() > 0 {
		m.accounts.transfers.releaseTransfers(now, owner, owner.NextTransferIndex())
	}
	m.accounts.removeAccount(now, id, done)
}
