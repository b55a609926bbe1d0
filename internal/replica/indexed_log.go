package replica

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/store"
)

// indexedLog is a store.Log of sealed records, with what their clear headers reveal.
// The owner and its replicas both keep one.
type indexedLog struct {
	*store.Log
	history   history
	markers   []store.Position // ascending
	committed store.Position   // see extent
}

func openIndexedLog(name string, options store.Options) (*indexedLog, error) {
	var err error
	l := &indexedLog{}
	l.Log, err = store.Open(name, options, l.indexRecord)
	return l, err
}

func (l *indexedLog) indexRecord(position store.Position, sealed []byte) {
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
	index, _ := slices.BinarySearch(l.markers, before)
	l.markers = l.markers[index:]
}

func (l *indexedLog) Truncate(end store.Position) error {
	if err := l.Log.Truncate(end); err != nil {
		return err
	}
	index, _ := slices.BinarySearch(l.markers, end)
	l.history, l.markers, l.committed = l.history[:l.history.countSpansBefore(end)], l.markers[:index], min(l.committed, end)
	return nil
}

func (l *indexedLog) Reset(start store.Position) {
	l.Log.Reset(start)
	l.history, l.markers, l.committed = nil, nil, 0
}
