package send

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// sendIdentity tells a message's first send from its retries, each of which is charged.
type sendIdentity struct {
	id       message.ID
	deadline int64
}

// replacedSend is a replayed send that a retry has replaced, at position.
type replacedSend struct {
	history.Entry
	position store.Position
}

// RecordReplacedSend keeps the send that the replayed event is about to replace, for restoreSendBudgets.
func (s *Sender) RecordReplacedSend(sender *core.Account, event *record.Event, position store.Position) {
	if earlier := s.outbox.findMessage(sender, event.ID); earlier != nil && earlier.Sequence() != event.Sequence {
		s.outbox.replacedSends = append(s.outbox.replacedSends, replacedSend{earlier.Summarize(0), position})
	}
}

// DropReplacedSends undoes RecordReplacedSend for the events that precede start.
func (s *Sender) DropReplacedSends(start store.Position) {
	s.outbox.replacedSends = slices.DeleteFunc(s.outbox.replacedSends, func(replaced replacedSend) bool { return replaced.position < start })
}

// restoreSendBudgets charges the last hour's messages to those of owners that have a messages_per_hour,
// because no record stores a budget. messages must include their pending and failed ones.
func (o *outbox) restoreSendBudgets(now clock.Instant, owners []*core.Account, messages []*outgoing) {
	// The history has an ID twice if its account has left this log and returned.
	recentIDs := map[uint32]map[sendIdentity]struct{}{}
	for _, owner := range owners {
		if owner.Policy().MessagesPerHour > 0 {
			recentIDs[owner.Index()] = map[sendIdentity]struct{}{}
		}
	}
	minDeadline := o.Wall(now).Add(o.Limits.MessageTimeout.Duration - time.Hour).UnixMicro()
	countEntry := func(entry history.Entry) {
		if ids := recentIDs[entry.Account]; ids != nil && entry.Deadline > minDeadline {
			ids[sendIdentity{entry.ID, entry.Deadline}] = struct{}{}
		}
	}
	for _, retained := range messages {
		countEntry(retained.summarize())
	}
	for _, replaced := range o.replacedSends {
		countEntry(replaced.Entry)
	}
	o.replacedSends = nil
	for _, owner := range owners {
		if recentIDs[owner.Index()] != nil {
			o.visitHistory(now, owner, countEntry)
		}
		if sentCount := len(recentIDs[owner.Index()]); sentCount > 0 {
			budget, remaining := owner.GetSendBudget(), float64(owner.Policy().MessagesPerHour)-float64(sentCount)
			budget.Charge(now, max(0, budget.Available(now)-max(0, remaining)))
		}
	}
}

func (o *outbox) visitHistory(now clock.Instant, sender *core.Account, visit func(history.Entry)) {
	entries := o.State.History().ListResident(now, &sender.Account)
	for _, page := range o.State.Archive().ListPages(record.TableHistory, sender.ID()) {
		archived, err := o.State.History().ListArchived(now, &sender.Account, page, o.ReadPage)
		if entries = append(entries, archived...); err != nil {
			o.Logger.Error("cannot count recent messages for messages_per_hour", "error", err)
		}
	}
	for _, entry := range entries {
		visit(entry.Entry)
	}
}
