// Package cache stores snapshots, deltas and address tables by content hash. Any number of relay
// processes may share one directory: one of them produces or verifies each file in a low-priority
// worker process, and all of them map the result.
package cache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/filelock"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// The name of every file except a manifest starts with the hash of the snapshot that it belongs to.
const (
	snapshotSuffix = ".snapshot"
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
}

func (c Cache) getSnapshotPath(hash graph.Hash) string {
	return filepath.Join(c.Directory, hash.String()+snapshotSuffix)
}

func (c Cache) getTablePath(hash graph.Hash) string {
	return filepath.Join(c.Directory, fmt.Sprintf("%s.v%d.addresses", hash, embed.Version))
}

func (c Cache) getDeltaPath(base, target graph.Hash) string {
	return filepath.Join(c.Directory, fmt.Sprintf("%s.%s%s", target, base, deltaSuffix))
}

// HasSnapshot reports whether a file for the snapshot exists, without verifying it.
func (c Cache) HasSnapshot(hash graph.Hash) bool {
	_, err := os.Stat(c.getSnapshotPath(hash))
	return err == nil
}

// VerifySnapshot returns ErrNoSnapshot unless the snapshot is intact. It removes a damaged file.
func (c Cache) VerifySnapshot(ctx context.Context, hash graph.Hash) error {
	return c.FetchSnapshot(ctx, hash, nil)
}

// FetchSnapshot makes an intact snapshot available. If there is none, one of the processes that ask
// for it calls its download function, which must call StoreDelta.
func (c Cache) FetchSnapshot(ctx context.Context, hash graph.Hash, download func() error) error {
	if download == nil && !c.HasSnapshot(hash) {
		return ErrNoSnapshot
	}
	return ensureFile(ctx, c.getSnapshotPath(hash), func() error {
		if c.HasSnapshot(hash) {
			if err := c.runTask(ctx, task{Kind: taskVerify, Snapshot: hash}); c.HasSnapshot(hash) {
				return err
			}
		}
		if download == nil {
			return ErrNoSnapshot
		}
		return download()
	})
}

// StoreDelta reads an untrusted delta, and stores its target if that is the manifest's snapshot.
func (c Cache) StoreDelta(ctx context.Context, manifest *epoch.Manifest, delta io.Reader) error {
	if err := os.MkdirAll(c.Directory, 0o755); err != nil {
		return err
	}
	file, err := os.CreateTemp(c.Directory, manifest.Snapshot.String()+".*"+atomicfile.TemporarySuffix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, io.LimitReader(delta, manifest.SnapshotSize+graph.MaxDeltaOverhead))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return c.runTask(ctx, task{Kind: taskApplyDelta, Snapshot: manifest.Snapshot, SnapshotSize: manifest.SnapshotSize, DeltaPath: file.Name()})
}

// OpenDelta returns a delta to target from the first of bases that is in the cache. If there is
// none, or the snapshots have too little in common, the base is the empty snapshot.
func (c Cache) OpenDelta(ctx context.Context, target graph.Hash, bases []graph.Hash) (*os.File, error) {
	targetInfo, err := os.Stat(c.getSnapshotPath(target))
	if err != nil {
		return nil, ErrNoSnapshot
	}
	for _, base := range bases {
		if !c.HasSnapshot(base) {
			continue
		}
		path, err := c.ensureDelta(ctx, base, target)
		if info, _ := os.Stat(path); err == nil && info != nil && info.Size() <= targetInfo.Size()/2 {
			return os.Open(path)
		}
		break
	}
	path, err := c.ensureDelta(ctx, emptySnapshot().Hash(), target)
	if err != nil {
		return nil, err
	}
	return os.Open(path)
}

func (c Cache) ensureDelta(ctx context.Context, base, target graph.Hash) (path string, err error) {
	path = c.getDeltaPath(base, target)
	return path, ensureFile(ctx, path, func() error { return c.runTask(ctx, task{Kind: taskWriteDelta, Snapshot: target, Base: base}) })
}

// Entry is a mapped epoch. Its files are not collected until it is closed.
type Entry struct {
	Epoch *epoch.Epoch
	pin   *os.File // holds a shared lock on the snapshot
}

// OpenEpoch maps the manifest's snapshot and its address table, which it computes if necessary.
func (c Cache) OpenEpoch(ctx context.Context, network epoch.Network, manifest *epoch.Manifest) (_ *Entry, err error) {
	hash := manifest.Snapshot
	if err := c.VerifySnapshot(ctx, hash); err != nil {
		return nil, err
	}
	entry := &Entry{Epoch: manifest.NewEpoch(nil, nil)}
	defer func() {
		if err != nil {
			entry.Close()
		}
	}()
	if entry.pin, err = filelock.Open(c.getSnapshotPath(hash), os.O_RDONLY, fileMode, filelock.Shared); err != nil {
		return nil, err
	}
	if entry.Epoch.Snapshot, err = c.OpenSnapshot(network, hash); err != nil {
		return nil, err
	}
	if err := ensureFile(ctx, c.getTablePath(hash), func() error { return c.runTask(ctx, task{Kind: taskEmbed, Snapshot: hash}) }); err != nil {
		return nil, err
	}
	if entry.Epoch.Addresses, err = embed.OpenTable(c.getTablePath(hash)); err != nil {
		return nil, err
	}
	return entry, nil
}

// OpenSnapshot maps a snapshot that was verified, if network accepts it.
func (c Cache) OpenSnapshot(network epoch.Network, hash graph.Hash) (*graph.Snapshot, error) {
	snapshot, err := graph.Open(c.getSnapshotPath(hash))
	if err != nil {
		return nil, err
	}
	if err := network.CheckSnapshot(snapshot); err != nil {
		_ = snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

// Close unmaps the epoch. Closing read-only files cannot lose data, so errors are ignored.
func (e *Entry) Close() {
	if e.Epoch.Snapshot != nil {
		_ = e.Epoch.Snapshot.Close()
	}
	if e.Epoch.Addresses != nil {
		_ = e.Epoch.Addresses.Close()
	}
	_ = e.pin.Close()
}
