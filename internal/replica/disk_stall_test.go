package replica

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

func TestStalledWitnessIsReplacedAndLaterEligibleAgain(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 6)
	stalled := witnesses[0]
	isNamed := func() bool { return owner.getMembership().HasRelay(stalled.ID) }
	normalLatency := stalled.data.Latency
	stalled.data.Latency = 4 * time.Minute
	owner.start() // each witness writes the new membership
	c.waitUntil("the stalled witness is dropped", time.Minute, func() bool { return !isNamed() })
	owner.commitRecords(5)
	stalled.data.Latency = normalLatency
	c.waitUntil("the relay is named again", 10*time.Minute, isNamed)
}

// stallFrameFilter refuses disk stall frames while IsFull, as a full send buffer does.
type stallFrameFilter struct {
	link.Links
	isFull bool
	// isReported is the value of the last frame that was sent to observed, and refusedCount counts the others.
	observed     identity.RelayID
	isReported   bool
	refusedCount int
}

func (f *stallFrameFilter) Send(now clock.Instant, peer link.Peer, frame []byte) bool {
	if protocol.FrameKind(frame[1]) == protocol.KindDiskStall && f.isFull {
		f.refusedCount++
		return false
	} else if protocol.FrameKind(frame[1]) == protocol.KindDiskStall && f.Info(peer).Relay == f.observed {
		f.isReported = frame[len(frame)-1] == 1
	}
	return f.Links.Send(now, peer, frame)
}

func TestRefusedEndOfStallIsSentAgain(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 6)
	stalled := witnesses[0]
	filter := &stallFrameFilter{Links: stalled.replicator.env.Links, observed: owner.ID}
	stalled.replicator.env.Links = filter
	isReported := func() bool { return filter.isReported }
	normalLatency := stalled.data.Latency
	stalled.data.Latency = time.Minute
	owner.start() // each witness writes the new membership
	c.waitUntil("the stall is reported", time.Minute, isReported)
	stalled.data.Latency, filter.isFull = normalLatency, true
	c.waitUntil("all writes finish", 10*time.Minute, func() bool { return filter.refusedCount > 0 })
	c.RunFor(5 * time.Second)
	filter.isFull = false
	c.waitUntil("the end of the stall is reported", 5*time.Second, func() bool { return !isReported() })
}
