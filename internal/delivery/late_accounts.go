package delivery

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// A late tail is later than the backup that the relay started from, and earlier than every command since the loss.
// So it decides an account's home unless such a command has.

// applySummary applies what the tails say about an account's home, keys and tokens. It precedes the account's
// late events, and can be repeated.
func (l *lossHandler) applySummary(now clock.Instant, owner *account, late *lateSummary) {
	if late.isApplied {
		return
	}
	late.isApplied = true
	home, keyCount, tokenCount := owner.home, len(owner.keys), len(owner.initialTokens)
	isLatest := late.hasHome && !l.hosting.hasChangedSinceLoss(owner) && !owner.hasChangedAfter(late.homeCopy) && owner.precedes(&late.home)
	switch phase := late.home.Phase; {
	case !late.hasHome || phase == record.PhaseImporting:
	case isLatest && (phase == record.PhaseDiscarded || owner.home.Lineage != late.home.Lineage) && owner.hasLaterLineage(&late.home):
		l.revokeEndedLineage(now, owner, late.homeCopy)
	case isLatest && phase == record.PhaseDiscarded:
		l.repeatDiscard(now, owner, late)
	case isLatest && (!owner.isServed() || owner.home.Lineage != late.home.Lineage):
		l.restoreAccount(now, owner, late)
	case owner.isServed() && phase != record.PhaseDiscarded && !owner.hasLeft(late.home.Lineage, late.home.MoveCounter):
		l.mergeAccount(now, owner, late, isLatest)
	}
	if owner.isServed() || owner.home.HasDestination() {
		l.mergeSettings(now, owner, late)
	}
	if len(owner.keys) == 0 && owner.findDestination() != 0 {
		l.hosting.stranded.keepForwardingKeys(now, owner, late.keys)
	}
	for _, hash := range late.revoked {
		l.revokeLateToken(now, owner, hash)
		if owner.isElsewhere() && !l.wasExportedInTail(owner, late) {
			l.hosting.stranded.strandRevocation(now, owner, hash)
		}
	}
	if owner.home != home || len(owner.keys) != keyCount || len(owner.initialTokens) != tokenCount {
		l.hosting.outdated = append(l.hosting.outdated, owner.id)
	}
}

// hasChangedAfter reports whether a command has changed the account's keys or home since the loss of source, which need not be the latest.
func (a *account) hasChangedAfter(source *lateCopy) bool {
	return a.getState().moveState.ChangedGeneration > uint64(source.end.Incarnation)
}

// precedes reports whether late is a later state than the account's. Of two unrelated lineages, the one here is the later.
func (a *account) precedes(late *lateHome) bool {
	switch {
	case late.Lineage == a.home.Lineage && late.Phase == record.PhaseExported && a.home.Phase == record.PhaseExported:
		return late.MoveCounter > a.home.MoveCounter
	case late.Lineage == a.home.Lineage:
		order := compareHomes(late.Home, a.home)
		return order > 0 || order == 0 && len(late.Keys) > len(a.keys)
	case a.hasLeft(late.Lineage, late.MoveCounter):
		return false
	}
	return len(a.keys) == 0 && a.home.Phase == record.PhaseActive || late.hasReplaced(a.home.Lineage)
}

// hasLaterLineage reports whether the account is also served under a lineage that the keys directory has listed, and
// that late does not know. A discard would delete what may be the only copy of its key.
func (a *account) hasLaterLineage(late *lateHome) bool {
	lineage := a.getState().moveState.Barriers.ListedLineage
	return a.isServed() && lineage != 0 && lineage != late.Lineage && !late.hasReplaced(lineage)
}

// revokeEndedLineage revokes the tokens of the log's lineage, which source has ended, except the operator's later ones.
func (l *lossHandler) revokeEndedLineage(now clock.Instant, owner *account, source *lateCopy) {
	for _, token := range slices.Collect(owner.getValidTokens) {
		if device := owner.state.getDevice(token.Hash); device.IssuedAt.Less(source.end) && cmp.Or(device.Lineage, owner.home.Lineage) == owner.home.Lineage {
			l.revokeLateToken(now, owner, token.Hash)
		}
	}
}

// isElsewhere reports whether the account has a home, or is about to, that is not this log.
func (a *account) isElsewhere() bool {
	return a.home.Phase != record.PhaseActive && (a.home.Phase != record.PhaseDiscarded || a.findDestination() != 0)
}

// wasExportedInTail reports whether the account's present home has its late records, through an export that followed them.
func (l *lossHandler) wasExportedInTail(owner *account, late *lateSummary) bool {
	isMoved := late.hasHome && late.movedTo != 0 && late.home.Phase != record.PhaseSuperseded
	return isMoved && (late.home.Phase == record.PhaseDiscarded || owner.home.Phase == record.PhaseSuperseded)
}

// findLossStamp returns the stamp after which the account's events are later than late. The latest data_loss event
// follows some of them if there was a second loss, or if the loss was unknown until its tail turned up.
func (a *account) findLossStamp(late *lateHome) protocol.Sequence {
	notified := a.getState().moveState.Loss.Stamp
	if next := (protocol.Sequence{Incarnation: protocol.NewIncarnation(a.home.MoveCounter, late.generation+1)}); late.generation > 0 && next.Less(notified) {
		return next
	}
	return notified
}

// repeatDiscard ends an account that the backup has revived. Messages that it has confirmed since are not deleted with it,
// nor are its later settings while a longer copy may create it again. After a further loss, which may have taken a command
// that overrules the deletion, the account is only superseded.
func (l *lossHandler) repeatDiscard(now clock.Instant, owner *account, late *lateSummary) {
	l.mover.SupersedeAccount(now, owner.id, late.movedTo)
	if owner.home.Phase == record.PhaseSuperseded {
		lossStamp := owner.findLossStamp(&late.home)
		exclusive, err := l.hosting.listHandoverEvents(owner, handOverExclusive, lossStamp)
		if late.movedTo == 0 && (len(exclusive) > 0 || err != nil) || late.movedTo != 0 && l.hosting.strandRecordsAfter(now, owner, handOverExclusive, lossStamp) != nil {
			return
		}
		mayLackCommand := l.hosting.log.CountLossesAfter(uint64(late.homeCopy.end.Incarnation)) > 1
		if late.movedTo == 0 && (mayLackCommand || !late.endsWithDeletion()) {
			l.revokeEndedLineage(now, owner, late.homeCopy)
			if mayLackCommand || owner.hasLaterSettings(late.homeCopy) {
				return
			}
		}
	}
	l.mergePolicy(now, owner, late.homeCopy, cmp.Or(late.homeCopy.discardedAt, late.homeCopy.start)) // a move keeps the restriction
	owner.adoptLineage(&late.home)
	owner.home.Phase, owner.home.Destination = record.PhaseExported, late.movedTo // for discardAccount
	revocations := owner.listRevocations()                                        // a longer copy can restore the account
	l.hosting.discardAccount(now, owner)
	for index := range revocations {
		l.restoreSetting(now, owner, &revocations[index])
	}
}

// restoreAccount serves an account that was created, imported or taken back in the tail. One that the tail ends
// with an export of is served too, since this may be its only copy, until a later home supersedes it.
func (l *lossHandler) restoreAccount(now clock.Instant, owner *account, late *lateSummary) {
	var receipts []record.Event
	settings := owner.listLaterSettings(late.homeCopy)
	if owner.home.Lineage != late.home.Lineage && len(owner.keys) > 0 {
		receipts = l.listReceiptsAfter(owner, owner.findLossStamp(&late.home))
		for peer, change := range owner.state.blockChanges {
			if !change.version.IsZero() && change.version.Less(late.homeCopy.end) { // a shorter copy's block is not stranded
				owner.state.blockChanges[peer] = blockChange{version: change.version}
			}
		}
		l.mover.SupersedeAccount(now, owner.id, 0)
		if l.hosting.strandRecordsAfter(now, owner, handOverExclusive, owner.findLossStamp(&late.home)) != nil {
			return
		}
		l.hosting.discardAccount(now, owner)
	}
	if owner.home.Phase == record.PhaseDiscarded {
		l.hosting.deleteAccountData(now, owner) // its destination
		for index := range settings {
			l.restoreSetting(now, owner, &settings[index])
		}
	}
	owner.state.moveState.Barriers.Purge = late.homeCopy.purgedAt // which this log has only repeated
	l.events.raiseBarriers(now, owner, record.Barriers{Home: l.events.getVersion()})
	late.hasRestoredAccount = len(owner.keys) == 0
	owner.adoptLineage(&late.home)
	l.accounts.setKeys(owner, mergeKeys(owner.keys, late.home.Keys))
	l.mover.resumeAccount(now, owner, func(error) {}) // last, so that a crash leaves this to be repeated
	if late.hasRestoredAccount {                      // any earlier data_loss event was purged
		owner.state.moveState.NotifiedGeneration = 0
	}
	l.notifyAccount(now, owner)
	for _, receipt := range receipts {
		receipt.Roles, receipt.Stamp = record.RoleMailbox, l.events.allocateSequence(owner)
		l.events.appendEvent(now, owner, &receipt, 0, nil)
	}
}

// listReceiptsAfter returns the unacknowledged receipts that follow lossStamp. It omits one that cannot be read.
func (l *lossHandler) listReceiptsAfter(owner *account, lossStamp protocol.Sequence) (receipts []record.Event) {
	for _, entry := range owner.state.mailbox.GetEntriesAfter(lossStamp) {
		if entry.Pair != 0 || entry.Class == mailbox.ClassSent {
			continue
		}
		if stored, err := l.events.readEvent(entry.Position); err == nil && isReceipt(stored) {
			receipt := *stored
			receipt.PeerHandle, receipt.Content = slices.Clone(stored.PeerHandle), slices.Clone(stored.Content)
			receipts = append(receipts, receipt)
		}
	}
	return receipts
}

func (a *account) adoptLineage(late *lateHome) {
	if late.Lineage != a.home.Lineage {
		a.beginLineage(late.Lineage, late.MoveCounter)
	}
	a.home.MoveCounter = max(a.home.MoveCounter, late.MoveCounter)
}

// mergeAccount adds the tail's keys and move counter to a served account.
func (l *lossHandler) mergeAccount(now clock.Instant, owner *account, late *lateSummary, isLatest bool) {
	keys := mergeKeys(late.home.Keys, owner.keys)
	if isLatest {
		keys = mergeKeys(owner.keys, late.home.Keys)
	}
	isRaised := late.home.Lineage == owner.home.Lineage && late.home.MoveCounter > owner.home.MoveCounter
	if len(keys) == len(owner.keys) && !isRaised {
		return
	}
	l.accounts.setKeys(owner, keys)
	if isRaised {
		l.notifyAccount(now, owner)
		owner.home.MoveCounter = late.home.MoveCounter
		raised := owner.state.moveState
		raised.Loss.ResumedAt, raised.Barriers.Home = l.events.getIncarnation(owner), l.events.getVersion()
		l.hosting.setMoveState(now, owner, raised)
	}
	l.hosting.setPhase(now, owner, record.PhaseActive)
}

// mergeKeys returns the keys of earlier that later lacks, followed by later.
func mergeKeys(earlier, later []*identity.PrivateKey) []*identity.PrivateKey {
	return append(slices.DeleteFunc(slices.Clone(earlier), func(key *identity.PrivateKey) bool {
		return slices.ContainsFunc(later, func(other *identity.PrivateKey) bool { return other.Public() == key.Public() })
	}), later...)
}
