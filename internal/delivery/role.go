package delivery

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// Role is the phase of an Engine's life. It only ever advances: a demoted leader has applied records that may never be
// committed, so it is discarded, and a new Engine replays the log.
//
//	Standby --Promote--> Active --UnbindForShutdown--> Draining
type Role uint8

// The roles of an Engine.
const (
	// Standby applies the committed records of another run or another machine. It appends nothing, has no volatile
	// state, refuses clients, and tells senders to try again.
	Standby Role = iota
	// Active serves clients and peers, and is the log's only writer.
	Active
	// Draining is Active, but binds no more messages to their recipients' keys, because the relay is about to stop.
	Draining
)

// Role returns the present role.
func (e *Engine) Role() Role { return e.role }

func (e *environment) isPromoted() bool { return e.role != Standby }

// Promote applies the rest of the log, all of which must be committed, and makes a Standby Active. It does nothing in
// another role. After an error the relay must stop.
//
// Beyond those records, it visits only the pending and failed messages, the accounts of AddAccount, and a few
// state.Subsets. So a follower takes over in a time that depends on neither its idle accounts nor their events.
func (e *Engine) Promote(now clock.Instant) error {
	if e.isPromoted() {
		return nil
	}
	e.events.generation = e.log.Generation()
	if e.events.generation == 0 || e.events.generation > protocol.MaxGeneration {
		return fmt.Errorf("log generation is %d, expected 1 to %d", e.events.generation, uint64(protocol.MaxGeneration))
	}
	if _, err := e.replayer.replayRecords(now, e.log.End(), math.MaxInt); err != nil {
		return err
	}
	e.state.StartClock(now)
	e.role, e.promotedAt, e.events.tickedAt, e.scheduler.expiries.advancedAt = Active, now, now, now
	e.receiver.SetCommitted(e.log.Committed())
	e.receiver.Start()
	for stored := range e.state.Messages { // also of accounts that are not served
		e.restoreMessage(now, stored, e.state.GetMinAge(stored))
	}
	e.Accounts.applyListings(now)
	e.Accounts.deletePartialImports(now)
	for _, owner := range e.listAccounts(state.SubsetInactive) {
		if owner.Home().Phase == record.PhaseExported {
			e.transit.trackExport(now, owner)
		}
	}
	if e.events.wakeUps.wake != nil {
		e.events.wakeUps.unscanned = e.state.Accounts()
	}
	if e.events.generation > 1 {
		e.outbox.uncommittedSendsUntil = now.Add(e.limits.Retention.Duration)
	}
	messages := e.listMessages(func(stored *outgoing) bool { return stored.sender.Home().Phase == record.PhaseActive })
	e.outbox.restoreSendBudgets(now, e.listAccounts(state.SubsetRateLimited), messages)
	e.outbox.resumeMessages(now, messages)
	e.outbox.restoreFailureAges(now)
	e.Salvage.reportDataLoss(now)
	e.reserveDueSpace()
	e.Accounts.backfillCredentials(now)
	e.compactor.checkCompaction(now)
	return nil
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
			failed.expiresAt = now.Add(max(0, o.limits.Retention.Duration-o.state.GetMinAge(&failed.Message)))
		}
	}
	slices.SortStableFunc(failures, func(a, b *outgoing) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
	for index, failed := range failures {
		o.failures.Set(index, failed)
	}
}
