// Package cache stores the parts of snapshots, and the files derived from them, by content hash. Any
// number of relay processes may share one directory: one of them produces or verifies each file in a
// low-priority worker process, and all of them map the result.
package cache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// The name of every file except a manifest starts with the hash of the snapshot that it belongs to.
const (
	snapshotSuffix = ".snapshot" // a base
	revisionSuffix = ".revision"
	layerSuffix    = ".layer"
	useSuffix      = ".used" // empty; see recordUse
	deltaSuffix    = ".delta"
	manifestSuffix = ".manifest"
	fileMode       = 0o644
)

// ErrNoSnapshot reports a snapshot that is missing or was damaged.
var ErrNoSnapshot = errors.New("snapshot is not in the cache")

// Cache is a cache directory. It is safe for concurrent use.
type Cache struct {
	Directory string
	// WorkerCommand starts a process that calls RunWorker. If it is empty, work runs in this process.
	WorkerCommand []string `json:"-"`
	// EmbedWorkers is embed.Options.Workers.
	EmbedWorkers int
	// IsUrgent runs a worker at the priority of this process instead of workerNiceness.
	IsUrgent bool `json:"-"`
}

func (c Cache) getPath(hash graph.Hash, suffix string) string {
	return filepath.Join(c.Directory, hash.String()+suffix)
}

func (c Cache) getSnapshotPath(hash graph.Hash) string { return c.getPath(hash, snapshotSuffix) }

func (c Cache) getRevisionPath(hash graph.Hash) string { return c.getPath(hash, revisionSuffix) }

func (c Cache) getLayerPath(hash graph.Hash) string { return c.getPath(hash, layerSuffix) }

// getHeadPath returns the path of a snapshot's newest part.
func (c Cache) getHeadPath(hash graph.Hash) string {
	if path := c.getRevisionPath(hash); fileExists(path) {
		return path
	}
	return c.getSnapshotPath(hash)
}

func (c Cache) getTablePath(hash graph.Hash) string {
	return c.getPath(hash, fmt.Sprintf(".v%d.addresses", embed.Version))
}

func (c Cache) getTotalsPath(hash graph.Hash) string {
	return c.getPath(hash, fmt.Sprintf(".v%d.totals", embed.Version))
}

func (c Cache) getDeltaPath(base, target graph.Hash) string {
	return filepath.Join(c.Directory, fmt.Sprintf("%s.%s%s", target, base, deltaSuffix))
}

// VerifySnapshot returns ErrNoSnapshot unless the cache has every part of the snapshot intact.
// It removes damaged parts.
func (c Cache) VerifySnapshot(ctx context.Context, hash graph.Hash) error {
	if h := c.readHistory(hash); h.isComplete {
		for _, revision := range h.hashes[1:] {
			if _, err := c.copyRevision(io.Discard, revision); err != nil && fileExists(c.getRevisionPath(revision)) {
				return err
			}
		}
	}
	return c.FetchSnapshot(ctx, hash, nil)
}

// FetchSnapshot makes a snapshot available. If a part is missing, one of the processes that ask for
// it calls its download function, which must call StoreDownload.
func (c Cache) FetchSnapshot(ctx context.Context, hash graph.Hash, download func() error) error {
	if download == nil && !c.HasSnapshot(hash) {
		return ErrNoSnapshot
	}
	isAvailable := func() bool {
		h := c.readHistory(hash)
		return h.isComplete && isVerified(c.getSnapshotPath(h.getBase()))
	}
	err := ensure(ctx, c.getSnapshotPath(hash), isAvailable, func() error {
		if h := c.readHistory(hash); h.isComplete {
			err := c.runTask(ctx, task{Kind: taskVerify, Snapshot: h.getBase()})
			if c.HasSnapshot(hash) {
				return err
			}
		}
		if download == nil {
			return ErrNoSnapshot
		}
		return download()
	})
	if err == nil {
		c.recordUse(hash)
	}
	return err
}
