package replica

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

func TestStalledWitnessIsReplacedAndLaterEligibleAgain(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 6)
	stalled := witnesses[0]
	isNamed := func() bool { return owner.replicator.owner.membership.hasRelay(stalled.ID) }
	normalLatency := stalled.data.Latency
	stalled.data.Latency = 4 * time.Minute
	owner.start() // each witness writes the new membership
	c.waitUntil("the stalled witness is dropped", time.Minute, func() bool { return !isNamed() })
	owner.commitRecords(5)
	stalled.data.Latency = normalLatency
	c.waitUntil("the relay is named again", 10*time.Minute, isNamed)
}

// stallFrameFilter refuses disk stall frames while isFull, as a full send buffer does.
type stallFrameFilter struct {
	link.Links
	isFull bool
}

func (f *stallFrameFilter) Send(now clock.Instant, peer link.Peer, frame []byte) bool {
	return (!f.isFull || frameKind(frame[1]) != kindDiskStall) && f.Links.Send(now, peer, frame)
}

func TestRefusedEndOfStallIsSentAgain(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 6)
	stalled := witnesses[0]
	filter := &stallFrameFilter{Links: stalled.replicator.Links}
	stalled.replicator.Links = filter
	isReported := func() bool { return owner.replicator.owner.peers[owner.FindPeer(stalled.Relay)].isDiskStalled }
	normalLatency := stalled.data.Latency
	stalled.data.Latency = time.Minute
	owner.start() // each witness writes the new membership
	c.waitUntil("the stall is reported", time.Minute, isReported)
	stalled.data.Latency, filter.isFull = normalLatency, true
	c.waitUntil("all writes finish", 10*time.Minute, func() bool { return stalled.replicator.service.getStallTime() == clock.Never })
	c.RunFor(5 * time.Second)
	filter.isFull = false
	c.waitUntil("the end of the stall is reported", 5*time.Second, func() bool { return !isReported() })
}
