package epoch

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// reloadFailureLimit is the number of failures after which IsReloaded stops waiting for an epoch.
const reloadFailureLimit = 5

// runSchedule adds, activates, removes and starts to load whichever epochs are due for it.
func (m *Manager) runSchedule(now clock.Instant) {
	m.scheduleAt = clock.Never
	m.followActivation(now)
	m.addDueEpochs(now)
	m.activateNewestDue(now)
	m.updateCaughtUp(now)
	m.saveAdoption(now)
	m.requestSurvey(now)
	m.removeExpired(now)
	m.startFetch(now)
	m.startLoad(now)
	m.startComparison(now)
	m.reloaded = m.reloaded || m.active != nil && !slices.ContainsFunc(m.records, func(r *record) bool {
		return r.supported && r.stage != stageHeld && r.failureCount < reloadFailureLimit && r.expiresAt > now &&
			r.manifest.Number < m.active.manifest.Number
	})
}

// isDue reports whether instant has come, and otherwise has runSchedule run again then.
func (m *Manager) isDue(now, instant clock.Instant) bool {
	if instant > now {
		m.scheduleAt = min(m.scheduleAt, instant)
	}
	return instant <= now
}

func (m *Manager) activateNewestDue(now clock.Instant) {
	for index, r := range slices.Backward(m.records) {
		if r == m.active {
			return
		}
		activatesAt := r.activatesAt
		if m.active != nil {
			activatesAt = max(activatesAt, r.graceEndsAt)
		} else if index == 0 {
			activatesAt = now // there is no earlier epoch to use meanwhile
		}
		if r.stage == stageHeld && m.isDue(now, activatesAt) && m.isRoutable(r) && !m.awaitsSurvey(now, r) {
			m.activateEpoch(now, r)
			return
		}
	}
}

// isRoutable reports whether messages pinned to r would find relays that hold it.
func (m *Manager) isRoutable(r *record) bool {
	switch {
	case !m.needsSurvey(r):
		return true
	case len(m.survey.answers) == 0:
		return !r.wasLackedByPeers && (!m.config.ExpectsPeers || m.survey.answeredAt != 0)
	}
	return m.survey.isHeldByHalf(r.manifest.Number)
}

// needsSurvey reports whether r has not been adopted, and there is another epoch to use meanwhile.
func (m *Manager) needsSurvey(r *record) bool {
	return min(r.adoptedByPeersAt, r.adoptedHereAt) == clock.Never && (m.active != nil || m.hasEarlierChoice(r))
}

// hasEarlierChoice reports whether an epoch before r is held, or may yet be.
func (m *Manager) hasEarlierChoice(r *record) bool {
	return slices.ContainsFunc(m.records, func(earlier *record) bool {
		return earlier.manifest.Number < r.manifest.Number && earlier.supported && (earlier.stage == stageHeld || earlier.failureCount < reloadFailureLimit)
	})
}

// requestSurvey asks peers at once about each epoch that falls due and cannot be activated.
func (m *Manager) requestSurvey(now clock.Instant) {
	for _, r := range slices.Backward(m.records) {
		if r == m.active {
			return
		}
		if !r.hasRequestedSurvey && m.isDue(now, r.activatesAt) {
			r.hasRequestedSurvey = true
			m.gossip.restartRounds(now, pushRoundCount-1)
		}
	}
}

// recordAnswer adds a peer's reply to the survey, and follows the majority.
func (m *Manager) recordAnswer(now clock.Instant, peer link.Peer, theirs inventory) {
	isTimely := m.survey.completeRequest(now, peer)
	if !isTimely || len(theirs.entries) == 0 {
		return
	}
	m.survey.addAnswer(surveyAnswer{peer, now, theirs}, now.Add(-m.config.Limits.getSurveyLifetime()))
	for _, r := range m.records {
		r.adoptedByPeersAt = m.survey.findAdoption(r.manifest.Number)
		r.wasLackedByPeers = !m.survey.isHeldByHalf(r.manifest.Number)
		m.followAdoption(now, r)
	}
	m.updateExpiries(now)
}

// followAdoption cancels r's remaining delays, except the grace, if most peers use it already.
// A later survey does not restore them, so the schedule cannot oscillate with the sample of peers.
func (m *Manager) followAdoption(now clock.Instant, r *record) {
	if r.adoptedByPeersAt != clock.Never {
		m.cancelDelays(now, r)
	}
}

func (m *Manager) cancelDelays(now clock.Instant, r *record) {
	r.activatesAt = min(r.activatesAt, now)
	r.addsAt = min(r.addsAt, now)
	r.graceEndsAt = min(r.graceEndsAt, now.Add(m.config.Limits.ActivationGrace.Duration))
}

func (m *Manager) activateEpoch(now clock.Instant, r *record) {
	if m.active != nil {
		m.active.pinnedUntil = now.Add(m.config.Limits.MessageLifetime.Duration)
	}
	m.active, m.stateChanged = r, true
	r.adoptedHereAt = min(r.adoptedHereAt, max(now, r.dueAt))
	if r.getAdoptionTime() > now.Add(time.Second) { // a peer with a slow clock waits until then unless it is told
		m.gossip.restartRounds(now, pushRoundCount-1)
	}
	m.updateExpiries(now) // which also subjects later epochs to the grace
	m.counters.activations.Increment()
	m.config.Logger.Info("activated epoch", "epoch", r.epoch.Number, "digest", r.epoch.Addresses.Digest())
	for _, observer := range m.config.Observers {
		observer.ActivateEpoch(now, r.epoch)
	}
}

func (m *Manager) removeExpired(now clock.Instant) {
	var removed []*Epoch
	m.records = slices.DeleteFunc(m.records, func(r *record) bool {
		expired := r != m.active && !r.busy && m.isDue(now, m.getRemovalTime(r))
		if expired && r.epoch != nil {
			removed = append(removed, r.epoch)
		}
		return expired
	})
	for _, epoch := range removed {
		for _, observer := range slices.Backward(m.config.Observers) {
			observer.RemoveEpoch(now, epoch)
		}
		m.config.Loader.ReleaseEpoch(epoch)
	}
}
