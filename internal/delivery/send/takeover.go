package send

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// A log takes stored messages over at a promotion, and those of one account when it is imported or resumed.

// RestoreMessages gives all replayed messages their volatile state, also those of accounts that are not served.
func (s *Sender) RestoreMessages(now clock.Instant) {
	for stored := range s.State.Messages {
		s.outbox.restoreMessage(now, stored, s.State.GetMinAge(stored))
	}
}

// ResumeMessages starts to attempt the restored messages of the active accounts.
func (s *Sender) ResumeMessages(now clock.Instant) {
	if s.events.Generation > 1 {
		s.outbox.uncommittedSendsUntil = now.Add(s.Limits.Retention.Duration)
	}
	messages := s.outbox.listMessages(func(stored *outgoing) bool { return stored.sender.Home().Phase == record.PhaseActive })
	s.outbox.restoreSendBudgets(now, s.ListAccounts(state.SubsetRateLimited), messages)
	s.outbox.resumeMessages(now, messages)
	s.outbox.restoreFailureAges(now)
}

// RestoreImported gives an imported message its volatile state.
func (s *Sender) RestoreImported(now clock.Instant, imported *state.Message) {
	s.outbox.restoreMessage(now, imported, 0)
}

// ResumeAccount starts to attempt the messages of an account that has just become active.
func (s *Sender) ResumeAccount(now clock.Instant, sender *core.Account) {
	s.outbox.uncommittedSendsUntil = now.Add(s.Limits.Retention.Duration)
	messages := s.outbox.listOwnMessages(sender)
	s.outbox.restoreSendBudgets(now, []*core.Account{sender}, messages)
	s.outbox.resumeMessages(now, messages)
}

// ResetAccount precedes ResumeAccount for an account that returns to the data that this log holds of it.
func (s *Sender) ResetAccount(sender *core.Account) {
	for _, resumed := range s.outbox.listOwnMessages(sender) {
		resumed.mayHaveArrived = true // another copy of the account may have transmitted it
	}
	s.SuspendAccount(sender) // a late tail may have added messages while it had no keys
	failures := &s.outbox.failures
	for range failures.Len() { // ResumeAccount queues the account's failures again
		if failed := failures.PopFront(); failed.sender != sender {
			failures.PushBack(failed)
		}
	}
}

// resumeMessages hands stored messages, which are ordered by sender and sequence, to their conversations.
func (o *outbox) resumeMessages(now clock.Instant, messages []*outgoing) {
	// A sender's notices must be due in order, whatever its calendar clock did between the sends.
	var later *outgoing
	for _, stored := range slices.Backward(messages) {
		if stored.IsPending() && !stored.IsOverdue() {
			if later != nil && later.sender == stored.sender {
				stored.expiresAt = min(stored.expiresAt, later.expiresAt)
			}
			later = stored
		}
	}
	for _, stored := range messages {
		if stored.IsPending() {
			o.scheduler.enqueueMessage(now, o.scheduler.openConversation(stored.sender, stored.Recipient()), stored, arrivalRestored)
		} else {
			o.trackFailure(now, stored)
		}
	}
}

// restoreFailureAges shortens the retention of the replayed, settled failures by the uptime that the ticks prove.
func (o *outbox) restoreFailureAges(now clock.Instant) {
	failures := slices.Collect(o.failures.Iter())
	for _, failed := range failures {
		if failed.conversation == nil {
			failed.expiresAt = now.Add(max(0, o.Limits.Retention.Duration-o.State.GetMinAge(&failed.Message)))
		}
	}
	slices.SortStableFunc(failures, func(a, b *outgoing) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
	for index, failed := range failures {
		o.failures.Set(index, failed)
	}
}
