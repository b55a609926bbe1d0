package replica

import (
	"testing"
	"time"
)

func TestScheduleSyncDoesNotHastenTheCommit(t *testing.T) {
	c := startCluster(t, 3)
	owner := c.nodes[0]
	owner.commitRecords(1)
	log, committed := owner.getLog(), owner.getLog().Committed()
	owner.appendRecord(false)
	log.ScheduleSync()
	c.RunFor(200 * time.Millisecond)
	if log.Synced() != log.End() || log.Committed() != committed {
		t.Errorf("Synced() = %d and Committed() = %d, expected %d and %d", log.Synced(), log.Committed(), log.End(), committed)
	}
}

// The image lacks only the last commit, so that no copy shows a commit beyond its end.
func TestRestoreGenerationRisesOnlyIfSyncedRecordsMayBeMissing(t *testing.T) {
	for _, fault := range []string{"crash", "power loss", "older image"} {
		t.Run(fault, func(t *testing.T) {
			c := startCluster(t, 3)
			owner := c.nodes[0]
			owner.commitRecords(1)
			c.RunFor(time.Minute)
			keys, data, expected := owner.keys.TakeBackup(), owner.data.TakeBackup(), owner.getLog().RestoreGeneration()
			owner.commitRecords(1)
			if owner.stop(); fault != "crash" {
				owner.losePower()
			}
			if fault == "older image" {
				owner.keys.RestoreImage(keys)
				owner.data.RestoreImage(data)
			}
			owner.start()
			if owner.waitUntilRecovered(); fault == "older image" {
				expected = owner.getLog().Generation()
			}
			owner.stop()
			owner.start()
			if owner.waitUntilRecovered(); owner.getLog().RestoreGeneration() != expected {
				t.Errorf("after a further crash RestoreGeneration() = %d, expected %d", owner.getLog().RestoreGeneration(), expected)
			}
		})
	}
}
