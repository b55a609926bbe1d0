package main

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/lab/resources"
)

func TestFootprintLinksThePeersInThreeEpochs(t *testing.T) {
	t.Parallel()
	steps := runMeshlab[resources.Report](t, t.TempDir(), "footprint --peers 16 --duration 1s --preload 10s").Steps
	if step := steps[len(steps)-2]; step.Name != "typical" || step.Peers < 4 || len(step.RouteEntries) != 3 {
		t.Fatalf("the step before the restart is %+v, expected the typical one with at least 4 peers and 3 epochs", step)
	}
}

func TestMailboxIsFilledAndEmptied(t *testing.T) {
	t.Parallel()
	steps := runMeshlab[resources.Report](t, t.TempDir(), "mailbox --messages 2000 --idle 0").Steps
	if first, last := steps[0], steps[len(steps)-1]; first.Events != 2000 || last.Events != 0 {
		t.Fatalf("the mailbox had %d and then %d events, expected 2000 and 0", first.Events, last.Events)
	}
}
