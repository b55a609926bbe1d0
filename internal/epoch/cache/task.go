package cache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/mmap"
)

type taskKind string

const (
	taskVerify     taskKind = "verify"
	taskApplyDelta taskKind = "apply-delta"
	taskWriteDelta taskKind = "write-delta"
	taskEmbed      taskKind = "embed"
)

// task is a piece of work that reads much of a snapshot. On success it leaves verified files.
type task struct {
	Cache        Cache
	Kind         taskKind
	Snapshot     graph.Hash
	Base         graph.Hash // taskWriteDelta
	DeltaPath    string     // taskApplyDelta
	SnapshotSize int64      // taskApplyDelta
}

var emptySnapshot = sync.OnceValue(graph.NewEmpty)

// embedsBase reports whether the task is expected to compute the addresses of a base.
func (t task) embedsBase() bool {
	return t.Kind == taskEmbed && !fileExists(t.Cache.getTablePath(t.Cache.readHistory(t.Snapshot).getBase()))
}

func (t task) execute(ctx context.Context) error {
	switch t.Kind {
	case taskVerify:
		base, err := t.Cache.openIntactBase(t.Snapshot)
		if err != nil {
			return err
		}
		return base.Close()
	case taskApplyDelta:
		return t.applyDelta()
	case taskWriteDelta:
		return t.writeDelta()
	case taskEmbed:
		return t.Cache.deriveEpoch(ctx, t.Snapshot)
	default:
		return fmt.Errorf("unknown task kind %q", t.Kind)
	}
}

// openIntactBase removes the base's file if it is damaged. The hash suffices as a check, because
// only valid bases enter the cache.
func (c Cache) openIntactBase(hash graph.Hash) (*graph.Snapshot, error) {
	path := c.getSnapshotPath(hash)
	snapshot, err := graph.Open(path)
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError || err == nil && isVerified(path) {
		return snapshot, err
	}
	if err == nil {
		if c.isIntactBase(snapshot, hash) {
			markVerified(path)
			return snapshot, nil
		}
		_ = snapshot.Close()
	}
	return nil, errors.Join(fmt.Errorf("%s is damaged", path), os.Remove(path))
}

func (t task) openBase(hash graph.Hash) (*graph.Snapshot, error) {
	if hash == emptySnapshot().Hash() {
		return emptySnapshot(), nil
	}
	return t.Cache.openIntactBase(hash)
}

func (t task) applyDelta() error {
	delta, err := mmap.Open(t.DeltaPath)
	if err != nil {
		return err
	}
	defer delta.Close()
	info, err := graph.ReadDeltaInfo(delta)
	if err != nil {
		return err
	}
	if info.Target != t.Snapshot || info.TargetSize != t.SnapshotSize {
		return fmt.Errorf("delta yields snapshot %s of %d bytes, expected %s of %d bytes", info.Target, info.TargetSize, t.Snapshot, t.SnapshotSize)
	}
	base, err := t.openBase(info.Base)
	if err != nil {
		return err
	}
	defer base.Close()
	return t.Cache.writeBase(t.Snapshot, func(file graph.Output) error { return graph.ApplyDelta(file, base, delta) })
}

func (t task) writeDelta() error {
	target, err := t.Cache.openIntactBase(t.Snapshot)
	if err != nil {
		return err
	}
	defer target.Close()
	base, err := t.openBase(t.Base)
	if err != nil {
		return err
	}
	defer base.Close()
	return writeVerified(t.Cache.getDeltaPath(t.Base, t.Snapshot), func(file *pacedFile) error { return graph.WriteDelta(file, base, target) })
}

func writeFile(path string, fill func(*pacedFile) error) error {
	return atomicfile.Write(path, fileMode, func(file *os.File) error { return fill(&pacedFile{file: file}) })
}

func writeVerified(path string, fill func(*pacedFile) error) error {
	err := writeFile(path, fill)
	if err == nil {
		markVerified(path)
	}
	return err
}
