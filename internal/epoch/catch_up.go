package epoch

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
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
	m.hasCaughtUp = m.hasCaughtUp || m.hasReachedPeers() && !slices.ContainsFunc(m.records, func(r *record) bool {
		if r.manifest.Number <= m.active.manifest.Number || !r.supported {
			return false
		}
		if r.isCalendarSuspect() && (r.manifest.Number <= m.survey.activeNumber || m.awaitsSurvey(now, r)) {
			return true
		}
		if r.activatesAt <= now && r.manifest.Number == m.survey.activeNumber {
			return true
		}
		timeout := reloadTimeout
		if r.mayHaveBeenActive && r.failureCount == 0 { // its snapshot was in the cache
			timeout = max(timeout, m.config.Limits.MessageLifetime.Duration)
		}
		return r.adoptedHereAt != clock.Never || r.activatesAt <= now && !m.isDue(now, m.survey.firstAnsweredAt.Add(timeout))
	})
}

// followActivation joins an epoch that most peers have reached, although it is not adopted yet.
// Their calendar clocks may be fast, so it requires other evidence that this relay's is slow.
func (m *Manager) followActivation(now clock.Instant) {
	r := m.findNewestSuspect(m.survey.activeNumber)
	if r == nil || m.awaitsSurvey(now, r) {
		return
	}
	// A starting relay may have used r already. A running one can wait, so two fast peers do not move it.
	if !m.hasCaughtUp || 2*m.survey.countActivations(r.manifest.Number) > surveySize {
		m.cancelDelays(now, r)
	}
}

// findNewestSuspect returns the newest record up to maxNumber for which isCalendarSuspect is true, or nil.
// updateCaughtUp waits for every such record, also if peers have activated a later epoch since.
func (m *Manager) findNewestSuspect(maxNumber uint64) *record {
	for _, r := range slices.Backward(m.records) {
		if r.manifest.Number <= maxNumber && r.isCalendarSuspect() {
			return r
		}
	}
	return nil
}

// hasLeftLaterEpoch reports whether the relay had activated a later epoch than the active one before its start.
func (m *Manager) hasLeftLaterEpoch() bool {
	return slices.ContainsFunc(m.records, func(r *record) bool { return r.wasActivatedAhead && r.manifest.Number > m.active.manifest.Number })
}

// verifyActivation updates the survey when a peer has activated an epoch that is not due or not held here.
// Idle gossip would take several intervals to show whether most peers have.
func (m *Manager) verifyActivation(now clock.Instant, peer link.Peer, number uint64, isRequest bool) {
	r := m.findRecord(number)
	if r == nil || r.activatesAt <= now && r.stage == stageHeld {
		return
	}
	if isRequest {
		m.ReportMismatch(now, peer)
	}
	if !r.hasSurveyedActivation {
		r.hasSurveyedActivation = true
		m.gossip.restartRounds(now, 0)
	}
}

// awaitsSurvey reports whether too few peers have answered since the start to judge an epoch from
// before it. The first is often the bootstrap relay, which may be its only other holder.
func (m *Manager) awaitsSurvey(now clock.Instant, r *record) bool {
	mayPredateStart := r.publishedAt <= m.startedAt || r.isCalendarSuspect() && !m.hasCaughtUp // a slow clock underestimates the age
	return m.needsSurvey(r) && mayPredateStart && m.survey.answeredAt != 0 && 2*len(m.survey.answers) < surveySize &&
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
