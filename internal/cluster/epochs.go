package cluster

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/cache"
	"mosaiccommons.example/hypermesh/internal/epoch/publisher"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

const (
	publisherSeedFile   = "publisher.seed"
	publicationAttempts = 3 // relays tried in one call of PublishEpoch
)

// shardedIssueTime is the issue time of a sharded cluster's first manifest.
var shardedIssueTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// GetScratchPath returns the path of a file that lasts until the directory gets a new cluster.
func (c *Cluster) GetScratchPath(name string) string { return c.getPath(scratchDirectory, name) }

func (c *Cluster) getManifestPath(number uint64) string {
	return c.GetScratchPath(fmt.Sprintf("epoch-%d.manifest", number))
}

// chooseSeed returns the publisher's. Shards cannot communicate, so each derives the same one from what all are given.
func (c *Cluster) chooseSeed(snapshot *graph.Snapshot) identity.Seed {
	if c.options.Shard.Count > 1 {
		return sha256.Sum256(fmt.Append(nil, "hypermesh test publisher", snapshot.Hash(), c.options.Bootstrap))
	}
	return identity.GeneratePrivateKey().Seed()
}

// createNetwork signs epoch 1, computes its addresses into the shared cache, and returns the network file.
func (c *Cluster) createNetwork(ctx context.Context, snapshot *graph.Snapshot, bootstrap []string) ([]byte, error) {
	issuedAt := time.Now()
	if c.options.Shard.Count > 1 {
		issuedAt = shardedIssueTime
	}
	signer := publisher.NewTestPublisher(c.seed, bootstrap)
	manifest, err := signer.SignNext(snapshot, issuedAt, 0)
	if err != nil {
		return nil, err
	}
	c.options.ReportProgress("computing the addresses of %d accounts", snapshot.AccountCount())
	if c.options.PrivateCache {
		if err := (cache.Cache{Directory: c.getPath(privateCacheDirectory)}).Install(ctx, signer.Network, manifest, snapshot); err != nil {
			return nil, err
		}
	}
	return signer.Network.EncodeFile(), errors.Join(
		atomicfile.WriteBytes(c.GetScratchPath(publisherSeedFile), c.seed[:], 0o600),
		atomicfile.WriteBytes(c.getManifestPath(1), manifest.EncodeFile(), 0o600),
		cache.Cache{Directory: c.getPath(cacheDirectory)}.Install(ctx, signer.Network, manifest, snapshot),
	)
}

// PublishEpoch hands the snapshot file to one of candidates as the epoch with the given number. The
// other relays learn of it from their peers. Repeating the call publishes the same manifest.
func (c *Cluster) PublishEpoch(ctx context.Context, number uint64, snapshotPath string, leadTime time.Duration, candidates []*Process) error {
	var seed identity.Seed
	stored, err := smallfile.Read(c.GetScratchPath(publisherSeedFile))
	if err != nil {
		return err
	}
	copy(seed[:], stored)
	network := publisher.NewTestPublisher(seed, nil).Network
	previous, err := c.readManifest(number - 1)
	if err != nil {
		return err
	}
	var publication publisher.Publication
	if publication.Snapshot, err = graph.Open(snapshotPath); err != nil {
		return err
	}
	defer publication.Snapshot.Close()
	if base, err := (cache.Cache{Directory: c.getPath(cacheDirectory)}).OpenBase(network, previous.Snapshot); err == nil {
		defer base.Close()
		publication.Base = base
	}
	if publication.Manifest, err = c.readManifest(number); errors.Is(err, fs.ErrNotExist) {
		publication.Manifest = &epoch.SignedManifest{Manifest: epoch.NewManifest(network, &previous.Manifest, publication.Snapshot, time.Now(), leadTime)}
		if err = publication.Manifest.Sign(identity.NewPrivateKey(seed)); err == nil {
			err = atomicfile.WriteBytes(c.getManifestPath(number), publication.Manifest.EncodeFile(), 0o600)
		}
	}
	if err != nil {
		return err
	}
	var endpoints []string
	for _, relay := range candidates[:min(len(candidates), publicationAttempts)] {
		endpoints = append(endpoints, relay.Endpoint)
	}
	_, err = publication.Publish(ctx, endpoints)
	return err
}

func (c *Cluster) readManifest(number uint64) (*epoch.SignedManifest, error) {
	text, err := smallfile.Read(c.getManifestPath(number))
	if err != nil {
		return nil, err
	}
	return epoch.ParseManifest(text)
}
