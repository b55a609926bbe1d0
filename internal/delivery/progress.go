package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// AwaitCommit calls done once every change to an account so far is committed.
func (e *Engine) AwaitCommit(now clock.Instant, done func(error)) {
	e.events.AwaitCommit(now, core.Completion{Done: done})
}

// GetLogEnds implements message.Service.
func (e *Engine) GetLogEnds() (end, urgentEnd uint64) {
	if !e.IsPromoted() {
		return 0, 0
	}
	return uint64(e.Log.End()), uint64(e.events.Commits.UrgentEnd)
}

// CommitBarrier appends a record that changes nothing, and calls done as a message.Service would. A replica takes
// it only if it has no later state of this relay. It must not be called before Promote.
func (e *Engine) CommitBarrier(now clock.Instant, done func(error)) {
	e.events.AppendRecord(now, &record.Record{Kind: record.KindHistory}, true)
	e.AwaitCommit(now, done)
}

// HasUncommittedChange implements message.Service.
func (e *Engine) HasUncommittedChange(account identity.AccountID, id message.ID) bool {
	return e.events.Commits.GetChangeEnd(core.ChangeSubject{Account: account, ID: id}) > e.Log.Committed()
}

// HandleLogProgress must be called whenever Log.Committed has moved.
func (e *Engine) HandleLogProgress(now clock.Instant) {
	if !e.IsPromoted() {
		return
	}
	queues, committed := &e.events.Commits, e.Log.Committed()
	e.Load.RecordCommit(now, committed)
	e.receiver.HandleLogProgress(committed)
	for count := 0; queues.HasPublicationBefore(committed); count++ {
		if count%message.PrefetchCount == 0 {
			e.sender.PrefetchPublications(committed)
		}
		e.sender.HandlePublication(now, queues.PublishNext())
	}
	queues.FinishCompletions(committed)
	e.sender.HandleLogProgress(now, committed)
	queues.NotifyAccounts()
	e.compactor.checkCompaction(now)
}
