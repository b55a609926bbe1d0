package group

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/store"
)

// checkSummary compares the storage that a summary yields with a scan of the whole file, unless that is damaged. It writes nothing.
func (w *world) checkSummary(config Config) {
	config.Random = rand.NewChaCha8([32]byte{})
	opened, err := openStorage(&config)
	w.checkError(err)
	defer opened.file.Close()
	if opened.file.UnverifiedBytes() == 0 {
		return
	}
	scanned := &storage{cipher: opened.cipher}
	file, err := store.Open(config.Name, store.Options{Directory: config.Directory}, func(offset store.Position, sealed []byte) {
		w.checkError(scanned.scanRecord(offset, sealed))
	})
	w.checkError(err)
	if file.Close(); file.Health() != store.Intact {
		return
	}
	if !scanned.isConsistent() { // earlier damage has cut off the last checkpoint
		if opened.term != 0 || opened.getLastIndex() != 0 {
			w.failf("the summary of member %d yields term %d and last index %d, expected an empty log", config.ID, opened.term, opened.getLastIndex())
		}
		return
	}
	w.summaryCount++
	if opened.commit < scanned.commit || opened.commit > max(scanned.commit, opened.getLastIndex()) { // a summary may know of later commits
		w.failf("the summary of member %d yields commit index %d, expected %d to %d", config.ID, opened.commit, scanned.commit, opened.getLastIndex())
	}
	describe := func(s *storage) []any {
		return []any{
			s.encodeLocations(nil, s.firstIndex, s.getLastIndex()+1), s.end, s.lastCheckpoint,
			append([]Configuration{}, s.configurations...), append([]trimRequest{}, s.trims...), append([]locationBlock{}, s.blocks...),
		}
	}
	if actual, expected := describe(opened), describe(scanned); !reflect.DeepEqual(actual, expected) {
		w.failf("the summary of member %d yields %v, expected %v", config.ID, actual, expected)
	}
}

// restartWithLargeLog returns a follower that has just opened a log of about 20 segments.
func restartWithLargeLog(t *testing.T, changeDisk func(*machine)) (*world, *machine) {
	w := newWorld(t, 1).startGroup(3)
	w.waitForLeader()
	follower := w.listFollowers()[0]
	for range 80 {
		w.commitRecords(10, 3000)
	}
	w.waitForConvergence()
	follower.kill()
	changeDisk(follower)
	follower.start()
	return w, follower
}

func TestStartReadsOnlyTheEndOfALargeLog(t *testing.T) {
	w, follower := restartWithLargeLog(t, func(*machine) {})
	file := follower.member.storage.file
	if size := int64(file.End() - file.Start()); w.summaryCount != 1 || size < 16*w.limits.MaxSegmentBytes || size-file.UnverifiedBytes() > 10*w.limits.MaxSegmentBytes {
		t.Errorf("the start used %d summaries, and %d of %d bytes are unverified, expected 1 and about half", w.summaryCount, file.UnverifiedBytes(), size)
	}
	w.waitUntil("that the log is verified", func() bool { return file.UnverifiedBytes() == 0 })
	w.waitForConvergence()
}

func TestDamageBeforeTheSummaryIsFoundAndRepaired(t *testing.T) {
	w, follower := restartWithLargeLog(t, func(m *machine) {
		names, _ := m.disk.List()
		m.disk.FlipBit(names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".segment") })], 8*2000)
	})
	w.waitUntil("that the follower stops", func() bool { return errors.Is(follower.member.Err(), store.ErrDamaged) })
	follower.kill()
	if follower.start(); follower.member.storage.file.Health() != store.Damaged || follower.member.state != StateRejoining {
		t.Errorf("after the next start the member is %v, expected it to find the damage and to rejoin", follower.member.state)
	}
	w.waitForConvergence()
}
