package replica

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/store"
)

// stalledFile delays each WriteUnsynced, once isStalled, until the test calls finishWrite.
type stalledFile struct {
	disk.File
	isStalled   bool
	finishWrite func()
}

func (f *stalledFile) WriteUnsynced(data []byte, done func()) {
	f.finishWrite = func() { f.File.WriteUnsynced(data, done) }
	if !f.isStalled {
		f.finishWrite()
	}
}

// markInterceptor opens the commit mark as mark.
type markInterceptor struct {
	disk.Directory
	mark *stalledFile
}

func (d markInterceptor) Open(name string) (file disk.File, err error) {
	if file, err = d.Directory.Open(name); err != nil || name != commit.MarkFileName {
		return file, err
	}
	d.mark.File = file
	return d.mark, nil
}

// startOwnerWithStalledMark returns an owner that has committed some records, after which writes of its mark stall.
func startOwnerWithStalledMark(t *testing.T, hasVolatileMarks bool) (*node, *stalledFile) {
	owner, file := startCluster(t, 4).nodes[0], &stalledFile{}
	owner.wrapKeys = func(keys disk.Directory) disk.Directory { return markInterceptor{keys, file} }
	if hasVolatileMarks {
		owner.replaceMarks()
	}
	owner.start()
	owner.waitUntilRecovered()
	owner.cluster.RunFor(time.Minute)
	owner.commitRecords(5)
	file.isStalled = true
	return owner, file
}

func TestCommitWaitsForItsMarkWithoutVolatileMarks(t *testing.T) {
	owner, file := startOwnerWithStalledMark(t, false)
	log := owner.getLog()
	expected := log.Committed()
	for range 2 {
		owner.appendRecord(true)
		owner.cluster.RunFor(time.Second)
	}
	if log.Committed() != expected {
		t.Fatalf("Committed is %d during the stall, expected %d", log.Committed(), expected)
	}
	if file.finishWrite(); log.Committed() <= expected || log.Committed() >= log.End() {
		t.Fatalf("Committed is %d after the first write, expected a position between %d and %d", log.Committed(), expected, log.End())
	}
	if file.finishWrite(); log.Committed() != log.End() {
		t.Fatalf("Committed is %d after the second write, expected %d", log.Committed(), log.End())
	}
}

func TestOnlyTheFirstCommitOfAMembershipWaitsForItsMark(t *testing.T) {
	owner, file := startOwnerWithStalledMark(t, true)
	log := owner.getLog()
	expectPublished := func(description string, expected store.Position) {
		t.Helper()
		if volatileMark := owner.machine.VolatileMarks.GetPosition(owner.ID); log.Committed() != expected || volatileMark != expected {
			t.Fatalf("%s: Committed is %d and the volatile mark is %d, expected %d", description, log.Committed(), volatileMark, expected)
		}
	}
	for range 10 {
		owner.appendRecord(true)
		owner.cluster.RunFor(time.Second)
		expectPublished("under the same membership", log.End())
	}
	owner.listMembers()[0].stop()
	owner.cluster.RunFor(5 * time.Minute)
	beforeChange := log.End()
	owner.appendRecord(true)
	owner.cluster.RunFor(time.Second)
	expectPublished("after a change of membership", beforeChange)
	file.finishWrite()
	expectPublished("after the write of an earlier position", beforeChange)
	file.finishWrite()
	expectPublished("after the write of its own position", log.End())
}

func TestCopiesLoadTheirBatchesInTheBackground(t *testing.T) {
	owner := startCluster(t, 7).nodes[0]
	owner.fillLog(1 << 20)
	owner.stop()
	owner.start()
	owner.waitUntilRecovered()
	ownLoadCount, heldLoadCount := 0, 0
	owner.data.Load = func() { ownLoadCount++ }
	owner.replaceMembers()
	for _, member := range owner.listMembers() {
		member.data.Load = func() { heldLoadCount++ }
	}
	owner.cluster.RunFor(time.Minute)
	owner.stop()
	owner.data.Erase()
	owner.start()
	owner.expectRecoveryWithoutLoss(len(owner.committed))
	if ownLoadCount == 0 || heldLoadCount == 0 {
		t.Errorf("the owner ran %d loads and its replicas %d, expected some of each", ownLoadCount, heldLoadCount)
	}
}
