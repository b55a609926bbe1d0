package store

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

type storedRecord struct {
	position Position
	content  []byte
}

// fixture runs one Log on a virtual disk and clock.
type fixture struct {
	*Log
	t       *testing.T
	network *simnet.Network
	random  *rand.Rand
	disk    *disk.Memory
	options Options
	records []storedRecord // that the log is expected to hold
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{t: t, network: simnet.New(seed)}
	host := f.network.AddHost()
	f.random = f.network.Random
	f.disk = disk.NewMemory(seed, func(delay time.Duration, event func(clock.Instant)) {
		host.After(delay, func() { event(host.Now()) })
	})
	f.options = Options{Directory: f.disk, Syncs: &counter.Counter{}, MinSegmentBytes: 8 << 10, MaxSegmentBytes: 64 << 10, MaxBytes: 1 << 30}
	f.reopen()
	host.Start(f)
	return f
}

// HandleDatagram completes simnet.Process.
func (f *fixture) HandleDatagram(clock.Instant, netip.AddrPort, []byte) {}

// reopen crashes the process, and returns the records that the log had before.
func (f *fixture) reopen() (previous []storedRecord) {
	f.t.Helper()
	f.disk.Crash()
	previous, f.records = f.records, nil
	var err error
	f.Log, err = Open("log", f.options, func(position Position, record []byte) {
		f.records = append(f.records, storedRecord{position, slices.Clone(record)})
	})
	if err != nil {
		f.t.Fatal(err)
	}
	return previous
}

func (f *fixture) appendRandom(size int) {
	content := make([]byte, size)
	for index := range content {
		content[index] = byte(f.random.Uint32())
	}
	f.records = append(f.records, storedRecord{f.Append(content), content})
}

func (f *fixture) waitUntilSynced() {
	f.t.Helper()
	f.ScheduleSync(0)
	if !f.network.RunUntil(time.Minute, func() bool { return f.Synced() == f.End() && f.IsManifestSaved() && f.IsIdle() }) {
		f.t.Fatalf("synced %d of %d bytes; error: %v", f.Synced(), f.End(), f.Err())
	}
}

func (f *fixture) appendAndSync(count, size int) {
	f.t.Helper()
	for range count {
		f.appendRandom(size)
		f.waitUntilSynced()
	}
}

func (f *fixture) checkReads() {
	f.t.Helper()
	for _, index := range f.random.Perm(len(f.records)) {
		expected := f.records[index]
		if record, err := f.Read(expected.position); err != nil || !bytes.Equal(record, expected.content) {
			f.t.Fatalf("Read(%d) returned %d bytes and error %v, expected %d bytes", expected.position, len(record), err, len(expected.content))
		}
	}
}

// locate returns the file and the offset of a position.
func (f *fixture) locate(position Position) (name string, offset int64) {
	segment := f.findSegment(position)
	return f.formatSegmentName(segment.number), int64(position - segment.start)
}

func (f *fixture) flipBit(position Position, bit int) {
	name, offset := f.locate(position)
	f.disk.FlipBit(name, offset*8+int64(bit))
}
