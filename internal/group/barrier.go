package group

import (
	"encoding/binary"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// BarrierID identifies a read barrier. Later barriers have higher IDs.
type BarrierID uint64

// barriers batches read barriers into rounds. A round is the commit of a proposal, if one leaves just then, and otherwise
// a ReadIndex. Either shows that a majority was in this term after the round began. No lease and no clock is involved.
type barriers struct {
	requested, started, passed BarrierID
	proposed                   deque.Deque[proposedBarrier] // of the current Log
}

// proposedBarrier passes with the commit of the entry at index.
type proposedBarrier struct {
	id    BarrierID
	index uint64
}

// attachToProposal takes the index of an entry that this step has proposed.
func (b *barriers) attachToProposal(index uint64) {
	if b.started < b.requested {
		b.started = b.requested
		b.proposed.PushBack(proposedBarrier{b.started, index})
	}
}

// passCommitted takes the commit index of the leader that has proposed the entries.
func (b *barriers) passCommitted(commitIndex uint64) {
	for b.proposed.Len() > 0 && b.proposed.Front().index <= commitIndex {
		b.passed = max(b.passed, b.proposed.PopFront().id)
	}
}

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
