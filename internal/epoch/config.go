package epoch

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// maxEpochsLimit is the highest Limits.MaxEpochs. It keeps an inventory within one frame.
const maxEpochsLimit = 256

// Limits holds the tunable bounds of a Manager.
type Limits struct {
	// Retention is how long an epoch is held after its successor is adopted. A relay that lags by more
	// than Retention - MessageLifetime refuses sends, since peers would drop its epoch too soon.
	Retention clock.Duration `json:"retention"`
	// MessageLifetime is how long a message stays pinned to an epoch.
	MessageLifetime clock.Duration `json:"message_lifetime"`
	// MaxEpochs bounds the epochs held. Beyond it, the oldest are retained for MessageLifetime only,
	// and then new ones wait.
	MaxEpochs int `json:"max_epochs"`
	// ActivationGrace is the least time from adding an epoch to activating it, for building ring
	// links. It does not apply while no epoch is active.
	ActivationGrace clock.Duration `json:"activation_grace"`
	// Fanout is the number of peers contacted in each of the first gossip rounds after a change.
	Fanout int `json:"fanout"`
	// AntiEntropyInterval is the mean time between exchanges with one random peer when nothing changes.
	AntiEntropyInterval clock.Duration `json:"anti_entropy_interval"`
}

// DefaultLimits returns limits that retain epochs for over 10 minutes even when they are 20 s apart.
func DefaultLimits() Limits {
	return Limits{
		Retention:           clock.Duration{Duration: 15 * time.Minute},
		MessageLifetime:     clock.Duration{Duration: 5 * time.Minute},
		MaxEpochs:           32,
		ActivationGrace:     clock.Duration{Duration: 2 * time.Second},
		Fanout:              4,
		AntiEntropyInterval: clock.Duration{Duration: 15 * time.Second},
	}
}

// Validate returns an error that names the first invalid field.
func (l Limits) Validate() error {
	switch {
	case l.MessageLifetime.Duration <= 0 || l.Retention.Duration < l.MessageLifetime.Duration:
		return fmt.Errorf("epoch message_lifetime %s must be positive and at most retention %s", l.MessageLifetime, l.Retention)
	case l.MaxEpochs < 2 || l.MaxEpochs > maxEpochsLimit:
		return fmt.Errorf("epoch max_epochs is %d, expected 2 to %d", l.MaxEpochs, maxEpochsLimit)
	case l.Fanout < 1 || l.AntiEntropyInterval.Duration < time.Second:
		return fmt.Errorf("epoch fanout %d and anti_entropy_interval %s must be at least 1 and 1s", l.Fanout, l.AntiEntropyInterval)
	}
	return nil
}

// getSurveyLifetime returns how long a peer's inventory stays meaningful. An epoch that had no adopted
// successor in it is retained for any message sent within that time.
func (l Limits) getSurveyLifetime() time.Duration {
	const minExchangeCount = 4
	return max(l.Retention.Duration-l.MessageLifetime.Duration, minExchangeCount*l.AntiEntropyInterval.Duration)
}

// Source is a peer that says it has a snapshot.
type Source struct {
	Relay    identity.RelayID
	Endpoint netip.AddrPort // zero if only the link leads to the peer
}

// FetchRequest asks for the snapshot of a manifest. The Loader may retain it.
type FetchRequest struct {
	Manifest *Manifest
	Sources  []Source     // may be empty: the snapshot may be stored locally already
	Bases    []graph.Hash // snapshots that may be stored locally, the most similar first
}

// Loader does the slow work of a Manager, which has at most one fetch and one load outstanding.
// Each calls done exactly once, in bounded time, after it has returned, and under the driver's mutex.
// Fetching is a step of its own so that a snapshot spreads without waiting for embeddings.
type Loader interface {
	// FetchSnapshot makes the snapshot available locally, and to peers.
	FetchSnapshot(request FetchRequest, done func(now clock.Instant, err error))
	// LoadEpoch opens a fetched snapshot and obtains its addresses.
	LoadEpoch(manifest *Manifest, done func(now clock.Instant, loaded *Epoch, err error))
	// ReleaseEpoch frees an epoch that LoadEpoch returned.
	ReleaseEpoch(released *Epoch)
}

// Config holds the dependencies of a Manager.
type Config struct {
	Network Network
	Links   link.Links
	Loader  Loader
	// ListRenamed is optional. Without it, IsHandleCurrent needs the later epoch to be loaded.
	ListRenamed ListRenamedFunc
	// Observers are called in order, and in reverse order for RemoveEpoch.
	Observers []Observer
	// State is the last value passed to SaveState in an earlier run. If it is empty, old or damaged,
	// the manifests come from peers.
	State []byte
	// SaveState, if set, stores state without blocking. It may retain the slice.
	SaveState func(state []byte)
	// ExpectsPeers is false for a relay that knows no other. Any other awaits an answer before it activates a new epoch.
	ExpectsPeers bool

	Limits   Limits
	Phase    clock.Phase
	Random   *rand.ChaCha8
	Counters *counter.Set
	Wall     clock.Wall
	Logger   *slog.Logger // optional
}

type counters struct {
	accepted, activations, exchanges, fetchFailures, loadFailures, damagedStates *counter.Counter
	malformed, rateLimited, digestMismatches, forks                              *counter.Counter
	rejected                                                                     []rejectionCounter
}

type rejectionCounter struct {
	cause error
	*counter.Counter
}

func registerCounters(set *counter.Set) counters {
	const rejectedName = "epoch_manifests_rejected"
	return counters{
		accepted:         set.Register("epoch_manifests_accepted"),
		activations:      set.Register("epoch_activations"),
		exchanges:        set.Register("epoch_exchanges_started"),
		fetchFailures:    set.Register("epoch_fetch_failures"),
		loadFailures:     set.Register("epoch_load_failures"),
		damagedStates:    set.Register("epoch_damaged_states"),
		forks:            set.Register("epoch_forks_seen"),
		digestMismatches: set.Register("epoch_digest_mismatches"),
		malformed:        set.RegisterCause("epoch_frames_rejected", "malformed"),
		rateLimited:      set.RegisterCause("epoch_frames_rejected", "rate_limit"),
		rejected: []rejectionCounter{
			{ErrUnauthorized, set.RegisterCause(rejectedName, "unauthorized")},
			{ErrUnknownKeys, set.RegisterCause(rejectedName, "unknown_keys")},
			{ErrRetiredKeys, set.RegisterCause(rejectedName, "retired_keys")},
			{ErrConflict, set.RegisterCause(rejectedName, "conflict")},
			{ErrEpochTooOld, set.RegisterCause(rejectedName, "too_old")},
		},
	}
}
