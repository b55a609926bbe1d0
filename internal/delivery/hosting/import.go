package hosting

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// BeginImport implements message.Mover.
func (m *Mover) BeginImport(now clock.Instant, id identity.AccountID, export message.Export) error {
	switch {
	case !m.IsPromoted():
		return core.ErrRecovering
	case export.MoveCounter == 0 || export.MoveCounter >= protocol.MaxMoveCounter:
		return message.Refuse(message.CodeInvalid, "move counter is %d, expected 1 to %d", export.MoveCounter, protocol.MaxMoveCounter-1)
	}
	owner := m.InternAccount(id)
	if err := checkImport(owner, export); err != nil {
		return err
	}
	if err := m.handOverIfSuperseded(now, id); err != nil {
		return err
	}
	m.accounts.markChanged(now, owner)
	m.accounts.clearHistory(now, owner)                    // the export has the account's own
	m.accounts.discardAccount(now, owner, editHome(owner)) // the export lists every valid token
	m.accounts.withholdFormerCreation(now, owner, export.Lineage)
	m.keepDestination(now, owner)
	importing := editHome(owner)
	if export.Lineage != importing.Lineage {
		importing.beginLineage(export.Lineage, export.MoveCounter)
	}
	importing.MoveCounter = export.MoveCounter
	m.accounts.setPhase(now, owner, importing, record.PhaseImporting)
	getMoveState(owner).progress = &moveProgress{}
	return nil
}

// keepDestination lets the log direct clients to the account's present home until the import has finished, which it may never do.
func (m *Mover) keepDestination(now clock.Instant, owner *core.Account) {
	if kept := owner.MoveState(); owner.Home().Phase != record.PhaseImporting && kept.Destination.Relay != owner.FindDestination() {
		kept.Destination = message.Destination{Relay: owner.FindDestination()}
		m.accounts.setMoveState(now, owner, kept)
	}
}

// FindClientDestination returns the relay to which the clients of an account, which may be nil, are directed, or 0.
func FindClientDestination(a *core.Account) identity.RelayTag {
	if a != nil && a.Home().Phase == record.PhaseImporting {
		return a.MoveState().Destination.Relay
	}
	return a.FindDestination()
}

// BeginLocalImport is BeginImport for an export of another shard, whose restriction replaces that of an earlier stay.
func (m *Mover) BeginLocalImport(now clock.Instant, id identity.AccountID, export message.Export) error {
	if err := m.BeginImport(now, id, export); err != nil {
		return err
	}
	owner := m.FindAccount(id)
	getMoveState(owner).progress.isLocal = true
	if owner.GetOperatorPolicy() != (record.Policy{}) {
		m.events.AppendPolicy(now, owner, record.Policy{})
	}
	return nil
}

func checkImport(a *core.Account, export message.Export) error {
	home, isSameLineage := a.Home(), export.Lineage == a.Home().Lineage
	switch {
	case isSameLineage && export.MoveCounter == home.MoveCounter && a.LacksKeys():
		return message.ErrKeysMissing
	case a.HasLeft(export.Lineage, export.MoveCounter),
		isSameLineage && (export.MoveCounter < home.MoveCounter || export.MoveCounter == home.MoveCounter && home.Phase != record.PhaseImporting):
		return message.Refuse(message.CodeConflict, "account %s has already reached the export's move counter, %d, on this relay", a.ID(), export.MoveCounter)
	case home.Phase == record.PhaseActive && (len(a.Entries()) > 0 || a.HasMessages() || len(a.Transcript().Items()) > 0):
		return message.Refuse(message.CodeForbidden, "account %s has events, pending messages or a history on this relay, which an import would delete; delete the account first", a.ID())
	case home.Phase == record.PhaseSuperseded && hasExclusiveHistory(a):
		return message.Refuse(message.CodeForbidden, `the superseded copy of account %s has a history that the export lacks, and that an import would delete; `+
			`run "account discard --force" first`, a.ID())
	}
	return nil
}

func (m *Mover) findImport(id identity.AccountID) (*core.Account, error) {
	owner := m.FindAccount(id)
	if owner == nil || owner.Home().Phase != record.PhaseImporting || getMoveState(owner).progress == nil {
		return nil, message.Refuse(message.CodeInvalid, "no import of account %s has begun", id)
	}
	return owner, nil
}

// ImportPiece implements message.Mover.
func (m *Mover) ImportPiece(now clock.Instant, id identity.AccountID, encoded []byte, done func(error)) {
	owner, err := m.findImport(id)
	if err != nil {
		done(err)
		return
	}
	piece, records, err := record.DecodePiece(encoded)
	progress := getMoveState(owner).progress
	switch {
	case err != nil:
		err = message.Refuse(message.CodeInvalid, "export piece is damaged: %v", err)
	case piece.Account != id || piece.MoveCounter != owner.Home().MoveCounter || piece.Offset != progress.nextOffset:
		err = message.Refuse(message.CodeInvalid, "export piece has account %s, move counter %d and offset %#x, expected %s, %d and %#x",
			piece.Account, piece.MoveCounter, piece.Offset, id, owner.Home().MoveCounter, progress.nextOffset)
	case slices.ContainsFunc(records, func(imported record.Record) bool { return !m.CanAppend(imported.Kind) }):
		err = message.Refuse(message.CodeConflict, "the export has records that a machine of this group cannot read; upgrade all machines, and repeat the import")
	default:
		err = m.host.CheckImportSpace(now, owner, len(encoded), measureTranscriptBytes(records))
	}
	if err != nil {
		done(err)
		return
	}
	for index := range records {
		progress.exportedAt.RaiseTo(protocol.Timestamp{Epoch: findLatestEpoch(&records[index]), UnixMicro: piece.WrittenAt})
		m.adaptRecord(owner, &records[index])
		m.keepExpiry(now, progress, &piece, &records[index])
		m.importRecord(now, &records[index], index == len(records)-1)
	}
	progress.nextOffset = piece.Next
	m.events.AwaitCommit(now, core.Completion{Done: done})
}

func holdsPartialImport(a *core.Account) bool {
	return a.Home().Phase == record.PhaseImporting && a.Usage().Sum()+a.Transcript().Usage().Bytes > 0
}

// AbortImport deletes the data of an unfinished import. The export stays importable.
func (m *Mover) AbortImport(now clock.Instant, id identity.AccountID) {
	if owner := m.FindAccount(id); owner != nil && owner.Home().Phase == record.PhaseImporting {
		m.accounts.discardAccount(now, owner, editHome(owner))
	}
}

// adaptRecord makes a record of the old home a record of this one.
func (m *Mover) adaptRecord(owner *core.Account, imported *record.Record) {
	switch event := &imported.Event; {
	case imported.Kind == record.KindHome:
		freed := imported.Freed
		*imported = *owner.NewHomeRecord()
		imported.Freed = freed
	case imported.Kind == record.KindMoveState:
		loss := imported.MoveState.Loss
		progress := getMoveState(owner).progress
		progress.exportEpoch, progress.isAdoption = imported.MoveState.ExportEpoch, imported.MoveState.Destination.IsAdoption
		imported.MoveState = owner.MoveState()
		imported.MoveState.Loss = loss
	case imported.Kind == record.KindToken:
		imported.Token.VoidGeneration = m.State.VoidGeneration()
	case imported.Kind == record.KindPolicy:
		imported.Policy.Restriction = cmp.Or(owner.Policy().Restriction, imported.Policy.Restriction)
	case imported.Kind == record.KindGaps:
		imported.Account, imported.NotifiedGeneration, imported.VoidGeneration = owner.ID(), 0, 0
	case imported.Kind == record.KindEvent && !getMoveState(owner).progress.isLocal:
		event.BootExpiry = clock.BootTime{} // containers and cloned machines share a boot ID, but not its clock
	}
}

// keepExpiry puts the expiry of an adopted account's pending message on this relay's clock, so that it gets no early notice.
// An adoption streams the piece, and one operator's calendars agree, so they can show that its remaining time still holds.
func (m *Mover) keepExpiry(now clock.Instant, progress *moveProgress, piece *record.Piece, imported *record.Record) {
	event := &imported.Event
	if !progress.isAdoption || imported.Kind != record.KindEvent || m.Wall(now).Sub(time.UnixMicro(piece.WrittenAt)).Abs() > m.Limits.GetNoticeMargin()/2 {
		return
	}
	// RemainingTime is only an upper bound, as after a reboot of the old home. It is exact if it ends at the stored deadline.
	remaining := event.RemainingTime - m.GetRetryPeriod(event.HasAutoRetry)
	untilDeadline := time.Duration(event.Deadline-piece.WrittenAt) * time.Microsecond
	if remaining > 0 && (untilDeadline-m.Limits.GetNoticeMargin()-remaining).Abs() <= m.Limits.GetNoticeMargin()/5 {
		event.BootExpiry = m.Boot.ConvertToBootTime(now.Add(remaining))
	}
}

func (m *Mover) importRecord(now clock.Instant, imported *record.Record, urgent bool) {
	if _, effect := m.events.AppendRecord(now, imported, urgent); effect.Message != nil {
		m.sender.RestoreImported(now, effect.Message)
	}
}

// FinishImport implements message.Mover. The account is served once AddAccount has supplied its key.
func (m *Mover) FinishImport(now clock.Instant, id identity.AccountID, done func(error)) {
	owner, err := m.findImport(id)
	if err == nil && getMoveState(owner).progress.nextOffset != sectionEnd {
		err = message.Refuse(message.CodeInvalid, "the export of account %s is truncated at offset %#x", id, getMoveState(owner).progress.nextOffset)
	}
	if err != nil {
		done(err)
		return
	}
	if m.mayHaveLostImportedKeys(now, getMoveState(owner).progress.exportedAt) {
		m.sender.RecordLostKeys(now, owner)
	}
	if m.MayHaveLostImport(getMoveState(owner).progress.exportEpoch) {
		m.events.VoidAccountTokens(now, owner)
	}
	m.activateAccount(now, owner, editHome(owner), done)
}

func (m *Mover) activateAccount(now clock.Instant, owner *core.Account, change *homeChange, done func(error)) {
	m.accounts.setPhase(now, owner, change, record.PhaseActive)
	m.events.RevealStoredEvents(owner)
	if wakeUps := owner.GetVolatile().WakeUps; wakeUps != nil { // none is posted while its account is exported and has no notice
		clear(wakeUps.Latest)
	}
	m.events.WakeUps.NoteStoredEvents(now, owner)
	m.sender.ResumeAccount(now, owner)
	if owner.GetVolatile().TranscriptAllowance = 0; owner.Policy().HistoryDays > 0 {
		m.events.Transcripts.MarkChanged(owner)
	}
	m.events.AwaitCommit(now, core.Completion{Done: done})
}

// HoldsExport reports whether export is the account's latest from this log, is for destination, and is not discarded.
func (m *Mover) HoldsExport(id identity.AccountID, export message.Export, destination identity.RelayTag) bool {
	owner := m.FindAccount(id)
	return m.IsPromoted() && owner != nil && len(owner.Keys()) > 0 && owner.Home().Phase == record.PhaseExported &&
		owner.Home().Destination == destination && export == message.Export{Lineage: owner.Home().Lineage, MoveCounter: owner.Home().MoveCounter + 1}
}

// CancelExport activates an exported account with its data and settings, under the export's move counter.
// The export's destination must be this relay.
func (m *Mover) CancelExport(now clock.Instant, id identity.AccountID, done func(error)) {
	m.cancelExport(now, id, 0, done)
}

func (m *Mover) cancelExport(now clock.Instant, id identity.AccountID, skippedCount uint32, done func(error)) {
	owner := m.FindAccount(id)
	if owner == nil || owner.Home().Phase != record.PhaseExported {
		done(message.Refuse(message.CodeConflict, "account %s has not been exported from this relay", id))
		return
	}
	m.accounts.markChanged(now, owner)
	resumed := editHome(owner)
	resumed.MoveCounter += 1 + skippedCount
	m.resumeAccount(now, owner, resumed, done)
}

// AbandonExport serves an exported account again. The caller knows that the destination has not imported it. The move
// counter stays, because a restore may undo this and finish the move, whose stamps must follow any that are issued meanwhile.
func (m *Mover) AbandonExport(now clock.Instant, id identity.AccountID) {
	if owner := m.FindAccount(id); owner != nil && owner.Home().Phase == record.PhaseExported {
		if progress := getMoveState(owner).progress; progress == nil || m.MayHaveLostImport(progress.exportEpoch) {
			m.events.VoidAccountTokens(now, owner)
		}
		m.resumeAccount(now, owner, editHome(owner), func(error) {})
	}
}

// resumeAccount activates an account with the data that this log holds of it.
func (m *Mover) resumeAccount(now clock.Instant, owner *core.Account, change *homeChange, done func(error)) {
	m.sender.ResetAccount(owner)
	m.activateAccount(now, owner, change, done)
}
