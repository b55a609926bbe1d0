package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

var errDiskStalled = message.RefuseTemporarily(message.CodeNotReady, "a read of the relay's disk has timed out")

// buildSendingSide connects the parts that take a message from its client to its outcome. Each uses only
// parts that are built before it.
func (e *Engine) buildSendingSide(dependencies Dependencies) {
	shared := e.environment
	e.scheduler = newScheduler(shared, dependencies.Admission.GetCongestion)
	e.outbox = &outbox{environment: shared, events: e.events, scheduler: e.scheduler}
	shared.state = state.New(state.Config{
		Host: e.outbox, Retention: shared.limits.Retention.Duration, HistorySalt: dependencies.Random.Uint64(),
		MaxResidentHistoryCount: shared.limits.HistoryMessages, ReadHistory: (&historyReader{environment: shared}).readRecord,
	})
	e.dispatcher = &dispatcher{
		environment: shared, events: e.events, scheduler: e.scheduler, outbox: e.outbox,
		transmitter: &transmitter{
			environment: shared, events: e.events, scheduler: e.scheduler, outbox: e.outbox,
			network: dependencies.Sender, sealer: e.sealer, keyring: e.keyring,
		},
	}
	e.submitter = &submitter{
		environment: shared, events: e.events, scheduler: e.scheduler, outbox: e.outbox,
		keyring: e.keyring, admission: dependencies.Admission,
	}
}

// Submit implements message.Service. Every temporary refusal except CodeUnavailable happens during the call.
func (e *Engine) Submit(now clock.Instant, session message.Session, request *message.Submission, done func(message.Saved, error)) {
	sender, err := e.checkSession(session)
	if err != nil {
		done(message.Saved{}, err)
		return
	}
	e.submitter.submitMessage(now, sender, request, done)
}

// Retry implements message.Service. A message that is pending or delivered is only confirmed.
func (e *Engine) Retry(now clock.Instant, session message.Session, id message.ID, done func(message.Saved, error)) {
	sender, err := e.checkSession(session)
	if err != nil {
		done(message.Saved{}, err)
		return
	}
	if retained := e.findMessage(sender, id); retained != nil && !e.log.AwaitLoad(retained.Position()) {
		done(message.Saved{}, errDiskStalled)
		return
	}
	e.submitter.retryMessage(now, sender, id, done)
}

// GetStatus implements message.Service.
func (e *Engine) GetStatus(session message.Session, id message.ID) (message.Status, error) {
	sender, err := e.checkSession(session)
	if err != nil {
		return message.Status{}, err
	}
	return e.outbox.describeMessage(sender, id)
}

// HandleRouteChange probes a destination whose neighbour has reported a route to it.
func (e *Engine) HandleRouteChange(now clock.Instant, held *epoch.Epoch, recipient graph.Index) {
	e.scheduler.applyReturnHint(now, held.Snapshot.ID(recipient))
}

// HandleResume must be called when the relay runs again after a long pause. If it isStarved, the pause was a
// wait for a processor, and the sends that follow are an overload and no burst.
func (e *Engine) HandleResume(now clock.Instant, isStarved bool) {
	if !isStarved {
		e.scheduler.admission.RecordResume(now)
	}
	e.events.commits.postponeExpiry(now.Add(e.limits.CommitTimeout.Duration))
}

// ShareKeys lets the Engine save the key agreements that the relay's other Engines have just made.
func (e *Engine) ShareKeys(shared *sealing.SharedKeys) { e.keyring.ShareKeys(shared) }
