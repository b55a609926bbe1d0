package node

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
)

// logWithoutMajority passes no barrier.
type logWithoutMajority struct{ GroupLog }

func (logWithoutMajority) Advance(clock.Instant)          {}
func (logWithoutMajority) StartBarrier() group.BarrierID  { return 1 }
func (logWithoutMajority) HasPassed(group.BarrierID) bool { return false }

func TestRepliesThatWaitForBarriersAreBounded(t *testing.T) {
	const payloadSize = 1 << 10
	replication := &groupReplication{GroupLog: logWithoutMajority{}}
	for range 2 * maxHeldReplyBytes / payloadSize {
		replication.Reply(0, "", make([]byte, payloadSize))
		replication.Advance(0)
	}
	if byteCount := replication.awaiting.Len() * payloadSize; byteCount == 0 || byteCount > maxHeldReplyBytes {
		t.Errorf("%d bytes of replies wait, expected 1 to %d", byteCount, maxHeldReplyBytes)
	}
}
