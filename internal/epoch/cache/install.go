package cache

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

// Install stores a snapshot, its addresses and its manifest, so that relays that use the cache hold
// the epoch as soon as they start. They verify the manifest like any other. snapshot must be valid.
func (c Cache) Install(ctx context.Context, network epoch.Network, manifest *epoch.SignedManifest, snapshot *graph.Snapshot) error {
	err := c.FetchSnapshot(ctx, snapshot.Hash(), func() error { return c.storeParts(snapshot) })
	if err != nil {
		return err
	}
	entry, err := c.OpenEpoch(ctx, network, &manifest.Manifest)
	if err != nil {
		return err
	}
	entry.Close()
	return atomicfile.WriteBytes(c.getManifestPath(network), manifest.EncodeFile(), fileMode)
}

func (c Cache) storeParts(snapshot *graph.Snapshot) error {
	for _, revision := range snapshot.Revisions() {
		if err := atomicfile.WriteBytes(c.getRevisionPath(revision.Hash()), revision.Bytes(), fileMode); err != nil {
			return err
		}
	}
	return c.writeBase(snapshot.Base().Hash(), func(file graph.Output) error {
		_, err := snapshot.Base().WriteTo(file)
		return err
	})
}

// ReadInstalledManifest returns the manifest of the last Install for network, or nil.
func (c Cache) ReadInstalledManifest(network epoch.Network) (*epoch.SignedManifest, error) {
	data, err := smallfile.Read(c.getManifestPath(network))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return epoch.ParseManifest(data)
}

func (c Cache) getManifestPath(network epoch.Network) string {
	return filepath.Join(c.Directory, "installed-"+epoch.Hash(network.ID()).String()+manifestSuffix)
}
