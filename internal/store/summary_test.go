package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// summarizedFixture is a fixture whose summary is the number of records that it replaces.
type summarizedFixture struct {
	*fixture
	skippedEnd Position   // of the last Open, or 0
	damaged    []Position // that the background verification has reported
}

func (f *summarizedFixture) Summarize(end Position) []byte {
	return binary.AppendUvarint(nil, uint64(end))
}

func (f *summarizedFixture) RestoreSummary(_, end Position, summary []byte, _ RecordReader) bool {
	if !slices.Equal(summary, f.Summarize(end)) {
		f.t.Errorf("the summary for position %d is %v", end, summary)
	}
	f.skippedEnd = end
	return true
}

// newSummarizedFixture returns a log of five times MaxSegmentBytes.
func newSummarizedFixture(t *testing.T, seed uint64) *summarizedFixture {
	f := &summarizedFixture{fixture: newFixture(t, seed)}
	f.options.Summarizer = f
	f.options.HandleDamage = func(position Position, _ error) { f.damaged = append(f.damaged, position) }
	f.reopen()
	f.appendAndSync(160, 2000)
	return f
}

// reopenWithRecords keeps the records that Open has skipped in f.records, and returns how many it has visited.
func (f *summarizedFixture) reopenWithRecords() (visitedCount int) {
	f.skippedEnd = 0
	previous := f.reopen()
	visitedCount = len(f.records)
	f.records = append(slices.DeleteFunc(previous, func(r storedRecord) bool { return r.position < f.Start() || r.position >= f.skippedEnd }), f.records...)
	return visitedCount
}

func TestOpenOfALargeLogReadsOnlyItsEnd(t *testing.T) {
	f := newSummarizedFixture(t, 1)
	end := f.End()
	if visitedCount := f.reopenWithRecords(); visitedCount == 0 || visitedCount > 20 || len(f.records) != 160 || f.End() != end || f.Health() != Intact {
		t.Fatalf("Open visited %d records of %d up to position %d with health %d, expected at most 20 of 160 up to %d", visitedCount, len(f.records), f.End(), f.Health(), end)
	}
	f.checkReads()
	for _, stored := range f.records {
		inner := stored.position + Position(f.random.IntN(len(stored.content)+EntryOverhead))
		if found := f.SearchEntryStart(inner, 512); found != stored.position {
			t.Fatalf("SearchEntryStart(%d) is %d, expected %d", inner, found, stored.position)
		}
	}
	if !f.network.RunUntil(time.Minute, func() bool { return f.UnverifiedBytes() == 0 }) || len(f.damaged) > 0 || f.Deadline() < clock.Instant(time.Millisecond) {
		t.Errorf("%d bytes are unverified, and damage was reported at %v", f.UnverifiedBytes(), f.damaged)
	}
}

func TestDamageThatOpenSkipsIsFoundAndEndsTheSummary(t *testing.T) {
	for name, findDamage := range map[string]func(*summarizedFixture, Position) bool{
		"read": func(f *summarizedFixture, position Position) bool {
			_, err := f.Read(position)
			return errors.Is(err, ErrDamaged)
		},
		"background": func(f *summarizedFixture, position Position) bool {
			return f.network.RunUntil(time.Minute, func() bool { return slices.Equal(f.damaged, []Position{position}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSummarizedFixture(t, 2)
			position := f.records[7].position
			f.flipBit(position+100, 3)
			if f.reopenWithRecords(); f.Health() != Intact || !findDamage(f, position) {
				t.Fatalf("the health is %d, and the damage at position %d was not found", f.Health(), position)
			}
			f.appendAndSync(40, 2000) // which must not save another summary
			if f.reopenWithRecords(); f.Health() != Damaged || f.End() != position {
				t.Errorf("the next Open has health %d and ends at %d, expected damage at %d", f.Health(), f.End(), position)
			}
		})
	}
}

func TestSummaryOfOtherRecordsIsIgnored(t *testing.T) {
	for name, replaceRecords := range map[string]func(*summarizedFixture){
		"truncation": func(f *summarizedFixture) {
			if err := f.Truncate(f.records[5].position); err != nil {
				t.Fatal(err)
			}
			f.records = f.records[:5]
		},
		"reset": func(f *summarizedFixture) {
			f.Reset(0)
			f.records = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSummarizedFixture(t, 3)
			f.summary.register = nil // as if every later write of it had failed
			replaceRecords(f)
			f.appendAndSync(170, 2000) // with the same boundaries
			if count := len(f.records); f.reopenWithRecords() != count {
				t.Errorf("Open skipped the records before position %d", f.skippedEnd)
			}
		})
	}
}

func TestPowerLossesKeepEverySyncedRecordOfASummarizedLog(t *testing.T) {
	skippedCount := 0
	for seed := range uint64(10) {
		f := newSummarizedFixture(t, seed)
		for range 10 {
			for range f.random.IntN(40) {
				f.appendRandom(f.random.IntN(3000))
				f.ScheduleSync(0)
				f.network.RunFor(time.Duration(f.random.IntN(2000)) * time.Microsecond)
			}
			f.Trim(min(f.Synced(), f.records[f.random.IntN(len(f.records)/8)].position))
			f.network.RunFor(time.Duration(f.random.IntN(5000)) * time.Microsecond)
			synced, expected := f.Synced(), slices.Clone(f.records)
			f.disk.LosePower()
			if f.reopenWithRecords(); f.End() < synced || f.Health() != Intact {
				t.Fatalf("seed %d: the log ends at %d with health %d, but was synced up to %d", seed, f.End(), f.Health(), synced)
			}
			f.records = slices.DeleteFunc(expected, func(r storedRecord) bool { return r.position < f.Start() || r.position >= f.End() })
			f.checkReads()
			skippedCount += min(1, int(f.skippedEnd))
		}
	}
	if skippedCount < 50 {
		t.Errorf("%d of 100 starts used a summary", skippedCount)
	}
}
