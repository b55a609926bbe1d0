package sealedlog

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// summarizer is the store.Summarizer of a Log. A summary is
//
//	span count | each span's term and start | marker count | each marker's position
//
// It is used only if the record after it states Committed, as nearly all but the markers do.
type summarizer Log

func (s *summarizer) Summarize(end store.Position) []byte {
	spans, markers := s.History[:s.History.CountSpansBefore(end)], s.markers[:countPositionsBefore(s.markers, end)]
	summary := binary.AppendUvarint(nil, uint64(len(spans)))
	for _, span := range spans {
		summary = binary.AppendUvarint(binary.AppendUvarint(summary, uint64(span.Term)), uint64(span.Start))
	}
	summary = binary.AppendUvarint(summary, uint64(len(markers)))
	for _, position := range markers {
		summary = binary.AppendUvarint(summary, uint64(position))
	}
	return summary
}

func (s *summarizer) RestoreSummary(start, end store.Position, summary []byte, readRecord store.RecordReader) (isValid bool) {
	next, _ := readRecord(end)
	reader := wire.NewReader(summary)
	history := make(protocol.History, reader.Count(2))
	for index := range history {
		history[index] = protocol.Span{Term: protocol.Term(reader.Uvarint()), Start: store.Position(reader.Uvarint())}
	}
	markers := make([]store.Position, reader.Count(1))
	for index := range markers {
		markers[index] = store.Position(reader.Uvarint())
	}
	if reader.Finish() != nil || len(history) == 0 || ParseHeader(next).CommitLag >= MaxCommitLag {
		return false
	}
	s.History, s.markers, s.indexStart = history, markers, end
	(*Log)(s).trimIndex(start)
	s.History[0].Start = max(s.History[0].Start, start) // as a visit of the first record finds it
	return true
}
