package replica

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// indexedLog is a store.Log of sealed records, with what their clear headers reveal.
// The owner and its replicas both keep one.
type indexedLog struct {
	*store.Log
	history   history
	markers   []store.Position // ascending
	committed store.Position   // see extent
	// The owner's log lists the position of every entry, in order to find the bundle of a record.
	isOwn   bool
	entries []store.Position

	isLoading bool
	loadedEnd store.Position // one more than the position of the batch that was loaded last
}

func openIndexedLog(name string, options store.Options) (*indexedLog, error) {
	var err error
	l := &indexedLog{isOwn: name == ownLogName}
	l.Log, err = store.Open(name, options, l.indexRecord)
	return l, err
}

func (l *indexedLog) indexRecord(position store.Position, sealed []byte) {
	if l.isOwn {
		l.entries = append(l.entries, position)
	}
	header := parseRecordHeader(sealed)
	if header.term > l.history.getLastTerm() {
		l.history = append(l.history, span{header.term, position})
		if header.isMarker() {
			l.markers = append(l.markers, position)
		}
	}
	if !header.isMarker() && header.commitLag < maxCommitLag {
		l.committed = position - min(position, store.Position(header.commitLag))
	}
}

// getExtent describes the synced records. The history is valid until the log changes.
func (l *indexedLog) getExtent() extent {
	e := extent{start: l.Start(), end: l.Synced(), committed: min(l.committed, l.Synced())}
	if e.start < e.end {
		e.history = l.history[:l.history.countSpansBefore(e.end)]
	}
	return e
}

// skipMarkers returns the position of the first record at or after position that is not a marker.
func (l *indexedLog) skipMarkers(position store.Position) store.Position {
	for {
		if _, isMarker := slices.BinarySearch(l.markers, position); !isMarker {
			return position
		}
		position += markerEntrySize
	}
}

// findEntryStart returns the start of the entry that contains position, or End if position follows all.
func (l *indexedLog) findEntryStart(position store.Position) store.Position {
	if count := countPositionsBefore(l.entries, position+1); count > 0 && position < l.End() {
		return l.entries[count-1]
	}
	return min(position, l.End())
}

func countPositionsBefore(ascending []store.Position, position store.Position) int {
	count, _ := slices.BinarySearch(ascending, position)
	return count
}

func (l *indexedLog) Append(sealed []byte) store.Position {
	l.indexRecord(l.End(), sealed)
	return l.Log.Append(sealed)
}

func (l *indexedLog) AppendBatch(batch store.Batch) {
	l.Log.AppendBatch(batch)
	for position, sealed := range batch.All() {
		l.indexRecord(position, sealed)
	}
}

func (l *indexedLog) Trim(before store.Position) {
	l.Log.Trim(before)
	l.history = l.history[max(0, l.history.countSpansBefore(before+1)-1):]
	l.markers, l.entries = l.markers[countPositionsBefore(l.markers, before):], l.entries[countPositionsBefore(l.entries, before):]
}

func (l *indexedLog) Truncate(end store.Position) error {
	if err := l.Log.Truncate(end); err != nil {
		return err
	}
	l.markers, l.entries = l.markers[:countPositionsBefore(l.markers, end)], l.entries[:countPositionsBefore(l.entries, end)]
	l.history, l.committed = l.history[:l.history.countSpansBefore(end)], min(l.committed, end)
	return nil
}

func (l *indexedLog) Reset(start store.Position) {
	l.Log.Reset(start)
	l.history, l.markers, l.entries, l.committed = nil, nil, nil, 0
}

// prepareBatch reports whether ReadBatch at position from will not wait for the disk. Otherwise a load is in
// progress, which sets *wakeAt to 0 when it ends. A batch counts as loaded even if that fails.
func (l *indexedLog) prepareBatch(from store.Position, offload func(work func(), done func(clock.Instant)), wakeAt *clock.Instant) bool {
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
