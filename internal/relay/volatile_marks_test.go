package relay

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

func TestDeletedVolatileMarksReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent, busy, idle, cleared := t.TempDir(), identity.RelayID{1}, identity.RelayID{2}, identity.RelayID{3}
		marks := newVolatileMarks(parent)
		go marks.repairMarks(t.Context())
		expectPositions := func(description string, expected [3]store.Position) {
			t.Helper()
			next := newVolatileMarks(parent) // of the next process
			if actual := [3]store.Position{next.GetPosition(busy), next.GetPosition(idle), next.GetPosition(cleared)}; actual != expected {
				t.Errorf("%s: the positions are %v, expected %v", description, actual, expected)
			}
		}
		for _, relay := range []identity.RelayID{busy, idle, cleared} {
			marks.SetPosition(relay, 10)
		}
		marks.SetPosition(cleared, 0)
		if err := os.RemoveAll(marks.directory.String()); err != nil {
			t.Fatal(err)
		}
		marks.SetPosition(busy, 20)
		expectPositions("after a commit", [3]store.Position{20, 0, 0})
		time.Sleep(markRepairInterval + time.Second)
		expectPositions("after the repair", [3]store.Position{20, 10, 0})

		other := t.TempDir()
		if err := errors.Join(os.RemoveAll(marks.directory.String()), os.Symlink(other, marks.directory.String())); err != nil {
			t.Fatal(err)
		}
		marks.SetPosition(busy, 30)
		time.Sleep(markRepairInterval)
		if entries, err := os.ReadDir(other); err != nil || len(entries) > 0 {
			t.Errorf("the target of a link in place of the directory has %v with error %v, expected nothing", entries, err)
		}
	})
}
