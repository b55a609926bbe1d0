package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Submit implements message.Service. Every temporary refusal except CodeUnavailable happens during the call.
func (e *Engine) Submit(now clock.Instant, session message.Session, request *message.Submission, done func(message.Saved, error)) {
	sender, err := e.checkSession(session)
	if err != nil {
		done(message.Saved{}, err)
		return
	}
	e.sender.Submit(now, sender, request, done)
}

// Retry implements message.Service. A message that is pending or delivered is only confirmed.
func (e *Engine) Retry(now clock.Instant, session message.Session, id message.ID, done func(message.Saved, error)) {
	sender, err := e.checkSession(session)
	if err != nil {
		done(message.Saved{}, err)
		return
	}
	e.sender.Retry(now, sender, id, done)
}

// Cancel implements message.Service.
func (e *Engine) Cancel(now clock.Instant, session message.Session, id message.ID, done func(error)) {
	sender, err := e.checkSession(session)
	if err != nil {
		done(err)
		return
	}
	e.sender.Cancel(now, sender, id, done)
}

// PrefetchSubmissions implements message.Prefetcher.
func (e *Engine) PrefetchSubmissions(submissions []message.SubmissionFrom) {
	e.sender.PrefetchSubmissions(submissions)
}

// PrefetchSessions implements message.Prefetcher.
func (e *Engine) PrefetchSessions(sessions []*message.Session) { e.sender.PrefetchSessions(sessions) }

// GetStatus implements message.Service.
func (e *Engine) GetStatus(session message.Session, id message.ID) (message.Status, error) {
	sender, err := e.checkSession(session)
	if err != nil {
		return message.Status{}, err
	}
	return e.sender.GetStatus(sender, id)
}

// HandleRouteChange probes a destination whose neighbour has reported a route to it.
func (e *Engine) HandleRouteChange(now clock.Instant, held *epoch.Epoch, recipient graph.Index) {
	e.sender.HandleReturnHint(now, held.Snapshot.ID(recipient))
}

// HandleHomeReturn is that of send.Sender.
func (e *Engine) HandleHomeReturn(now clock.Instant, tag identity.RelayTag, isNewChannel bool) {
	e.sender.HandleHomeReturn(now, tag, isNewChannel)
}

// HandleResume must be called when the relay runs again after a long pause. If it isStarved, the pause was a
// wait for a processor, and the sends that follow are an overload and no burst.
func (e *Engine) HandleResume(now clock.Instant, isStarved bool) {
	if !isStarved {
		e.sender.HandleResume(now)
		e.receiver.HandleResume(now)
	}
	e.events.Commits.PostponeExpiry(now.Add(e.Limits.CommitTimeout.Duration))
}

// ShareKeys lets the Engine save the key agreements that the relay's other Engines have just made.
func (e *Engine) ShareKeys(shared *sealing.SharedKeys) { e.keyring.ShareKeys(shared) }

// SwapKeyCache is sealing.Keyring.SwapCache.
func (e *Engine) SwapKeyCache(now clock.Instant, cache *sealing.KeyCache) {
	e.keyring.SwapCache(now, cache)
}

// GetKeyUpdate is sealing.Keyring.GetUpdate.
func (e *Engine) GetKeyUpdate(cursor sealing.KeyCursor) sealing.KeyUpdate {
	return e.keyring.GetUpdate(cursor)
}
