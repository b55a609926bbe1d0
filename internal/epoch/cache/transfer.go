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

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// A transfer is a snapshot as it travels: its revisions from the newest backwards, then a delta to
// its base. It ends as soon as the receiver has the rest.

// maxDeltaFiles bounds the disk space that requests for different pairs of bases can take.
const maxDeltaFiles = 4

// StoreTransfer reads an untrusted transfer until the cache has all of target. It stores only parts
// that target names, and keeps the complete ones after an error.
func (c Cache) StoreTransfer(ctx context.Context, target graph.Reference, transfer io.Reader) error {
	return c.receiveParts(ctx, target, Partial{}, transfer, c.openTemporarySpool, func(graph.Reference) error { return nil })
}

// StoreDownload is StoreTransfer for a transfer that continues after resumed. It also keeps an
// incomplete part, for FindPartial. It returns ErrPartIsStored instead of receiving a byte twice.
func (c Cache) StoreDownload(ctx context.Context, target graph.Reference, resumed Partial, transfer io.Reader) error {
	return c.receiveParts(ctx, target, resumed, transfer, c.openResumableSpool, c.checkPartIsNew)
}

// receiveParts calls checkNext before each part that follows the first.
func (c Cache) receiveParts(ctx context.Context, target graph.Reference, resumed Partial, transfer io.Reader, openSpool openSpoolFunc, checkNext func(graph.Reference) error) error {
	if err := os.MkdirAll(c.Directory, 0o755); err != nil {
		return err
	}
	input := bufio.NewReaderSize(transfer, 64<<10)
	for part := target; ; resumed = (Partial{}) {
		if resumed.Size == 0 {
			header, err := input.Peek(partHeaderSize)
			if len(header) == 0 && errors.Is(err, io.EOF) && part != target {
				return fmt.Errorf("%w: the transfer ends before its part %s", ErrNoSnapshot, part.Hash)
			} else if err != nil && !errors.Is(err, io.EOF) { // the verification reports a part that is too short
				return err
			}
			resumed.Header = header
		}
		if !graph.IsRevision(resumed.Header) {
			return receivePart(ctx, openSpool, part.Hash, resumed, io.LimitReader(input, part.Size+graph.MaxDeltaOverhead-resumed.Size), func(delta *os.File) error {
				return c.runTask(ctx, task{Kind: taskApplyDelta, Snapshot: part.Hash, SnapshotSize: part.Size, DeltaPath: delta.Name()})
			})
		}
		info, err := graph.ReadRevisionInfo(resumed.Header)
		if err != nil {
			return err
		} else if info.SnapshotSize != part.Size {
			return fmt.Errorf("revision yields a snapshot of %d bytes, expected %d", info.SnapshotSize, part.Size)
		}
		err = receivePart(ctx, openSpool, part.Hash, resumed, io.LimitReader(input, part.Size-info.Previous.Size-resumed.Size), func(revision *os.File) error {
			return writeFile(c.getRevisionPath(part.Hash), func(file *pacedFile) error {
				_, err := graph.CopyRevision(file, revision, part.Hash)
				return err
			})
		})
		if err != nil {
			return err
		}
		c.recordUse(target.Hash)
		if err := c.VerifySnapshot(ctx, info.Previous.Hash); !errors.Is(err, ErrNoSnapshot) {
			return err
		}
		part = info.Previous
		if err := checkNext(part); err != nil {
			return err
		}
	}
}

// receivePart spools the rest of a part, and has install verify and store the whole. Only an
// interruption leaves a resumable spool: after any other error, its bytes may be the cause.
func receivePart(ctx context.Context, openSpool openSpoolFunc, part graph.Hash, resumed Partial, rest io.Reader, install func(*os.File) error) error {
	file, err := openSpool(part, resumed)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.NewOffsetWriter(file, resumed.Size), rest)
	isInterrupted := err != nil
	if !isInterrupted {
		err = install(file.File)
	}
	if !file.isResumable || !isInterrupted && ctx.Err() == nil {
		_ = os.Remove(file.Name()) // CollectGarbage tries again
	}
	return err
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
			_ = removeFile(file.path) // the write reports a disk that has no space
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
