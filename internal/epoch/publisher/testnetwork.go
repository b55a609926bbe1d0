package publisher

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// TestPublisher is the only publisher of a test network. It keeps no ledger, and reads no clock or
// random source, so equal arguments give equal manifests on every machine.
type TestPublisher struct {
	Network  epoch.Network
	key      *identity.PrivateKey
	previous *epoch.Manifest
}

// NewTestPublisher returns the publisher whose key has the given seed.
func NewTestPublisher(seed identity.Seed, bootstrap []string) *TestPublisher {
	key := identity.NewPrivateKey(seed)
	publishers := epoch.Publishers{Threshold: 1, Keys: []identity.PublicKey{key.Public()}}
	return &TestPublisher{Network: epoch.Network{Name: "test", Test: true, Publishers: publishers, Bootstrap: bootstrap}, key: key}
}

// SignNext returns the manifest of the next epoch, starting with epoch 1.
func (p *TestPublisher) SignNext(snapshot *graph.Snapshot, issuedAt time.Time, leadTime time.Duration) (*epoch.SignedManifest, error) {
	signed := &epoch.SignedManifest{Manifest: epoch.NewManifest(p.Network, p.previous, snapshot, issuedAt, leadTime)}
	if err := signed.Sign(p.key); err != nil {
		return nil, err
	}
	p.previous = &signed.Manifest
	return signed, nil
}
