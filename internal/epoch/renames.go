package epoch

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
)

const (
	comparisonRetryDelay = 5 * time.Second
	// After maxUnansweredRounds idle gossip intervals, an unknown epoch may be close to its activation.
	maxUnansweredRounds = 8
)

// ListRenamedFunc finds the accounts of the earlier snapshot that lose their handles in the later one, in
// ascending order. Both were fetched. It calls done as a Loader does.
type ListRenamedFunc func(earlier, later graph.Hash, done func(now clock.Instant, accounts []graph.Index, err error))

// IsHandleCurrent reports whether the active epoch resolves handle as the network does, as far as a relay can know.
// No relay can tell when its peers activate an epoch, so time plays no part: a handle is not current if any later snapshot
// takes it from its account, or if one that peers may use cannot be compared. See journal/recipient-ids.md.
func (m *Manager) IsHandleCurrent(now clock.Instant, handle string) bool {
	if !m.hasCaughtUp || !m.IsConfirmed(now) || !m.hasAnswerWithin(now, maxUnansweredRounds) {
		return false
	}
	account, isListed := m.active.epoch.Snapshot.FindHandle(handle)
	if !isListed { // it has no former account, but may be unknown only here
		return !m.MayBeOutdated()
	}
	isCurrent := m.hasReachedPeers()
	for _, r := range slices.Backward(m.records) {
		if r == m.active {
			break
		}
		isKept, isKnown := m.compareHandle(r, handle, account)
		if isKnown && !isKept || !isKnown && m.mayBeInUse(r) {
			return false
		}
		isCurrent = isCurrent || isKnown && r.manifest.Number == m.survey.adoptedNumber
	}
	return isCurrent
}

// hasAnswerWithin reports whether a peer has answered within roundCount idle gossip intervals.
func (m *Manager) hasAnswerWithin(now clock.Instant, roundCount int) bool {
	return now.Sub(m.survey.answeredAt) < time.Duration(roundCount)*max(m.config.Limits.AntiEntropyInterval.Duration, time.Second)
}

// mayBeInUse reports whether peers may use r, now or before the survey shows it. A relay activates only what half of its
// peers hold, so an epoch whose snapshot was lost before it spread blocks no handle.
func (m *Manager) mayBeInUse(r *record) bool {
	number := r.manifest.Number
	return number >= m.survey.adoptedNumber && (r.wasActivatedAhead || m.survey.isHeldByHalf(number) || m.survey.hasAdopter(number) || number == m.survey.activeNumber)
}

// compareHandle reports whether account, which has handle in the active epoch, keeps it in later.
func (m *Manager) compareHandle(later *record, handle string, account graph.Index) (isKept, isKnown bool) {
	active := m.active.epoch.Snapshot
	if later.manifest.Snapshot == m.active.manifest.Snapshot {
		return true, true
	}
	if later.epoch != nil {
		holder, found := later.epoch.Snapshot.FindHandle(handle)
		return found && later.epoch.Snapshot.ID(holder) == active.ID(account), true
	}
	renamed, isKnown := later.renames[m.active.manifest.Snapshot]
	if !isKnown {
		return later.reports.compareAccount(m.active.manifest.Snapshot, account, len(m.survey.answers))
	}
	_, isRenamed := slices.BinarySearch(renamed, account)
	return !isRenamed, true
}

// needsComparison reports whether r follows the active epoch, and is neither loaded nor compared with it. The comparison
// starts at once, so that it is done before half of the peers hold r.
func (m *Manager) needsComparison(r *record) bool {
	if m.active == nil || r.epoch != nil || r.manifest.Number <= m.active.manifest.Number || r.manifest.Number < m.survey.adoptedNumber {
		return false
	}
	_, isCompared := r.renames[m.active.manifest.Snapshot]
	return !isCompared
}

// startComparison has the handles of the active epoch compared with those of each later one.
func (m *Manager) startComparison(now clock.Instant) {
	for _, r := range m.records {
		switch {
		case !m.needsComparison(r):
		case r.stage == stageSnapshot:
			m.compareSnapshots(now, m.active.manifest.Snapshot, r)
		default:
			m.requestRenames(now, r)
		}
	}
}

// compareSnapshots starts to compute later.renames[since], unless a comparison is running or has just failed.
func (m *Manager) compareSnapshots(now clock.Instant, since graph.Hash, later *record) {
	if m.config.ListRenamed == nil || !m.isDue(now, m.comparesAt) {
		return
	}
	m.comparesAt = clock.Never
	m.config.ListRenamed(since, later.manifest.Snapshot, func(now clock.Instant, accounts []graph.Index, err error) {
		m.comparesAt, m.scheduleAt = now, now
		if err != nil {
			m.comparesAt = now.Add(comparisonRetryDelay)
			m.config.Logger.Warn("cannot read the handles of epoch", "epoch", later.manifest.Number, "error", err)
			return
		}
		later.renames[since] = accounts
	})
}
