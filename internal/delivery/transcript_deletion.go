package delivery

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/message"
)

// deletionPosition is how far the deletion of one conversation has come.
type deletionPosition struct {
	through   protocol.Sequence // the later events came after the request, and stay
	bound     protocol.Sequence // the events up to it have been examined
	loadCount int               // for the next chunk
}

var errNoDeletionSpace = message.RefuseTemporarily(message.CodeOverloaded, "the relay's storage has no space to separate this conversation from the other events "+
	"in the mailbox; delete all conversations, lower history_days, or repeat this once its operator has added space")

// DeleteHistory implements message.HistoryService.
func (t *transcripts) DeleteHistory(now clock.Instant, session message.Session, deletion *message.HistoryDeletion, done func(error)) {
	owner, err := t.sessions.checkSession(session)
	if err = cmp.Or(err, t.storage.CheckSettingSpace()); err != nil {
		done(err)
		return
	}
	if log := &t.events.Transcripts; deletion.Conversation.IsZero() {
		floor := owner.Mailbox().FindLastStamp(owner.Mailbox().Visible.Events)
		floor.RaiseTo(owner.Transcript().Bounds().Through)
		log.RaiseFloor(now, owner, floor, message.HistoryDeleted, log.GetDate(now))
		deletion.IsComplete = true
	} else if err = t.beginDeletion(now, owner, deletion); err == nil {
		err = t.rewriteItems(now, owner, deletion)
	}
	if err != nil {
		done(err)
		return
	}
	if deletion.IsComplete {
		t.events.ReleaseEvents(now, owner)
	}
	t.events.AwaitCommit(now, core.Completion{Done: done})
}

// beginDeletion adds the mailbox's events to the transcript, so that none of the conversation is added later. They may exceed
// the account's share, which a deletion must be able to free, but not storage.getDeletionBudget.
func (t *transcripts) beginDeletion(now clock.Instant, owner *core.Account, deletion *message.HistoryDeletion) error {
	if deletion.Position != nil {
		return nil
	}
	log, visible := &t.events.Transcripts, owner.Mailbox().Visible.Events
	freeBytes := t.storage.getDeletionBudget()
	for item := range core.ListUnkeptItems(owner, visible) {
		if freeBytes -= item.GetCharge(); freeBytes < 0 {
			t.storage.reclaimSpace(now)
			return errNoDeletionSpace
		}
	}
	log.KeepUndated(now, owner, visible)
	deletion.Position = &deletionPosition{through: owner.Transcript().Bounds().Through}
	return nil
}

// rewriteItems replaces the next items that may have the conversation. It goes from the oldest on, so the unpacked items stay last.
func (t *transcripts) rewriteItems(now clock.Instant, owner *core.Account, deletion *message.HistoryDeletion) error {
	position, log := deletion.Position.(*deletionPosition), &t.events.Transcripts
	isDeleted := func(event *record.KeptEvent) bool {
		return event.Conversation == deletion.Conversation && !position.through.Less(event.Stamp)
	}
	deletion.Loads = nil
	for budget, index := 2*historyStepCost, owner.Transcript().FindItemAfter(position.bound); budget > 0; {
		items := owner.Transcript().Items()[index:]
		if deletion.IsComplete = len(items) == 0 || !position.bound.Less(position.through); deletion.IsComplete {
			break
		}
		if !mayHaveConversation(&items[0], deletion.Conversation) {
			position.bound, budget, index = items[0].Last, budget-examineCost, index+1
			continue
		}
		packed := items[:core.CountPackable(items)]
		if position.loadCount < core.MaxEventLoads && len(log.AppendLoads(nil, packed)) > 0 {
			position.loadCount, deletion.Loads = position.loadCount+1, t.listDeletionLoads(items, len(packed), deletion.Conversation)
			break
		}
		chunk, err := log.Pack(owner, packed, isDeleted)
		if err != nil {
			return message.RefuseTemporarily(message.CodeUnavailable, "%v", err)
		}
		if len(chunk.Chunk.Events) > 0 && !t.Log.HasFreeSpace() {
			t.storage.reclaimSpace(now)
			return t.storage.selectSpaceRefusal()
		}
		position.loadCount, position.bound, budget = 0, chunk.Chunk.Last, budget-int(packed[0].Size)-readCost*len(packed)
		t.events.AppendRecord(now, chunk, true)
		index = owner.Transcript().FindItemAfter(position.bound)
	}
	return nil
}

func mayHaveConversation(item *transcript.Item, conversation message.ConversationID) bool {
	return item.IsUnpacked() || item.Conversations.Find(conversation) >= 0
}

// listDeletionLoads returns the loads of the first packedCount of items, and of later ones that may have the conversation.
func (t *transcripts) listDeletionLoads(items []transcript.Item, packedCount int, conversation message.ConversationID) (loads []func()) {
	for index := 0; index < packedCount || index < min(len(items), maxExaminedCount) && len(loads) < 2*maxHistoryLoads; index++ {
		if index < packedCount || mayHaveConversation(&items[index], conversation) {
			loads = t.events.Transcripts.AppendLoads(loads, items[index:index+1])
		}
	}
	return loads
}
