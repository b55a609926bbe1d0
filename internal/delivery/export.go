package delivery

import (
	"math"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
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

// mover implements message.Mover. The state of a move is in its account.
type mover struct {
	*environment
	accounts  *accountTable
	events    *eventLog
	inbox     *inbox
	outbox    *outbox
	snapshots *snapshotter
	sessions  *sessions
	hosting   *hosting
	replayer  *replayer

	trackExport func(clock.Instant, *account) // see transitNotifier
	transmitter *transmitter
}

// moveProgress is the volatile state of an export or import.
type moveProgress struct {
	// records holds the encoded settings and the pairs that need more than one record.
	records       [][]byte
	pairs         []dedup.Slot
	historyChunks []uint64
	messages      []*outgoing
	isLocal       bool               // the import is from another shard of this relay
	exportEpoch   uint64             // see MayHaveLostImport
	nextOffset    uint64             // of the piece that an import expects
	exportedAt    protocol.Timestamp // the latest epoch in an import's records, and the calendar time of their piece
}

// BeginExport implements message.Mover.
func (m *mover) BeginExport(now clock.Instant, id identity.AccountID, move message.Move, done func(message.Export, error)) {
	wasServed := m.accounts.byID.Get(id).isServed()
	owner, err := m.retireAccount(now, id, move)
	if err != nil {
		done(message.Export{}, err)
		return
	}
	m.transmitter.unbindUntransmitted(now, m.outbox.listOwnMessages(owner)) // also for a repetition after a crash
	progress := &moveProgress{historyChunks: m.outbox.history.ListChunks(owner.index), messages: m.hosting.suspendMessages(owner)}
	encode := func(exported *record.Record) { progress.records = append(progress.records, exported.Append(nil)) }
	encode(&record.Record{Kind: record.KindHome, Account: id, Freed: owner.state.mailbox.Freed})
	progress.exportEpoch = owner.state.moveState.ExportEpoch
	if move.IsLocal && wasServed { // its import follows in this process, and so after every loss of the other shard
		progress.exportEpoch = math.MaxUint64
	}
	encode(&record.Record{Kind: record.KindMoveState, Account: id, MoveState: record.MoveState{Loss: owner.state.moveState.Loss, ExportEpoch: progress.exportEpoch}})
	emitOwnerSettings(owner, !move.IsLocal, encode)
	emitClientSettings(owner, listExportedTokens(owner), nil, encode)
	for _, slot := range m.inbox.pairs.ListSlots(owner.index) {
		if pair := m.inbox.pairs.At(slot); len(pair.Accepted) > record.MaxAccepted || len(pair.GetReleased().Fingerprints) > record.MaxFingerprints {
			m.snapshots.emitPair(pair, encode)
		} else {
			progress.pairs = append(progress.pairs, slot)
		}
	}
	owner.state.move = progress
	m.trackExport(now, owner)
	export := message.Export{Lineage: owner.home.Lineage, MoveCounter: owner.home.MoveCounter + 1}
	m.events.awaitCommit(now, completion{done: func(err error) { done(export, err) }})
}

// retireAccount binds the account's next move counter to one destination, so that no two relays
// can become its home with the same counter.
func (m *mover) retireAccount(now clock.Instant, id identity.AccountID, move message.Move) (*account, error) {
	owner := m.accounts.byID.Get(id)
	switch {
	case m.hosting.IsSuperseded(id):
		return nil, message.Refuse(message.CodeConflict, "this relay has only an outdated copy of account %s; discard it, or rotate its key to serve it here", id)
	case owner.isInterruptedImport():
		return nil, message.Refuse(message.CodeConflict, "this relay has only an unfinished import of account %s; repeat the import, or discard it once another home answers", id)
	case owner == nil || owner.home.Phase != record.PhaseExported:
		if _, err := m.sessions.findServedAccount(id); err != nil {
			return nil, err
		}
		m.hosting.submitter.flushSubmissions(now, owner)
		m.hosting.setConfirmedMoveCounter(now, owner, 0)
		m.skipLostMoveCounters(now, owner)
		m.recordExportEpoch(now, owner)
	case owner.home.Destination == move.Destination:
		return owner, nil
	case move.Redirect:
		redirected := owner.state.moveState
		redirected.Loss.HasForcedRedirect = redirected.Loss.HasForcedRedirect || move.IsForced
		m.hosting.setMoveState(now, owner, redirected)
		if move.IsForced {
			m.recordUnknownHome(now, owner)
		}
		owner.home.MoveCounter++
		if !move.IsCancellation {
			m.skipUnconfirmedMoveCounters(owner)
		}
	default:
		return nil, message.Refuse(message.CodeConflict,
			"the account is already exported to relay %s; if that relay has not imported it and never will, use redirect", owner.home.Destination)
	}
	owner.home.Destination = move.Destination
	m.hosting.markChanged(now, owner)
	m.hosting.setPhase(now, owner, record.PhaseExported)
	owner.notifyWatchers()
	return owner, nil
}

// skipLostMoveCounters keeps the first export after a data loss from repeating a move counter of the lost records.
func (m *mover) skipLostMoveCounters(now clock.Instant, owner *account) {
	skipped := owner.getState().moveState
	if stamp := skipped.Loss.Stamp; !stamp.IsZero() && stamp.Incarnation.GetMoveCounter() == owner.home.MoveCounter {
		owner.home.MoveCounter += lostMoveCount
		skipped.Loss.ResumedAt = protocol.NewIncarnation(owner.home.MoveCounter, 0)
		m.hosting.setMoveState(now, owner, skipped)
	}
}

// skipUnconfirmedMoveCounters passes the counters that the earlier destination of a forced redirect can reach by its own
// moves and a data loss. The count is random in case that home forces a redirect too, and never exhausts the counter.
func (m *mover) skipUnconfirmedMoveCounters(owner *account) {
	if !owner.getState().moveState.Loss.HasForcedRedirect {
		return
	}
	remainingCount := protocol.MaxMoveCounter - min(owner.home.MoveCounter, protocol.MaxMoveCounter)
	owner.home.MoveCounter += min(2*lostMoveCount+m.random.Uint32N(2*lostMoveCount), remainingCount/lostMoveCount)
}

// FinishCancellation is CancelExport after a move with IsCancellation. It skips counters only now, so that
// until then a later export from the earlier destination can be imported instead.
func (m *mover) FinishCancellation(now clock.Instant, id identity.AccountID, done func(error)) {
	if owner := m.accounts.byID.Get(id); owner != nil && owner.home.Phase == record.PhaseExported {
		m.skipUnconfirmedMoveCounters(owner)
	}
	m.CancelExport(now, id, done)
}

func (h *hosting) setPhase(now clock.Instant, owner *account, phase record.Phase) {
	owner.home.Phase = phase
	owner.hasLoggedCredentials = true
	h.events.appendSetting(now, owner, newHomeRecord(owner), true)
	owner.state.move = nil
	if phase != record.PhaseExported {
		owner.state.transit = nil
	}
}

// suspendMessages stops the attempts of all of sender's messages, and returns them.
func (h *hosting) suspendMessages(sender *account) []*outgoing {
	messages := h.outbox.listOwnMessages(sender)
	for _, retained := range messages {
		h.outbox.suspendMessage(retained)
	}
	return messages
}

// listExportedTokens returns the tokens in a form that depends on no keys directory and no log. It includes the
// ended ones, because a client can repeat the request that added one, which the new home must refuse too.
func listExportedTokens(owner *account) (tokens []record.Token) {
	for token := range owner.getHeldTokens {
		exported := record.Token{Hash: token.Hash, Status: record.TokenAdded, Acknowledged: token.Acknowledged}
		if owner.isVoid(token) {
			exported.Status = record.TokenVoid
		}
		tokens = append(tokens, exported)
	}
	for _, token := range owner.state.tokens {
		if token.HasEnded() {
			tokens = append(tokens, record.Token{Hash: token.Hash, Status: record.TokenRevoked})
		}
	}
	return tokens
}

// ReadExport implements message.Mover.
func (m *mover) ReadExport(now clock.Instant, id identity.AccountID, offset uint64) (encoded []byte, next uint64, err error) {
	owner := m.accounts.byID.Get(id)
	if owner == nil || owner.home.Phase != record.PhaseExported || owner.state.move == nil {
		return nil, 0, message.Refuse(message.CodeConflict, "no export of account %s has begun", id)
	}
	if offset >= sectionEnd {
		return nil, offset, nil
	}
	piece := record.Piece{Account: id, MoveCounter: owner.home.MoveCounter + 1, Offset: offset, Next: offset, WrittenAt: m.wall(now).UnixMicro()}
	for range exportItemLimit {
		if piece.Next >= sectionEnd || len(piece.Records) > message.MaxExportPieceSize-2*record.MaxSize {
			break
		}
		if position, isStored := m.findExportRecord(owner, piece.Next); isStored && piece.Next != offset && m.log.FindLoad(position) != nil {
			break
		}
		if piece.Next, err = m.exportItem(now, owner, &piece); err != nil {
			return nil, 0, message.RefuseTemporarily(message.CodeUnavailable, "%v", err)
		}
	}
	return piece.Encode(), piece.Next, nil
}

// FindExportLoad returns a function that waits for the disk, on any goroutine, so that ReadExport at offset need not.
func (m *mover) FindExportLoad(id identity.AccountID, offset uint64) (load func()) {
	owner := m.accounts.byID.Get(id)
	return findLoads(m.log, func(yield func(store.Position) bool) {
		for next := offset; owner != nil && owner.getState().move != nil; next++ {
			if position, isStored := m.findExportRecord(owner, next); !isStored || !yield(position) {
				return
			}
		}
	})
}

// findExportRecord returns the position of the item at offset, if exportItem reads it from the log.
func (m *mover) findExportRecord(owner *account, offset uint64) (position store.Position, isStored bool) {
	index := offset % (1 << sectionShift)
	switch chunks, messages, entries := owner.state.move.historyChunks, owner.state.move.messages, owner.state.mailbox.Entries(); {
	case offset-index == sectionHistory && index < uint64(len(chunks)):
		if chunk := m.outbox.history.FindChunk(chunks[index]); chunk != nil && chunk.IsEvicted() {
			return chunk.Position, true
		}
	case offset-index == sectionMessages && index < uint64(len(messages)):
		return messages[index].position, true
	case offset-index == sectionEvents && index < uint64(len(entries)):
		return entries[index].Position, true
	}
	return 0, false
}

// exportItem adds the item at piece.Next to piece, and returns the offset of the following item.
func (m *mover) exportItem(now clock.Instant, owner *account, piece *record.Piece) (next uint64, err error) {
	emit := func(exported *record.Record) {
		m.buffers.write = exported.Append(m.buffers.write[:0])
		piece.AddRecord(m.buffers.write)
	}
	index := piece.Next % (1 << sectionShift)
	progress, entries := owner.state.move, owner.state.mailbox.Entries()
	switch section := piece.Next - index; {
	case section == sectionSettings && index < uint64(len(progress.records)):
		piece.AddRecord(progress.records[index])
	case section == sectionPairs && index < uint64(len(progress.pairs)):
		if pair := m.inbox.pairs.At(progress.pairs[index]); pair.Slot != 0 && pair.Recipient == owner.index {
			m.snapshots.emitPair(pair, emit)
		}
	case section == sectionHistory && index < uint64(len(progress.historyChunks)):
		if chunk := m.outbox.history.FindChunk(progress.historyChunks[index]); chunk != nil {
			err = m.snapshots.emitHistory(now, chunk, owner, emit)
		}
	case section == sectionMessages && index < uint64(len(progress.messages)):
		err = m.snapshots.emitMessage(now, progress.messages[index], emit)
	case section == sectionEvents && index < uint64(len(entries)):
		err = m.snapshots.emitEvent(&entries[index], emit)
	case section == sectionGaps && index == 0:
		emit(&record.Record{Kind: record.KindGaps, Account: owner.id, Gaps: m.inbox.getGapsAfterLoss(owner, m.log.DataLossGeneration())})
	default:
		return section + 1<<sectionShift, nil
	}
	return piece.Next + 1, err
}

// mayHaveLaterHome reports whether a home with a higher move counter makes this log's data of the account redundant.
// That includes an import whose end a data loss may have taken: the later home has the export's data either way.
func (a *account) mayHaveLaterHome() bool {
	return a.home.Phase >= record.PhaseExported || a.isInterruptedImport()
}

// isInterruptedImport reports whether a start has kept an unfinished import; see mayHaveLostImportEnd.
func (a *account) isInterruptedImport() bool {
	return a != nil && a.home.Phase == record.PhaseImporting && len(a.keys) > 0 && a.getState().move == nil
}

// DiscardExport implements message.Mover.
func (m *mover) DiscardExport(now clock.Instant, id identity.AccountID, done func(error)) {
	if owner := m.accounts.byID.Get(id); m.isRecovered() && (owner == nil || !owner.mayHaveLaterHome()) {
		done(message.Refuse(message.CodeConflict, "account %s has not been exported from this relay", id))
		return
	}
	if err := m.strandIfSuperseded(now, id); err != nil {
		done(err)
		return
	}
	m.hosting.removeAccount(now, id, done)
}

func (m *mover) strandIfSuperseded(now clock.Instant, id identity.AccountID) error {
	if !m.hosting.IsSuperseded(id) {
		return nil
	}
	return m.hosting.strandRecords(now, m.accounts.byID.Get(id), handOverAll)
}
