package epoch

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// reloadFailureLimit is the number of failures after which IsReloaded stops waiting for an epoch.
const reloadFailureLimit = 5

// runSchedule adds, activates, removes and starts to load whichever epochs are due for it.
func (m *Manager) runSchedule(now clock.Instant) {
	m.scheduleAt = clock.Never
	m.addDueEpochs(now)
	m.activateNewestDue(now)
	m.removeExpired(now)
	m.startFetch(now)
	m.startLoad(now)
	m.reloaded = m.reloaded || m.active != nil && !slices.ContainsFunc(m.records, func(r *record) bool {
		return r.supported && r.stage != stageHeld && r.failureCount < reloadFailureLimit &&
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
		if r.stage == stageHeld && m.isDue(now, activatesAt) {
			m.activateEpoch(now, r)
			m.scheduleAt = now // later epochs are now subject to the grace
			return
		}
	}
}

func (m *Manager) activateEpoch(now clock.Instant, r *record) {
	if m.active != nil {
		m.active.pinnedUntil = now.Add(m.config.Limits.MessageLifetime.Duration)
	}
	m.active = r
	m.counters.activations.Increment()
	m.config.Logger.Info("activated epoch", "epoch", r.epoch.Number, "digest", r.epoch.Addresses.Digest())
	for _, observer := range m.config.Observers {
		observer.ActivateEpoch(now, r.epoch)
	}
}

func (m *Manager) removeExpired(now clock.Instant) {
	var removed []*Epoch
	m.records = slices.DeleteFunc(m.records, func(r *record) bool {
		expired := r != m.active && !r.busy && m.isDue(now, r.removesAt())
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
