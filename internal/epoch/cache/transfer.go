package cache

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// A transfer is a snapshot as it travels: its revisions from the newest backwards, then a delta to
// its base. It ends as soon as the receiver has the rest.

// maxDeltaFiles bounds the disk space that requests for different pairs of bases can take.
const maxDeltaFiles = 4

// StoreTransfer reads an untrusted transfer until the cache has all of target. It stores only parts
// that target names, and keeps them after an error.
func (c Cache) StoreTransfer(ctx context.Context, target graph.Reference, transfer io.Reader) error {
	if err := os.MkdirAll(c.Directory, 0o755); err != nil {
		return err
	}
	input, part := bufio.NewReaderSize(transfer, 64<<10), target
	for {
		header, err := input.Peek(graph.RevisionHeaderSize) // the next read repeats any other error
		if len(header) == 0 && errors.Is(err, io.EOF) && part != target {
			return fmt.Errorf("%w: the transfer ends before its part %s", ErrNoSnapshot, part.Hash)
		} else if !graph.IsRevision(header) {
			return c.storeBase(ctx, part, input)
		}
		info, err := graph.ReadRevisionInfo(header)
		if err != nil {
			return err
		} else if info.SnapshotSize != part.Size {
			return fmt.Errorf("revision yields a snapshot of %d bytes, expected %d", info.SnapshotSize, part.Size)
		}
		err = writeFile(c.getRevisionPath(part.Hash), func(file *pacedFile) error {
			_, err := graph.CopyRevision(file, input, part.Hash)
			return err
		})
		if err != nil {
			return err
		}
		c.recordUse(target.Hash)
		if err := c.VerifySnapshot(ctx, info.Previous.Hash); !errors.Is(err, ErrNoSnapshot) {
			return err
		}
		part = info.Previous
	}
}

func (c Cache) storeBase(ctx context.Context, base graph.Reference, delta io.Reader) error {
	file, err := os.CreateTemp(c.Directory, base.Hash.String()+".*"+atomicfile.TemporarySuffix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, io.LimitReader(delta, base.Size+graph.MaxDeltaOverhead))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return c.runTask(ctx, task{Kind: taskApplyDelta, Snapshot: base.Hash, SnapshotSize: base.Size, DeltaPath: file.Name()})
}

// ListKnownSnapshots returns the snapshots that a download should name as known: the first two of
// nearest that the cache has, their bases, and the other bases in the cache from the newest.
func (c Cache) ListKnownSnapshots(nearest []graph.Hash) (known []graph.Hash) {
	var candidates, bases []graph.Hash
	for _, hash := range nearest {
		if h := c.readHistory(hash); h.isComplete && len(candidates) < epoch.MaxBases/2 {
			candidates, bases = append(candidates, hash), append(bases, h.getBase())
		}
	}
	for _, file := range c.listNewestFiles(snapshotSuffix) {
		bases = append(bases, file.hash)
	}
	for _, hash := range append(candidates, bases...) {
		if len(known) < epoch.MaxBases && !slices.Contains(known, hash) {
			known = append(known, hash)
		}
	}
	return known
}

// WriteRevisions writes the start of the transfer of target to a receiver that has the known
// snapshots. It returns the base that OpenDelta must add, or false if the transfer is complete.
func (c Cache) WriteRevisions(output io.Writer, target graph.Hash, known []graph.Hash) (base graph.Hash, needsBase bool, err error) {
	h := c.readHistory(target)
	if !h.isComplete {
		return base, false, ErrNoSnapshot
	}
	for _, hash := range slices.Backward(h.hashes[1:]) {
		info, err := c.copyRevision(output, hash)
		if err != nil || slices.Contains(known, info.Previous.Hash) {
			return base, false, err
		}
	}
	return h.getBase(), true, nil
}

// OpenDelta returns a delta to the base target, from the first of known that is a base in the cache.
// If there is none, or the two have too little in common, it is the delta from the empty snapshot.
func (c Cache) OpenDelta(ctx context.Context, target graph.Hash, known []graph.Hash) (*os.File, error) {
	targetInfo, err := os.Stat(c.getSnapshotPath(target))
	if err != nil {
		return nil, ErrNoSnapshot
	}
	if index := slices.IndexFunc(known, func(hash graph.Hash) bool { return fileExists(c.getSnapshotPath(hash)) }); index >= 0 {
		path, err := c.ensureDelta(ctx, known[index], target)
		if info, _ := os.Stat(path); err == nil && info != nil && info.Size() <= targetInfo.Size()/2 {
			return os.Open(path)
		}
	}
	path, err := c.ensureDelta(ctx, emptySnapshot().Hash(), target)
	if err != nil {
		return nil, err
	}
	return os.Open(path)
}

func (c Cache) ensureDelta(ctx context.Context, base, target graph.Hash) (path string, err error) {
	path = c.getDeltaPath(base, target)
	return path, ensureFile(ctx, path, func() error {
		deltas := c.listNewestFiles(deltaSuffix)
		for _, file := range deltas[min(len(deltas), maxDeltaFiles-1):] {
			_ = removeFile(file.path) // the write reports a disk that has no room
		}
		return c.runTask(ctx, task{Kind: taskWriteDelta, Snapshot: target, Base: base})
	})
}

// storedFile is a file whose name starts with a hash.
type storedFile struct {
	path       string
	hash       graph.Hash
	modifiedAt time.Time
}

// listFiles returns the files whose names end with suffix. It ignores those of other programs.
func (c Cache) listFiles(suffix string) (files []storedFile, err error) {
	entries, err := os.ReadDir(c.Directory)
	for _, entry := range entries {
		file := storedFile{path: filepath.Join(c.Directory, entry.Name())}
		prefix, _, _ := strings.Cut(entry.Name(), ".")
		if !strings.HasSuffix(file.path, suffix) || file.hash.UnmarshalText([]byte(prefix)) != nil {
			continue
		}
		if info, err := entry.Info(); err == nil {
			file.modifiedAt = info.ModTime()
			files = append(files, file)
		}
	}
	return files, err
}

func (c Cache) listNewestFiles(suffix string) []storedFile {
	files, _ := c.listFiles(suffix) // an unreadable directory has none
	slices.SortFunc(files, func(a, b storedFile) int { return b.modifiedAt.Compare(a.modifiedAt) })
	return files
}
