package cache

import (
	"bytes"
	"os"
	"testing"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// The programs of release 2d12b00 wrote releasedDirectory: the network file and the cache of
// "hypermesh cluster up", and a delta from its snapshot. "hypermesh embed" printed the digests.
const (
	releasedDirectory  = "testdata/2d12b00/"
	releasedDigest     = "a29b73d7dd5b94317c9aea598bafe4b8524c36f2dccfe7267a32e7441a59b671"
	releasedNextDigest = "a2c9b648197f393a8a1e22fcdfcdafd5b83cf61cf82f6ab86f82fec70a36253c"
)

func TestReleasedFilesOpenAndGiveTheSameDigests(t *testing.T) {
	c := &chain{t: t, source: Cache{Directory: t.TempDir()}}
	released := c.source
	c.checkError(os.CopyFS(released.Directory, os.DirFS(releasedDirectory+"cache")))
	networkFile, err := os.ReadFile(releasedDirectory + "network.json")
	c.checkError(err)
	c.network, err = epoch.ParseNetwork(networkFile)
	c.checkError(err)
	manifest, err := released.ReadInstalledManifest(c.network)
	c.checkError(err)
	if manifest.CountMissingSignatures() != 0 || manifest.CheckSupport() != nil {
		t.Fatal("the manifest lacks a signature or is not supported")
	}
	storedTable, err := os.Stat(released.getTablePath(manifest.Snapshot))
	c.checkError(err)
	entry, err := released.OpenEpoch(t.Context(), c.network, &manifest.Manifest)
	c.checkError(err)
	defer entry.Close()
	c.checkError(entry.Epoch.Snapshot.Validate())
	computed, err := embed.Compute(t.Context(), entry.Epoch.Snapshot, embed.Options{})
	c.checkError(err)
	if opened, _ := os.Stat(released.getTablePath(manifest.Snapshot)); !os.SameFile(opened, storedTable) {
		t.Error("the stored table was replaced")
	}
	if stored := entry.Epoch.Addresses.Digest(); stored.String() != releasedDigest || computed.Digest() != stored {
		t.Fatalf("the stored digest is %s and the computed one %s, expected %s", stored, computed.Digest(), releasedDigest)
	}

	delta, err := os.ReadFile(releasedDirectory + "next.delta")
	c.checkError(err)
	info, err := graph.ReadDeltaInfo(delta)
	c.checkError(err)
	c.checkError(released.StoreTransfer(t.Context(), graph.Reference{Hash: info.Target, Size: info.TargetSize}, bytes.NewReader(delta)))
	next, err := released.OpenEpoch(t.Context(), c.network, &epoch.Manifest{Snapshot: info.Target})
	c.checkError(err)
	defer next.Close()
	if digest := next.Epoch.Addresses.Digest(); digest.String() != releasedNextDigest {
		t.Fatalf("the delta's target has digest %s, expected %s", digest, releasedNextDigest)
	}

	revised := epochtest.Next(entry.Epoch, epochtest.Change{RewiredShare: 0.2, Add: []string{"new"}})
	c.source, c.contents = Cache{Directory: t.TempDir()}, []*epoch.Epoch{revised}
	c.manifests = []*epoch.Manifest{{Snapshot: revised.Snapshot.Hash(), SnapshotSize: revised.Snapshot.Size()}}
	c.checkError(c.source.storeParts(revised.Snapshot))
	c.loadEpoch(released, 0).Close()
}
