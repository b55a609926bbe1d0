package cache

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// chain is a sequence of epochs, and a cache that has them all.
type chain struct {
	t         *testing.T
	network   epoch.Network
	contents  []*epoch.Epoch
	manifests []*epoch.Manifest
	source    Cache
}

func newChain(t *testing.T, accountCount int, changes ...epochtest.Change) *chain {
	publisher := epochtest.NewPublisher()
	c := &chain{t: t, network: publisher.Network, contents: []*epoch.Epoch{epochtest.New(accountCount, 1)}, source: Cache{Directory: t.TempDir()}}
	for index, change := range changes {
		c.contents = append(c.contents, epochtest.Next(c.contents[index], change))
	}
	for index, content := range c.contents {
		c.manifests = append(c.manifests, &publisher.SignNext(content, time.Now(), 0).Manifest)
		if index == len(changes) || changes[index].NewBase {
			c.checkError(c.source.storeParts(content.Snapshot))
		}
	}
	return c
}

// listChanges mixes small revisions, which give patches, with large ones, which give whole tables and totals.
func listChanges(count int) (changes []epochtest.Change) {
	for number := range graph.Index(count) {
		changes = append(changes, epochtest.Change{
			RewiredShare: []float64{0.01, 0.01, 0.5}[number%3], Add: []string{fmt.Sprint("new", number)},
			Remove: []graph.Index{number}, Rename: map[graph.Index]string{100 + number: fmt.Sprint("renamed", number)}, Rekey: []graph.Index{150},
		})
	}
	return changes
}

func (c *chain) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *chain) encodeTransfer(target graph.Hash, known []graph.Hash) []byte {
	var transfer bytes.Buffer
	base, needsBase, err := c.source.WriteRevisions(&transfer, target, known)
	c.checkError(err)
	if needsBase {
		delta, err := c.source.OpenDelta(c.t.Context(), base, known)
		c.checkError(err)
		defer delta.Close()
		_, err = io.Copy(&transfer, delta)
		c.checkError(err)
	}
	return transfer.Bytes()
}

func (c *chain) openEpoch(target Cache, index int) (*Entry, error) {
	manifest := c.manifests[index]
	err := target.FetchSnapshot(c.t.Context(), manifest.Snapshot, func() error {
		missing := target.FindMissingPart(manifest.SnapshotReference())
		return target.StoreTransfer(c.t.Context(), missing, bytes.NewReader(c.encodeTransfer(missing.Hash, target.ListKnownSnapshots(nil))))
	})
	if err != nil {
		return nil, err
	}
	return target.OpenEpoch(c.t.Context(), c.network, manifest)
}

// loadEpoch opens an epoch and compares every query with the publisher's.
func (c *chain) loadEpoch(target Cache, index int) *Entry {
	c.t.Helper()
	entry, err := c.openEpoch(target, index)
	c.checkError(err)
	actual, expected := entry.Epoch, c.contents[index]
	if actual.Addresses.Digest() != expected.Addresses.Digest() || actual.Snapshot.Summarize() != expected.Snapshot.Summarize() {
		c.t.Fatalf("epoch %d has another digest or summary", index)
	}
	for account := range graph.Index(expected.Snapshot.AccountCount()) {
		rank := expected.Addresses.Rank(account)
		if actual.Addresses.Address(account) != expected.Addresses.Address(account) || actual.Addresses.Rank(account) != rank || actual.Addresses.AccountAtRank(rank) != account ||
			actual.Snapshot.Account(account) != expected.Snapshot.Account(account) || !slices.Equal(actual.Snapshot.Followers(account), expected.Snapshot.Followers(account)) {
			c.t.Fatalf("account %d of epoch %d differs", account, index)
		}
	}
	return entry
}

func listPaths(directory, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, pattern))
	return paths
}

func TestFollowerAndNewcomerComputeTheSameAddresses(t *testing.T) {
	const last = 20
	c := newChain(t, 400, listChanges(last)...)
	follower := Cache{Directory: t.TempDir()}
	for index := range last + 1 {
		entry := c.loadEpoch(follower, index)
		c.checkError(follower.CollectGarbage(time.Now().Add(time.Hour)))
		entry.Close()
	}
	// The newest table, its checkpoint and the base's table remain.
	for pattern, maxCount := range map[string]int{"*.addresses": 3, "*.totals": 1, "*.layer": 4, "*.revision": last} {
		if count := len(listPaths(follower.Directory, pattern)); count < 1 || count > maxCount {
			t.Errorf("%d files match %s, expected 1 to %d", count, pattern, maxCount)
		}
	}
	newcomer := Cache{Directory: t.TempDir(), WorkerCommand: []string{os.Args[0], WorkerSubcommand}}
	for _, index := range []int{last, last - 1, last - storedTableCount - 1, 0} {
		c.loadEpoch(newcomer, index).Close()
	}
	intermittent := Cache{Directory: t.TempDir()}
	for index := 2; index <= last; index += 6 {
		c.loadEpoch(intermittent, index).Close()
	}
	c.checkError(follower.CollectGarbage(time.Now().Add(time.Hour)))
	if remaining := listPaths(follower.Directory, "*"); len(remaining) > 0 {
		t.Fatalf("files %v remain without a held epoch", remaining)
	}
}

func TestSmallRevisionWritesLittle(t *testing.T) {
	c := newChain(t, 20_000, epochtest.Change{RewiredShare: 0.001, Add: []string{"new"}})
	target := Cache{Directory: t.TempDir()}
	measureDirectory := func() (size int64) {
		for _, path := range listPaths(target.Directory, "*") {
			info, err := os.Stat(path)
			c.checkError(err)
			size += info.Size()
		}
		return size
	}
	c.loadEpoch(target, 0).Close()
	baseSize := measureDirectory()
	c.loadEpoch(target, 1).Close()
	if size := measureDirectory() - baseSize; size > baseSize/50 {
		t.Fatalf("the revision took %d bytes and the base %d, expected at most 2%%", size, baseSize)
	}
}

func TestEveryDamagedOrMissingFileIsReplaced(t *testing.T) {
	const last = 14
	c := newChain(t, 400, listChanges(last)...)
	template := Cache{Directory: t.TempDir()}
	for index := range last {
		entry := c.loadEpoch(template, index)
		c.checkError(template.CollectGarbage(time.Now().Add(time.Hour)))
		entry.Close()
	}
	damages := []func(data []byte) []byte{
		func([]byte) []byte { return nil },
		func(data []byte) []byte { data[60] ^= 1; return data }, // in a revision, the previous hash
		func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
	}
	for _, pattern := range []string{"*.snapshot", "*.revision", "*.layer", "*.addresses", "*.totals"} {
		paths := listPaths(template.Directory, pattern)
		for index, path := range paths[:min(len(paths), 6)] {
			for _, damage := range damages {
				target := Cache{Directory: t.TempDir()}
				c.checkError(os.CopyFS(target.Directory, os.DirFS(template.Directory)))
				data, err := os.ReadFile(path)
				c.checkError(errors.Join(err, os.WriteFile(filepath.Join(target.Directory, filepath.Base(path)), damage(data), fileMode)))
				if entry, err := c.openEpoch(target, last-index%2); err == nil { // a relay tries again after an error
					entry.Close()
				}
				c.loadEpoch(target, last-index%2).Close()
			}
		}
	}
}

func TestInterruptedTransferResumes(t *testing.T) {
	c := newChain(t, 400, listChanges(3)...)
	target, reference := Cache{Directory: t.TempDir()}, c.manifests[3].SnapshotReference()
	transfer := c.encodeTransfer(reference.Hash, nil)
	if err := target.StoreTransfer(t.Context(), reference, bytes.NewReader(transfer[:reference.Size-c.manifests[2].SnapshotSize+100])); err == nil {
		t.Fatal("a truncated transfer was accepted")
	}
	if missing := target.FindMissingPart(reference); missing != c.manifests[2].SnapshotReference() || target.HasSnapshot(reference.Hash) {
		t.Fatalf("the missing part is %v, expected the second revision", missing)
	}
	c.loadEpoch(target, 3).Close()
}

func TestRevisionThatTheManifestDoesNotNameIsNotStored(t *testing.T) {
	c := newChain(t, 400, listChanges(2)...)
	target, reference := Cache{Directory: t.TempDir()}, c.manifests[2].SnapshotReference()
	altered := c.encodeTransfer(reference.Hash, nil)
	altered[graph.RevisionHeaderSize+1] ^= 1
	for _, transfer := range [][]byte{altered, c.encodeTransfer(c.manifests[1].Snapshot, nil), c.encodeTransfer(c.manifests[0].Snapshot, nil)} {
		err := target.StoreTransfer(t.Context(), reference, bytes.NewReader(transfer))
		if stored := listPaths(target.Directory, "*"); err == nil || len(stored) > 0 {
			t.Fatalf("got error %v and files %v", err, stored)
		}
	}
}

func TestServingRemovesADamagedRevision(t *testing.T) {
	c := newChain(t, 400, listChanges(1)...)
	hash := c.manifests[1].Snapshot
	c.checkError(os.Truncate(c.source.getRevisionPath(hash), graph.RevisionHeaderSize+1))
	if _, _, err := c.source.WriteRevisions(io.Discard, hash, nil); !errors.Is(err, graph.ErrCorrupt) || c.source.HasSnapshot(hash) {
		t.Fatalf("got error %v, expected the revision to be corrupt and removed", err)
	}
}

func TestRequestsOfPeersNeitherFillTheDiskNorKeepSnapshots(t *testing.T) {
	c := newChain(t, 200, slices.Repeat([]epochtest.Change{{RewiredShare: 0.1, NewBase: true}}, 3)...)
	for _, target := range c.manifests {
		for _, base := range c.manifests {
			c.encodeTransfer(target.Snapshot, []graph.Hash{base.Snapshot})
			if count := len(listPaths(c.source.Directory, "*"+deltaSuffix)); count > maxDeltaFiles {
				t.Fatalf("the cache has %d deltas, expected at most %d", count, maxDeltaFiles)
			}
		}
	}
	for _, path := range listPaths(c.source.Directory, "*"+snapshotSuffix) {
		c.checkError(os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
	c.encodeTransfer(c.manifests[0].Snapshot, nil) // verifies the snapshot again
	c.checkError(c.source.CollectGarbage(time.Now()))
	if remaining := listPaths(c.source.Directory, "*"+snapshotSuffix); len(remaining) > 0 {
		t.Fatalf("snapshots %v remain, which only peers have used", remaining)
	}
}
