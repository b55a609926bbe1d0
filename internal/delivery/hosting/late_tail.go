package hosting

import (
	"bytes"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A late tail is committed records that turn up after the relay has continued without them. The relay cannot know
// whether it has the whole tail, or whether another is still missing. So a tail contributes only what is right
// whatever followed it: unions of messages, outcomes, revocations, void tokens, and the keys of a hosted lineage.
// It makes no token valid. Whatever a later record could have undone goes to the quarantine.

func (l *Salvager) getSummary(id identity.AccountID) *salvage.Summary {
	if l.summaries[id] == nil {
		l.summaries[id] = salvage.NewSummary()
	}
	return l.summaries[id]
}

// PreviewRecord notes a late record of an account, whose encoding is data.
func (l *Salvager) PreviewRecord(late *record.Record, origin record.Origin, data []byte) {
	l.getSummary(late.Account).AddRecord(late, origin, data)
}

// PreviewContent keeps a content from the copy that has the tail, for the late events that refer to it.
func (l *Salvager) PreviewContent(late record.SharedContent) {
	l.lateContents[late.Key] = bytes.Clone(late.Encoded)
}

// HandleRecord merges or quarantines a previewed record.
func (l *Salvager) HandleRecord(now clock.Instant, late *record.Record, origin record.Origin) {
	event := late.Event
	if err := l.events.ResolveContent(&event, l.lateContents); err != nil { // the transfer of its copy was interrupted, and will be repeated
		l.Logger.Warn("cannot use a message of a late log tail", "account", late.Account, "id", event.GetMessageID(), "error", err)
		return
	}
	for late.Event = range event.SplitDeliveries() {
		// A recipient forgets a delivered message, so its settlement must not begin before the receipt is merged.
		receipt := l.getSummary(late.Account).FindReceipt(&late.Event, origin)
		if l.handleSelfContainedRecord(now, late, origin); receipt != nil {
			receipt.Account = late.Account
			l.handleSelfContainedRecord(now, receipt, record.Origin{Generation: origin.Generation, Position: origin.Position + 1})
		}
	}
}

func (l *Salvager) handleSelfContainedRecord(now clock.Instant, late *record.Record, origin record.Origin) {
	owner := l.InternAccount(late.Account)
	summary, event := l.getSummary(owner.ID()), &late.Event
	l.mergeSummary(now, owner, summary)
	switch {
	case late.Kind == record.KindPendingTransfer && len(late.PendingTransfer.Record) > 0:
		if transferred := new(record.Record); transferred.Decode(late.PendingTransfer.Record) == nil {
			l.mergePendingTransfer(now, owner, summary, transferred, origin)
		}
	case late.Kind == record.KindTransferKey:
		l.events.AppendSetting(now, owner, late, true)
	case late.Kind != record.KindEvent || !isMergeable(event) || summary.IsDiscarded(event):
	case salvage.WasPurgedAfter(&owner.Account, origin) || summary.WasDeletedAfter(&owner.Account, origin):
	case isInQuarantine(owner, late, origin):
	case !summary.IsAcknowledged(event, origin) && (event.HasContent() && summary.PrecedesRecreation(origin) || summary.PrecedesCreation(origin) || summary.IsOnlyInQuarantine(&owner.Account)):
		l.withholdEvent(now, owner, event, origin)
	case owner.Home().Phase == record.PhaseActive:
		isImportedSinceLoss := owner.MoveState().Loss.Stamp.IsZero() && l.accounts.hasChangedSinceLoss(owner)
		if l.notifyAccount(now, owner); isImportedSinceLoss && owner.Home().MoveCounter > 0 {
			l.appendMergedStamp(now, owner, owner.MoveState().Loss.Stamp)
		}
		l.mergeEvent(now, owner, event, mergeMode{isAcknowledged: summary.IsAcknowledged(event, origin), trustsPair: !mayHaveOutdatedPair(owner, event)})
		if owner.LacksKeys() && !slices.Contains(l.accounts.keyless, owner) {
			l.accounts.keyless = append(l.accounts.keyless, owner)
		}
	case !summary.IsAcknowledged(event, origin) && isElsewhere(owner):
		l.accounts.transfers.queueRecord(now, owner, late)
	}
}

// mayHaveOutdatedPair reports whether the pair of event may be from an earlier stay of owner, whose mailbox this log has purged.
// Lost records then have the import that restored event. A mailbox that was imported since the loss, and never had one, matches
// its pairs. The merged stamps of such a mailbox include that of its data_loss event.
func mayHaveOutdatedPair(owner *core.Account, event *record.Event) bool {
	return event.Stamp.Incarnation.GetMoveCounter() < owner.Home().MoveCounter && !owner.IsMerged(owner.MoveState().Loss.Stamp)
}

// mergePendingTransfer takes a record that the lost log had queued at origin, for the creation that had left it.
func (l *Salvager) mergePendingTransfer(now clock.Instant, owner *core.Account, summary *salvage.Summary, transferred *record.Record, origin record.Origin) {
	isForeign := summary.PrecedesRecreation(origin) || summary.PrecedesCreation(origin)
	switch {
	case !isForeign || transferred.Kind == record.KindToken || transferred.Kind == record.KindReplacement: // those two add nothing
		l.accounts.transfers.queueRecord(now, owner, transferred)
	case transferred.Kind == record.KindEvent && isMergeable(&transferred.Event):
		l.withholdEvent(now, owner, &transferred.Event, origin)
	}
}

// isInQuarantine reports whether the account has an entry for the subject of late, even one that is decided.
func isInQuarantine(owner *core.Account, late *record.Record, origin record.Origin) bool {
	_, found := owner.FindQuarantineEntry(state.FindQuarantineSubject(late, origin))
	return found
}

// isElsewhere reports whether the account has a home, or is about to, that is not this log.
func isElsewhere(a *core.Account) bool {
	return a.Home().Phase != record.PhaseActive && (a.Home().Phase != record.PhaseDiscarded || a.FindDestination() != 0)
}

// mergeSummary precedes the account's late events.
func (l *Salvager) mergeSummary(now clock.Instant, owner *core.Account, late *salvage.Summary) {
	if late.IsMerged {
		return
	}
	late.IsMerged = true
	for owner.IsServed() && owner.CountPendingTransfers() > 0 { // they precede this tail's records
		l.takeOwnTransfers(now, owner)
	}
	l.mergeDeletions(now, owner, late)
	l.mergeKeys(now, owner, late)
	l.addSummary(now, owner, late)
	late.NoteRecreations(&owner.Account)
	if marker, found := late.FindLateRecreation(&owner.Account); found {
		l.appendEntry(now, owner, marker, false)
	}
	hashes := slices.SortedFunc(maps.Keys(late.Tokens), func(a, b message.TokenHash) int { return bytes.Compare(a[:], b[:]) })
	for _, hash := range hashes { // before the revocations, which free events
		if late.Tokens[hash] == record.TokenVoid {
			l.mergeVoidToken(now, owner, late, hash)
		}
	}
	for _, hash := range hashes {
		if status := late.Tokens[hash]; status != record.TokenVoid {
			l.endLateToken(now, owner, hash, status)
		}
	}
}

// mergeVoidToken applies the rules of events to a token, because reissuing it gives its device the present mailbox.
func (l *Salvager) mergeVoidToken(now clock.Instant, owner *core.Account, summary *salvage.Summary, hash message.TokenHash) {
	origin, late := summary.GetTokenOrigin(hash), &record.Record{Kind: record.KindToken, Token: record.Token{Hash: hash, Status: record.TokenVoid}}
	switch {
	case summary.WasDeletedAfter(&owner.Account, origin) || summary.PrecedesRecreation(origin) || isInQuarantine(owner, late, origin):
	case isReplaced(owner) && salvage.FollowsRevival(&owner.Account, origin): // the replacement would have revoked it
	case len(owner.Keys()) > 0 && !summary.PrecedesCreation(origin) && !summary.IsTokenWithheld(hash) && (len(summary.Lineages) == 0 || summary.HasLineageThatRemains(&owner.Account)):
		l.addVoidToken(now, owner, hash)
	case summary.HasLineageThatRemains(&owner.Account): // it belongs to a creation whose keys are in the quarantine
		l.appendEntry(now, owner, salvage.Entry{Quarantine: record.Quarantine{Origin: origin}, Late: late}, true)
	}
}

// mergeKeys adds the lost keys of the lineage that this log has, and raises the move counter to the one that peers have seen.
func (l *Salvager) mergeKeys(now clock.Instant, owner *core.Account, summary *salvage.Summary) {
	late := summary.Lineages[owner.Home().Lineage]
	if len(owner.Keys()) == 0 {
		if owner.FindDestination() != 0 {
			l.accounts.transfers.keepTransferKeys(now, owner, late.Keys)
			if len(late.Keys) > 0 {
				l.accounts.outdated = append(l.accounts.outdated, owner.ID()) // for ListLateKeys
			}
		}
		return
	}
	l.mergeLineage(now, owner, late)
}

// mergeLineage is mergeKeys for an account that has keys.
func (l *Salvager) mergeLineage(now clock.Instant, owner *core.Account, late salvage.Lineage) {
	isRaised := owner.IsServed() && late.MoveCounter > owner.Home().MoveCounter
	if !isRaised && len(salvage.SubtractKeys(late.Keys, owner.Keys())) == 0 {
		return
	}
	merged := editHome(owner)
	merged.setKeys(salvage.UniteKeys(owner.Keys(), late.Keys))
	if isRaised {
		l.notifyAccount(now, owner)
		merged.MoveCounter = late.MoveCounter
		raised := owner.MoveState()
		raised.Loss.ResumedAt = protocol.NewIncarnation(late.MoveCounter, l.events.Generation)
		l.accounts.setMoveState(now, owner, raised)
	}
	l.accounts.appendHome(now, owner, merged)
	l.accounts.outdated = append(l.accounts.outdated, owner.ID())
}

// endLateToken also records the end of a token that the account lacks, since a shorter copy of the tail would add it.
func (l *Salvager) endLateToken(now clock.Instant, owner *core.Account, hash message.TokenHash, status record.TokenStatus) {
	if isElsewhere(owner) && status == record.TokenRevoked {
		l.accounts.transfers.queueRevocation(now, owner, hash)
	}
	if known := owner.GetToken(hash).Status; known != record.TokenRevoked && known != status {
		l.events.AppendToken(now, owner, record.Token{Hash: hash, Status: status}, true)
		owner.NotifyWatchers()
	}
}
