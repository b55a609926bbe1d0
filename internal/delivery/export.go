package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// The offset of an export piece is a section in the top byte and an index below it.
const (
	sectionSettings uint64 = iota << sectionShift
	sectionPairs
	sectionHistory
	sectionMessages
	sectionEvents
	sectionHorizon // last, so that it covers the pairs that are dropped during the export
	sectionEnd

	sectionShift = 56
	// exportItemLimit bounds the work for one piece, most of whose items may be other accounts'.
	exportItemLimit = 4096
)

// moveProgress is the volatile state of an export or import.
type moveProgress struct {
	// records holds the encoded settings and the pairs that need more than one record.
	records    [][]byte
	messages   []*outgoing
	nextOffset uint64 // of the piece that an import expects
}

// BeginExport implements message.Mover.
func (e *Engine) BeginExport(now clock.Instant, id identity.AccountID, move message.Move, done func(message.Export, error)) {
	owner, err := e.retireAccount(now, id, move)
	if err != nil {
		done(message.Export{}, err)
		return
	}
	progress := &moveProgress{messages: e.outbox.listMessages(func(retained *outgoing) bool { return retained.sender == owner })}
	for _, retained := range progress.messages {
		e.suspendMessage(retained)
	}
	encode := func(exported *record.Record) { progress.records = append(progress.records, exported.Append(nil)) }
	emitSettings(owner, listExportedTokens(owner), encode)
	for slot := dedup.Slot(1); slot < e.inbox.pairs.SlotLimit(); slot++ {
		if pair := e.inbox.pairs.At(slot); pair.Recipient == owner.index && len(pair.Accepted) > record.MaxAccepted {
			e.emitPair(pair, encode)
		}
	}
	owner.state.move = progress
	export := message.Export{MoveCounter: owner.home.MoveCounter + 1}
	e.awaitCommit(now, completion{done: func(err error) { done(export, err) }})
}

// retireAccount binds the account's next move counter to one destination, so that no two relays
// can become its home with the same counter.
func (e *Engine) retireAccount(now clock.Instant, id identity.AccountID, move message.Move) (*account, error) {
	owner := e.accounts.byID[id]
	switch {
	case owner == nil || owner.home.Phase != record.PhaseExported:
		if _, err := e.findServedAccount(id); err != nil {
			return nil, err
		}
	case owner.home.Destination == move.Destination:
		return owner, nil
	case move.Redirect:
		owner.home.MoveCounter++
	default:
		return nil, message.Refuse(message.CodeConflict,
			"the account is already exported to relay %s; if that relay has not imported it and never will, use redirect", owner.home.Destination)
	}
	owner.home.Destination = move.Destination
	e.setPhase(now, owner, record.PhaseExported)
	owner.notifyWatchers()
	return owner, nil
}

func (e *Engine) setPhase(now clock.Instant, owner *account, phase record.Phase) {
	owner.home.Phase = phase
	e.appendSetting(now, owner, newHomeRecord(owner), true)
	owner.state.move = nil
}

// listExportedTokens returns the valid tokens in a form that needs no keys directory.
func listExportedTokens(owner *account) (tokens []record.Token) {
	for token := range owner.getValidTokens {
		token.Status = record.TokenAdded
		tokens = append(tokens, token)
	}
	return tokens
}

// ReadExport implements message.Mover.
func (e *Engine) ReadExport(id identity.AccountID, offset uint64) (encoded []byte, next uint64, err error) {
	owner := e.accounts.byID[id]
	if owner == nil || owner.home.Phase != record.PhaseExported || owner.state.move == nil {
		return nil, 0, message.Refuse(message.CodeConflict, "no export of account %s has begun", id)
	}
	if offset >= sectionEnd {
		return nil, offset, nil
	}
	piece := record.Piece{Account: id, MoveCounter: owner.home.MoveCounter + 1, Offset: offset, Next: offset}
	for range exportItemLimit {
		if piece.Next >= sectionEnd || len(piece.Records) > message.MaxExportPieceSize-2*record.MaxSize {
			break
		}
		if piece.Next, err = e.exportItem(owner, &piece); err != nil {
			return nil, 0, refuseTemporarily(message.CodeUnavailable, "%v", err)
		}
	}
	return piece.Encode(), piece.Next, nil
}

// exportItem adds the item at piece.Next to piece, and returns the offset of the following item.
func (e *Engine) exportItem(owner *account, piece *record.Piece) (next uint64, err error) {
	emit := func(exported *record.Record) {
		e.buffers.write = exported.Append(e.buffers.write[:0])
		piece.AddRecord(e.buffers.write)
	}
	index := piece.Next % (1 << sectionShift)
	progress, entries := owner.state.move, owner.state.mailbox.Entries()
	firstChunk, endChunk := e.outbox.history.GetChunkRange()
	switch section := piece.Next - index; {
	case section == sectionSettings && index < uint64(len(progress.records)):
		piece.AddRecord(progress.records[index])
	case section == sectionPairs && index+1 < uint64(e.inbox.pairs.SlotLimit()):
		pair := e.inbox.pairs.At(dedup.Slot(index + 1))
		if pair.Slot != 0 && pair.Recipient == owner.index && len(pair.Accepted) <= record.MaxAccepted {
			e.emitPair(pair, emit)
		}
	case section == sectionHistory && index < firstChunk:
		return section + firstChunk, nil
	case section == sectionHistory && index < endChunk:
		e.emitHistory(e.outbox.history.GetChunk(index), owner, emit)
	case section == sectionMessages && index < uint64(len(progress.messages)):
		err = e.emitMessage(progress.messages[index], emit)
	case section == sectionEvents && index < uint64(len(entries)):
		err = e.emitEvent(&entries[index], emit)
	case section == sectionHorizon && index == 0:
		emit(&record.Record{Kind: record.KindHorizon, Horizon: e.inbox.pairs.Horizon})
	default:
		return section + 1<<sectionShift, nil
	}
	return piece.Next + 1, err
}

// DiscardExport implements message.Mover.
func (e *Engine) DiscardExport(now clock.Instant, id identity.AccountID, done func(error)) {
	switch owner := e.accounts.byID[id]; {
	case !e.isRecovered():
		done(errRecovering)
	case owner == nil || owner.home.Phase < record.PhaseExported:
		done(message.Refuse(message.CodeConflict, "account %s has not been exported from this relay", id))
	default:
		e.setPhase(now, owner, record.PhaseDiscarded) // first, so that no crash leaves an empty account exportable
		e.deleteAccountData(now, owner)
		e.awaitCommit(now, completion{done: done})
	}
}

// deleteAccountData durably purges an account that is not active.
func (e *Engine) deleteAccountData(now clock.Instant, owner *account) {
	for _, entry := range owner.state.mailbox.Entries() {
		e.chargeEntry(owner, entry, -1)
	}
	e.appendSetting(now, owner, &record.Record{Kind: record.KindPurge}, true)
	e.purgeAccount(owner)
}

// purgeAccount deletes an account's data, except its pairs and history, which stay true and expire.
func (e *Engine) purgeAccount(owner *account) {
	for _, retained := range e.outbox.listMessages(func(retained *outgoing) bool { return retained.sender == owner }) {
		e.forgetMessage(retained)
	}
	state := owner.getState()
	state.mailbox, state.tokens, state.checkedToken, state.blocked = mailbox.Mailbox{}, nil, message.TokenHash{}, nil
}
