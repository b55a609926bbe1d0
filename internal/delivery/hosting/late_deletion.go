package hosting

import (
	"math"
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

// An account that is created again keeps its ID, but may have another owner. So no message passes from one lineage into
// the next, whichever log has the deletion between them. No later record can undo the deletion of a message, so unlike
// that of the account it needs no decision of the operator.

func (h *AccountManager) recordDeletion(now clock.Instant, owner *core.Account, deletion record.Deletion) {
	if raised := owner.MoveState(); raised.Deletion.Compare(deletion.Origin) < 0 {
		raised.Deletion = deletion
		h.setMoveState(now, owner, raised)
	}
}

// withholdFormerCreation precedes a change to lineage. What this log has or will get for a creation that has moved away, or
// that only lost records have, goes to the quarantine. An account that has only lost its keys keeps its mailbox.
func (h *AccountManager) withholdFormerCreation(now clock.Instant, owner *core.Account, lineage identity.Lineage) {
	if lineage == owner.Home().Lineage || len(owner.Keys()) > 0 || owner.LacksKeys() {
		return
	}
	appendEntry := func(late *record.Record, isPending bool) {
		h.quarantine.appendEntry(now, owner, salvage.Entry{Quarantine: record.Quarantine{Origin: h.quarantine.getNextOrigin()}, Late: late}, isPending)
	}
	if owner.Home().Phase != record.PhaseDiscarded || owner.FindDestination() == 0 {
		// At the start that accepts the first loss, the keys directory lists only creations from before it.
		if lineage != 0 && max(h.State.NotifiedGeneration(), h.State.VoidGeneration()) > 0 {
			appendEntry(salvage.NewCreationMarker(lineage), false)
		}
		return
	}
	for _, stored := range owner.PendingTransfers() {
		if late := new(record.Record); late.Decode([]byte(stored.Content)) == nil && late.Kind == record.KindEvent && isMergeable(&late.Event) {
			appendEntry(late, true)
		}
	}
	h.transfers.releaseTransfers(now, owner, owner.NextTransferIndex())
	if h.Log.DataLossGeneration() > 0 {
		appendEntry(salvage.NewRecreationMarker(), false)
	}
}

// withholdMailbox follows a loss after which the keys directory has another creation than the log. The lost records may delete
// the log's, so its messages go to the quarantine, with generation 0 as their origin. Its sent events go as its history does.
func (h *AccountManager) withholdMailbox(now clock.Instant, owner *core.Account) {
	for _, entry := range slices.Clone(owner.Entries()) {
		event, err := h.events.ReadEvent(entry.Position)
		if err != nil || !event.HasContent() { // a failed read has stopped the relay
			continue
		}
		if event.Type == record.TypeMessage {
			withheld := &record.Record{Kind: record.KindEvent, Account: owner.ID(), Event: *event}
			withheld.Event.Roles, withheld.Event.LostStamp = record.RoleLate, protocol.Sequence{Counter: math.MaxUint64} // see releaseEvent and mergeReceived
			h.quarantine.appendEntry(now, owner, salvage.Entry{Quarantine: record.Quarantine{Origin: record.Origin{Position: uint64(entry.Position)}}, Late: withheld}, true)
		}
		h.events.AppendSetting(now, owner, &record.Record{Kind: record.KindDiscard, Stamp: entry.Stamp}, true)
	}
}

// deleteWithheldMailbox follows a deletion of the creation that withholdMailbox was called for.
func (h *AccountManager) deleteWithheldMailbox(now clock.Instant, owner *core.Account) {
	for _, entry := range salvage.ListEntries(&owner.Account) {
		if entry.IsPending && entry.Late.Kind == record.KindEvent && entry.Origin.Generation == 0 {
			h.quarantine.appendEntry(now, owner, entry, false)
		}
	}
}

// mergeDeletions precedes the account's late events. A replacement takes the same path to the mailbox as they do, so none
// of them overtakes it.
func (l *Salvager) mergeDeletions(now clock.Instant, owner *core.Account, late *salvage.Summary) {
	for _, deletion := range late.Deletions {
		l.accounts.recordDeletion(now, owner, deletion)
	}
	for _, replacement := range late.ListReplacements(&owner.Account) {
		if owner.IsServed() {
			l.applyReplacement(now, owner, replacement)
		} else if len(owner.Keys()) > 0 || isElsewhere(owner) {
			l.accounts.transfers.queueRecord(now, owner, &record.Record{Kind: record.KindReplacement, Replacement: replacement})
			l.accounts.outdated = append(l.accounts.outdated, owner.ID()) // for ListNextReplacements
		}
	}
}

// deriveReplacementStamp returns the merged stamp of an account that applyReplacement has given to successor.
func deriveReplacementStamp(successor identity.Lineage) protocol.Sequence {
	return protocol.Sequence{Incarnation: state.ReplacementIncarnation, Counter: uint64(successor)}
}

// isReplaced reports whether applyReplacement has given the account to a later creation.
func isReplaced(a *core.Account) bool {
	stamps := a.MergedStamps()
	return len(stamps) > 0 && stamps[len(stamps)-1].Incarnation == state.ReplacementIncarnation
}

// CheckRevivedOwner refuses a new token or a move for an account of the backup whose listed key is lost. The records that are lost with
// that may give the account to another owner, and its mailbox is still the former one's. No transfer would reach a home without that key.
func (q *quarantine) CheckRevivedOwner(owner *core.Account) error {
	if q.Log.DataLossGeneration() == 0 || owner.MoveState().Loss.Stamp.IsZero() || q.accounts.hasChangedSinceLoss(owner) || isReplaced(owner) {
		return nil
	}
	active := q.Epochs.Active
	if active == nil || q.Epochs.MayBeOutdated() {
		return core.ErrOutdatedEpoch
	}
	if _, isListed := active.Snapshot.FindID(owner.ID()); !isListed || owner.AwaitsEnrolment(active) || owner.Locate(active).Key != nil {
		return nil
	}
	return message.Refuse(message.CodeConflict, `epoch %d lists a key of account %s that this relay has lost, so lost records may give the account to another owner; `+
		`run "account rotate-key" if its owner is that of the backup, and otherwise "account delete" and "account create"`, active.Number, owner.ID())
}

// applyReplacement prepares an account that a backup has revived for a later lineage. It has the effect of the lost deletion
// on all that the account first wrote before that lineage. What has no incarnation to tell goes too: the tokens, which may
// have been reissued to the former owner, and the recent peers. An account without a data loss was never revived.
func (l *Salvager) applyReplacement(now clock.Instant, owner *core.Account, replacement record.Replacement) {
	marker := deriveReplacementStamp(replacement.Successor)
	lossStamp := owner.MoveState().Loss.Stamp
	if replacement.Lineage != owner.Home().Lineage || lossStamp.IsZero() || owner.IsMerged(marker) {
		return
	}
	isDeleted := func(firstStamp protocol.Sequence) bool {
		return replacement.Covers(firstStamp.Incarnation) && firstStamp.Less(lossStamp)
	}
	l.accounts.revokeTokens(now, owner, nil)
	l.deleteHistory(now, owner, replacement, isDeleted)
	l.deleteSettings(now, owner, replacement)
	l.accounts.deleteWithheldMailbox(now, owner)
	if replacement.WithholdsRecovered {
		l.withholdRecoveredSends(now, owner, isDeleted)
	}
	l.sender.DeleteSends(now, owner, isDeleted)
	home := owner.NewHomeRecord()
	for _, entry := range slices.Clone(owner.Entries()) {
		if isDeleted(entry.Stamp) {
			home.Freed = entry.Stamp
		} else if event, err := l.events.ReadEvent(entry.Position); err == nil && isLeftOver(event, replacement, isDeleted) { // a failed read has stopped the relay
			if event.Type == record.TypeMessage && (replacement.WithholdsRecovered || event.Roles&record.RoleLate != 0 && !replacement.Covers(event.LostStamp.Incarnation)) {
				l.withholdEvent(now, owner, event, l.getNextOrigin())
			}
			l.events.AppendSetting(now, owner, &record.Record{Kind: record.KindDiscard, Stamp: entry.Stamp}, true)
		}
	}
	l.events.AppendSetting(now, owner, home, true)
	l.appendMergedStamp(now, owner, marker)
	l.Logger.Warn("late records delete an account and create it again, so its tokens are revoked; \"account token create\" gives its present owner a new one", "account", owner.ID())
}

// withholdRecoveredSends puts each failed send from a late tail whose origin satisfies isDeleted into the quarantine, as that tail had it.
func (l *Salvager) withholdRecoveredSends(now clock.Instant, owner *core.Account, isDeleted func(protocol.Sequence) bool) {
	for _, retained := range l.State.ListOwnMessages(&owner.Account) {
		event, err := l.events.ReadMessage(retained)
		if err == nil && isDeleted(retained.Origin()) && owner.IsMerged(event.Stamp) { // a failed read has stopped the relay
			sent := *event
			sent.Roles, sent.Outcome, sent.Reason = record.RoleState, record.OutcomePending, record.ReasonNone
			sent.Stamp = l.events.AllocateSequence(owner) // its own is merged
			l.withholdEvent(now, owner, &sent, l.getNextOrigin())
		}
	}
}

// revokeTokens ends those of a creation that another replaces, which has kept. A void one could be reissued to the former owner's device. The
// one that has acknowledged the least is the last, so no event is freed.
func (h *AccountManager) revokeTokens(now clock.Instant, owner *core.Account, kept []message.TokenHash) {
	for _, token := range slices.SortedStableFunc(owner.HeldTokens, func(a, b record.Token) int { return b.Acknowledged.Events.Compare(a.Acknowledged.Events) }) {
		if !token.Hash.IsPlaceholder() && !slices.Contains(kept, token.Hash) {
			h.events.AppendToken(now, owner, record.Token{Hash: token.Hash, Status: record.TokenRevoked}, true)
		}
	}
	h.events.VoidAccountTokens(now, owner)
}

// isLeftOver reports whether an event since the loss shows something that replacement deletes.
func isLeftOver(event *record.Event, replacement record.Replacement, isDeleted func(protocol.Sequence) bool) bool {
	switch {
	case event.Type == record.TypeMessage:
		return event.Roles&record.RoleLate != 0 && replacement.MayCover(event.LostStamp.Incarnation)
	case event.IsAboutMessage():
		return isDeleted(event.Origin)
	}
	return event.Type == record.TypeTokenCreated
}

// deleteHistory is the part of applyReplacement for the history, in which the same events stay as in the mailbox.
func (l *Salvager) deleteHistory(now clock.Instant, owner *core.Account, replacement record.Replacement, isDeleted func(protocol.Sequence) bool) {
	log := &l.events.Transcripts
	floor := slices.MinFunc([]protocol.Sequence{
		{Incarnation: replacement.Through, Counter: math.MaxUint64}, owner.MoveState().Loss.Stamp, owner.Transcript().Bounds().Through,
	}, protocol.Sequence.Compare)
	log.RaiseFloor(now, owner, floor, message.HistoryDeleted, log.GetDate(now))
	var kept record.Record
	for index := 0; index < len(owner.Transcript().Items()); { // a recovered message can be anywhere in the rest
		items := owner.Transcript().Items()[index:]
		items = items[:core.CountPackable(items)]
		isChanged := items[len(items)-1].IsUnpacked() // which must not precede a chunk
		chunk, err := log.Pack(owner, items, func(event *record.KeptEvent) bool {
			isDropped := kept.Decode(event.Record) != nil || isLeftOver(&kept.Event, replacement, isDeleted)
			isChanged = isChanged || isDropped
			return isDropped
		})
		if err != nil { // a failed read has stopped the relay
			return
		}
		last := chunk.Chunk.Last
		if isChanged {
			l.events.AppendRecord(now, chunk, true)
		}
		index = owner.Transcript().FindItemAfter(last)
	}
}

// deleteSettings is the part of applyReplacement for what the owner has chosen. The operator's restriction outlasts a deletion.
func (l *Salvager) deleteSettings(now clock.Instant, owner *core.Account, replacement record.Replacement) {
	for _, peer := range slices.Concat(owner.Blocked(), owner.Allowed()) {
		if replacement.Covers(owner.GetRelationSetIn(peer)) {
			l.events.ChangeRelation(now, owner, peer, record.RelationNone)
		}
	}
	policy := owner.Policy()
	for field, setIn := range policy.SetIn {
		keepsHistory := message.PolicyField(field) == message.FieldHistoryDays && len(owner.Transcript().Items()) > 0 // that since the loss
		if replacement.Covers(setIn) && !keepsHistory {
			policy.SetField(message.PolicyField(field), &record.Policy{}, 0)
		}
	}
	if policy != owner.Policy() {
		l.events.AppendPolicy(now, owner, policy)
	}
	for name := range record.PeerListCount {
		l.events.AppendSetting(now, owner, &record.Record{Kind: record.KindPeerList, PeerList: record.PeerListChange{List: name}}, true)
	}
	for _, device := range slices.Clone(owner.Devices()) {
		if !device.Hash.IsPlaceholder() {
			l.events.AppendDevice(now, owner, record.Device{Hash: device.Hash}, true)
		}
	}
}

// withholdEvent puts an event of a creation that a loss has hidden into the quarantine, once. If another copy
// of its tail has added it to the mailbox, a replacement withholds it from there.
func (l *Salvager) withholdEvent(now clock.Instant, owner *core.Account, event *record.Event, origin record.Origin) {
	withheld := &record.Record{Kind: record.KindEvent, Account: owner.ID(), Event: *event}
	if !isInQuarantine(owner, withheld, origin) && (event.Roles&record.RoleLate != 0 || !owner.IsMerged(event.Stamp)) {
		l.appendEntry(now, owner, salvage.Entry{Quarantine: record.Quarantine{Origin: origin}, Late: withheld}, true)
	}
}

// releaseEvent merges a withheld event, here or at the account's present home.
func (l *Salvager) releaseEvent(now clock.Instant, owner *core.Account, withheld *record.Record) {
	switch event := &withheld.Event; {
	case !owner.IsServed():
		l.accounts.transfers.queueRecord(now, owner, withheld)
	case event.Roles&record.RoleLate != 0: // its pair and the merged stamps have it from the first merge
		l.mergeReceived(now, owner, event, mergeMode{isOwnArrival: true})
	default:
		l.notifyAccount(now, owner)
		l.mergeEvent(now, owner, event, mergeMode{trustsPair: true})
	}
}
