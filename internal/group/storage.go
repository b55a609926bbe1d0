package group

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/crypto/chacha20poly1305"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// storage keeps a member's Raft state in one append-only file. A conflicting entry, a vote and a snapshot are
// all further records, so every prefix of the file is a state that the member once had. A crash or a damaged
// sector is therefore a rollback, and nothing is durable before something that was written earlier.
//
// Its fields describe what has been appended, which may be ahead of file.Synced.
type storage struct {
	checkpoint
	file    *store.Log
	cipher  recordCipher
	offload func(work func(), done func(now clock.Instant))
	buffer  []byte
	err     error // of a read; nothing that was derived from that read may leave the member

	locationList
	end            store.Position  // follows the last record
	configurations []Configuration // of those entries
	trims          []trimRequest   // likewise

	// These are for the summary.
	blocks         []locationBlock // that list any of the entries
	blockLength    uint64
	lastCheckpoint []byte // the plaintext of the last such record

	cache      deque.Deque[*raftpb.Entry] // the last entries
	cacheBytes int64
	loaded     *raftpb.Entry // the last other entry that was read

	// The file is trimmed to trimmableBefore once the checkpoint that ends at trimmableAfter is durable.
	trimmableBefore, trimmableAfter store.Position

	synced       store.Position // file.Synced at the last advance
	waitingSince clock.Instant  // for synced to move; Never if all is durable
	loadCount    int            // of the reads that wait for the disk
	loadingSince clock.Instant  // for any of those to end; Never if there is none
}

type trimRequest struct {
	index  uint64
	before store.Position
}

// openStorage reads the file. If damage has left no consistent state, the result is empty.
func openStorage(config *Config) (*storage, error) {
	aead, err := chacha20poly1305.NewX(config.Key[:])
	if err != nil {
		return nil, err
	}
	s := &storage{cipher: recordCipher{aead: aead, random: config.Random}, waitingSince: clock.Never, loadingSince: clock.Never, offload: config.Offload}
	s.blockLength = uint64(min(max(config.Limits.MaxSegmentBytes/bytesPerBlockEntry, minBlockLength), maxBlockLength))
	var scanErr error
	s.file, err = store.Open(config.Name, store.Options{
		Directory: config.Directory, Syncs: config.Syncs, MaxBytes: math.MaxInt64, MinFreeBytes: config.Limits.MinFreeBytes,
		MinSegmentBytes: config.Limits.MinSegmentBytes, MaxSegmentBytes: config.Limits.MaxSegmentBytes,
		Summarizer: (*summarizer)(s), Offload: s.offloadLoad, HandleDamage: func(_ store.Position, err error) { s.err = cmp.Or(s.err, err) },
	}, func(offset store.Position, sealed []byte) {
		if scanErr == nil {
			scanErr = s.scanRecord(offset, sealed)
		}
	})
	if err != nil {
		return nil, err
	}
	wasReset := scanErr == nil && s.scanResetCheckpoint()
	if scanErr == nil && s.member != 0 && s.member != config.ID {
		scanErr = fmt.Errorf("it belongs to member %d, expected %d", s.member, config.ID)
	}
	if scanErr != nil {
		s.file.Close()
		return nil, fmt.Errorf("open %s: %w", config.Name, scanErr)
	}
	if !s.isConsistent() {
		s.checkpoint = checkpoint{member: config.ID}
		s.replaceEntries(snapshot{})
	} else if wasReset {
		s.saveCheckpoint()
	}
	if committed := s.getConfigurationAt(s.commit); committed.isNewerThan(&s.newest) { // a crash preceded its checkpoint
		s.newest = *committed
	}
	return s, nil
}

// isConsistent reports whether a scan has found a checkpoint, and the entries that follow its snapshot.
func (s *storage) isConsistent() bool {
	return s.member != 0 && s.firstIndex == s.snapshot.last.index+1
}

func (s *storage) scanRecord(offset store.Position, sealed []byte) (err error) {
	if s.buffer, err = s.cipher.openRecord(s.buffer, offset, sealed); err != nil {
		return err
	}
	reader := wire.NewReader(s.buffer)
	switch reader.Uint8() {
	case kindEntry:
		if entry := readStoredEntry(&reader); reader.Err() == nil {
			s.indexEntry(&entry, offset)
		}
	case kindCheckpoint:
		var discardsEntries bool
		s.checkpoint, discardsEntries = readCheckpoint(&reader)
		s.lastCheckpoint = append(s.lastCheckpoint[:0], s.buffer...)
		s.dropTrimmedEntries(discardsEntries)
	case kindLocations:
		s.scanBlock(&reader, offset)
	default:
		reader.Fail()
	}
	return reader.Finish()
}

// scanResetCheckpoint reports whether the file is as resetFile has left it, and then reads the checkpoint from its metadata.
func (s *storage) scanResetCheckpoint() bool {
	return s.file.Start() == s.file.End() && len(s.file.Metadata()) > 0 && s.scanRecord(s.file.Start(), s.file.Metadata()) == nil
}

func (s *storage) indexEntry(entry *storedEntry, offset store.Position) {
	index := entry.id.index
	if index < s.firstIndex || index > s.getLastIndex()+1 || s.firstIndex == 0 { // the file starts inside the log
		s.dropEntriesFrom(s.firstIndex)
		s.firstIndex = index
	}
	if index <= s.getLastIndex() {
		s.dropEntriesFrom(index)
	}
	s.appendLocation(entryLocation{entry.id.term, entry.start, offset})
	s.end, s.commit = entry.start+getEntrySpan(entry.data), max(s.commit, entry.commit)
	switch getEntryKind(entry.data) {
	case entryConfiguration:
		configuration, _ := decodeConfigurationEntry(entry.data)
		s.configurations = append(s.configurations, configuration)
	case entryTrim:
		before, _ := decodeTrimEntry(entry.data)
		s.trims = append(s.trims, trimRequest{index, before})
	}
}

func (s *storage) dropEntriesFrom(index uint64) {
	s.dropLocationsFrom(index)
	s.loaded, s.blocks = nil, slices.DeleteFunc(s.blocks, func(b locationBlock) bool { return b.endIndex > index })
	s.configurations = slices.DeleteFunc(s.configurations, func(c Configuration) bool { return c.Index >= index })
	s.trims = slices.DeleteFunc(s.trims, func(t trimRequest) bool { return t.index >= index })
	for s.cache.Len() > 0 && s.cache.Back().GetIndex() >= index {
		s.cacheBytes -= getCachedSize(s.cache.PopBack())
	}
}

// dropTrimmedEntries forgets the entries that the snapshot covers, or all of them.
func (s *storage) dropTrimmedEntries(dropsAll bool) {
	last := s.snapshot.last.index
	switch {
	case dropsAll || s.countEntries() == 0 || last >= s.getLastIndex():
		s.dropEntriesFrom(s.firstIndex)
		s.firstIndex, s.end = last+1, s.snapshot.end
	case last >= s.firstIndex:
		s.forgetEntriesBefore(last + 1)
	}
}

// forgetEntriesBefore requires the index of a stored entry.
func (s *storage) forgetEntriesBefore(index uint64) {
	s.dropLocationsBefore(index)
	s.configurations = slices.DeleteFunc(s.configurations, func(c Configuration) bool { return c.Index < index })
	s.trims = slices.DeleteFunc(s.trims, func(t trimRequest) bool { return t.index < index })
	s.blocks = slices.DeleteFunc(s.blocks, func(b locationBlock) bool { return b.endIndex <= index })
	s.evictEntries(index-1, 0)
}

// Writing.

func (s *storage) appendRecord(plaintext []byte) store.Position {
	s.buffer = plaintext
	offset := s.file.Append(s.cipher.sealRecord(s.file.End(), plaintext))
	s.file.ScheduleSync(0)
	return offset
}

// saveCheckpoint appends the present values of s.checkpoint.
func (s *storage) saveCheckpoint() { s.appendCheckpointRecord(false) }

func (s *storage) appendCheckpointRecord(discardsEntries bool) store.Position {
	s.lastCheckpoint = appendCheckpoint(s.lastCheckpoint[:0], &s.checkpoint, discardsEntries)
	return s.appendRecord(append(s.buffer[:0], s.lastCheckpoint...))
}

// appendEntry stores entry in place of any with its index or a later one. commit is the member's commit index.
func (s *storage) appendEntry(entry *raftpb.Entry, commit uint64) {
	index := entry.GetIndex()
	stored := storedEntry{entryID{entry.GetTerm(), index}, s.getEndAt(index - 1), min(commit, index), entry.Data}
	s.indexEntry(&stored, s.appendRecord(appendStoredEntry(s.buffer[:0], &stored)))
	s.cache.PushBack(entry)
	s.cacheBytes += getCachedSize(entry)
	s.appendDueBlock()
}

// replaceEntries atomically discards all entries, and continues after replacement.
func (s *storage) replaceEntries(replacement snapshot) {
	s.commit = replacement.last.index
	s.saveSnapshot(replacement, true)
	if s.file.AllocatedBytes() > 0 && s.file.GetWritableBytes(0) < 0 {
		s.resetFile()
	}
}

// resetFile frees all segments without waiting for the last checkpoint, which discards all entries and is not within a segment.
// On a full disk it would wait forever. The manifest holds it until the first new segment does.
func (s *storage) resetFile() {
	start := s.file.End()
	s.file.Reset(start)
	s.file.SetMetadata(slices.Clone(s.cipher.sealRecord(start, s.lastCheckpoint)))
	s.saveCheckpoint()
}

// trimEntries discards the entries up to maxIndex, which must be committed, that have no record at or after position before.
func (s *storage) trimEntries(before store.Position, maxIndex uint64) {
	if before <= s.snapshot.end {
		return
	}
	index := min(s.findEntry(before)-1, maxIndex)
	if end := s.getEndAt(index); end > s.snapshot.end {
		term, _ := s.Term(index)
		s.saveSnapshot(snapshot{entryID{term, index}, end, max(s.snapshot.completeIndex, s.commit), *s.getConfigurationAt(index)}, false)
	}
}

func (s *storage) saveSnapshot(saved snapshot, discardsEntries bool) {
	s.snapshot = saved
	s.trimmableBefore = s.appendCheckpointRecord(discardsEntries)
	s.trimmableAfter = s.file.End()
	if s.dropTrimmedEntries(discardsEntries); s.countEntries() > 0 {
		s.trimmableBefore = s.getOffset(s.firstIndex)
	}
}

// advance starts the disk operations that are due, and times them.
func (s *storage) advance(now clock.Instant) {
	if s.file.Synced() >= s.trimmableAfter && s.trimmableBefore > s.file.Start() {
		s.file.Trim(s.trimmableBefore)
	}
	s.file.Advance(now)
	switch synced := s.file.Synced(); {
	case synced == s.file.End():
		s.synced, s.waitingSince = synced, clock.Never
	case synced > s.synced || s.waitingSince == clock.Never:
		s.synced, s.waitingSince = synced, now
	}
	if s.loadCount > 0 {
		s.loadingSince = min(s.loadingSince, now)
	}
}

// offloadLoad is Config.Offload for work that reads the disk.
func (s *storage) offloadLoad(work func(), done func(now clock.Instant)) {
	s.loadCount++
	s.offload(work, func(now clock.Instant) {
		s.endLoad()
		done(now)
	})
}

func (s *storage) endLoad() { s.loadCount, s.loadingSince = s.loadCount-1, clock.Never }

func (s *storage) isStalled(now clock.Instant, timeout time.Duration) bool {
	return min(s.waitingSince, s.loadingSince) <= now.Add(-timeout)
}

func (s *storage) getError() error { return cmp.Or(s.err, s.file.Err()) }

// Reading.

func (s *storage) getLastID() entryID {
	term, _ := s.Term(s.getLastIndex())
	return entryID{term, s.getLastIndex()}
}

func (s *storage) hasEntry(id entryID) bool {
	term, err := s.Term(id.index)
	return err == nil && term == id.term
}

// getEndAt returns the position that follows the entry with index, or the snapshot if that covers it.
func (s *storage) getEndAt(index uint64) store.Position {
	if index >= s.getLastIndex() {
		return s.end
	}
	if index < s.firstIndex {
		return s.snapshot.end
	}
	return s.getStart(index + 1)
}

// findEntry returns the index of the bundle that contains position, which must not precede snapshot.end.
// From s.end on, the result is the next entry's index.
func (s *storage) findEntry(position store.Position) uint64 {
	if position >= s.end {
		return s.getLastIndex() + 1
	}
	return s.firstIndex + uint64(s.starts.CountBefore(position+1)) - 1
}

// getConfigurationAt returns the last configuration at or before index. It is valid until the entries change.
func (s *storage) getConfigurationAt(index uint64) *Configuration {
	for number := range slices.Backward(s.configurations) {
		if s.configurations[number].Index <= index {
			return &s.configurations[number]
		}
	}
	return &s.snapshot.configuration
}

func (s *storage) getLastConfiguration() *Configuration { return s.getConfigurationAt(math.MaxUint64) }

// getCommittedTrim returns the position before which committed entries have declared all records dead.
func (s *storage) getCommittedTrim() store.Position {
	before := s.snapshot.end
	for _, trim := range s.trims {
		if trim.index <= s.commit {
			before = max(before, trim.before)
		}
	}
	return before
}

func (s *storage) getFirstCachedIndex() uint64 { return s.getLastIndex() + 1 - uint64(s.cache.Len()) }

// getCachedEntry returns nil unless the entry with index is in memory.
func (s *storage) getCachedEntry(index uint64) *raftpb.Entry {
	if distance := s.getLastIndex() - index; distance < uint64(s.cache.Len()) {
		return s.cache.At(s.cache.Len() - 1 - int(distance))
	}
	if s.loaded.GetIndex() == index {
		return s.loaded
	}
	return nil
}

// readEntry returns the entry with index, which must exist. An error also sets s.err.
func (s *storage) readEntry(index uint64) (*raftpb.Entry, error) {
	if entry := s.getCachedEntry(index); entry != nil {
		return entry, nil
	}
	sealed, err := s.file.Read(s.getOffset(index))
	if err == nil {
		s.loaded, err = s.cipher.openEntry(s.getOffset(index), sealed)
	}
	if err != nil {
		s.err = fmt.Errorf("read entry %d: %w", index, err)
		return nil, s.err
	}
	return s.loaded, nil
}

func (c *recordCipher) openEntry(offset store.Position, sealed []byte) (*raftpb.Entry, error) {
	record, err := c.openRecord(nil, offset, sealed)
	reader := wire.NewReader(record)
	reader.Uint8()
	stored := readStoredEntry(&reader)
	if err = cmp.Or(err, reader.Finish()); err != nil {
		return nil, err
	}
	return &raftpb.Entry{Term: &stored.id.term, Index: &stored.id.index, Data: stored.data}, nil
}

// evictEntries shrinks the cache to maxBytes, but keeps the entries after maxIndex.
func (s *storage) evictEntries(maxIndex uint64, maxBytes int64) {
	for s.cacheBytes > maxBytes && s.cache.Front().GetIndex() <= maxIndex {
		s.cacheBytes -= getCachedSize(s.cache.PopFront())
	}
}

// getCachedSize estimates the memory of entry, with its pointers.
func getCachedSize(entry *raftpb.Entry) int64 { return int64(len(entry.Data)) + 128 }
