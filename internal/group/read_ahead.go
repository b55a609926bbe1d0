package group

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Reading and decrypting a lagging follower's entries takes about 5 ms a MiB, and the engine needs the member for
// every record. So workers do that, a chunk at a time, and the library gets no entries until theirs is in memory.

// maxChunkCount allows each of several lagging followers its present chunk and the next.
const maxChunkCount = 8

// readAhead holds the chunks. Their entries are committed, and so never change while the member leads.
type readAhead struct {
	chunks    [][]*raftpb.Entry // oldest first; none is empty
	isReading bool
}

// nodeStorage is the raft.Storage of a member.
type nodeStorage struct {
	*storage
	member *Member
}

// Entries implements raft.Storage. The library asks for applied entries only to send them, and takes none as an answer.
func (s nodeStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	m := s.member
	if low < s.firstIndex || low > m.appliedIndex || low >= s.getFirstCachedIndex() {
		return s.storage.Entries(low, high, maxBytes)
	}
	entries := m.readAhead.findEntries(low)
	m.startReadAhead(low + uint64(len(entries)))
	var byteCount uint64
	for count, entry := range entries {
		if byteCount += uint64(len(entry.Data)) + maxEntryOverhead; byteCount > maxBytes && count > 0 || entry.GetIndex() >= high {
			return entries[:count:count], nil
		}
	}
	m.readAhead.chunks = slices.DeleteFunc(m.readAhead.chunks, func(chunk []*raftpb.Entry) bool { return hasIndex(chunk, low) })
	return slices.Clip(entries), nil
}

func hasIndex(chunk []*raftpb.Entry, index uint64) bool {
	return index-chunk[0].GetIndex() < uint64(len(chunk))
}

// findEntries returns those of a chunk from index on, or nil.
func (r *readAhead) findEntries(index uint64) []*raftpb.Entry {
	for _, chunk := range r.chunks {
		if hasIndex(chunk, index) {
			return chunk[index-chunk[0].GetIndex():]
		}
	}
	return nil
}

// startReadAhead reads the chunk that starts at index first, unless it is in memory or another is being read.
func (m *Member) startReadAhead(first uint64) {
	s, r := m.storage, m.readAhead
	limit := min(m.appliedIndex+1, s.getFirstCachedIndex())
	if r.isReading || first >= limit || r.findEntries(first) != nil {
		return
	}
	last, maxOffset := first, s.getOffset(first)+store.Position(m.config.Limits.MaxInflightBytes/4)
	for last+1 < limit && s.getOffset(last+1) < maxOffset {
		last++
	}
	read, chunk := s.prepareRead(first, last), []*raftpb.Entry(nil)
	r.isReading = true
	s.offloadLoad(func() { chunk = read() }, func(now clock.Instant) {
		if r.isReading = false; r == m.readAhead && m.state.isLeading() {
			m.addChunk(now, first, chunk)
		}
	})
}

// addChunk takes nil if the entries from index first on were damaged or trimmed.
func (m *Member) addChunk(now clock.Instant, first uint64, chunk []*raftpb.Entry) {
	if chunk == nil && first >= m.storage.firstIndex {
		if entry, err := m.storage.readEntry(first); err == nil { // an error stops the member
			chunk = []*raftpb.Entry{entry}
		}
	}
	if r := m.readAhead; chunk != nil {
		r.chunks = append(slices.Delete(r.chunks, 0, max(0, len(r.chunks)+1-maxChunkCount)), chunk)
	}
	var waiting []uint64 // not those that are probed, which would get the same entries again
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateReplicate && !progress.IsPaused() && progress.Next <= m.appliedIndex {
			waiting = append(waiting, id)
		}
	})
	for _, id := range waiting { // the library sends an append in answer to this
		m.stepNode(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, Term: new(m.storage.term)})
	}
	m.processOutput(now)
}

// prepareRead returns a function that returns the entries from index first to last, or nil. It may run on any goroutine.
func (s *storage) prepareRead(first, last uint64) func() []*raftpb.Entry {
	offsets, end := make([]store.Position, last+1-first), s.file.End()
	for number := range offsets {
		offsets[number] = s.getOffset(first + uint64(number))
	}
	if last < s.getLastIndex() {
		end = s.getOffset(last + 1)
	}
	readBatch, cipher := s.file.PrepareBatchRead(offsets[0], end), recordCipher{aead: s.cipher.aead}
	return func() (entries []*raftpb.Entry) {
		for offset, sealed := range readBatch().All() { // checkpoints and replaced entries lie between them
			if len(entries) == len(offsets) || offset != offsets[len(entries)] {
				continue
			}
			entry, err := cipher.openEntry(offset, sealed)
			if err != nil {
				return nil
			}
			entries = append(entries, entry)
		}
		return entries
	}
}
