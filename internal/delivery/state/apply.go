package state

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Effect is what an event has created or changed, so that the caller need not look it up again.
type Effect struct {
	Pair    *dedup.Pair // of a received message
	Message *Message    // of a record.TypeSent with record.RoleState and no Deliveries
}

// Apply changes the state as the record says, which has size bytes at position. Records must be applied in the order of
// the log, from any record on. Apply retains none of the record's slices, except ShardMembership and Quarantine.Record.
func (s *State) Apply(now clock.Instant, applied *record.Record, position store.Position, size int) Effect {
	switch s.applied = position; applied.Kind {
	case record.KindEvent:
		return s.ApplyEvent(now, s.InternAccount(applied.Account), &applied.Event, position, size)
	case record.KindPair, record.KindAgedPair, record.KindReleased, record.KindRewoundPair:
		s.applyPairChange(s.uptime.readClock(now), applied, position)
	case record.KindConfirmation:
		s.applyPairChange(s.uptime.readClock(now), applied, position)
		s.confirmTentative(applied)
	case record.KindDiscard:
		owner := s.InternAccount(applied.Account)
		if entry, found := owner.getData().mailbox.Discard(applied.Stamp); found {
			s.chargeEntry(owner, entry, -1)
			delete(s.tentative, TentativeMessage{owner, entry.Stamp})
		}
	case record.KindHistory, record.KindAgedHistory:
		s.appliedEntries = s.appendHistoryEntries(s.appliedEntries[:0], applied.History)
		s.history.resident.AddRecord(s.uptime.readClock(now), applied.HistoryAge, s.appliedEntries, position)
	case record.KindRun:
		s.applyRun(s.uptime.readClock(now), &applied.Run)
	case record.KindEvictions:
		s.PairArchive().applyEvictions(applied.Evictions)
	case record.KindEventReferences:
		s.applyEventReferences(s.uptime.readClock(now), s.InternAccount(applied.Account), applied.EventReferences, position)
	case record.KindSharedEntries:
		owner := s.InternAccount(applied.Account)
		for _, entry := range applied.SharedEntries {
			s.setSharedParts(owner, entry.Stamp, entry.Parts)
		}
	case record.KindContent:
		s.Contents.applyLocation(record.ContentLocation{Key: applied.Content.Key, Position: position, ReferencedAt: position})
	case record.KindContentLocations:
		for _, location := range applied.ContentLocations {
			if location.Position >= s.logStart {
				s.Contents.applyLocation(location)
			}
		}
	case record.KindKeyBinding:
		s.applyKeyBinding(s.InternAccount(applied.Account), &applied.KeyBinding)
	case record.KindTick:
		s.applyTick()
	case record.KindOperatorBlocks:
		s.operatorBlocks = slices.Clone(applied.OperatorBlocks)
	case record.KindTranscriptChunk, record.KindTranscriptItems, record.KindTranscriptBounds:
		s.Transcripts.applyRecord(s.InternAccount(applied.Account), applied, position, size)
	case record.KindShard:
		s.shards[applied.ShardIndex] = applied.ShardMembership
	case record.KindCheckpoint: // a record.Run.ReplacesBefore may name it
		s.history.resident.SealChunk()
	case record.KindClock, record.KindPage: // obsolete, or read only where another record refers to it
	case record.KindGaps:
		if applied.Account == NoAccount {
			s.pairs.Gaps.ApplyUpdate(applied.Gaps)
			s.notifiedGeneration = max(s.notifiedGeneration, applied.NotifiedGeneration)
			s.raiseVoidGeneration(applied.VoidGeneration)
			break
		}
		fallthrough
	default:
		s.applySetting(s.InternAccount(applied.Account), applied, position)
	}
	return Effect{}
}

// ApplyEvent is Apply for a record of record.KindEvent. It spares a message's path the lookup of owner and a record.Record.
func (s *State) ApplyEvent(now clock.Instant, owner *Account, event *record.Event, position store.Position, size int) (effect Effect) {
	now, s.applied = s.uptime.readClock(now), position
	recordSize := size
	for part := range event.SharedParts {
		s.Contents.applyReference(part.Key, position)
		size += int(part.Size) // an export has a copy for each event
	}
	changesState := event.Roles&record.RoleState != 0
	isNewEntry := event.Roles&record.RoleMailbox != 0 && !owner.getData().mailbox.Relocate(event.Stamp, position)
	if event.Type == record.TypeMessage && (changesState || isNewEntry) {
		effect.Pair = s.InternPair(now, owner, event.Peer, position)
	}
	if isNewEntry {
		s.addEvent(owner, event, position, size, effect.Pair)
	}
	if event.Roles&record.RoleMailbox != 0 && event.FanOut.IsShared() {
		s.setSharedParts(owner, event.Stamp, [2]record.ContentReference{event.SharedList.ContentReference, event.SharedContent})
	}
	switch {
	case event.Roles&record.RoleExpired != 0:
		if expired := s.FindMessage(owner, event.ID); expired != nil && !expired.IsPending() && expired.descriptor.Sequence == event.Sequence {
			s.removeMessage(expired)
		}
	case !changesState:
	case event.Type == record.TypeMessage:
		change := DescribeAcceptance(&event.Descriptor, event.Floor, new([1]dedup.Accepted))
		s.pairs.Merge(now, effect.Pair, &change)
	case len(event.Deliveries) > 0 && event.FanOut.IsShared():
		for selected := range event.SplitDeliveries() {
			s.applySend(owner, &selected, position, recordSize-len(event.Deliveries))
		}
		shared := s.findShared(owner, &event.Descriptor) // it can be older: dc4c931b forgot failures without a record
		shared.delivered, shared.savedAt = record.DeliverySet{}, s.uptime.getLiveInstant(now)
	case event.Type == record.TypeSent:
		effect.Message = s.applySend(owner, event, position, recordSize)
	default:
		s.applyOutcome(now, owner, event, position)
	}
	return effect
}

// DescribeAcceptance returns the change that a received message makes to its pair. storage backs its Accepted, so
// that it can stay on the caller's stack.
func DescribeAcceptance(received *protocol.Descriptor, floor protocol.Sequence, storage *[1]dedup.Accepted) dedup.State {
	storage[0] = dedup.NewAccepted(received)
	return dedup.State{
		Lineage: received.Lineage, HasAutoRetry: received.HasAutoRetry, Watermark: received.Sequence, Floor: floor, Newest: received.SavedAt,
		Accepted: storage[:],
	}
}

// InternPair returns a pair, and marks it as used. A new one is empty, and its records start at position.
func (s *State) InternPair(now clock.Instant, recipient *Account, sender identity.AccountID, position store.Position) *dedup.Pair {
	key := dedup.Key{Sender: sender, Recipient: recipient.index}
	if pair := s.pairs.FindPair(now, key); pair != nil {
		return pair
	}
	return s.pairs.CreatePair(now, key, position)
}

func (s *State) applyPairChange(now clock.Instant, applied *record.Record, position store.Position) {
	pair := s.InternPair(now, s.InternAccount(applied.Account), applied.Peer, position)
	switch applied.Kind {
	case record.KindReleased:
		s.pairs.RestoreReleased(now, pair, applied.Released.Offset, applied.Released.Released)
	case record.KindRewoundPair:
		s.pairs.Rewind(now, pair, &applied.Pair)
	case record.KindAgedPair:
		s.pairs.Merge(now, pair, &applied.Pair)
		s.pairs.RestoreAge(now, pair, applied.PairAge)
	default:
		s.pairs.Merge(now, pair, &applied.Pair)
	}
}

// applySetting applies the kinds of record that EmitSettings restates, and record.KindPurge.
func (s *State) applySetting(owner *Account, setting *record.Record, position store.Position) {
	owner.settingsPosition = min(owner.settingsPosition, position)
	if setting.Kind == record.KindHome {
		s.applyHome(owner, setting)
		s.updateSubsets(owner)
		return
	}
	data := owner.getData()
	switch setting.Kind {
	case record.KindToken:
		s.setToken(owner, setting.Token)
		s.freeEntries(owner, setting.Freed)
		return // an acknowledgement changes no Subset
	case record.KindDevice:
		data.setDevice(setting.Device)
	case record.KindPolicy:
		settings := data.getSettings()
		settings.policy, settings.hasPolicyRecord = setting.Policy, true
	case record.KindBlock:
		s.applyBlock(owner, setting)
	case record.KindPeerList:
		data.changePeerList(&setting.PeerList)
	case record.KindPurge:
		s.purgeAccount(owner)
	case record.KindGaps:
		data.getRare().gaps.ApplyUpdate(setting.Gaps)
	case record.KindMoveState:
		data.getRare().moveState = setting.MoveState
	case record.KindPendingTransfer:
		data.getRare().getTransfers().applyRecord(setting.PendingTransfer)
	case record.KindTransferKey:
		data.getRare().getTransfers().addKey(setting.TransferKey)
	case record.KindQuarantine:
		data.getRare().setQuarantineEntry(setting.Quarantine)
	case record.KindMergedStamps:
		data.getRare().addMergedStamps(setting.MergedStamps)
	}
	s.updateSubsets(owner)
}

func (s *State) appendHistoryEntries(entries []history.Entry, stored []record.HistoryEntry) []history.Entry {
	for _, entry := range stored {
		entry.Account = s.InternAccount(entry.Sender).index
		entries = append(entries, entry.Entry)
	}
	return entries
}
