package sealedlog

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/bundle"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Log is a store.Log of sealed records, with what their clear headers reveal.
// The owner and its replicas both keep one.
type Log struct {
	*store.Log
	History   protocol.History
	markers   []store.Position // ascending
	Committed store.Position   // see extent
	// The owner's log lists the position of every entry from indexStart on, in order to find the bundle of a record.
	isOwn      bool
	entries    store.PositionList
	indexStart store.Position // the end of the summary that Open has used, or 0

	isLoading bool
	loadedEnd store.Position // one more than the position of the batch that was loaded last
}

// OwnLogName is the name of a relay's own log in its data directory.
const OwnLogName = "log"

// maxSharedEntrySize is the size of the largest entry that holds several records.
const maxSharedEntrySize = store.EntryOverhead + HeaderSize + bundle.MaxSize + tagSize

// Open opens or creates the log, and reads the header of every record that its summary does not cover.
func Open(name string, options store.Options) (*Log, error) {
	var err error
	l := &Log{isOwn: name == OwnLogName}
	options.Summarizer = (*summarizer)(l)
	l.Log, err = store.Open(name, options, l.indexRecord)
	return l, err
}

func (l *Log) indexRecord(position store.Position, sealed []byte) {
	if l.isOwn {
		l.entries.Append(position)
	}
	header := ParseHeader(sealed)
	if header.Term > l.History.GetLastTerm() {
		l.History = append(l.History, protocol.Span{Term: header.Term, Start: position})
		if header.IsMarker() {
			l.markers = append(l.markers, position)
		}
	}
	if !header.IsMarker() && header.CommitLag < MaxCommitLag {
		l.Committed = position - min(position, store.Position(header.CommitLag))
	}
}

// GetExtent describes the synced records. The history is valid until the log changes.
func (l *Log) GetExtent() protocol.Extent {
	e := protocol.Extent{Start: l.Start(), End: l.Synced(), Committed: min(l.Committed, l.Synced())}
	if e.Start < e.End {
		e.History = l.History[:l.History.CountSpansBefore(e.End)]
	}
	return e
}

// SkipMarkers returns the position of the first record at or after position that is not a marker.
func (l *Log) SkipMarkers(position store.Position) store.Position {
	for {
		if _, isMarker := slices.BinarySearch(l.markers, position); !isMarker {
			return position
		}
		position += MarkerEntrySize
	}
}

// FindEntryStart returns the start of the entry that contains position, or End if position follows all. It reads the
// disk if Open has skipped that entry.
func (l *Log) FindEntryStart(position store.Position) store.Position {
	if position >= l.Start() && position < l.indexStart {
		return l.SearchEntryStart(position, maxSharedEntrySize)
	}
	if count := l.entries.CountBefore(position + 1); count > 0 && position < l.End() {
		return l.entries.At(count - 1)
	}
	return min(position, l.End())
}

// BoundEntry returns a range that contains the entry of the record at position. It does not read the disk.
func (l *Log) BoundEntry(position store.Position) (from, to store.Position) {
	count := l.entries.CountBefore(position + 1)
	switch {
	case count == 0:
		return max(l.Start(), position-min(position, maxSharedEntrySize)), position + store.MaxEntrySize
	case count == l.entries.Len():
		return l.entries.At(count - 1), l.End()
	}
	return l.entries.At(count - 1), l.entries.At(count)
}

func countPositionsBefore(ascending []store.Position, position store.Position) int {
	count, _ := slices.BinarySearch(ascending, position)
	return count
}

// Append is store.Log.Append, and updates the index.
func (l *Log) Append(sealed []byte) store.Position {
	l.indexRecord(l.End(), sealed)
	return l.Log.Append(sealed)
}

// AppendBatch is store.Log.AppendBatch, and updates the index.
func (l *Log) AppendBatch(batch store.Batch) {
	l.Log.AppendBatch(batch)
	for position, sealed := range batch.All() {
		l.indexRecord(position, sealed)
	}
}

// Trim is store.Log.Trim, and updates the index.
func (l *Log) Trim(before store.Position) {
	l.Log.Trim(before)
	l.trimIndex(before)
}

func (l *Log) trimIndex(before store.Position) {
	l.History = l.History[max(0, l.History.CountSpansBefore(before+1)-1):]
	l.markers = l.markers[countPositionsBefore(l.markers, before):]
	l.entries.DropFirst(l.entries.CountBefore(before))
}

// Truncate is store.Log.Truncate, and updates the index.
func (l *Log) Truncate(end store.Position) error {
	if err := l.Log.Truncate(end); err != nil {
		return err
	}
	l.markers = l.markers[:countPositionsBefore(l.markers, end)]
	l.entries.Truncate(l.entries.CountBefore(end))
	l.History, l.Committed = l.History[:l.History.CountSpansBefore(end)], min(l.Committed, end)
	l.indexStart = min(l.indexStart, end)
	return nil
}

// Reset is store.Log.Reset, and updates the index.
func (l *Log) Reset(start store.Position) {
	l.Log.Reset(start)
	l.History, l.markers, l.entries, l.Committed, l.indexStart = nil, nil, store.PositionList{}, 0, 0
}

// PrepareBatch reports whether ReadBatch at position from will not wait for the disk. Otherwise a load is in
// progress, which sets *wakeAt to 0 when it ends. A batch counts as loaded even if that fails.
func (l *Log) PrepareBatch(from store.Position, offload func(work func(), done func(clock.Instant)), wakeAt *clock.Instant) bool {
	if l.loadedEnd == from+1 {
		return true
	}
	load := l.FindBatchLoad(from)
	if load != nil && !l.isLoading {
		l.isLoading = true
		offload(load, func(clock.Instant) { l.isLoading, l.loadedEnd, *wakeAt = false, from+1, 0 })
	}
	return load == nil
}
