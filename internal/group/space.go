package group

import (
	"math"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A record that a majority's disks cannot take stops every later commit, and so the trim that would make space for it.
// There is one figure, the space that the leader and a majority have. Each kind of record leaves part of it to the more
// important ones: new messages to the copies of a compaction, those to acknowledgements, and those to notices and elections.

// maxBacklogBytes is the uncommitted size from which bulk appends wait. It is 80 ms of a saturated shard's writes.
const maxBacklogBytes = 1 << 20

type spaceBudget struct {
	quorumSpaceBytes                 int64 // as of the last tick
	copyBytes, noticeBytes, ackBytes int64
}

// getDiskSpace returns how many more bytes the local disk can take.
func (m *Member) getDiskSpace() int64 {
	file := m.storage.file
	return min(max(file.GetWritableBytes(file.GetFreeBytes()), 0), maxNumber)
}

// measureQuorumSpace finds the most space that all members of some responsive quorum have. Without such a quorum the
// last figure stays, because the cause of that outage is no full disk.
func (m *Member) measureQuorumSpace(now clock.Instant) {
	if m.log == nil || !m.state.isLeading() || !m.active.isQuorum(func(id MemberID) bool { return id == m.config.ID || m.isResponsive(now, id) }) {
		return
	}
	getSpace := func(id MemberID) int64 {
		switch {
		case id == m.config.ID:
			return math.MaxInt64 // Log.getSpace has the present value
		case m.isResponsive(now, id):
			return m.getPeer(id).spaceBytes
		}
		return 0
	}
	var best int64
	for _, id := range m.active.listVoters() {
		if spaceBytes := getSpace(id); m.active.isQuorum(func(other MemberID) bool { return getSpace(other) >= spaceBytes }) {
			best = max(best, spaceBytes)
		}
	}
	m.log.space.quorumSpaceBytes = best
}

// getSpace returns how many more bytes can be committed, besides the due notices and the entries and votes of elections.
// A Log that has ceased to lead keeps its figure, so that its last requests fail with that cause.
func (l *Log) getSpace() int64 {
	electionBytes := l.member.config.Limits.MinSegmentBytes / 16
	return min(l.member.getDiskSpace(), l.space.quorumSpaceBytes) - int64(l.end-l.committed) - l.space.noticeBytes - electionBytes
}

// getBulkSpace returns the part of getSpace that messages and copies may use. A quarter covers the overhead of small entries.
func (l *Log) getBulkSpace() int64 { return (l.getSpace() - l.space.ackBytes) / 4 * 3 }

// HasFreeSpace reports whether new messages may be appended. It is false during a transfer. Append works regardless.
func (l *Log) HasFreeSpace() bool {
	limits, file := &l.member.config.Limits, l.member.storage.file
	backlogBytes := int64(max(l.end-l.committed, file.End()-file.Synced()))
	return l.IsLeading() && l.member.state != StateTransferring && l.getBulkSpace() > l.space.copyBytes+limits.MinFreeBytes &&
		int64(l.end-l.start) < limits.MaxLogBytes && backlogBytes < limits.MaxUncommittedBytes
}

// GetCompactionBudget returns how many bytes may be appended in order to trim earlier records.
func (l *Log) GetCompactionBudget(store.Position) int64 {
	if !l.IsLeading() {
		return 0
	}
	return l.getBulkSpace()
}

// ReserveCompactionSpace has HasFreeSpace leave byteCount bytes for copies, in place of any earlier reservation.
func (l *Log) ReserveCompactionSpace(byteCount int64) { l.space.copyBytes = byteCount }

// ReserveDueSpace keeps space for future notices and acknowledgements, in place of any earlier reservation.
func (l *Log) ReserveDueSpace(noticeBytes, ackBytes int64) {
	if l.space.noticeBytes, l.space.ackBytes = noticeBytes, ackBytes; l.err == nil {
		l.member.storage.file.SetReserve(noticeBytes + ackBytes)
	}
}

// GetSpareBytes returns how many bytes can be appended and still leave space for those notices and for elections.
func (l *Log) GetSpareBytes() int64 { return l.getSpace() }

// HasAckSpace reports whether a client's acknowledgement fits. The local disk and the majority share one figure.
func (l *Log) HasAckSpace() (onDisk, onReplica bool) { return l.getSpace() > 0, l.getSpace() > 0 }

// IsPrimaryFull reports whether there is space only for notices, acknowledgements and elections.
func (l *Log) IsPrimaryFull() bool { return l.getBulkSpace() <= 0 }

// IsAllocating reports whether copies must wait for a segment. Only its creation proves that the disk has space.
func (l *Log) IsAllocating() bool { return l.member.storage.file.IsAllocating() }

// GetDueTrim returns 0: every voter holds the whole log, so none ever needs live records to be moved.
func (l *Log) GetDueTrim() store.Position { return 0 }

// GetCapacity returns the size in bytes to which the log can grow.
func (l *Log) GetCapacity() int64 {
	limits := &l.member.config.Limits
	if !l.IsLeading() {
		return limits.MaxLogBytes
	}
	return min(limits.MaxLogBytes, int64(l.end-l.start)+max(0, l.getBulkSpace()-limits.MinFreeBytes))
}

// RequestCapacity does nothing: only the operator can give a group larger disks.
func (l *Log) RequestCapacity() {}

// IsBacklogged reports whether a record appended now would wait long behind uncommitted ones.
func (l *Log) IsBacklogged(clock.Instant) bool { return l.end-l.committed > maxBacklogBytes }
