package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
)

// AddEpoch lets messages that are pinned to added be sent.
func (e *Engine) AddEpoch(_ clock.Instant, added *epoch.Epoch) {
	if !slices.Contains(e.Epochs.Held, added) {
		e.Epochs.Held = append(e.Epochs.Held, added)
		e.listingScan.nextIndex = 0
	}
}

// ActivateEpoch pins new messages to activated.
func (e *Engine) ActivateEpoch(now clock.Instant, activated *epoch.Epoch) {
	e.AddEpoch(now, activated)
	e.Epochs.Active = activated
	e.Salvage.ReportDataLoss(now)
}

// RemoveEpoch forgets removed. Messages that are still pinned to it fail at their deadlines.
func (e *Engine) RemoveEpoch(now clock.Instant, removed *epoch.Epoch) {
	e.handlePackets(now)
	e.Epochs.Held = slices.DeleteFunc(e.Epochs.Held, func(held *epoch.Epoch) bool { return held == removed })
	if e.Epochs.Active == removed {
		e.Epochs.Active = nil
	}
}
