package cache

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/filelock"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// collectionAge protects a snapshot between its fetch and its load, and across a restart.
const collectionAge = 10 * time.Minute

// recordUse protects a snapshot for collectionAge. Serving a peer is no use, so that no peer can keep
// old snapshots on the disk. If this fails, as on a full disk, the snapshot may be fetched again.
func (c Cache) recordUse(hash graph.Hash) {
	_ = os.WriteFile(c.getPath(hash, useSuffix), nil, fileMode)
}

// CollectGarbage removes the files that are older than collectionAge, except those needed by a
// snapshot that a process holds or has used within that time. It ignores files of other programs.
func (c Cache) CollectGarbage(now time.Time) error {
	files, err := c.listFiles("")
	isRecent := func(file storedFile) bool {
		age := now.Sub(file.modifiedAt)
		return age < collectionAge || age < partialLifetime && strings.HasSuffix(file.path, partialSuffix)
	}
	roots := map[graph.Hash]bool{}
	for _, file := range files {
		// The lock of a snapshot is touched throughout its download.
		isUse := file.path == c.getPath(file.hash, useSuffix) || file.path == c.getSnapshotPath(file.hash)+lockSuffix
		if isUse && isRecent(file) {
			roots[file.hash] = true
		}
	}
	for _, file := range files {
		if !roots[file.hash] && file.path == c.getHeadPath(file.hash) && isPinned(file.path) {
			roots[file.hash] = true
		}
	}
	needed := map[string]bool{}
	for hash := range roots {
		for _, path := range c.listNeededFiles(hash) {
			needed[path] = true
		}
	}
	for _, file := range files {
		if !isRecent(file) && !needed[strings.TrimSuffix(strings.TrimSuffix(file.path, markerSuffix), lockSuffix)] {
			err = errors.Join(err, removeFile(file.path))
		}
	}
	return err
}

// isPinned is also true if the lock cannot be tested, because a snapshot that is in use must not be removed.
func isPinned(path string) bool {
	lock, err := filelock.Open(path, os.O_RDONLY, fileMode, filelock.Exclusive)
	if err == nil {
		lock.Close()
	}
	return err != nil && !errors.Is(err, fs.ErrNotExist)
}

// listNeededFiles returns the parts of a snapshot, and the files that computing its addresses, or
// those of its successor, would start from.
func (c Cache) listNeededFiles(hash graph.Hash) []string {
	h := c.readHistory(hash)
	paths := []string{c.getSnapshotPath(h.getBase()), c.getPath(h.getBase(), checksumSuffix), c.getTablePath(h.getBase())}
	for _, revision := range h.hashes[1:] {
		paths = append(paths, c.getRevisionPath(revision))
	}
	if newest, found := findNewestFile(h.hashes, c.getTotalsPath); found {
		paths = append(paths, c.getTotalsPath(newest))
	}
	if newest, found := findNewestFile(h.hashes, c.getTablePath); found {
		derived, _ := c.listDerivedFiles(newest, newest == h.getBase()) // after an error, the rest is rebuilt
		paths = append(paths, derived...)
	}
	return paths
}

func findNewestFile(hashes []graph.Hash, getPath func(graph.Hash) string) (graph.Hash, bool) {
	for _, hash := range slices.Backward(hashes) {
		if fileExists(getPath(hash)) {
			return hash, true
		}
	}
	return graph.Hash{}, false
}

// listDerivedFiles returns the layers and the tables that an Entry of the snapshot maps.
func (c Cache) listDerivedFiles(hash graph.Hash, isBase bool) (paths []string, err error) {
	if !isBase {
		layers, err := c.openLayers(hash)
		if err != nil {
			return nil, err
		}
		defer closeLayers(layers)
		for _, layer := range layers {
			paths = append(paths, c.getLayerPath(layer.Hash()))
		}
	}
	table, err := embed.OpenUpdate(hash, c.getTablePath)
	if err != nil {
		return paths, err
	}
	defer table.Close()
	return append(paths, c.getTablePath(hash), c.getTablePath(table.CheckpointHash())), nil
}

// DiscardAddresses removes every derived file that the addresses of target could be computed from,
// if they include the table of the snapshot disputed with the given digest. It reports whether they did.
func (c Cache) DiscardAddresses(target, disputed graph.Hash, digest embed.Digest) bool {
	table, err := embed.OpenUpdate(disputed, c.getTablePath)
	if err != nil {
		return false
	}
	defer table.Close()
	hashes := c.readHistory(target).hashes
	if table.Digest() != digest || !slices.Contains(hashes, disputed) {
		return false
	}
	for _, hash := range hashes {
		// A file that remains is disputed again.
		_, _, _ = removeFile(c.getTablePath(hash)), removeFile(c.getTotalsPath(hash)), removeFile(c.getLayerPath(hash))
	}
	return true
}

// removeFile tolerates a concurrent collection by another process.
func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
