package replica

import (
	"testing"
	"time"
)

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
