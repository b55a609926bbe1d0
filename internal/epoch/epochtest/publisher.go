package epochtest

import (
	"errors"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Publisher signs the manifests of a test network with one key, and remembers their epochs.
type Publisher struct {
	Network epoch.Network
	Key     *identity.PrivateKey // replace it after signing a manifest that names successors
	// Edit, if set, changes each manifest before it is signed.
	Edit func(*epoch.Manifest)

	previous *epoch.Manifest
	epochs   map[epoch.Hash]*epoch.Epoch
}

// NewPublisher returns the publisher of a network without epochs.
func NewPublisher() *Publisher {
	key := identity.NewPrivateKey(identity.Seed{'p'})
	publishers := must(epoch.NewPublishers([]identity.PublicKey{key.Public()}, 1))
	return &Publisher{Network: epoch.Network{Name: "test", Test: true, Publishers: publishers}, Key: key, epochs: map[epoch.Hash]*epoch.Epoch{}}
}

// SignNext returns the next manifest, whose epoch shares the snapshot and addresses of content.
func (p *Publisher) SignNext(content *epoch.Epoch, issuedAt time.Time, leadTime time.Duration) *epoch.SignedManifest {
	signed := &epoch.SignedManifest{Manifest: epoch.NewManifest(p.Network, p.previous, content.Snapshot, issuedAt, leadTime)}
	if p.Edit != nil {
		p.Edit(&signed.Manifest)
	}
	p.previous, p.epochs[signed.Hash()] = &signed.Manifest, signed.NewEpoch(content.Snapshot, content.Addresses)
	return must(signed, signed.Sign(p.Key))
}

// FindEpoch returns the epoch of a manifest that p signed.
func (p *Publisher) FindEpoch(manifest *epoch.Manifest) *epoch.Epoch {
	return p.epochs[manifest.Hash()]
}

// Loader is the epoch.Loader of one simulated relay. All relays share the Publisher's epochs.
// Keep the Loader across restarts to keep the relay's stored snapshots.
type Loader struct {
	Publisher *Publisher
	// Schedule runs action after delay, as part of the relay's process.
	Schedule func(delay time.Duration, action func(now clock.Instant))
	// IsReachable, if set, decides whether a download from source succeeds.
	IsReachable            func(source epoch.Source) bool
	FetchDelay, EmbedDelay time.Duration

	embedded map[graph.Hash]bool // has a key for each stored snapshot
}

// StoreSnapshot stores a snapshot, as the upload that precedes epoch.Manager.Publish does.
func (l *Loader) StoreSnapshot(hash graph.Hash) {
	if l.embedded == nil {
		l.embedded = map[graph.Hash]bool{}
	}
	if !l.embedded[hash] {
		l.embedded[hash] = false
	}
}

// EraseSnapshots discards every stored snapshot and address table.
func (l *Loader) EraseSnapshots() { clear(l.embedded) }

// FetchSnapshot implements epoch.Loader.
func (l *Loader) FetchSnapshot(request epoch.FetchRequest, done func(clock.Instant, error)) {
	if _, stored := l.embedded[request.Manifest.Snapshot]; stored {
		l.Schedule(0, func(now clock.Instant) { done(now, nil) })
		return
	}
	for _, source := range request.Sources {
		if l.IsReachable == nil || l.IsReachable(source) {
			l.Schedule(l.FetchDelay, func(now clock.Instant) {
				l.StoreSnapshot(request.Manifest.Snapshot)
				done(now, nil)
			})
			return
		}
	}
	l.Schedule(0, func(now clock.Instant) { done(now, errors.New("no source is reachable")) })
}

// LoadEpoch implements epoch.Loader.
func (l *Loader) LoadEpoch(manifest *epoch.Manifest, done func(clock.Instant, *epoch.Epoch, error)) {
	delay := l.EmbedDelay
	if l.embedded[manifest.Snapshot] {
		delay = 0
	}
	l.Schedule(delay, func(now clock.Instant) {
		l.embedded[manifest.Snapshot] = true
		done(now, l.Publisher.FindEpoch(manifest), nil)
	})
}

// ListRenamed is an epoch.ListRenamedFunc.
func (l *Loader) ListRenamed(earlier, later graph.Hash, done func(clock.Instant, []graph.Index, error)) {
	tables := map[graph.Hash]*graph.HandleTable{}
	for _, published := range l.Publisher.epochs {
		if hash := published.Snapshot.Hash(); hash == earlier || hash == later {
			tables[hash] = graph.NewHandleTable(published.Snapshot)
		}
	}
	l.Schedule(0, func(now clock.Instant) { done(now, tables[earlier].ListRenamed(tables[later]), nil) })
}

// ReleaseEpoch implements epoch.Loader.
func (l *Loader) ReleaseEpoch(*epoch.Epoch) {}
