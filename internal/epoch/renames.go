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
	// comparisonLead is how long before an activation a relay that lacks the epoch starts to compare handles.
	comparisonLead = 10 * time.Second
	// After maxUnansweredRounds idle gossip intervals, an unknown epoch may be close to its activation.
	maxUnansweredRounds = 8
)

// ListRenamedFunc finds the accounts of the earlier snapshot that lose their handles in the later one, in
// ascending order. Both were fetched. It calls done as a Loader does.
type ListRenamedFunc func(earlier, later graph.Hash, done func(now clock.Instant, accounts []graph.Index, err error))

// IsHandleCurrent reports whether the active epoch resolves handle as the network does. A relay that is late
// knows that from the snapshot of the epoch that most peers use, or from their reports on it.
func (m *Manager) IsHandleCurrent(now clock.Instant, handle string) bool {
	if !m.hasCaughtUp || !m.IsConfirmed(now) || !m.hasAnswerWithin(now, maxUnansweredRounds) {
		return false
	}
	isCurrent := m.hasReachedPeers()
	for _, r := range slices.Backward(m.records) {
		if r == m.active {
			break
		}
		isAdopted := r.manifest.Number == m.survey.adoptedNumber
		isNewlyDue := r.activatesAt <= now && now.Sub(r.dueAt) <= maxSurveyLag || m.isDueOnlyOnPeers(now, r)
		mayBeAdopted := m.mayBeAdopted(now, r)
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

// hasAnswerWithin reports whether a peer has answered within roundCount idle gossip intervals.
func (m *Manager) hasAnswerWithin(now clock.Instant, roundCount int) bool {
	return now.Sub(m.survey.answeredAt) < time.Duration(roundCount)*max(m.config.Limits.AntiEntropyInterval.Duration, time.Second)
}

// mayBeAdopted reports whether most peers may use r although the survey, which lags by several polls, does not show it.
// Peers of earlier versions activate r at activatesAt, but report that only from dueAt.
func (m *Manager) mayBeAdopted(now clock.Instant, r *record) bool {
	if r.manifest.Number <= m.survey.adoptedNumber {
		return false
	}
	if r.manifest.Number == m.survey.activeNumber { // an earlier epoch may have been skipped
		return true
	}
	if r.activatesAt > now { // either this calendar clock is slow or theirs are fast
		return m.mayBeActiveAhead(now, r)
	}
	lag := maxSurveyLag
	if now.Sub(r.receivedAt) <= answerTimeout { // most answers predate the manifest
		lag = maxTimeDifference
	}
	return m.survey.isHeldByHalf(r.manifest.Number) && now.Sub(max(r.dueAt, r.heldByHalfAt)) <= maxSurveyLag ||
		m.survey.hasAdopterSince(r.manifest.Number, now.Add(-lag))
}

// mayBeActiveAhead reports whether this relay before its start or half of the peers have activated r, or half
// hold it and it is due by their clocks or by its claimed age.
func (m *Manager) mayBeActiveAhead(now clock.Instant, r *record) bool {
	return r.wasActivatedAhead || r.manifest.Number == m.survey.halfActiveNumber ||
		m.survey.isHeldByHalf(r.manifest.Number) && (r.getClaimedDueTime() <= now || m.isDueOnlyOnPeers(now, r))
}

// isDueOnlyOnPeers reports whether the peers' clocks are ahead, and have reached r's activation before this relay has.
// That is the only sign of an activation on peers of earlier versions.
func (m *Manager) isDueOnlyOnPeers(now clock.Instant, r *record) bool {
	if r.activatesAt <= now || m.config.MeasureClockOffset == nil {
		return false
	}
	offset := m.config.MeasureClockOffset(now)
	return offset < 0 && !m.config.Wall(now).Before(r.manifest.ActivatesAt.Add(offset))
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
	renamed, isKnown := later.renames[m.active.manifest.Snapshot]
	if !isKnown {
		return later.reports.compareAccount(m.active.manifest.Snapshot, account, len(m.survey.answers))
	}
	_, isRenamed := slices.BinarySearch(renamed, account)
	return !isRenamed, true
}

// needsComparison reports whether r is late, or may soon be, and its snapshot has not been compared with the active one.
func (m *Manager) needsComparison(now clock.Instant, r *record) bool {
	if m.active == nil || r.epoch != nil || r.manifest.Number <= m.active.manifest.Number || r.manifest.Number < m.survey.adoptedNumber {
		return false
	}
	_, isCompared := r.renames[m.active.manifest.Snapshot]
	return !isCompared && (m.mayBeAdopted(now, r) || m.isDue(now, min(r.activatesAt, r.getClaimedDueTime()).Add(-comparisonLead)))
}

// startComparison has the handles of the active epoch compared with those of each late one.
func (m *Manager) startComparison(now clock.Instant) {
	for _, r := range m.records {
		switch {
		case !m.needsComparison(now, r):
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
