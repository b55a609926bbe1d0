package group

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// BarrierID identifies a read barrier. Later barriers have higher IDs.
type BarrierID uint64

// barriers batches read barriers into rounds of ReadIndex. No lease and no clock is involved.
type barriers struct{ requested, started, passed BarrierID }

// StartBarrier starts a read barrier. It passes once a majority has confirmed, after this call, that the Log
// still leads. Committed then covers every record that any member committed before this call.
func (l *Log) StartBarrier() BarrierID {
	b := &l.member.barriers
	if !l.IsLeading() {
		return ^BarrierID(0)
	}
	b.requested++
	return b.requested
}

// HasPassed reports whether the barrier has passed. That is never so for a Log that is not leading.
func (l *Log) HasPassed(barrier BarrierID) bool {
	return barrier <= l.GetPassedBarrier()
}

// GetPassedBarrier returns the latest barrier that has passed, or 0 for a Log that is not leading.
func (l *Log) GetPassedBarrier() BarrierID {
	if !l.IsLeading() {
		return 0
	}
	return l.member.barriers.passed
}

func (b *barriers) getDeadline() clock.Instant {
	if b.started < b.requested {
		return 0
	}
	return clock.Never
}

func (m *Member) startReadIndex() {
	if b := &m.barriers; b.started < b.requested && (m.state == StateLeader || m.state == StateTransferring) {
		b.started = b.requested
		m.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, uint64(b.started)))
	}
}
