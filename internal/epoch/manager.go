package epoch

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Manager is the state machine that learns manifests from peers, has their epochs loaded, and
// activates and removes them. It is the link.Handler of link.ProtocolEpoch.
type Manager struct {
	config   Config
	random   *rand.Rand
	counters counters
	trust    trustChain
	gossip   gossipState
	survey   survey

	records           []*record // the recent manifests by ascending number
	active            *record
	fetching, loading bool
	reloaded          bool
	hasCaughtUp       bool // at some time since the start, the active epoch was not outdated
	stateChanged      bool
	conflictNumber    uint64 // the highest number with two authorized manifests
	startedAt         clock.Instant
	comparesAt        clock.Instant // when startComparison may next start one; clock.Never during one
	scheduleAt        clock.Instant // when runSchedule is next needed
}

// NewManager returns a Manager that starts to reload the epochs of config.State in its first Advance.
func NewManager(now clock.Instant, config Config) (*Manager, error) {
	if err := errors.Join(config.Network.Validate(), config.Limits.Validate()); err != nil {
		return nil, err
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	m := &Manager{
		config: config, random: rand.New(config.Random), counters: registerCounters(config.Counters),
		trust: trustChain{network: config.Network}, gossip: newGossipState(now), startedAt: now, scheduleAt: now,
		survey: survey{requestedAt: map[link.Peer]clock.Instant{}},
	}
	if err := m.restoreState(now, config.State); err != nil {
		m.counters.damagedStates.Increment()
		config.Logger.Warn("saved manifests are damaged; requesting them from peers", "error", err)
	}
	m.config.State, m.stateChanged = nil, false
	return m, nil
}

// Deadline returns when Advance is next needed.
func (m *Manager) Deadline() clock.Instant { return min(m.scheduleAt, m.gossip.nextRoundAt) }

// Advance runs due timers. Observers are called from here and from the Loader's completions.
func (m *Manager) Advance(now clock.Instant) {
	if m.scheduleAt <= now {
		m.runSchedule(now)
	}
	m.SaveChangedState(now)
	if m.gossip.nextRoundAt <= now {
		m.runGossipRound(now)
	}
}

// SaveChangedState calls Config.SaveState if there is anything new.
func (m *Manager) SaveChangedState(now clock.Instant) {
	if m.stateChanged && m.config.SaveState != nil {
		m.config.SaveState(m.encodeState(now))
	}
	m.stateChanged = false
}

// Active returns the epoch to which new messages are pinned, or nil.
func (m *Manager) Active() *Epoch {
	if m.active == nil {
		return nil
	}
	return m.active.epoch
}

// IsReloaded reports whether an epoch is active and every earlier one that is still retained has
// been loaded or has repeatedly failed to load. Once true, it stays true.
func (m *Manager) IsReloaded() bool { return m.reloaded }

// IsRetired reports whether peers may drop the active epoch before a message sent now expires.
// The relay must refuse sends meanwhile. It takes constant time.
func (m *Manager) IsRetired(now clock.Instant) bool {
	return m.active != nil && now.Add(m.config.Limits.MessageLifetime.Duration) > m.active.expiresAt
}

// IsConfirmed reports whether a peer has listed its epochs since the start, and so recently that
// none can have retired unnoticed. The relay must refuse sends otherwise. It takes constant time.
func (m *Manager) IsConfirmed(now clock.Instant) bool {
	return m.survey.answeredAt != 0 && now.Sub(m.survey.answeredAt) < m.config.Limits.getSurveyLifetime()
}

// IsBehind reports whether most peers pin their messages to an epoch that this relay does not hold,
// so that it cannot receive them.
func (m *Manager) IsBehind(now clock.Instant) bool {
	if m.active != nil && m.survey.isAdoptedByMost(m.isForeignEpoch) {
		return true
	}
	for _, r := range slices.Backward(m.records) {
		if r.adoptedByPeersAt <= now {
			return r.stage != stageHeld
		}
	}
	return false
}

// isForeignEpoch reports whether entry is no older than the active epoch, and has a manifest that
// this relay has refused: a second one for a number, or one of replaced keys.
func (m *Manager) isForeignEpoch(entry inventoryEntry) bool {
	r := m.findRecord(entry.number)
	return entry.number >= m.active.manifest.Number && (r == nil || r.hash.Tag() != entry.tag)
}

// MayBeOutdated reports whether most peers use a later epoch than the active one, or the relay has not caught up
// since its start. It takes constant time.
func (m *Manager) MayBeOutdated() bool {
	return !m.hasCaughtUp || !m.hasReachedPeers() || m.active.manifest.Number < m.survey.activeNumber || m.hasLeftLaterEpoch()
}

// hasReachedPeers reports whether a peer has answered, and most use no later epoch than the active one.
func (m *Manager) hasReachedPeers() bool {
	return m.active != nil && m.survey.answeredAt != 0 && m.active.manifest.Number >= m.survey.adoptedNumber
}

// HasManifest reports whether the relay knows of any epoch.
func (m *Manager) HasManifest() bool { return len(m.records) > 0 }

// CheckManifest returns the error that Publish would return.
func (m *Manager) CheckManifest(now clock.Instant, manifest *SignedManifest) error {
	err := m.checkManifest(now, manifest)
	if errors.Is(err, errAlreadyStored) {
		return nil
	}
	return cmp.Or(err, m.checkHandoverOrder(manifest))
}

// checkHandoverOrder keeps a handover out of the mesh if its keys have since signed a later epoch,
// which it would invalidate. From a peer it is accepted, so that replaced keys cannot block it.
func (m *Manager) checkHandoverOrder(manifest *SignedManifest) error {
	if index, exists := m.searchRecords(manifest.Number); !exists && index < len(m.records) && m.trust.isNextRotation(manifest) {
		return fmt.Errorf("%w: the same keys have signed epoch %d; sign a handover that follows it", ErrConflict, m.records[len(m.records)-1].manifest.Number)
	}
	return nil
}

// Publish accepts a manifest from outside the mesh and spreads it. The Manager retains manifest.
// Publishing a known manifest again succeeds.
func (m *Manager) Publish(now clock.Instant, manifest *SignedManifest) error {
	if m.checkHandoverOrder(manifest) != nil {
		return m.CheckManifest(now, manifest)
	}
	if err := m.acceptManifest(now, manifest, 0); !errors.Is(err, errAlreadyStored) {
		return err
	}
	// The publisher may have supplied a snapshot that was missing.
	m.findRecord(manifest.Number).retryAt, m.scheduleAt = now, now
	return nil
}

// checkManifest verifies manifest and counts a rejection.
func (m *Manager) checkManifest(now clock.Instant, manifest *SignedManifest) error {
	err := m.findRejection(now, manifest)
	for _, rejected := range m.counters.rejected {
		if errors.Is(err, rejected.cause) {
			rejected.Increment()
		}
	}
	if errors.Is(err, ErrConflict) {
		m.conflictNumber = max(m.conflictNumber, manifest.Number)
	}
	return err
}

// findRejection makes its cheap checks first, so that replayed manifests cost no signature verification.
func (m *Manager) findRejection(now clock.Instant, manifest *SignedManifest) error {
	index, exists := m.searchRecords(manifest.Number)
	if exists && m.records[index].hash == manifest.Hash() {
		return errAlreadyStored
	}
	if !exists && !m.trust.isNextRotation(manifest) && m.computeExpiry(manifest.Number, m.records[index:]) <= now {
		return fmt.Errorf("%w: the newest epoch is %d", ErrEpochTooOld, m.records[len(m.records)-1].manifest.Number)
	}
	if err := m.trust.verifyManifest(manifest); err != nil {
		return err
	}
	if exists {
		return fmt.Errorf("%w: epoch %d is %s", ErrConflict, manifest.Number, m.records[index].hash)
	}
	return nil
}

// acceptManifest stores a manifest that its sender says has been in the mesh for claimedAge.
func (m *Manager) acceptManifest(now clock.Instant, manifest *SignedManifest, claimedAge time.Duration) error {
	if err := m.checkManifest(now, manifest); err != nil {
		return err
	}
	if m.trust.isNextRotation(manifest) {
		m.trust.rotations = append(m.trust.rotations, manifest)
	}
	// A fork is followed all the same: that is how relays converge after conflicting manifests.
	if previous := m.findRecord(manifest.Number - 1); previous != nil && previous.hash != manifest.Previous {
		m.counters.forks.Increment()
	}
	index, _ := m.searchRecords(manifest.Number)
	m.records = slices.Insert(m.records, index, newRecord(now, m.config.Wall(now), manifest, claimedAge))
	m.updateExpiries(now)
	m.dropExcessRecord()
	m.counters.accepted.Increment()
	m.config.Logger.Debug("accepted manifest", "epoch", manifest.Number, "activates_at", manifest.ActivatesAt)
	m.stateChanged = true
	m.gossip.restartRounds(now, 0)
	return nil
}

// dropExcessRecord bounds the records by forgetting the oldest one whose epoch is not held.
func (m *Manager) dropExcessRecord() {
	if len(m.records) > 2*m.config.Limits.MaxEpochs+2 {
		index := slices.IndexFunc(m.records, func(r *record) bool { return r.epoch == nil && !r.busy && !m.mayBeOnlyChoice(r) })
		m.records = slices.Delete(m.records, index, index+1)
	}
}

func (m *Manager) searchRecords(number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(m.records, number, func(r *record, number uint64) int {
		return cmp.Compare(r.manifest.Number, number)
	})
}

// GetActivationTime returns when this relay activates held, or now if it no longer knows the epoch.
func (m *Manager) GetActivationTime(now clock.Instant, held *Epoch) clock.Instant {
	if r := m.findRecord(held.Number); r != nil {
		return r.activatesAt
	}
	return now
}

func (m *Manager) findRecord(number uint64) *record {
	if index, found := m.searchRecords(number); found {
		return m.records[index]
	}
	return nil
}
