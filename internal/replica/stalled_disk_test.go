package replica

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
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

func TestCommitIsReportedOnlyAfterItsMarkIsWritten(t *testing.T) {
	c := startCluster(t, 4)
	owner := c.nodes[0]
	file := &stalledFile{}
	owner.wrapKeys = func(keys disk.Directory) disk.Directory { return markInterceptor{keys, file} }
	owner.replaceMarks()
	owner.start()
	owner.waitUntilRecovered()
	owner.commitRecords(5)
	log := owner.getLog()
	file.isStalled = true
	expected := log.Committed()
	for range 2 {
		owner.appendRecord(true)
		c.RunFor(time.Second)
	}
	if volatileMark := owner.machine.VolatileMarks.GetPosition(owner.ID); log.Committed() != expected || volatileMark > expected {
		t.Fatalf("Committed is %d and the volatile mark is %d during the stall, expected %d", log.Committed(), volatileMark, expected)
	}
	if file.finishWrite(); log.Committed() <= expected || log.Committed() >= log.End() {
		t.Fatalf("Committed is %d after the first write, expected a position between %d and %d", log.Committed(), expected, log.End())
	}
	if file.finishWrite(); log.Committed() != log.End() {
		t.Fatalf("Committed is %d after the second write, expected %d", log.Committed(), log.End())
	}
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
