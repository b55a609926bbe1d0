package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

const hexIDSize = 2 * len(identity.AccountID{})

// epochSet holds the only pointers to epochs, whose memory is unmapped after RemoveEpoch.
type epochSet struct {
	held   []*epoch.Epoch
	active *epoch.Epoch
	EpochStatus
}

var errOutdatedEpoch = message.RefuseTemporarily(message.CodeNotReady, "the relay's epoch lacks an account or key of this request, and the network may use a later one")

// refuseUnlisted returns refusal, which says what the active epoch lacks, unless a later epoch may list it.
// A client takes refusal as final, and after a restore the active epoch can be older than one that it has seen.
func (s *epochSet) refuseUnlisted(refusal *message.Refusal) *message.Refusal {
	if s.MayBeOutdated() {
		return errOutdatedEpoch
	}
	return refusal
}

// GetActive implements receive.Epochs.
func (s *epochSet) GetActive() *epoch.Epoch { return s.active }

// FindByNumber returns nil for an epoch that is not held.
func (s *epochSet) FindByNumber(number uint64) *epoch.Epoch {
	for _, held := range slices.Backward(s.held) {
		if held.Number == number {
			return held
		}
	}
	return nil
}

func (s *epochSet) findByTag(tag epoch.Tag) *epoch.Epoch {
	for _, held := range slices.Backward(s.held) {
		if held.Tag == tag {
			return held
		}
	}
	return nil
}

// GetOldestNumber returns the number of the oldest held epoch, or 0 if there is none.
func (s *epochSet) GetOldestNumber() (oldest uint64) {
	for index, held := range s.held {
		if index == 0 || held.Number < oldest {
			oldest = held.Number
		}
	}
	return oldest
}

// AddEpoch lets messages that are pinned to added be sent.
func (e *Engine) AddEpoch(_ clock.Instant, added *epoch.Epoch) {
	if !slices.Contains(e.epochs.held, added) {
		e.epochs.held = append(e.epochs.held, added)
		e.listingScan.nextIndex = 0
	}
}

// ActivateEpoch pins new messages to activated.
func (e *Engine) ActivateEpoch(now clock.Instant, activated *epoch.Epoch) {
	e.AddEpoch(now, activated)
	e.epochs.active = activated
	e.Salvage.reportDataLoss(now)
}

// RemoveEpoch forgets removed. Messages that are still pinned to it fail at their deadlines.
func (e *Engine) RemoveEpoch(now clock.Instant, removed *epoch.Epoch) {
	e.handlePackets(now)
	e.epochs.held = slices.DeleteFunc(e.epochs.held, func(held *epoch.Epoch) bool { return held == removed })
	if e.epochs.active == removed {
		e.epochs.active = nil
	}
}

// findListed returns the account of the active epoch that has name as its ID or handle.
func (s *epochSet) findListed(name string) (index graph.Index, found bool) {
	if s.active == nil {
		return 0, false
	}
	return s.active.Snapshot.FindName(name)
}

// getListedHandle returns the handle of the account that findListed has found for name.
func (s *epochSet) getListedHandle(name string, index graph.Index) string {
	if len(name) != hexIDSize {
		return name // without an allocation
	}
	return s.active.Snapshot.Handle(index)
}

// resolveName is findListed, but also takes the ID of an account that has left the graph.
func (s *epochSet) resolveName(name string) (id identity.AccountID, found bool) {
	if index, found := s.findListed(name); found {
		return s.active.Snapshot.ID(index), true
	}
	return identity.ParseAccountID(name)
}

// getName is the inverse of resolveName. A former handle is never shown, because it may belong to
// another account by now.
func (s *epochSet) getName(id identity.AccountID) string {
	if s.active != nil {
		if index, found := s.active.Snapshot.FindID(id); found {
			return s.active.Snapshot.GetName(index)
		}
	}
	return id.String()
}
