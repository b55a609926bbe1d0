package group

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A record that a majority's disks cannot take stops every later commit, and so the trim that would make space for it.
// There is one figure, the space that the leader and a majority have. Each kind of record leaves part of it to the more
// important ones: new messages to the copies of a compaction, those to acknowledgements, and those to notices and elections.

// maxBacklogBytes is the uncommitted size from which bulk appends wait. It is 80 ms of a saturated shard's writes.
const maxBacklogBytes = 1 << 20

// getDiskSpace returns how many more bytes the local disk can take.
func (m *Member) getDiskSpace() int64 {
	file := m.storage.file
	return min(max(file.GetWritableBytes(file.GetFreeBytes()), 0), maxNumber)
}

// measureQuorumSpace finds the most space that all members of some responsive quorum have. Without such a quorum the
// last figure stays, because the cause of that outage is no full disk.
func (m *Member) measureQuorumSpace(now clock.Instant) {
	if !m.state.isLeading() || !m.active.isQuorum(func(id MemberID) bool { return m.isResponsive(now, id) }) {
		return
	}
	getSpace := func(id MemberID) int64 {
		switch {
		case id == m.config.ID:
			return m.getDiskSpace()
		case m.isResponsive(now, id):
			return m.getPeer(id).spaceBytes
		}
		return 0
	}
	m.quorumSpaceBytes = 0
	for _, id := range m.active.listVoters() {
		if spaceBytes := getSpace(id); m.active.isQuorum(func(other MemberID) bool { return getSpace(other) >= spaceBytes }) {
			m.quorumSpaceBytes = max(m.quorumSpaceBytes, spaceBytes)
		}
	}
}

// getElectionBytes returns the space that only the entries and votes of elections may use.
func (m *Member) getElectionBytes() int64 { return m.config.Limits.MinSegmentBytes / 16 }

// getBulkSpace returns the part of spaceBytes that messages and copies may use. A quarter covers the overhead of small entries.
func (m *Member) getBulkSpace(spaceBytes int64) int64 {
	return (spaceBytes - m.reserved.GetDueBytes() - m.getElectionBytes()) / 4 * 3
}

func (m *Member) fitsMessages(spaceBytes int64) bool {
	return m.getBulkSpace(spaceBytes) > m.reserved.CopyBytes+m.config.Limits.MinFreeBytes
}

// isShortOfSpace reports whether a leader whose disk has spaceBytes would refuse records that the other voters can take.
// The margin keeps disks that fill together from passing the leadership around. A follower knows only its leader's space.
func (m *Member) isShortOfSpace(spaceBytes int64) bool {
	limits, otherBytes := &m.config.Limits, m.quorumSpaceBytes
	if leader := m.findPeer(m.election.leader); leader != nil && leader.id != m.config.ID {
		otherBytes = leader.spaceBytes
	}
	return !m.fitsMessages(spaceBytes) && spaceBytes+max(limits.MinFreeBytes/4, limits.MinSegmentBytes) < otherBytes
}

// getSpace returns how many more bytes can be committed. A Log that has ceased to lead keeps the figure of
// its quorum, so that its last requests fail with that cause.
func (l *Log) getSpace() int64 {
	return min(l.member.getDiskSpace(), l.member.quorumSpaceBytes) - int64(l.end-l.committed)
}

func (l *Log) getBulkSpace() int64 { return l.member.getBulkSpace(l.getSpace()) }

// HasFreeSpace reports whether new messages may be appended. It is false during a transfer. Append works regardless.
func (l *Log) HasFreeSpace() bool {
	limits, file := &l.member.config.Limits, l.member.storage.file
	backlogBytes := int64(max(l.end-l.committed, file.End()-file.Synced()))
	return l.IsLeading() && !l.IsLeaving() && l.member.fitsMessages(l.getSpace()) &&
		int64(l.end-l.start) < limits.MaxLogBytes && backlogBytes < limits.MaxUncommittedBytes
}

// IsLeaving reports whether the Log has ended, or its member transfers the leadership.
func (l *Log) IsLeaving() bool { return l.err != nil || l.member.state == StateTransferring }

// GetCompactionBudget returns how many bytes may be appended in order to trim earlier records.
func (l *Log) GetCompactionBudget(store.Position) int64 {
	if !l.IsLeading() {
		return 0
	}
	return l.getBulkSpace()
}

// ReserveCompactionSpace has HasFreeSpace leave byteCount bytes for copies, in place of any earlier reservation.
func (l *Log) ReserveCompactionSpace(byteCount int64) {
	if l.err == nil {
		l.member.reserved.CopyBytes = byteCount
	}
}

// ReserveDueSpace keeps space for future notices and acknowledgements, in place of any earlier reservation.
// A following Log needs it too, because those records are committed only if a majority can take them.
func (l *Log) ReserveDueSpace(noticeBytes, ackBytes int64) {
	if m := l.member; l.err == nil {
		m.reserved.NoticeBytes, m.reserved.AckBytes = noticeBytes, ackBytes
		m.storage.file.SetReserve(m.reserved.GetDueBytes())
	}
}

// GetSpareBytes returns how many bytes can be appended and still leave space for those notices and for elections.
func (l *Log) GetSpareBytes() int64 {
	return l.getSpace() - l.member.reserved.NoticeBytes - l.member.getElectionBytes()
}

// HasAckSpace reports whether a client's acknowledgement fits. The local disk and the majority share one figure.
func (l *Log) HasAckSpace() (onDisk, onReplica bool) {
	electionBytes := l.member.getElectionBytes()
	fits := l.member.reserved.FitsAck(l.getSpace(), electionBytes, electionBytes)
	return fits, fits
}

// IsPrimaryFull reports whether there is space only for notices, acknowledgements and elections.
func (l *Log) IsPrimaryFull() bool { return l.getBulkSpace() <= 0 }

// IsAllocating reports whether copies must wait for a segment. Only its creation proves that the disk has space.
// They also wait during a transfer, which would discard them.
func (l *Log) IsAllocating() bool {
	return l.member.storage.file.IsAllocating() || l.member.state == StateTransferring
}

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
