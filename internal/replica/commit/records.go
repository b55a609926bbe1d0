package commit

import (
	"fmt"
	"sort"

	"mosaiccommons.example/hypermesh/internal/bundle"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Records is the plaintext view of the owner's local log: it bundles and seals records, and reads them back.
type Records struct {
	log     *sealedlog.Log
	keyring *sealedlog.Keyring
	header  sealedlog.Header // of this run's entries
	scratch []byte

	unsealed Bundle // follows the log's last entry
	recent   recentBundles
	loaded   Bundle // the last other entry that was read
}

// NewRecords returns the view of a log without a Pipeline. header is that of the entries that it appends.
func NewRecords(log *sealedlog.Log, keyring *sealedlog.Keyring, header sealedlog.Header) *Records {
	return &Records{log: log, keyring: keyring, header: header}
}

// GetEnd returns a position that follows every record's, and does not follow the next one's.
func (l *Records) GetEnd() store.Position { return max(l.log.End(), l.unsealed.end) }

func (l *Records) appendEntry(commitLag uint32, plaintext []byte) {
	l.header.CommitLag = commitLag
	l.scratch = l.keyring.SealRecord(l.scratch, l.header, l.log.End(), plaintext)
	l.log.Append(l.scratch)
}

// AppendRecord adds record to the unsealed bundle. If that is full, it is sealed first, with committed in its header.
// similar is the position of a record that it resembles, or store.MaxPosition.
func (l *Records) AppendRecord(now clock.Instant, record []byte, similar, committed store.Position) store.Position {
	if !bundle.CanAppend(l.unsealed.plaintext, record) {
		l.SealBundle(now, committed)
	}
	if l.unsealed.isEmpty() {
		l.unsealed = Bundle{start: l.log.End(), end: l.log.End(), plaintext: bundle.New(l.unsealed.plaintext)}
	}
	return l.unsealed.appendRecord(record, similar)
}

// SealBundle appends the unsealed records, if any, to the log. The entry's header states committed.
func (l *Records) SealBundle(now clock.Instant, committed store.Position) {
	if l.unsealed.isEmpty() {
		return
	}
	l.appendEntry(uint32(min(l.log.End()-committed, sealedlog.MaxCommitLag)), l.unsealed.plaintext)
	l.unsealed.end, l.unsealed.sealedAt = l.log.End(), now
	l.recent.addBundle(l.unsealed)
	l.unsealed = Bundle{plaintext: l.unsealed.plaintext[:0]}
}

// findBundle returns the bundle that contains position. It is valid until the next read or append.
func (l *Records) findBundle(position store.Position) (Bundle, error) {
	switch index := sort.Search(l.recent.Len(), func(index int) bool { return l.recent.At(index).end > position }); {
	case l.unsealed.containsPosition(position):
		return l.unsealed, nil
	case index < l.recent.Len() && l.recent.At(index).start <= position:
		return l.recent.At(index), nil
	case l.loaded.containsPosition(position):
		return l.loaded, nil
	}
	start := l.log.FindEntryStart(position)
	sealed, err := l.log.Read(start)
	if err != nil {
		return Bundle{}, err
	}
	l.loaded = OpenBundle(l.keyring, l.loaded.plaintext, start, sealed)
	if l.loaded.isEmpty() {
		err = fmt.Errorf("entry at position %d is not authentic: %w", start, store.ErrDamaged)
	}
	return l.loaded, err
}

// ReadRecord returns the record at position in buffer's memory, and the position of the next record.
func (l *Records) ReadRecord(position store.Position, buffer []byte) (record []byte, next store.Position, err error) {
	found, err := l.findBundle(position)
	if err != nil {
		return nil, 0, err
	}
	record, next = found.getRecord(buffer, position)
	return append(buffer[:0], record...), l.log.SkipMarkers(next), nil
}

// FindLoad is disk.File.FindLoad for ReadRecord(position).
func (l *Records) FindLoad(position store.Position) (load func()) {
	if l.isInMemory(position) {
		return nil
	}
	return l.log.FindEntryLoad(l.log.BoundEntry(position))
}

// AwaitLoad is disk.File.AwaitLoad for ReadRecord(position).
func (l *Records) AwaitLoad(position store.Position) (isLoaded bool) {
	return l.isInMemory(position) || l.log.AwaitEntryLoad(l.log.BoundEntry(position))
}

func (l *Records) isInMemory(position store.Position) bool {
	return position >= l.log.End() || l.recent.Len() > 0 && position >= l.recent.Front().start || l.loaded.containsPosition(position)
}
