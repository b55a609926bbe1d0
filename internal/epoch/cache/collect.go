package cache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/filelock"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// collectionAge protects a snapshot between its fetch and its load, and across a restart. It exceeds
// markerLifetime, so every use leaves a file that is younger.
const collectionAge = 10 * time.Minute

// CollectGarbage removes the files of snapshots that no process holds and none has used recently,
// old deltas, and the temporary files of crashed writers. It ignores files that it does not recognize.
func (c Cache) CollectGarbage(now time.Time) error {
	entries, err := os.ReadDir(c.Directory)
	if err != nil {
		return err
	}
	paths, isRecent := map[graph.Hash][]string{}, map[graph.Hash]bool{}
	for _, entry := range entries {
		var hash graph.Hash
		prefix, _, _ := strings.Cut(entry.Name(), ".")
		info, statError := entry.Info()
		path := filepath.Join(c.Directory, entry.Name())
		switch {
		case statError != nil || hash.UnmarshalText([]byte(prefix)) != nil:
		case now.Sub(info.ModTime()) < collectionAge:
			isRecent[hash] = true
		case strings.Contains(entry.Name(), deltaSuffix) || strings.HasSuffix(path, atomicfile.TemporarySuffix):
			err = errors.Join(err, removeFile(path))
		default:
			paths[hash] = append(paths[hash], path)
		}
	}
	for hash := range paths {
		if !isRecent[hash] {
			err = errors.Join(err, c.removeUnpinned(hash, paths[hash]))
		}
	}
	return err
}

func (c Cache) removeUnpinned(hash graph.Hash, paths []string) error {
	lock, err := filelock.Open(c.getSnapshotPath(hash), os.O_RDONLY, fileMode, filelock.Exclusive)
	switch {
	case err == nil:
		defer lock.Close()
	case errors.Is(err, filelock.ErrHeld):
		return nil
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	for _, path := range paths {
		if err := removeFile(path); err != nil {
			return err
		}
	}
	return nil
}

// removeFile tolerates a concurrent collection by another process.
func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
