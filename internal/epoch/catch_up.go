package epoch

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// reloadTimeout is how long after the first answer a starting relay waits for an epoch that is due.
// Peers that have restarted with it may still be reloading an epoch that all of them had used.
const reloadTimeout = answerTimeout

// HasCaughtUp reports whether the relay has been in the epoch that most peers use, or a later one,
// since its start. It must refuse sends before that: its active epoch may be one that it had left.
func (m *Manager) HasCaughtUp() bool { return m.hasCaughtUp }

// GetNewestNumber returns the number of the newest known manifest, or 0 if there is none.
func (m *Manager) GetNewestNumber() uint64 {
	if !m.HasManifest() {
		return 0
	}
	return m.records[len(m.records)-1].manifest.Number
}

func (m *Manager) updateCaughtUp(now clock.Instant) {
	m.hasCaughtUp = m.hasCaughtUp || m.hasReachedPeers() && m.active.manifest.Number >= m.survey.activeNumber && !slices.ContainsFunc(m.records, func(r *record) bool {
		if r.manifest.Number <= m.active.manifest.Number || !r.supported {
			return false
		}
		timeout := reloadTimeout
		if r.mayHaveBeenActive && r.failureCount == 0 { // its snapshot was in the cache
			timeout = max(timeout, m.config.Limits.MessageLifetime.Duration)
		}
		return r.adoptedHereAt != clock.Never || r.activatesAt <= now && !m.isDue(now, m.survey.firstAnsweredAt.Add(timeout))
	})
}

// followActivation has a starting relay join the epoch that most peers have activated, although it is not
// adopted yet. A slow calendar clock would otherwise return the relay to an epoch that it had left.
func (m *Manager) followActivation(now clock.Instant) {
	if r := m.findRecord(m.survey.activeNumber); r != nil && !m.hasCaughtUp && !m.awaitsSurvey(now, r) {
		m.cancelDelays(now, r)
	}
}

// awaitsSurvey reports whether too few peers have answered since the start to judge an epoch from
// before it. The first is often the bootstrap relay, which may be its only other holder.
func (m *Manager) awaitsSurvey(now clock.Instant, r *record) bool {
	return m.needsSurvey(r) && r.publishedAt <= m.startedAt && m.survey.answeredAt != 0 && 2*len(m.survey.answers) < surveySize &&
		!m.isDue(now, m.survey.firstAnsweredAt.Add(reloadTimeout))
}

// reserveLastSlot returns the record to load in place of selected. Epochs that have not spread must
// not take every slot before the adopted one is loaded.
func (m *Manager) reserveLastSlot(selected *record) *record {
	if m.active != nil || m.countLoaded() < m.config.Limits.MaxEpochs-1 {
		return selected
	}
	for _, r := range slices.Backward(m.records) {
		if r.supported && r.epoch == nil && r.failureCount < reloadFailureLimit && r.getAdoptionTime() != clock.Never {
			if r.stage == stageSnapshot && !r.busy {
				return r
			}
			return nil
		}
	}
	return selected
}

// mayBeOnlyChoice reports whether r can be the one epoch that a starting relay is able to load, as on a full disk.
func (m *Manager) mayBeOnlyChoice(r *record) bool { return m.active == nil && r.wasCached }

// saveAdoption has the state saved again once the active epoch counts as adopted, which can be after its activation.
func (m *Manager) saveAdoption(now clock.Instant) {
	if r := m.active; r != nil && !r.isAdoptionSaved && m.isDue(now, r.adoptedHereAt) {
		r.isAdoptionSaved, m.stateChanged = true, true
	}
}
