package store

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
)

func TestRecentRecordsAreReadFromBoundedMemory(t *testing.T) {
	const recentSize = 256 << 10
	f := newFixture(t, 1)
	f.options.MinRecentBytes = recentSize
	f.reopen()
	for range 500 {
		f.appendRandom(f.random.IntN(3000))
		f.appendAndSync(1, 1000)
		f.network.RunFor(20 * time.Millisecond)
	}
	if capacity := len(f.tail.data); capacity > 2*recentSize {
		t.Errorf("the buffers have %d bytes, expected at most %d", capacity, 2*recentSize)
	}
	for _, record := range f.records {
		if record.position >= f.End()-recentSize {
			f.flipBit(record.position, 0) // a read from the disk would fail
		}
	}
	f.checkReads()
	for position := f.Start(); position < f.End(); {
		entries, next, err := f.ReadBatch(nil, position, f.End())
		if _, isValid := ParseBatch(position, entries); err != nil || !isValid {
			t.Fatalf("ReadBatch(%d) returned error %v; valid = %t", position, err, isValid)
		}
		position = next
	}
}

func TestRecentRecordsFollowTheWriteRate(t *testing.T) {
	f := newFixture(t, 1)
	f.options.MinRecentBytes, f.options.MinSegmentBytes, f.options.MaxSegmentBytes = 1, 8<<20, 8<<20
	f.reopen()
	f.appendAndSync(100, 20<<10)
	f.flipBit(f.Start(), 0) // a read from the disk would fail
	f.checkReads()
	for range shrinkDelay/time.Second + 2 {
		f.appendAndSync(1, 100)
		f.network.RunFor(time.Second)
	}
	if capacity := len(f.tail.data); capacity > idleTailSize {
		t.Errorf("the buffers have %d bytes, expected at most %d", capacity, idleTailSize)
	}
}

func TestSeldomSyncedLogReusesItsTail(t *testing.T) {
	f := newFixture(t, 1)
	buffers := map[*byte]bool{}
	for range 10_000 {
		if f.random.IntN(20) == 0 {
			f.appendAndSync(1, 1000)
		} else {
			f.appendRandom(1000)
		}
		buffers[&f.tail.data[0]] = true
	}
	if len(buffers) > 8 {
		t.Errorf("the log used %d tail buffers, expected at most 8", len(buffers))
	}
}

func TestRecordsAfterATruncationStayOutOfTheWriteInProgress(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(t, seed)
		f.options.MinSegmentBytes, f.options.MaxSegmentBytes = 1<<20, 1<<20
		f.reopen()
		f.appendAndSync(1, 100)
		synced := f.End()
		for range 5 {
			f.appendRandom(3000)
		}
		f.ScheduleSync(0)
		f.Advance(f.network.Now())
		if err := f.Truncate(f.records[2].position); err != nil {
			t.Fatal(err)
		}
		f.Append(make([]byte, 2000))
		f.crashAndCheck(f.records, synced)
	}
}

// uncachedFile is a file whose loads never reach the page cache.
type uncachedFile struct{ disk.File }

func (uncachedFile) FindLoad(int64, int) (load func()) { return func() {} }

func TestRecordNeedsALoadUntilOneHasRun(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(100, 1000)
	position := f.records[1].position
	stored := f.findSegment(position)
	stored.file = uncachedFile{stored.file}
	first, second := f.FindLoad(position), f.FindLoad(position)
	if first == nil || second == nil {
		t.Fatalf("before any load ran, two calls of FindLoad returned a function: %t and %t, expected both", first != nil, second != nil)
	}
	first()
	if f.FindLoad(position) != nil {
		t.Error("FindLoad returned a function after the load, expected nil")
	}
}
