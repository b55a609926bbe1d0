package sim

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

// keptEvent is an event that a client has read, and expects in its history.
type keptEvent struct {
	eventType    message.EventType
	id           message.ID
	conversation message.ConversationID
}

// enableHistory is repeated in each session, because a restart can lose it.
func (c *client) enableHistory(now clock.Instant) {
	engine := c.getEngine()
	if present, err := engine.GetPreferences(c.connection.session); c.profile.KeepsHistory && err == nil && present.HistoryDays == 0 {
		engine.SetPreferences(now, c.connection.session, message.Preferences{HistoryDays: 1}, []message.PolicyField{message.FieldHistoryDays}, func(error) {})
	}
}

func (c *client) recordKeptEvent(event *message.Event) {
	if !event.Conversation.IsZero() && !c.hasDeletedHistory {
		c.history = append(c.history, keptEvent{event.Type, event.ID, event.Conversation})
	}
}

// deleteFullHistories does what the relay asks of an owner whose history has no space: no time would end its refusals. It
// deletes nothing while more than refused retries is pending, and first requires each such history to be whole.
func (w *world) deleteFullHistories() (hasDeleted bool) {
	pendingCount := w.countPendingMessages()
	for name, m := range w.checker.messages {
		if m.isRetried && m.retrier.refusedRetries[name] {
			pendingCount--
		}
	}
	for _, c := range w.clients {
		if pendingCount > 0 || c == nil || c.hasDeletedHistory || !c.connection.isOpen || !c.getEngine().FindAccount(c.connection.session.Account).AwaitsHistorySpace() {
			continue
		}
		w.checkHistory(c)
		c.history, c.hasDeletedHistory, hasDeleted = nil, true, true
		c.scheduleInput(0, c.deleteHistory)
	}
	return hasDeleted
}

func (c *client) deleteHistory(now clock.Instant) {
	c.getEngine().DeleteHistory(now, c.connection.session, &message.HistoryDeletion{}, func(err error) { c.repeatOrReport("DeleteHistory", err, c.deleteHistory) })
}

func (w *world) checkHistories() {
	for _, c := range w.clients {
		if c != nil && len(c.history) > 0 && c.connection.isOpen {
			w.checkHistory(c)
		}
	}
}

// checkHistory requires that each conversation has the events that its client has read with its ID, in order.
func (w *world) checkHistory(c *client) {
	conversations := c.readHistory(message.ConversationID{})
	var kept []keptEvent
	for _, last := range conversations.Page.Events {
		for _, event := range slices.Backward(c.readHistory(last.Conversation).Page.Events) {
			kept = append(kept, keptEvent{event.Type, event.ID, event.Conversation})
		}
	}
	previousIndexes := map[message.ConversationID]int{}
	for _, expected := range c.history {
		offset := slices.Index(kept[previousIndexes[expected.conversation]:], expected)
		if offset >= 0 {
			previousIndexes[expected.conversation] += offset + 1
		} else if conversations.IsComplete {
			w.checker.addViolation("the history of %s lacks the %s event of message %s, or has it out of order", c.handle, expected.eventType, expected.id)
		}
	}
}

// readHistory returns an incomplete read if the relay refuses it, as after the account was created again elsewhere.
func (c *client) readHistory(conversation message.ConversationID) *message.HistoryRead {
	read, engine := &message.HistoryRead{Conversation: conversation, Limit: 1 << 20}, c.getEngine()
	for !read.IsComplete && engine.ReadHistory(c.connection.session, engine.Wall(c.relay.Now()), read) == nil {
		for _, load := range read.Loads {
			load()
		}
	}
	return read
}
