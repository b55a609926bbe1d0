package epoch

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
)

// MaxBases is the length limit of FetchRequest.Bases.
const MaxBases = 4

const (
	maxSources    = 4
	maxRetryDelay = time.Minute
	// A tunnelled peer's upload also loads its gateway, so other peers get fallbackDelay to offer the snapshot.
	fallbackDelay = 2 * time.Second
	// failuresPerSecondOfDelay slows fetch retries gently: sources are often just busy for a while.
	failuresPerSecondOfDelay = 30

	// An epoch that is due within minRelinkTime is added as soon as it is loaded.
	minRelinkTime = 30 * time.Second
	maxAddDelay   = time.Minute
)

// selectRecord returns the record in the given stage to work on next, or nil. The epoch that should
// be active comes first, then superseded ones, for which IsReloaded waits, then future ones.
func (m *Manager) selectRecord(now clock.Instant, current stage) *record {
	candidates := slices.Clone(m.records)
	slices.Reverse(candidates[:m.findNewestDue(now)+1])
	if current == stageManifest { // failing downloads must not delay a cached snapshot, or have it collected
		isUntried := func(r *record) bool {
			return m.mayBeOnlyChoice(r) && r.stage == current && r.supported && r.failureCount == 0
		}
		if index := slices.IndexFunc(candidates, isUntried); index >= 0 && slices.ContainsFunc(candidates[:index], func(r *record) bool { return r.failureCount > 0 }) {
			return candidates[index]
		}
	}
	for _, r := range candidates {
		isNeeded := r.supported || current == stageManifest && m.needsSnapshot(now, r)
		if r.stage == current && isNeeded && !r.busy && m.isDue(now, r.retryAt) {
			return r
		}
	}
	return nil
}

// needsSnapshot is true of an unsupported epoch too while the relay still sends, because it has to compare the handles.
func (m *Manager) needsSnapshot(now clock.Instant, r *record) bool {
	return r.supported || m.active != nil && r.manifest.Number > m.active.manifest.Number && !m.IsRetired(now)
}

// findNewestDue returns the index of the record that should be active, or -1.
func (m *Manager) findNewestDue(now clock.Instant) int {
	index := len(m.records) - 1
	for index >= 0 && m.records[index].activatesAt > now {
		index--
	}
	return index
}

func (m *Manager) startFetch(now clock.Instant) {
	if m.fetching {
		return
	}
	r := m.selectRecord(now, stageManifest)
	if r == nil {
		return
	}
	if len(r.sources) == 0 && r.fallbackAt != 0 && now >= r.fallbackAt {
		r.sources, r.fallbackAt = []Source{r.fallback}, 0
	}
	request := FetchRequest{Manifest: &r.manifest.Manifest, Sources: r.sources, Bases: m.listBases(r)}
	if r.awaitsSource && len(r.sources) > 0 { // a long download must not report the lack of a source
		r.lastError = nil
	}
	m.fetching, r.busy, r.sources = true, true, nil
	m.config.Loader.FetchSnapshot(request, func(now clock.Instant, err error) {
		m.fetching, r.busy, m.scheduleAt = false, false, now
		if err == nil {
			r.stage, r.sources, r.lastError = stageSnapshot, nil, nil
			m.gossip.restartRounds(now, 1)
			return
		}
		r.failureCount++
		r.awaitsSource = len(request.Sources) == 0
		if !r.awaitsSource {
			m.counters.fetchFailures.Increment()
		}
		if !r.awaitsSource || r.lastError == nil {
			r.lastError = err
		}
		if !r.awaitsSource || len(r.sources) == 0 {
			r.retryAt = m.computeCoarseDeadline(now, min(maxRetryDelay, time.Duration(r.failureCount)*time.Second/failuresPerSecondOfDelay))
		}
	})
}

// listBases returns the snapshots of the records nearest to target, earlier ones first.
func (m *Manager) listBases(target *record) []graph.Hash {
	var bases []graph.Hash
	center, _ := m.searchRecords(target.manifest.Number)
	for distance := 1; distance < len(m.records); distance++ {
		for _, index := range []int{center - distance, center + distance} {
			if index >= 0 && index < len(m.records) && m.records[index].stage >= stageSnapshot && len(bases) < MaxBases {
				bases = append(bases, m.records[index].manifest.Snapshot)
			}
		}
	}
	return bases
}

func (m *Manager) addSource(now clock.Instant, r *record, peer link.Peer) {
	info := m.config.Links.Info(peer)
	source := Source{info.Relay, info.Server}
	if !info.Server.IsValid() {
		r.fallback, r.fallbackAt = source, cmp.Or(r.fallbackAt, now.Add(fallbackDelay))
		r.retryAt, m.scheduleAt = min(r.retryAt, max(r.fallbackAt, now)), now
		return
	}
	if len(r.sources) < maxSources && !slices.Contains(r.sources, source) {
		r.sources = append(r.sources, source)
	}
	if r.awaitsSource {
		r.retryAt, m.scheduleAt = now, now
	}
}

func (m *Manager) startLoad(now clock.Instant) {
	if m.loading || m.countLoaded() >= m.config.Limits.MaxEpochs {
		return
	}
	r := m.reserveLastSlot(m.selectRecord(now, stageSnapshot))
	if r == nil {
		return
	}
	m.loading, r.busy = true, true
	m.config.Loader.LoadEpoch(&r.manifest.Manifest, func(now clock.Instant, loaded *Epoch, err error) {
		m.loading, r.busy, m.scheduleAt, r.lastError = false, false, now, err
		if err == nil {
			m.scheduleAdd(now, r, loaded)
			m.addDueEpochs(now)
			return
		}
		m.counters.loadFailures.Increment()
		m.config.Logger.Warn("cannot load epoch", "epoch", r.manifest.Number, "error", err)
		// The snapshot may be damaged or gone, so it is fetched again.
		r.failureCount++
		r.stage, r.awaitsSource = stageManifest, false
		r.retryAt = m.computeCoarseDeadline(now, min(maxRetryDelay, time.Duration(r.failureCount)*time.Second))
	})
}

// scheduleAdd spreads the start of relinking over a fifth of the time until the epoch is due. Relays
// that share a cache load an epoch in the same instant, and would saturate their machine together.
// The grace covers the whole spread, so a relay with a fast clock does not activate before its peers add.
func (m *Manager) scheduleAdd(now clock.Instant, r *record, loaded *Epoch) {
	r.epoch, r.busy = loaded, true
	r.addsAt, r.graceEndsAt = now, now.Add(m.config.Limits.ActivationGrace.Duration)
	if m.active == nil || r.publishedAt <= m.startedAt {
		return // a relay that is catching up is behind its peers already
	}
	if spread := min((r.dueAt.Sub(now)-minRelinkTime)/5, maxAddDelay); spread > 0 {
		r.addsAt, r.graceEndsAt = now.Add(time.Duration(m.random.Int64N(int64(spread)))), r.graceEndsAt.Add(spread)
	}
	m.followAdoption(now, r)
}

func (m *Manager) addDueEpochs(now clock.Instant) {
	for _, r := range m.records {
		if r.epoch == nil || r.stage == stageHeld || !m.isDue(now, r.addsAt) {
			continue
		}
		r.stage, r.busy = stageHeld, false
		m.gossip.restartRounds(now, pushRoundCount-1) // one round compares the new digest
		for _, observer := range m.config.Observers {
			observer.AddEpoch(now, r.epoch)
		}
	}
}

func (m *Manager) countLoaded() int {
	count := 0
	for _, r := range m.records {
		if r.epoch != nil {
			count++
		}
	}
	return count
}

// computeCoarseDeadline returns the first whole second of Config.Phase after now + delay, so that slow timers coincide.
func (m *Manager) computeCoarseDeadline(now clock.Instant, delay time.Duration) clock.Instant {
	return m.config.Phase.RoundUp(now.Add(delay+time.Nanosecond), time.Second)
}
