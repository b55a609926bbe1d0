package store

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	summarySuffix = ".summary"
	// A summary is saved this many times for each MaxSegmentBytes, and lags the log's end by one to two such intervals.
	summariesPerSegment = 4
)

// Summarizer keeps what the visitor of Open learns from a log's records, so that Open need not read the old ones.
type Summarizer interface {
	// Summarize returns what the records before end, which is Log.End, have shown.
	Summarize(end Position) []byte
	// RestoreSummary replaces the visits of the records from start to end. summary may also cover earlier records.
	// There is a valid record at end. RestoreSummary changes nothing if it returns false.
	RestoreSummary(start, end Position, summary []byte, readRecord RecordReader) (isValid bool)
}

// RecordReader returns the record at position, which is valid until the next call.
type RecordReader func(position Position) (record []byte, isValid bool)

// summary describes the records from start to end. It is only a cache: it has no effect unless the log still has the
// record that ends at end, and it is deleted once a read finds damage, so that the next Open verifies every record.
type summary struct {
	start, end  Position
	fingerprint uint64 // Log.ReadFingerprint(end)
	content     []byte
}

func (s summary) encode() (encoded []byte) {
	for _, field := range []uint64{uint64(s.start), uint64(s.end), s.fingerprint} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	return append(encoded, s.content...)
}

func decodeSummary(encoded []byte) (decoded summary, isValid bool) {
	reader := wire.NewReader(encoded)
	decoded = summary{Position(reader.Uint64()), Position(reader.Uint64()), reader.Uint64(), reader.Rest()}
	return decoded, reader.Err() == nil
}

type summaryState struct {
	register *Register // nil without a Summarizer
	next     summary   // the one to be saved next, without its start; zero if there is none
	isSaving bool
	// damagedEnd follows the lowest position at which a read has failed, or is 0. No summary exists while the log has that position.
	damagedEnd Position
}

// restoreSummary returns the position from which Open must read the records.
func (l *Log) restoreSummary(encoded []byte) Position {
	saved, isValid := decodeSummary(encoded)
	if !isValid || l.health != Intact || saved.start > l.start || saved.end <= l.start || saved.end >= l.end {
		return l.start
	}
	for _, segment := range l.segments {
		if segment.file == nil || segment.file.Info().Size < segment.size {
			return l.start
		}
	}
	_, isValid = l.readEntry(saved.end)
	if !isValid || l.ReadFingerprint(saved.end) != saved.fingerprint || !l.options.Summarizer.RestoreSummary(l.start, saved.end, saved.content, l.readEntry) {
		return l.start
	}
	return saved.end
}

// advanceSummary leaves a log of under one MaxSegmentBytes without a summary. A failed write only keeps the earlier one.
func (l *Log) advanceSummary() {
	s := &l.summary
	if s.register == nil || s.isSaving || s.damagedEnd > l.start || int64(l.synced-l.start) < l.options.MaxSegmentBytes ||
		int64(l.synced-s.next.end) < l.options.MaxSegmentBytes/summariesPerSegment || l.end < l.tail.start+fingerprintSpan {
		return
	}
	saved := s.next
	s.next = summary{end: l.end, fingerprint: l.ReadFingerprint(l.end), content: l.options.Summarizer.Summarize(l.end)}
	if saved.end <= l.start {
		return
	}
	saved.start, s.isSaving = l.start, true
	s.register.Write(saved.encode(), func(clock.Instant, error) {
		s.isSaving, l.hasWork = false, true
		l.deleteSummaryIfDamaged()
	})
}

func (l *Log) noteDamage(position Position) {
	if s := &l.summary; s.register != nil && (s.damagedEnd <= l.start || position < s.damagedEnd) {
		s.damagedEnd = position + 1
		l.deleteSummaryIfDamaged()
	}
}

// deleteSummaryIfDamaged ignores an error, after which the next run meets the damage and tries again.
func (l *Log) deleteSummaryIfDamaged() {
	if s := &l.summary; s.damagedEnd > l.start && !s.isSaving {
		_ = s.register.Delete()
	}
}

// handleTruncation follows the loss of the records from end on.
func (s *summaryState) handleTruncation(end Position) {
	if s.next.end > end {
		s.next = summary{}
	}
	if s.damagedEnd > end {
		s.damagedEnd = 0
	}
}
