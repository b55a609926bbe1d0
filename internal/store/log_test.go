package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
)

var seedCount = flag.Uint64("seeds", 60, "number of seeds for the random crash test")

// After any crash the log is intact, has every synced record, and has no record that was truncated
// or never appended.
func TestRandomOperationsAndCrashes(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed)
			f.options.MinRecentBytes = int64(seed%2) * 32 << 10
			f.Log.options = f.options
			for range 300 {
				f.applyRandomOperation()
				f.network.RunFor(time.Duration(f.random.Int64N(int64(3 * time.Millisecond))))
			}
			f.waitUntilSynced()
			f.checkReads()
		})
	}
}

func (f *fixture) applyRandomOperation() {
	index := f.random.IntN(len(f.records) + 1)
	position := f.End()
	if index < len(f.records) {
		position = f.records[index].position
	}
	switch choice := f.random.IntN(30); {
	case choice < 2:
		f.crashAndCheck(f.records, f.Synced())
	case choice == 2 && position <= f.Synced():
		f.Trim(position)
		f.records = f.records[index:]
	case choice == 3 || choice == 4:
		previous := f.records
		if err := f.Truncate(position); err != nil {
			f.t.Fatal(err)
		}
		if f.records = slices.Clip(f.records[:index]); choice == 3 {
			f.network.RunUntil(time.Second, f.IsManifestSaved)
			return
		}
		f.network.RunFor(time.Duration(f.random.Int64N(int64(8 * time.Millisecond))))
		f.crashAndCheck(previous, f.Synced())
	case choice == 5 && index%4 == 0:
		f.Reset(Position(f.random.IntN(100_000)))
		f.records = nil
		f.network.RunUntil(time.Second, f.IsManifestSaved)
	case choice == 6:
		f.checkReads()
	default:
		f.appendRandom(f.random.IntN(1 + MaxRecordSize>>f.random.IntN(16)))
		f.ScheduleSync(f.network.Now().Add(time.Duration(choice%3) * time.Millisecond))
	}
}

// crashAndCheck expects a prefix of possible that reaches synced, perhaps after trimmed records.
func (f *fixture) crashAndCheck(possible []storedRecord, synced Position) {
	start := f.Start()
	if f.random.IntN(3) > 0 {
		f.disk.LosePower()
	}
	f.reopen()
	if f.Health() != Intact && (f.Health() != Missing || synced > start) || f.End() < synced || f.Start() > start {
		f.t.Fatalf("reopened [%d, %d) with health %d, expected an intact log with [%d, %d)", f.Start(), f.End(), f.Health(), start, synced)
	}
	live := slices.DeleteFunc(slices.Clone(f.records), func(r storedRecord) bool { return r.position < start })
	for index, record := range live {
		if index >= len(possible) || !bytes.Equal(record.content, possible[index].content) {
			f.t.Fatalf("unexpected record at position %d", record.position)
		}
	}
}

func TestEveryBitFlipIsDamageAndNeverATornTail(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(1, disk.SectorSize-EntryOverhead-1) // the next entry starts on a sector's last byte
	f.appendAndSync(1, disk.SectorSize-EntryOverhead+2) // and ends on a sector's first byte
	for position := range f.End() {
		for bit := range 8 {
			f.flipBit(position, bit)
			name, offset := f.locate(position)
			if f.reopen(); f.Health() != Damaged {
				t.Fatalf("flipping bit %d at position %d gave health %d", bit, position, f.Health())
			}
			f.disk.FlipBit(name, offset*8+int64(bit))
			f.reopen()
		}
	}
}

func TestLostDataIsDamage(t *testing.T) {
	cases := map[string]func(f *fixture){
		"zeroed block before later writes": func(f *fixture) {
			f.segments[0].file.Write([][]byte{disk.NewBuffer(disk.BlockSize)}, disk.BlockSize, func(clock.Instant, error) {})
			f.network.RunFor(time.Second)
		},
		"missing first segment": func(f *fixture) { f.removeSegmentAt(0) },
		"missing last segment":  func(f *fixture) { f.removeSegmentAt(f.End() - 1) },
	}
	for name, damage := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.appendAndSync(100, 700)
			damage(f)
			for range 2 { // opening must not erase the evidence
				f.network.RunFor(time.Minute)
				if f.reopen(); f.Health() != Damaged {
					t.Fatalf("health is %d", f.Health())
				}
			}
			f.appendAndSync(20, 700)
			if expected := f.reopen(); f.Health() != Intact || len(f.records) != len(expected) {
				t.Fatalf("after appending: health %d and %d records, expected %d", f.Health(), len(f.records), len(expected))
			}
		})
	}
}

func (f *fixture) removeSegmentAt(position Position) {
	if name, _ := f.locate(position); f.disk.Remove(name) != nil {
		f.t.Fatalf("%s does not exist", name)
	}
}

func TestDamageAfterOpenIsReportedByReads(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(200, 1000)
	damaged := f.records[3].position
	f.flipBit(damaged+100, 0)
	if _, err := f.Read(damaged); !errors.Is(err, ErrDamaged) {
		t.Errorf("Read returned %v", err)
	}
	if _, next, err := f.ReadBatch(nil, 0, f.End()); next != damaged || err != nil {
		t.Errorf("ReadBatch stopped at %d with error %v, expected %d", next, err, damaged)
	}
	if _, _, err := f.ReadBatch(nil, damaged, f.End()); !errors.Is(err, ErrDamaged) {
		t.Errorf("ReadBatch returned %v", err)
	}
	if _, err := f.Read(f.End()); !errors.Is(err, ErrOutOfRange) {
		t.Errorf("Read(End) returned %v", err)
	}
}

func TestOneDamagedManifestCopyLosesNothing(t *testing.T) {
	f := newFixture(t, 1)
	for _, name := range []string{"log.manifest.a", "log.manifest.b", "log.manifest.a"} {
		f.appendAndSync(1, 10) // also repairs the other copy
		f.disk.FlipBit(name, 20)
		if expected := f.reopen(); f.Health() != Intact || len(f.records) != len(expected) {
			t.Fatalf("%s: health %d and %d records, expected %d", name, f.Health(), len(f.records), len(expected))
		}
	}
}

func TestCopiedFilesAreRecognized(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(3, 10)
	f.disk.RestoreFiles(f.disk.TakeBackup())
	if f.reopen(); f.Health() != Copied || len(f.records) != 3 {
		t.Fatalf("health %d and %d records", f.Health(), len(f.records))
	}
}

func TestRecordsShareOneSync(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(1, 10)
	for range 20 {
		f.appendRandom(50)
		f.ScheduleSync(f.network.Now().Add(time.Second))
	}
	f.network.RunFor(2 * time.Second)
	if f.Synced() != f.End() || f.options.Syncs.Value != 2 || f.Deadline() != clock.Never {
		t.Fatalf("synced %d of %d in %d syncs, deadline %d", f.Synced(), f.End(), f.options.Syncs.Value, f.Deadline())
	}
}

func TestWriteErrorStopsTheLog(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(1, 10)
	synced, injected := f.Synced(), errors.New("injected I/O error")
	for _, f.disk.WriteError = range []error{injected, nil} {
		f.appendRandom(10)
		f.ScheduleSync(0)
		f.network.RunFor(time.Minute)
	}
	if !errors.Is(f.Err(), injected) || f.Synced() != synced {
		t.Fatalf("error %v and synced %d, expected %d", f.Err(), f.Synced(), synced)
	}
}

func TestWriteErrorMakesAdvanceDue(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(1, 10)
	f.disk.WriteError = errors.New("injected I/O error")
	f.appendRandom(10)
	f.ScheduleSync(0)
	if !f.network.RunUntil(time.Minute, func() bool { return f.Err() != nil }) || f.Deadline() > f.network.Now() {
		t.Fatalf("error %v and deadline %d, expected an error and a due deadline", f.Err(), f.Deadline())
	}
}

func TestFullDiskKeepsAReserveAndRecovers(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(1, 100)
	f.disk.Capacity = f.disk.UsedBytes()
	for f.HasFreeSpace() {
		f.appendAndSync(1, 100)
	}
	f.appendAndSync(20, 100)

	for range 100 {
		f.appendRandom(1000)
	}
	f.ScheduleSync(0)
	if f.network.RunFor(time.Minute); f.HasFreeSpace() || f.Err() != nil || f.Synced() == f.End() {
		t.Fatalf("room %t, error %v, synced %d of %d", f.HasFreeSpace(), f.Err(), f.Synced(), f.End())
	}
	f.disk.Capacity = math.MaxInt64
	if f.network.RunFor(2 * time.Second); !f.HasFreeSpace() || f.Synced() != f.End() {
		t.Fatalf("room %t, synced %d of %d", f.HasFreeSpace(), f.Synced(), f.End())
	}
}

func TestLogHasNoSpaceWhileNoSegmentCanBeCreated(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(1, 100)
	for f.disk.IsOutOfInodes = true; f.HasFreeSpace(); {
		f.appendAndSync(1, 100)
	}
	if f.network.RunUntil(time.Minute, f.HasFreeSpace) {
		t.Fatal("HasFreeSpace is true although no file can be created")
	}
	f.disk.IsOutOfInodes = false
	if !f.network.RunUntil(2*time.Second, f.HasFreeSpace) {
		t.Fatal("HasFreeSpace is false although files can be created again")
	}
}

func TestTrimWithinASegmentSurvivesARestart(t *testing.T) {
	f := newFixture(t, 1)
	f.options.MinSegmentBytes = 64 << 10
	f.reopen()
	f.appendAndSync(1, 100)
	f.options.MinSegmentBytes = 8 << 10
	f.reopen()
	f.appendAndSync(20, 1000)
	start := f.records[15].position
	f.Trim(start)
	f.waitUntilSynced()
	if f.reopen(); f.Start() != start {
		t.Fatalf("Start is %d, expected %d", f.Start(), start)
	}
}

func TestWriteThatFindsTheDiskFullIsRepeated(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(1, 100)
	f.disk.WriteError = disk.ErrFull
	f.network.After(10*time.Second, func() { f.disk.WriteError = nil })
	f.appendAndSync(1, 100)
	if f.reopen(); len(f.records) != 2 {
		t.Fatalf("%d records, expected 2", len(f.records))
	}
}

func TestDiskUseFollowsLiveRecordsAndWriteRate(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(1000, 1000)
	if size := f.allocator.segmentSize; size != f.options.MaxSegmentBytes {
		t.Errorf("segment size is %d at a high rate", size)
	}
	for range 200 {
		f.Trim(f.Synced())
		f.appendAndSync(1, 1000)
		f.network.RunFor(10 * time.Second)
	}
	if used := f.disk.UsedBytes(); used > 4*f.options.MinSegmentBytes {
		t.Errorf("%d bytes are in use for one live record", used)
	}
}

func TestBatchesCopyALog(t *testing.T) {
	source, destination := newFixture(t, 1), newFixture(t, 2)
	for _, size := range []int{0, MaxRecordSize, 1, 30_000, 40_000, 5} {
		source.appendAndSync(3, size)
	}
	for destination.End() < source.End() {
		entries, next, err := source.ReadBatch(nil, destination.End(), source.End())
		batch, isValid := ParseBatch(destination.End(), entries)
		if _, isValidElsewhere := ParseBatch(next, entries); err != nil || !isValid || isValidElsewhere || batch.End() != next {
			t.Fatalf("batch at %d: error %v, valid %t, valid elsewhere %t", destination.End(), err, isValid, isValidElsewhere)
		}
		destination.AppendBatch(batch)
	}
	destination.waitUntilSynced()
	destination.reopen()
	destination.records = source.records
	destination.checkReads()
}
