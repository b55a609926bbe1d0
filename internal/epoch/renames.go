package epoch

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
)

const (
	comparisonRetryDelay = 5 * time.Second
	// maxSurveyLag is how long after an epoch is due the survey may not show its adoption yet.
	maxSurveyLag = time.Minute
)

// ListRenamedFunc finds the accounts of the earlier snapshot that lose their handles in the later one, in
// ascending order. Both were fetched. It calls done as a Loader does.
type ListRenamedFunc func(earlier, later graph.Hash, done func(now clock.Instant, accounts []graph.Index, err error))

// renames is the result of a ListRenamedFunc for an epoch that is not loaded.
type renames struct {
	since    graph.Hash // the earlier snapshot
	accounts []graph.Index
}

// IsHandleCurrent reports whether the active epoch resolves handle as the network does. A relay that is late
// knows that only from the snapshot of the epoch that most peers use.
func (m *Manager) IsHandleCurrent(now clock.Instant, handle string) bool {
	if !m.hasCaughtUp || !m.IsConfirmed(now) {
		return false
	}
	isCurrent := m.hasReachedPeers()
	for _, r := range slices.Backward(m.records) {
		if r == m.active {
			break
		}
		isAdopted := r.manifest.Number == m.survey.adoptedNumber
		isNewlyDue := r.dueAt <= now && now.Sub(r.dueAt) <= maxSurveyLag
		// A majority of the survey shows an adoption only several polls after it.
		mayBeAdopted := r.dueAt <= now && r.manifest.Number > m.survey.adoptedNumber &&
			(isNewlyDue && m.survey.isHeldByHalf(r.manifest.Number) || m.survey.hasAdopterSince(r.manifest.Number, now.Add(-maxSurveyLag)))
		if !isAdopted && !isNewlyDue && !mayBeAdopted {
			continue
		}
		isKept, isKnown := m.compareHandle(r, handle)
		if isKnown && !isKept || !isKnown && mayBeAdopted {
			return false
		}
		isCurrent = isCurrent || isAdopted && isKnown
	}
	return isCurrent
}

// compareHandle reports whether the account that has handle in the active epoch keeps it in later.
func (m *Manager) compareHandle(later *record, handle string) (isKept, isKnown bool) {
	active := m.active.epoch.Snapshot
	account, found := active.FindHandle(handle)
	if !found || later.manifest.Snapshot == m.active.manifest.Snapshot {
		return found, found
	}
	if later.epoch != nil {
		holder, found := later.epoch.Snapshot.FindHandle(handle)
		return found && later.epoch.Snapshot.ID(holder) == active.ID(account), true
	}
	_, isRenamed := slices.BinarySearch(later.renames.accounts, account)
	return !isRenamed, later.renames.since == m.active.manifest.Snapshot
}

// startComparison has the handles of the active epoch compared with those of a late one.
func (m *Manager) startComparison(now clock.Instant) {
	if m.active == nil || m.config.ListRenamed == nil || !m.isDue(now, m.comparesAt) {
		return
	}
	since := m.active.manifest.Snapshot
	for _, r := range m.records {
		isNeeded := r.manifest.Number > m.active.manifest.Number && r.manifest.Number >= m.survey.adoptedNumber && r.renames.since != since
		if !isNeeded || r.stage != stageSnapshot || r.epoch != nil || !m.isDue(now, r.activatesAt) {
			continue
		}
		m.comparesAt = clock.Never
		m.config.ListRenamed(since, r.manifest.Snapshot, func(now clock.Instant, accounts []graph.Index, err error) {
			m.comparesAt, m.scheduleAt = now, now
			if err != nil {
				m.comparesAt = now.Add(comparisonRetryDelay)
				m.config.Logger.Warn("cannot read the handles of epoch", "epoch", r.manifest.Number, "error", err)
				return
			}
			r.renames = renames{since, accounts}
		})
		return
	}
}
