package group

import (
	"errors"
	"fmt"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/bundle"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// MaxRecordSize is the size limit of a record passed to Log.Append, in bytes.
	MaxRecordSize = bundle.MaxRecordSize

	// A record that is not urgent is proposed after lazyCommitDelay, or once lazyBatchBytes are waiting.
	lazyCommitDelay = 500 * time.Millisecond
	lazyBatchBytes  = 256 << 10
	// minProposalInterval batches records while earlier ones are uncommitted. An idle log proposes at once.
	minProposalInterval = 500 * time.Microsecond
)

// The reasons for which a Log ends. Its user discards everything that it derived from that Log, and opens another.
var (
	// ErrDeposed means that another member may lead, so the records from Committed on may or may not survive.
	ErrDeposed = errors.New("the member has lost its leadership")
	// ErrReplaced means that the member fell behind the trim point or its era ended, or that OpenLog was called again.
	ErrReplaced = errors.New("the log was replaced")
	// ErrRemoved means that the member has left the group.
	ErrRemoved = errors.New("the member was removed from the group")
)

// Log is one engine's view of the records. It passes through three phases, and never returns to an earlier one:
//
//   - Following: End is Committed and rises, and the engine replays the records up to it.
//   - Leading (IsLeading): the log has all earlier commits. The engine replays the rest, and may then append.
//   - Ended (Err): nothing changes, reads fail, and appended records are discarded.
//
// A leading Log outlasts its term if the same member wins the next election without having followed another. No other Log
// has led in between, because that needs a commit, and no member is elected without all commits. Records and barriers wait meanwhile.
//
// The member keeps all records from Start on, until FollowTrim.
type Log struct {
	member *Member
	err    error
	term   uint64        // in which it began to lead; 0 while following
	ledAt  clock.Instant // when its member was last the leader

	start, committed, end store.Position

	pending    []Bundle // not yet proposed
	proposeAt  clock.Instant
	proposedAt clock.Instant
}

// OpenLog returns a Log that starts at the group's trim point, and ends the previous one. If that one was leading,
// the member steps down, so that two engines never share a generation.
func (m *Member) OpenLog(now clock.Instant) *Log {
	if m.log != nil && m.log.term != 0 {
		m.stepDown(now)
	}
	m.closeLog(ErrReplaced)
	opened := &Log{member: m, start: m.storage.getCommittedTrim(), proposeAt: clock.Never}
	m.log = opened
	m.updateLog()
	switch m.state {
	case StateStopped:
		m.closeLog(m.err)
	case StateRemoved:
		m.closeLog(ErrRemoved)
	}
	return opened
}

func (m *Member) closeLog(err error) {
	if l := m.log; l != nil {
		m.log, l.err, l.pending = nil, err, nil
		m.barriers.proposed.Clear()
		m.reserved.CopyBytes = 0
	}
}

func (m *Member) closeLeadingLog() {
	if m.log != nil && m.log.term != 0 {
		m.closeLog(ErrDeposed)
	}
}

// checkReelectionTimeout ends the Log of a former leader that has heard no successor, so that its clients try another machine.
func (m *Member) checkReelectionTimeout(now clock.Instant) {
	switch l := m.log; {
	case l == nil:
	case m.state.isLeading():
		l.ledAt = now
	case !isRecent(now, l.ledAt, m.scaleTimeout(reelectionTimeout)):
		m.closeLeadingLog()
	}
}

// updateLog shows the commit index and a promotion to the Log.
func (m *Member) updateLog() {
	l, s := m.log, m.storage
	if l == nil {
		return
	}
	l.committed = s.getEndAt(s.commit)
	if l.term != 0 {
		m.barriers.passCommitted(s.commit)
		return
	}
	// Until a Log leads, its member has proposed no record, and a leader's first commit covers all earlier ones.
	if l.end = l.committed; m.state == StateLeader {
		l.term = s.term
	}
}

// Err returns why the Log has ended, or nil.
func (l *Log) Err() error { return l.err }

// IsLeading reports whether records may be appended.
func (l *Log) IsLeading() bool { return l.term != 0 && l.err == nil }

// Start returns the position of the first record. It may precede the last argument of Trim by less than a bundle.
func (l *Log) Start() store.Position { return l.start }

// End returns the position that follows the last record.
func (l *Log) End() store.Position { return l.end }

// Committed returns the position before which records are on the disks of a majority, which need not include this one.
func (l *Log) Committed() store.Position { return l.committed }

// GetCommittedTrim returns the position before which the leader has declared all records dead. Their copies precede Committed.
func (l *Log) GetCommittedTrim() store.Position {
	return max(l.member.storage.getCommittedTrim(), l.start)
}

// FollowTrim lets the member free the records before position before, an earlier result of GetCommittedTrim. The Log's
// user calls it once it has replayed up to the Committed of that time.
func (l *Log) FollowTrim(before store.Position) {
	if l.err == nil {
		l.start = max(l.start, min(before, l.GetCommittedTrim()))
	}
}

// Generation is higher than that of every earlier leading Log of the group, and 1 for the first term. It is 0 while following.
func (l *Log) Generation() uint64 { return convertToGeneration(l.term) }

// convertToGeneration accounts for term 1, which creates the group and has no leader.
func convertToGeneration(term uint64) uint64 { return max(term, 1) - 1 }

// DataLossGeneration returns the first generation that can follow the last forced recovery, or 0.
func (l *Log) DataLossGeneration() uint64 { return l.member.storage.newest.getEra() }

// VoidGeneration is DataLossGeneration, because every forced recovery may lack committed records.
func (l *Log) VoidGeneration() uint64 { return l.DataLossGeneration() }

// Append copies record to the log and returns its position. An urgent record is committed at once, with all earlier
// ones; any other within about a second. It panics if the Log is following, or record exceeds MaxRecordSize.
func (l *Log) Append(now clock.Instant, record []byte, urgent bool) store.Position {
	return l.AppendSimilar(now, record, urgent, store.MaxPosition)
}

// AppendSimilar is Append for a record that resembles the one at similar. It takes less space if both are in one bundle.
func (l *Log) AppendSimilar(now clock.Instant, record []byte, urgent bool, similar store.Position) store.Position {
	if l.term == 0 && l.err == nil || len(record) > MaxRecordSize {
		panic(fmt.Sprintf("group: append of %d bytes in term %d, expected at most %d bytes and a leading log", len(record), l.term, MaxRecordSize))
	}
	position := l.end
	if l.err != nil {
		l.end += store.Position(bundle.PrefixSize + len(record))
		return position
	}
	last := len(l.pending) - 1
	if last < 0 || getEntryKind(l.pending[last].data) != entryBundle || !bundle.CanAppend(l.pending[last].data, record) {
		last = l.addPendingEntry(position, bundle.New(nil))
	}
	entry := &l.pending[last]
	if entry.start <= similar && similar < position {
		entry.data = bundle.AppendSimilar(entry.data, record, int(similar-entry.start))
	} else {
		entry.data = bundle.AppendRecord(entry.data, record)
	}
	l.end = entry.start + getEntrySpan(entry.data)
	if urgent || l.end-l.pending[0].start >= lazyBatchBytes {
		l.ScheduleCommit(now)
	} else {
		l.ScheduleCommit(now.Add(lazyCommitDelay))
	}
	return position
}

// addPendingEntry reuses the buffer of an entry that has been proposed, which the library has copied.
func (l *Log) addPendingEntry(start store.Position, data []byte) (index int) {
	index = len(l.pending)
	var buffer []byte
	if index < cap(l.pending) {
		buffer = l.pending[:index+1][index].data
	}
	l.pending = append(l.pending, Bundle{start, append(buffer[:0], data...)})
	return index
}

// ScheduleCommit starts to commit the records appended so far at deadline, or earlier.
func (l *Log) ScheduleCommit(deadline clock.Instant) {
	if len(l.pending) > 0 {
		l.proposeAt = min(l.proposeAt, deadline)
	}
}

// Trim declares the records before position before dead. Their replacements must have been appended: the declaration
// is an entry, so no member acts on it before it has them and they are committed. It does nothing unless IsLeading.
func (l *Log) Trim(now clock.Instant, before store.Position) {
	if before = min(before, l.committed); !l.IsLeading() || before <= l.start {
		return
	}
	s := l.member.storage
	if before = s.getEndAt(s.findEntry(before) - 1); before > l.start {
		l.start = before
		l.addPendingEntry(l.end, encodeTrimEntry(before))
		l.ScheduleCommit(now)
	}
}

// Read returns the record at position in buffer's memory, and the position of the next record.
// An error of the disk also stops the member.
func (l *Log) Read(position store.Position, buffer []byte) (record []byte, next store.Position, err error) {
	found, err := l.FindBundle(position)
	if err != nil {
		return nil, 0, err
	}
	return found.Read(position, buffer)
}

// Bundle is the data of one entry, and the position of its first record. A committed one never changes, so it may be read on any goroutine.
type Bundle struct {
	start store.Position
	data  []byte
}

// Contains is false for the zero Bundle.
func (b Bundle) Contains(position store.Position) bool {
	return b.start <= position && position < b.start+getEntrySpan(b.data)
}

// Read is Log.Read for a position that b contains.
func (b Bundle) Read(position store.Position, buffer []byte) (record []byte, next store.Position, err error) {
	record, nextOffset, err := bundle.GetRecord(buffer, b.data, int(position-b.start))
	if err != nil {
		return nil, 0, fmt.Errorf("no record starts at position %d: %w", position, err)
	}
	return append(buffer[:0], record...), b.start + store.Position(nextOffset), nil
}

// FindBundle returns the Bundle that contains position. It fails as Read does.
func (l *Log) FindBundle(position store.Position) (Bundle, error) {
	s := l.member.storage
	switch {
	case l.err != nil:
		return Bundle{}, l.err
	case position < l.start || position >= l.end:
		return Bundle{}, fmt.Errorf("%w: %d is not in [%d, %d)", store.ErrOutOfRange, position, l.start, l.end)
	case position >= s.end:
		return l.pending[sort.Search(len(l.pending), func(index int) bool { return l.pending[index].start > position })-1], nil
	}
	index := s.findEntry(position)
	entry, err := s.readEntry(index)
	return Bundle{s.getEndAt(index - 1), entry.GetData()}, err
}

// FindRecord returns the position of the first record of the entry that contains position, which is from Start to End.
func (l *Log) FindRecord(position store.Position) store.Position {
	s := l.member.storage
	if position >= s.end {
		return max(l.start, s.end)
	}
	return max(l.start, s.getEndAt(s.findEntry(position)-1))
}

// findFileOffset returns where in the file Read(position) would read, if it would.
func (l *Log) findFileOffset(position store.Position) (offset store.Position, readsFile bool) {
	s := l.member.storage
	if l.err != nil || position < l.start || position >= s.end {
		return 0, false
	}
	index := s.findEntry(position)
	return s.getOffset(index), s.getCachedEntry(index) == nil
}

// FindLoad is disk.File.FindLoad for Read(position).
func (l *Log) FindLoad(position store.Position) (load func()) {
	if offset, readsFile := l.findFileOffset(position); readsFile {
		return l.member.storage.file.FindLoad(offset)
	}
	return nil
}

// AwaitLoad is disk.File.AwaitLoad for Read(position).
func (l *Log) AwaitLoad(position store.Position) (isLoaded bool) {
	awaitLoad := l.PrepareAwaitLoad(position)
	return awaitLoad == nil || awaitLoad()
}

// PrepareAwaitLoad returns the part of AwaitLoad that waits, which may run on any goroutine, or nil if there is none.
func (l *Log) PrepareAwaitLoad(position store.Position) (awaitLoad func() (isLoaded bool)) {
	if offset, readsFile := l.findFileOffset(position); readsFile {
		return l.member.storage.file.PrepareAwaitLoad(offset)
	}
	return nil
}

// BeginLoad and EndLoad enclose a result of Log.FindLoad, so that the member notices a disk that completes no reads.
func (m *Member) BeginLoad() { m.storage.loadCount++ }

// EndLoad follows BeginLoad.
func (m *Member) EndLoad() { m.storage.endLoad() }

func (m *Member) getProposalDeadline() clock.Instant {
	switch l := m.log; {
	case l == nil || m.state != StateLeader:
		return clock.Never
	case m.storage.commit < m.storage.getLastIndex():
		return max(l.proposeAt, l.proposedAt.Add(minProposalInterval))
	default:
		return l.proposeAt
	}
}

// proposeRecords passes the pending entries to the node. The library sends one frame for each proposal, so each fits in one.
func (m *Member) proposeRecords(now clock.Instant) {
	l := m.log
	if l == nil {
		return
	}
	var entries []*raftpb.Entry
	byteCount := 0
	for _, pending := range l.pending {
		if byteCount += len(pending.data) + maxEntryOverhead; byteCount > maxAppendBytes && len(entries) > 0 {
			m.proposeEntries(entries)
			entries, byteCount = nil, len(pending.data)+maxEntryOverhead
		}
		entries = append(entries, &raftpb.Entry{Data: pending.data})
	}
	if len(entries) > 0 {
		m.proposeEntries(entries)
		m.barriers.attachToProposal(m.storage.getLastIndex() + 1) // the library has not passed them to storage yet
	}
	if l.pending = l.pending[:0]; cap(l.pending) > 2*lazyBatchBytes/bundle.MaxSize {
		l.pending = nil // the buffers of a burst
	}
	l.proposeAt, l.proposedAt = clock.Never, now
}

// proposeEntries appends entries to the leader's log. Their positions are already known to the Log's user, so a refusal is fatal.
func (m *Member) proposeEntries(entries []*raftpb.Entry) {
	if m.node == nil {
		return
	}
	if err := m.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(m.config.ID)), Entries: entries}); err != nil {
		m.stop(fmt.Errorf("propose %d entries as %v: %w", len(entries), m.state, err))
	}
}
