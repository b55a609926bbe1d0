package cache

import (
	"context"
	"fmt"
	"os"
	"slices"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/filelock"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// Entry is a mapped epoch. Its files are not collected until it is closed.
type Entry struct {
	Epoch  *epoch.Epoch
	base   *graph.Snapshot
	layers []*graph.Layer
	pin    *os.File // holds a shared lock on the snapshot's newest part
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
	if entry.pin, err = filelock.Open(c.getHeadPath(hash), os.O_RDONLY, fileMode, filelock.Shared); err != nil {
		return nil, err
	}
	if entry.base, err = c.OpenBase(network, hash); err != nil {
		return nil, err
	}
	isBase := entry.base.Hash() == hash
	isDerived := func() bool {
		if !isVerified(c.getTablePath(hash)) {
			return false
		}
		paths, err := c.listDerivedFiles(hash, isBase)
		return err == nil && !slices.ContainsFunc(paths, func(path string) bool { return !isVerified(path) })
	}
	if err := ensure(ctx, c.getTablePath(hash), isDerived, func() error { return c.runTask(ctx, task{Kind: taskEmbed, Snapshot: hash}) }); err != nil {
		return nil, err
	}
	if !isBase {
		if entry.layers, err = c.openLayers(hash); err != nil {
			return nil, err
		}
	}
	if entry.Epoch.Snapshot, err = entry.base.WithLayers(entry.layers...); err != nil {
		return nil, err
	}
	if entry.Epoch.Addresses, err = embed.OpenUpdate(hash, c.getTablePath); err != nil {
		return nil, err
	}
	return entry, nil
}

// OpenBase maps the base of a snapshot that was verified, if network accepts it.
func (c Cache) OpenBase(network epoch.Network, hash graph.Hash) (*graph.Snapshot, error) {
	base, err := graph.Open(c.getSnapshotPath(c.readHistory(hash).getBase()))
	if err != nil {
		return nil, err
	}
	if err := network.CheckSnapshot(base); err != nil {
		_ = base.Close()
		return nil, err
	}
	return base, nil
}

// openLayers maps the layers of a revised snapshot, oldest first, without verifying them.
func (c Cache) openLayers(hash graph.Hash) (layers []*graph.Layer, err error) {
	for isBase := false; !isBase; {
		layer, err := graph.OpenLayer(c.getLayerPath(hash))
		if err != nil {
			closeLayers(layers)
			return nil, err
		}
		layers = slices.Insert(layers, 0, layer)
		if layer.Hash() != hash || len(layers) > graph.MaxRevisions {
			closeLayers(layers)
			return nil, fmt.Errorf("%s is damaged", c.getLayerPath(hash))
		}
		hash, isBase = layer.Parent()
	}
	return layers, nil
}

func closeLayers(layers []*graph.Layer) {
	for _, layer := range layers {
		_ = layer.Close()
	}
}

// Close unmaps the epoch. Closing read-only files cannot lose data, so errors are ignored.
func (e *Entry) Close() {
	if e.base != nil {
		_ = e.base.Close()
	}
	if e.Epoch.Addresses != nil {
		_ = e.Epoch.Addresses.Close()
	}
	closeLayers(e.layers)
	_ = e.pin.Close()
}
