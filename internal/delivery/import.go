package delivery

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// BeginImport implements message.Mover.
func (m *mover) BeginImport(now clock.Instant, id identity.AccountID, export message.Export) error {
	switch {
	case !m.isRecovered():
		return errRecovering
	case export.MoveCounter == 0 || export.MoveCounter >= protocol.MaxMoveCounter:
		return message.Refuse(message.CodeInvalid, "move counter is %d, expected 1 to %d", export.MoveCounter, protocol.MaxMoveCounter-1)
	}
	owner := m.accounts.getOrCreate(id)
	if err := owner.checkImport(export); err != nil {
		return err
	}
	if err := m.strandIfSuperseded(now, id); err != nil {
		return err
	}
	m.hosting.markChanged(now, owner)
	m.hosting.clearHistory(now, owner)   // the export has the account's own
	m.hosting.discardAccount(now, owner) // the export lists every valid token
	if export.Lineage != owner.home.Lineage {
		owner.beginLineage(export.Lineage, export.MoveCounter)
	}
	owner.home.MoveCounter = export.MoveCounter
	m.hosting.setPhase(now, owner, record.PhaseImporting)
	owner.state.move = &moveProgress{}
	return nil
}

// BeginLocalImport is BeginImport for an export of another shard, whose restriction replaces that of an earlier stay.
func (m *mover) BeginLocalImport(now clock.Instant, id identity.AccountID, export message.Export) error {
	if err := m.BeginImport(now, id, export); err != nil {
		return err
	}
	owner := m.accounts.byID.Get(id)
	owner.state.move.isLocal = true
	if owner.state.getOperatorPolicy() != (record.Policy{}) {
		m.events.appendPolicy(now, owner, record.Policy{})
	}
	return nil
}

func (a *account) checkImport(export message.Export) error {
	home, isSameLineage := a.home, export.Lineage == a.home.Lineage
	switch {
	case isSameLineage && export.MoveCounter == home.MoveCounter && a.lacksKeys():
		return message.ErrKeysMissing
	case a.hasLeft(export.Lineage, export.MoveCounter),
		isSameLineage && (export.MoveCounter < home.MoveCounter || export.MoveCounter == home.MoveCounter && home.Phase != record.PhaseImporting):
		return message.Refuse(message.CodeConflict, "account %s has already reached the export's move counter, %d, on this relay", a.id, export.MoveCounter)
	case home.Phase == record.PhaseActive && a.state != nil && (len(a.state.mailbox.Entries()) > 0 || a.state.usage[quota.ClassRetained] > int64(len(a.state.blocked))*settingSize):
		return message.Refuse(message.CodeForbidden, "account %s has events or pending messages on this relay, which an import would delete; delete the account first", a.id)
	}
	return nil
}

func (m *mover) findImport(id identity.AccountID) (*account, error) {
	owner := m.accounts.byID.Get(id)
	if owner == nil || owner.home.Phase != record.PhaseImporting || owner.state.move == nil {
		return nil, message.Refuse(message.CodeInvalid, "no import of account %s has begun", id)
	}
	return owner, nil
}

// ImportPiece implements message.Mover.
func (m *mover) ImportPiece(now clock.Instant, id identity.AccountID, encoded []byte, done func(error)) {
	owner, err := m.findImport(id)
	if err != nil {
		done(err)
		return
	}
	storage := m.hosting.settings.storage
	piece, records, err := record.DecodePiece(encoded)
	switch {
	case err != nil:
		done(message.Refuse(message.CodeInvalid, "export piece is damaged: %v", err))
	case piece.Account != id || piece.MoveCounter != owner.home.MoveCounter || piece.Offset != owner.state.move.nextOffset:
		done(message.Refuse(message.CodeInvalid, "export piece has account %s, move counter %d and offset %#x, expected %s, %d and %#x",
			piece.Account, piece.MoveCounter, piece.Offset, id, owner.home.MoveCounter, owner.state.move.nextOffset))
	case !m.log.HasRoom():
		storage.ReclaimImportRoom(now)
		done(errStorageFull)
	case !storage.fitsImport(owner, len(encoded)):
		storage.ReclaimImportRoom(now)
		done(errImportTooLarge)
	default:
		for index := range records {
			owner.state.move.exportedAt.RaiseTo(protocol.Timestamp{Epoch: findLatestEpoch(&records[index]), UnixMicro: piece.WrittenAt})
			m.adaptRecord(owner, &records[index])
			m.importRecord(now, owner, &records[index], index == len(records)-1)
		}
		owner.state.move.nextOffset = piece.Next
		m.events.awaitCommit(now, completion{done: done})
	}
}

func (a *account) holdsPartialImport() bool {
	return a.home.Phase == record.PhaseImporting && a.getState().usage.Sum() > 0
}

// AbortImport deletes the data of an unfinished import. The export stays importable.
func (m *mover) AbortImport(now clock.Instant, id identity.AccountID) {
	if owner := m.accounts.byID.Get(id); owner != nil && owner.home.Phase == record.PhaseImporting {
		m.hosting.discardAccount(now, owner)
	}
}

// adaptRecord makes a record of the old home a record of this one.
func (m *mover) adaptRecord(owner *account, imported *record.Record) {
	switch event := &imported.Event; {
	case imported.Kind == record.KindHome:
		freed := imported.Freed
		*imported = *newHomeRecord(owner)
		imported.Freed = freed
	case imported.Kind == record.KindMoveState:
		loss := imported.MoveState.Loss
		owner.state.move.exportEpoch = imported.MoveState.ExportEpoch
		imported.MoveState = owner.state.moveState
		imported.MoveState.Loss = loss
	case imported.Kind == record.KindToken:
		imported.Token.VoidGeneration = owner.voidGeneration
	case imported.Kind == record.KindPolicy:
		imported.Policy.Restriction = cmp.Or(owner.state.getPolicy().Restriction, imported.Policy.Restriction)
	case imported.Kind == record.KindGaps:
		imported.Account, imported.NotifiedGeneration, imported.VoidGeneration = owner.id, 0, 0
	case imported.Kind == record.KindEvent && !owner.state.move.isLocal:
		event.BootExpiry = clock.BootTime{} // containers and cloned machines share a boot ID, but not its clock
	}
}

func (m *mover) importRecord(now clock.Instant, owner *account, imported *record.Record, urgent bool) {
	position := m.events.appendRecord(now, imported, urgent)
	eventCount := len(owner.state.mailbox.Entries())
	m.replayer.applyRecord(now, imported, position, len(m.buffers.write))
	for _, entry := range owner.state.mailbox.Entries()[eventCount:] {
		m.events.chargeEntry(owner, entry, 1)
	}
}

// FinishImport implements message.Mover. The account is served once AddAccount has supplied its key.
func (m *mover) FinishImport(now clock.Instant, id identity.AccountID, done func(error)) {
	owner, err := m.findImport(id)
	if err == nil && owner.state.move.nextOffset != sectionEnd {
		err = message.Refuse(message.CodeInvalid, "the export of account %s is truncated at offset %#x", id, owner.state.move.nextOffset)
	}
	if err != nil {
		done(err)
		return
	}
	if m.mayHaveLostImportedKeys(now, owner.state.move.exportedAt) {
		m.outbox.recordLostKeys(now, owner)
	}
	if m.MayHaveLostImport(owner.state.move.exportEpoch) {
		m.hosting.settings.voidAccountTokens(now, owner)
	}
	m.activateAccount(now, owner, done)
}

func (m *mover) activateAccount(now clock.Instant, owner *account, done func(error)) {
	m.hosting.setPhase(now, owner, record.PhaseActive)
	m.accounts.rescanForVoidTokens(owner)
	m.events.revealStoredEvents(owner)
	m.events.wakeUps.noteStoredEvents(now, owner)
	m.outbox.uncommittedSendsUntil = now.Add(m.limits.Retention.Duration)
	messages := m.outbox.listOwnMessages(owner)
	m.outbox.restoreSendBudgets(now, []*account{owner}, messages)
	m.replayer.resumeMessages(now, messages)
	m.events.awaitCommit(now, completion{done: done})
}

// HoldsExport reports whether export is the account's latest from this log, is for destination, and is not discarded.
func (m *mover) HoldsExport(id identity.AccountID, export message.Export, destination identity.RelayTag) bool {
	owner := m.accounts.byID.Get(id)
	return m.isRecovered() && owner != nil && len(owner.keys) > 0 && owner.home.Phase == record.PhaseExported &&
		owner.home.Destination == destination && export == message.Export{Lineage: owner.home.Lineage, MoveCounter: owner.home.MoveCounter + 1}
}

// CancelExport activates an exported account with its data and settings, under the export's move counter.
// The export's destination must be this relay.
func (m *mover) CancelExport(now clock.Instant, id identity.AccountID, done func(error)) {
	owner := m.accounts.byID.Get(id)
	if owner == nil || owner.home.Phase != record.PhaseExported {
		done(message.Refuse(message.CodeConflict, "account %s has not been exported from this relay", id))
		return
	}
	m.hosting.markChanged(now, owner)
	owner.home.MoveCounter++
	m.resumeAccount(now, owner, done)
}

// AbandonExport serves an exported account again. The caller knows that the destination has not imported it. The move
// counter stays, because a restore may undo this and finish the move, whose stamps must follow any that are issued meanwhile.
func (m *mover) AbandonExport(now clock.Instant, id identity.AccountID) {
	if owner := m.accounts.byID.Get(id); owner != nil && owner.home.Phase == record.PhaseExported {
		if progress := owner.state.move; progress == nil || m.MayHaveLostImport(progress.exportEpoch) {
			m.hosting.settings.voidAccountTokens(now, owner)
		}
		m.resumeAccount(now, owner, func(error) {})
	}
}

// resumeAccount activates an account with the data that this log holds of it.
func (m *mover) resumeAccount(now clock.Instant, owner *account, done func(error)) {
	for _, resumed := range m.outbox.listOwnMessages(owner) {
		resumed.mayHaveArrived = true // another copy of the account may have transmitted it
	}
	m.hosting.suspendMessages(owner)    // a late tail may have added some while it had no keys
	for range m.outbox.failures.Len() { // activateAccount queues the account's failures again
		if failed := m.outbox.failures.PopFront(); failed.sender != owner {
			m.outbox.failures.PushBack(failed)
		}
	}
	m.activateAccount(now, owner, done)
}
