package distribution

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/epoch/cache"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// backend implements bulk.Backend.
type backend struct{ *Service }

func (b backend) DescribeRelay(ctx context.Context) (bulk.Probe, error) {
	probe := bulk.Probe{Relay: identity.RelayID(b.config.Key.Public()), Network: b.config.Network.ID()}
	err := b.callLocked(ctx, func(now clock.Instant) error {
		status := b.manager.Status(now)
		probe.Active, probe.Epochs = status.Active, status.Epochs
		for _, peer := range b.samplePeers(bulk.MaxProbePeers) {
			probe.Peers = append(probe.Peers, peer.Server)
		}
		return nil
	})
	if err != nil {
		return bulk.Probe{}, err
	}
	for index := range probe.Epochs {
		probe.Epochs[index].Error = "" // it may name local paths
	}
	return probe, nil
}

func (b backend) WriteTransfer(output io.Writer, target graph.Hash, known []graph.Hash) error {
	base, needsBase, err := b.cache.WriteRevisions(output, target, known)
	if !needsBase {
		return translateError(err)
	}
	delta, err := b.openDelta(base, known)
	if err != nil {
		return err
	}
	defer delta.Close()
	_, err = io.Copy(output, delta)
	return err
}

// openDelta continues after a client timeout, so that its next request finds the delta in the cache.
func (b backend) openDelta(target graph.Hash, bases []graph.Hash) (*os.File, error) {
	b.deltaMutex.Lock()
	defer b.deltaMutex.Unlock()
	delta, err := b.cache.OpenDelta(b.ctx, target, bases)
	return delta, translateError(err)
}

// PublishEpoch spreads a manifest only after this relay can serve its snapshot.
func (b backend) PublishEpoch(manifest *epoch.SignedManifest, transfer io.Reader) error {
	if err := b.submitManifest(manifest, b.manager.CheckManifest); err != nil {
		return err
	}
	b.ensureReadableCache()
	err := b.cache.VerifySnapshot(b.ctx, manifest.Snapshot)
	if errors.Is(err, cache.ErrNoSnapshot) && transfer != nil {
		// No cache lock is held here: a slow client must not block a download from peers.
		err = b.cache.StoreTransfer(b.ctx, manifest.SnapshotReference(), transfer)
		if err == nil { // a client that is still sending parts that the cache has would miss the response
			_, _ = io.CopyN(io.Discard, transfer, manifest.SnapshotSize)
		}
	}
	if err != nil {
		return translateError(err)
	}
	base, err := b.cache.OpenBase(b.config.Network, manifest.Snapshot)
	if err != nil {
		return translateError(err)
	}
	defer base.Close()
	return b.spreadManifest(manifest)
}

// PublishHandover needs no snapshot, since every later epoch needs that manifest and its snapshot may be lost.
func (b backend) PublishHandover(manifest *epoch.SignedManifest) error {
	return b.spreadManifest(manifest)
}

func (b backend) spreadManifest(manifest *epoch.SignedManifest) error {
	err := b.submitManifest(manifest, func(now clock.Instant, manifest *epoch.SignedManifest) error {
		defer b.manager.SaveChangedState(now)
		return b.manager.Publish(now, manifest)
	})
	if err == nil {
		b.flushState() // no other relay may have the manifest yet
	}
	return err
}

func (b backend) submitManifest(manifest *epoch.SignedManifest, submit func(clock.Instant, *epoch.SignedManifest) error) error {
	return b.callLocked(b.ctx, func(now clock.Instant) error {
		if err := submit(now, manifest); err != nil {
			return fmt.Errorf("%w: %w", bulk.ErrRejected, err)
		}
		return nil
	})
}

func (b backend) ReserveUplink(slotCount int) func() { return b.cache.ReserveUplink(slotCount) }

func (b backend) CountRejection(cause bulk.Rejection) {
	b.postCompletion(func(clock.Instant) { b.rejections[cause].Increment() })
}

// translateError marks the errors that a client may see.
func translateError(err error) error {
	switch {
	case errors.Is(err, cache.ErrNoSnapshot):
		return bulk.ErrNoSnapshot
	case errors.Is(err, epoch.ErrTestKeys):
		return fmt.Errorf("%w: %w", bulk.ErrRejected, err)
	}
	return err
}

// samplePeers returns up to count random peers that are not silent. It needs the driver's mutex.
func (s *Service) samplePeers(count int) []link.Info {
	var sample []link.Info
	for peers := slices.Collect(s.links.Peers()); len(peers) > 0 && len(sample) < count; peers = peers[1:] {
		index := rand.IntN(len(peers))
		if info := s.links.Info(peers[index]); !info.Silent && info.Server.IsValid() {
			sample = append(sample, info)
		}
		peers[index] = peers[0]
	}
	return sample
}
