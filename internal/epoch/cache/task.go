package cache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/embed"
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

// task is a piece of work that reads a whole snapshot. On success it leaves one verified file.
type task struct {
	Cache        Cache
	Kind         taskKind
	Snapshot     graph.Hash
	Base         graph.Hash // taskWriteDelta
	DeltaPath    string     // taskApplyDelta
	SnapshotSize int64      // taskApplyDelta
}

var emptySnapshot = sync.OnceValue(graph.NewEmpty)

func (t task) execute(ctx context.Context) error {
	if t.Kind == taskApplyDelta {
		return t.applyDelta()
	}
	snapshot, err := t.openIntactSnapshot(t.Snapshot)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	switch t.Kind {
	case taskVerify:
		return nil
	case taskWriteDelta:
		return t.writeDelta(snapshot)
	case taskEmbed:
		return t.writeTable(ctx, snapshot)
	default:
		return fmt.Errorf("unknown task kind %q", t.Kind)
	}
}

// openIntactSnapshot removes the snapshot's file if it is damaged. The hash suffices as a check,
// because only valid snapshots enter the cache.
func (t task) openIntactSnapshot(hash graph.Hash) (*graph.Snapshot, error) {
	path := t.Cache.getSnapshotPath(hash)
	snapshot, err := graph.Open(path)
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError || err == nil && isVerified(path) {
		return snapshot, err
	}
	if err == nil {
		if snapshot.Hash() == hash && snapshot.VerifyHash() == nil {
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
	return t.openIntactSnapshot(hash)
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
	return writeVerified(t.Cache.getSnapshotPath(t.Snapshot), func(file *pacedFile) error { return graph.ApplyDelta(file, base, delta) })
}

func (t task) writeDelta(target *graph.Snapshot) error {
	base, err := t.openBase(t.Base)
	if err != nil {
		return err
	}
	defer base.Close()
	return writeVerified(t.Cache.getDeltaPath(t.Base, t.Snapshot), func(file *pacedFile) error { return graph.WriteDelta(file, base, target) })
}

// writeTable computes the address table, unless an intact one exists.
func (t task) writeTable(ctx context.Context, snapshot *graph.Snapshot) error {
	path := t.Cache.getTablePath(t.Snapshot)
	if existing, err := embed.OpenTable(path); err == nil {
		defer existing.Close()
		if existing.SnapshotHash() == t.Snapshot && existing.Verify() == nil {
			markVerified(path)
			return nil
		}
	}
	snapshot.ReleasePages()
	table, err := embed.Compute(ctx, snapshot, embed.Options{Workers: t.Cache.EmbedWorkers})
	if err != nil {
		return err
	}
	return writeVerified(path, func(file *pacedFile) error {
		_, err := table.WriteTo(file)
		return err
	})
}

func writeVerified(path string, fill func(*pacedFile) error) error {
	err := atomicfile.Write(path, fileMode, func(file *os.File) error { return fill(&pacedFile{file: file}) })
	if err == nil {
		markVerified(path)
	}
	return err
}
