package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/filelock"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// TestMain lets the test executable serve as the worker.
func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != WorkerSubcommand {
		os.Exit(m.Run())
	}
	if err := RunWorker(context.Background(), os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type fixture struct {
	Cache
	t             *testing.T
	network       epoch.Network
	content       *epoch.Epoch
	manifest      *epoch.Manifest
	downloadCount atomic.Int32
}

func newFixture(t *testing.T) *fixture {
	publisher, content := epochtest.NewPublisher(), epochtest.New(50, 1)
	return &fixture{
		Cache: Cache{Directory: t.TempDir(), WorkerCommand: []string{os.Args[0], WorkerSubcommand}},
		t:     t, network: publisher.Network, content: content, manifest: &publisher.SignNext(content, time.Now(), 0).Manifest,
	}
}

func (f *fixture) storeSnapshot(snapshot *graph.Snapshot) error {
	var delta bytes.Buffer
	f.downloadCount.Add(1)
	return errors.Join(graph.WriteDelta(&delta, graph.NewEmpty(), snapshot), f.StoreTransfer(f.t.Context(), f.manifest.SnapshotReference(), &delta))
}

// loadEpoch fetches and opens the epoch as a relay does, and checks its content.
func (f *fixture) loadEpoch() (release func()) {
	fetchError := f.FetchSnapshot(f.t.Context(), f.manifest.Snapshot, func() error { return f.storeSnapshot(f.content.Snapshot) })
	entry, err := f.OpenEpoch(f.t.Context(), f.network, f.manifest)
	if err := errors.Join(fetchError, err); err != nil {
		f.t.Error(err)
		return func() {}
	}
	addresses := entry.Epoch.Addresses
	if !bytes.Equal(entry.Epoch.Snapshot.Bytes(), f.content.Snapshot.Bytes()) || addresses.Verify() != nil || addresses.Digest() != f.content.Addresses.Digest() {
		f.t.Error("the loaded epoch differs from the published one")
	}
	return entry.Close
}

func TestConcurrentUsersDownloadOnce(t *testing.T) {
	f := newFixture(t)
	var group sync.WaitGroup
	for range 20 {
		group.Go(func() { f.loadEpoch()() })
	}
	if group.Wait(); f.downloadCount.Load() != 1 {
		t.Fatalf("downloaded %d times", f.downloadCount.Load())
	}
}

func TestDamagedFilesAreReplaced(t *testing.T) {
	f := newFixture(t)
	f.loadEpoch()()
	flipBit := func(data []byte) []byte { data[len(data)/2] ^= 1; return data }
	truncate := func(data []byte) []byte { return data[:len(data)/2] }
	for _, path := range []string{f.getSnapshotPath(f.manifest.Snapshot), f.getTablePath(f.manifest.Snapshot)} {
		for _, damage := range []func([]byte) []byte{flipBit, truncate} {
			data, _ := os.ReadFile(path)
			if err := errors.Join(os.WriteFile(path+".new", damage(data), fileMode), os.Rename(path+".new", path)); err != nil {
				t.Fatal(err)
			}
			f.loadEpoch()()
		}
	}
	if f.downloadCount.Load() != 3 {
		t.Fatalf("downloaded %d times, expected once and once per damaged snapshot", f.downloadCount.Load())
	}
}

func TestOtherSnapshotIsNotStored(t *testing.T) {
	f := newFixture(t)
	err := f.storeSnapshot(epochtest.New(50, 2).Snapshot)
	if entries, _ := os.ReadDir(f.Directory); err == nil || len(entries) != 0 {
		t.Fatalf("got error %v and files %v", err, entries)
	}
}

func TestWaiterTakesOverFromSuspendedHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := t.TempDir() + "/file"
		suspended, err := filelock.Open(path+lockSuffix, os.O_CREATE|os.O_RDWR, fileMode, filelock.Exclusive)
		if err != nil {
			t.Fatal(err)
		}
		defer suspended.Close()
		start := time.Now()
		err = ensureFile(t.Context(), path, func() error { return nil })
		if waited := time.Since(start); err != nil || waited < heartbeatTimeout || waited > heartbeatTimeout+time.Second {
			t.Fatalf("got error %v after %s of virtual time", err, waited)
		}
	})
}

func TestCollectionSparesHeldAndRecentSnapshots(t *testing.T) {
	f := newFixture(t)
	expectAfterCollection := func(age time.Duration, expected bool) {
		t.Helper()
		if err := f.CollectGarbage(time.Now().Add(age)); err != nil || f.HasSnapshot(f.manifest.Snapshot) != expected {
			t.Fatalf("got error %v, expected the snapshot to exist: %t", err, expected)
		}
	}
	if err := os.WriteFile(f.Directory+"/unrelated.snapshot", nil, fileMode); err != nil {
		t.Fatal(err)
	}
	release := f.loadEpoch()
	expectAfterCollection(time.Hour, true)
	release()
	expectAfterCollection(time.Minute, true)
	expectAfterCollection(time.Hour, false)
	if entries, _ := os.ReadDir(f.Directory); len(entries) != 1 {
		t.Fatalf("files %v remain, expected only the unrelated one", entries)
	}
}
