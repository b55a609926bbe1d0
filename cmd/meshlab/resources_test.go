package main

import (
	"slices"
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

func TestZipfLinksTheLargestRelayToAllPeers(t *testing.T) {
	t.Parallel()
	const peerCount = 16
	steps := runMeshlab[resources.Report](t, t.TempDir(), "zipf --peers 16 --accounts 1500 --rate 20 --duration 1s --epoch-lead 1s").Steps
	traffic := steps[slices.IndexFunc(steps, func(step resources.Step) bool { return step.Name == "traffic" })]
	if received := traffic.Counters["delivery_messages_received"]; traffic.Links < peerCount || received != 20 {
		t.Errorf("the largest relay has %d links and has received %d messages, expected at least %d and 20", traffic.Links, received, peerCount)
	}
	if last := steps[len(steps)-3]; last.Name != "epoch" || len(last.RouteEntries) != 2 {
		t.Errorf("its last step is %+v, expected the epoch change with 2 epochs", last)
	}
}
