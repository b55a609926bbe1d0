package replica

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

func TestRecordsOfOneCommitShareEntries(t *testing.T) {
	const recordCount = 500
	c := startCluster(t, 3)
	owner := c.nodes[0]
	owner.maxRecordSize = 200
	for range recordCount {
		owner.appendRecord(true)
	}
	expected := owner.pending
	checkRecords := func(stage string) {
		t.Helper()
		for _, index := range c.Random.Perm(recordCount) {
			record, _, err := owner.getLog().Read(expected[index].position, nil)
			if err != nil || owner.decodeRecord(record) != expected[index].serial {
				t.Fatalf("%s: record %d is %q with error %v, expected serial %d", stage, index, record, err, expected[index].serial)
			}
		}
	}
	checkRecords("before the commit")
	c.RunFor(2 * time.Second)
	owner.commitRecords(1)
	entries := map[store.Position]bool{}
	for _, record := range expected {
		entries[owner.replicator.owner.log.FindEntryStart(record.position)] = true
	}
	if len(entries) > recordCount/10 {
		t.Errorf("the records are in %d entries, expected at most %d", len(entries), recordCount/10)
	}
	checkRecords("after their plaintext expired")
	owner.stop()
	owner.data.Erase()
	owner.start()
	owner.waitUntilRecovered()
	checkRecords("after a restore")
}

func TestTrimInsideBundleKeepsLaterRecords(t *testing.T) {
	c := startCluster(t, 3)
	owner := c.nodes[0]
	owner.commitRecords(3)
	owner.maxRecordSize = 100
	owner.appendRecord(true)
	owner.commitRecords(1)
	bundleStart := owner.committed[3].position
	owner.trimRecords(4)
	if c.RunFor(time.Second); owner.getLog().Start() != bundleStart {
		t.Errorf("Start is %d, expected the start of the bundle, %d", owner.getLog().Start(), bundleStart)
	}
	owner.start()
	owner.waitUntilRecovered() // checks every committed record
}

func TestEntriesOfVersion1AreReadBesideBundles(t *testing.T) {
	c := startCluster(t, 3)
	owner := c.nodes[0]
	for range 5 {
		owner.lastSerial++
		owner.pending = append(owner.pending, modelRecord{position: owner.getLog().End(), serial: owner.lastSerial})
		o := owner.replicator.owner
		o.log.Append(o.keyring.SealRecord(nil, sealedlog.Header{Term: o.run.Term, CommitLag: sealedlog.MaxCommitLag}, o.log.End(), encodeRecord(owner.lastSerial, 100)))
	}
	owner.appendRecord(true)
	owner.commitRecords(2)
	owner.start()
	if owner.waitUntilRecovered(); len(owner.committed) != 8 {
		t.Errorf("%d records were recovered, expected 8", len(owner.committed))
	}
}
