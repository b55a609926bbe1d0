package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// BeginImport implements message.Mover.
func (e *Engine) BeginImport(now clock.Instant, id identity.AccountID, moveCounter uint32) error {
	switch {
	case !e.isRecovered():
		return errRecovering
	case moveCounter == 0 || moveCounter >= protocol.MaxMoveCounter:
		return message.Refuse(message.CodeInvalid, "move counter is %d, expected 1 to %d", moveCounter, protocol.MaxMoveCounter-1)
	}
	owner := e.accounts.getOrCreate(id)
	switch home := owner.home; {
	case moveCounter < home.MoveCounter || moveCounter == home.MoveCounter && home.Phase != record.PhaseImporting:
		return message.Refuse(message.CodeConflict, "account %s has already reached move counter %d on this relay, and the export has %d", id, home.MoveCounter, moveCounter)
	case home.Phase == record.PhaseActive && owner.state != nil && (len(owner.state.mailbox.Entries()) > 0 || owner.state.sending.pending.Len() > 0):
		return message.Refuse(message.CodeForbidden, "account %s has events or pending messages on this relay, which an import would delete", id)
	}
	// An interrupted import must stay repeatable, so it is purged without a change of phase.
	if owner.home.Phase != record.PhaseImporting {
		e.setPhase(now, owner, record.PhaseDiscarded)
	}
	e.deleteAccountData(now, owner)
	owner.home.MoveCounter = moveCounter
	e.setPhase(now, owner, record.PhaseImporting)
	// The export lists every valid token. One that it omits was revoked at another home.
	for _, hash := range owner.initialTokens {
		e.saveToken(now, owner, record.Token{Hash: hash, Status: record.TokenRevoked}, func(error) {})
	}
	owner.state.move = &moveProgress{}
	owner.notifyWatchers()
	return nil
}

func (e *Engine) findImport(id identity.AccountID) (*account, error) {
	owner := e.accounts.byID[id]
	if owner == nil || owner.home.Phase != record.PhaseImporting || owner.state.move == nil {
		return nil, message.Refuse(message.CodeInvalid, "no import of account %s has begun", id)
	}
	return owner, nil
}

// ImportPiece implements message.Mover.
func (e *Engine) ImportPiece(now clock.Instant, id identity.AccountID, encoded []byte, done func(error)) {
	owner, err := e.findImport(id)
	if err != nil {
		done(err)
		return
	}
	piece, records, err := record.DecodePiece(encoded)
	switch {
	case err != nil:
		done(message.Refuse(message.CodeInvalid, "export piece is damaged: %v", err))
	case piece.Account != id || piece.MoveCounter != owner.home.MoveCounter || piece.Offset != owner.state.move.nextOffset:
		done(message.Refuse(message.CodeInvalid, "export piece has account %s, move counter %d and offset %#x, expected %s, %d and %#x",
			piece.Account, piece.MoveCounter, piece.Offset, id, owner.home.MoveCounter, owner.state.move.nextOffset))
	case !e.log.HasRoom():
		done(errStorageFull)
	default:
		for index := range records {
			e.importRecord(now, owner, &records[index], index == len(records)-1)
		}
		owner.state.move.nextOffset = piece.Next
		e.awaitCommit(now, completion{done: done})
	}
}

func (e *Engine) importRecord(now clock.Instant, owner *account, imported *record.Record, urgent bool) {
	imported.Home, imported.NotifiedGeneration = owner.home, 0
	position := e.appendRecord(now, imported, urgent)
	eventCount := len(owner.state.mailbox.Entries())
	e.applyRecord(now, imported, position, len(e.buffers.write))
	for _, entry := range owner.state.mailbox.Entries()[eventCount:] {
		e.chargeEntry(owner, entry, 1)
	}
}

// FinishImport implements message.Mover. The account is served once AddAccount has supplied its key.
func (e *Engine) FinishImport(now clock.Instant, id identity.AccountID, done func(error)) {
	owner, err := e.findImport(id)
	if err == nil && owner.state.move.nextOffset != sectionEnd {
		err = message.Refuse(message.CodeInvalid, "the export of account %s is truncated at offset %#x", id, owner.state.move.nextOffset)
	}
	if err != nil {
		done(err)
		return
	}
	e.setPhase(now, owner, record.PhaseActive)
	e.revealStoredEvents(owner)
	e.outbox.uncommittedSendsUntil = now.Add(e.limits.Retention.Duration)
	e.resumeMessages(now, func(stored *outgoing) bool { return stored.sender == owner })
	e.awaitCommit(now, completion{done: done})
}
