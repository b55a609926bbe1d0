package delivery

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A late tail is committed records that turn up after the relay has continued without them. The relay cannot know
// whether it has the whole tail, or whether another is still missing. So a tail contributes only what is right
// whatever followed it: unions of messages, outcomes, revocations, void tokens, and the keys of a hosted lineage.
// It makes no token valid. Whatever a later record could have undone goes to the quarantine.

// PreviewLateRecord should see all records of a late tail before HandleLateRecord does, because a message's
// acknowledgement or deletion follows it. A message whose acknowledgement was not previewed is repeated.
func (e *Engine) PreviewLateRecord(generation uint64, position store.Position, data []byte) {
	var late record.Record
	if late.Decode(data) == nil && late.Account != (identity.AccountID{}) { // HandleLateRecord reports an error
		e.Salvage.getSummary(late.Account).AddRecord(&late, record.Origin{Generation: generation, Position: uint64(position)}, data)
	}
}

func (l *Salvager) getSummary(id identity.AccountID) *salvage.Summary {
	if l.summaries[id] == nil {
		l.summaries[id] = salvage.NewSummary()
	}
	return l.summaries[id]
}

// HandleLateRecord takes a previewed record of a late tail, which was written at position in generation.
// An unacknowledged message is added to the end of the mailbox, wherever that is now. A sent one fails as unknown
// and is then settled. Lost shards return. Repeating records is harmless.
func (e *Engine) HandleLateRecord(now clock.Instant, generation uint64, position store.Position, data []byte) {
	var late record.Record
	if err := cmp.Or(e.Promote(now), late.Decode(data)); err != nil {
		e.logger.Error("cannot use a record of a late log tail", "error", err)
		return
	}
	e.Salvage.reportDataLoss(now)
	switch {
	case late.Kind == record.KindShard:
		e.mergeShardEntry(now, late.ShardIndex, late.ShardMembership)
	case late.Account != identity.AccountID{}:
		e.Salvage.handleAccountRecord(now, e.internAccount(late.Account), &late, record.Origin{Generation: generation, Position: uint64(position)})
	}
}

func (l *Salvager) handleAccountRecord(now clock.Instant, owner *account, late *record.Record, origin record.Origin) {
	summary, event := l.getSummary(owner.ID()), &late.Event
	l.mergeSummary(now, owner, summary)
	switch {
	case late.Kind == record.KindPendingTransfer && len(late.PendingTransfer.Record) > 0:
		if transferred := new(record.Record); transferred.Decode(late.PendingTransfer.Record) == nil {
			l.accounts.transfers.queueRecord(now, owner, transferred)
		}
	case late.Kind == record.KindTransferKey:
		l.events.appendSetting(now, owner, late, true)
	case late.Kind != record.KindEvent || !isMergeable(event) || salvage.WasPurgedAfter(&owner.Account, origin) || summary.WasDeletedAfter(&owner.Account, origin):
	case owner.Home().Phase == record.PhaseActive:
		l.notifyAccount(now, owner)
		l.mergeEvent(now, owner, event, mergeMode{isAcknowledged: summary.IsAcknowledged(event), trustsPair: true})
		if owner.LacksKeys() && !slices.Contains(l.accounts.keyless, owner) {
			l.accounts.keyless = append(l.accounts.keyless, owner)
		}
	case !summary.IsAcknowledged(event) && (owner.isElsewhere() || summary.HasLineageThatRemains(&owner.Account)):
		l.accounts.transfers.queueRecord(now, owner, late)
	}
}

// isElsewhere reports whether the account has a home, or is about to, that is not this log.
func (a *account) isElsewhere() bool {
	return a.Home().Phase != record.PhaseActive && (a.Home().Phase != record.PhaseDiscarded || a.findDestination() != 0)
}

// mergeSummary precedes the account's late events.
func (l *Salvager) mergeSummary(now clock.Instant, owner *account, late *salvage.Summary) {
	if late.IsMerged {
		return
	}
	late.IsMerged = true
	l.accounts.raiseDeletedAt(now, owner, late.DeletedAt)
	l.mergeKeys(now, owner, late)
	hashes := slices.SortedFunc(maps.Keys(late.Tokens), func(a, b message.TokenHash) int { return bytes.Compare(a[:], b[:]) })
	if late.HasLineageThatRemains(&owner.Account) || len(late.Lineages) == 0 && len(owner.Keys()) > 0 {
		for _, hash := range hashes { // before the revocations, which free events
			if late.Tokens[hash] == record.TokenVoid && !owner.HoldsToken(hash) && !owner.GetToken(hash).HasEnded() {
				// The lost cursor may pass events since the loss, so the device starts at the oldest one.
				l.accounts.settings.appendToken(now, owner, record.Token{Hash: hash, Status: record.TokenVoid}, true)
			}
		}
	}
	for _, hash := range hashes {
		if status := late.Tokens[hash]; status != record.TokenVoid {
			l.endLateToken(now, owner, hash, status)
		}
	}
	l.addSummary(now, owner, late)
}

// mergeKeys adds the lost keys of the lineage that this log has, and raises the move counter to the one that peers have seen.
func (l *Salvager) mergeKeys(now clock.Instant, owner *account, summary *salvage.Summary) {
	late := summary.Lineages[owner.Home().Lineage]
	if len(owner.Keys()) == 0 {
		if owner.findDestination() != 0 {
			l.accounts.transfers.keepTransferKeys(now, owner, late.Keys)
		}
		return
	}
	isRaised := owner.isServed() && late.MoveCounter > owner.Home().MoveCounter
	if !isRaised && len(salvage.SubtractKeys(late.Keys, owner.Keys())) == 0 {
		return
	}
	merged := owner.editHome()
	merged.setKeys(salvage.UniteKeys(owner.Keys(), late.Keys))
	if isRaised {
		l.notifyAccount(now, owner)
		merged.MoveCounter = late.MoveCounter
		raised := owner.MoveState()
		raised.Loss.ResumedAt = protocol.NewIncarnation(late.MoveCounter, l.events.generation)
		l.accounts.setMoveState(now, owner, raised)
	}
	l.accounts.appendHome(now, owner, merged)
	l.accounts.outdated = append(l.accounts.outdated, owner.ID())
}

// endLateToken also records the end of a token that the account lacks, since a shorter copy of the tail would add it.
func (l *Salvager) endLateToken(now clock.Instant, owner *account, hash message.TokenHash, status record.TokenStatus) {
	if owner.isElsewhere() && status == record.TokenRevoked {
		l.accounts.transfers.queueRevocation(now, owner, hash)
	}
	if known := owner.GetToken(hash).Status; known != record.TokenRevoked && known != status {
		l.accounts.settings.limitRevocations(now, owner)
		l.accounts.settings.appendToken(now, owner, record.Token{Hash: hash, Status: status}, true)
		owner.notifyWatchers()
	}
}
