package replica

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
)

func TestQueryThatArrivesDuringTheScanIsAnsweredAfterIt(t *testing.T) {
	c := startCluster(t, 2)
	owner, peer := c.nodes[0], c.nodes[1]
	owner.commitRecords(5)
	peer.scanDuration = 10 * time.Second
	peer.start()
	for range 2 { // the first link's query must be discarded
		owner.data.Erase()
		owner.start()
		c.RunFor(4 * time.Second)
	}
	if state := peer.replicator.Status().State; state != "verifying" || owner.isRecovered {
		t.Fatalf("the peer's state is %q and isRecovered is %v, expected \"verifying\" and false", state, owner.isRecovered)
	}
	owner.expectRecoveryWithin(3 * time.Second)
	owner.expectRecoveryWithoutLoss(5)
	c.waitUntilStable()
}

func TestFramesDeferredDuringTheScanAreBounded(t *testing.T) {
	c := startCluster(t, 2)
	n := c.nodes[0]
	n.scanDuration = 10 * time.Second
	n.start()
	c.RunFor(time.Second)
	for range maxDeferredBytes/link.MaxFrameSize + 1 {
		n.replicator.HandleFrame(c.Now(), n.FindPeer(c.nodes[1].Relay), make([]byte, link.MaxFrameSize))
	}
	if c.RunFor(time.Second); n.replicator.env.Counters.RejectedUnexpected.Value != 1 || n.replicator.opening.byteCount > link.MaxFrameSize {
		t.Fatalf("%d bytes are deferred, expected the link's frames to be discarded; counters: %v", n.replicator.opening.byteCount, n.Counters.Values())
	}
	c.waitUntilStable()
}

func TestOwnLogDoesNotWaitForTheScanOfHeldLogs(t *testing.T) {
	c := startCluster(t, 3)
	peer := c.nodes[0]
	peer.commitRecords(5)
	peer.heldScanDuration = time.Minute
	peer.start()
	peer.expectRecoveryWithin(time.Second)
	peer.commitRecords(1)
	c.waitUntilStable()
}
