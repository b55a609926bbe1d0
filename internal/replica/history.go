package replica

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// maxHistorySize bounds the spans in a frame or a membership; the oldest are omitted.
const maxHistorySize = 192

// term names one run of the owner: its generation in the high half, and random bits in the low
// half. A run only appends, so two logs with a record of the same term at the same position are
// equal up to there.
type term uint64

func (t term) getGeneration() uint64 { return uint64(t >> 32) }

// span says that a log's records from start up to the next span were appended in term.
type span struct {
	term  term
	start store.Position
}

// history is the spans of a log, in ascending order of both term and position.
type history []span

func (h history) getLastTerm() term {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].term
}

func (h history) findTerm(target term) (index int, found bool) {
	return slices.BinarySearchFunc(h, target, func(s span, target term) int { return cmp.Compare(s.term, target) })
}

// countSpansBefore returns the number of spans that start before position.
func (h history) countSpansBefore(position store.Position) int {
	return sort.Search(len(h), func(index int) bool { return h[index].start >= position })
}

// getTermAt returns the term of the record at position, or 0 if that precedes the first span.
func (h history) getTermAt(position store.Position) term {
	return h[:h.countSpansBefore(position+1)].getLastTerm()
}

// mayContinue reports whether h goes beyond the last term of lineage, and has that term unless it was trimmed.
func (h history) mayContinue(lineage history) bool {
	index, found := h.findTerm(lineage.getLastTerm())
	return h.getLastTerm() > lineage.getLastTerm() && (found || index == 0)
}

func (h history) getRecentSpans() history { return h[max(0, len(h)-maxHistorySize):] }

// addAncestors returns a copy of h with the spans that precede it in older, if older reaches h.
func (h history) addAncestors(older history) history {
	if len(h) > 0 {
		if index, found := older.findTerm(h[0].term); found {
			return slices.Concat(older[:index+1], h[1:])
		}
	}
	return slices.Clone(h)
}

func appendHistory(buffer []byte, h history) []byte {
	h = h.getRecentSpans()
	buffer = binary.AppendUvarint(buffer, uint64(len(h)))
	for _, s := range h {
		buffer = appendPosition(binary.LittleEndian.AppendUint64(buffer, uint64(s.term)), s.start)
	}
	return buffer
}

func readHistory(reader *wire.Reader) (h history) {
	for index := range reader.Count(9) {
		s := span{term(reader.Uint64()), readPosition(reader)}
		if index >= maxHistorySize || index > 0 && (s.term <= h[index-1].term || s.start <= h[index-1].start) {
			reader.Fail()
			return nil
		}
		h = append(h, s)
	}
	return h
}

// extent describes which records a log holds.
type extent struct {
	start, end store.Position
	history    history
	// committed is the highest position that any of the records states to have been committed.
	committed store.Position
}

func (e extent) appendTo(buffer []byte) []byte {
	return appendHistory(appendPosition(appendPosition(appendPosition(buffer, e.start), e.end), e.committed), e.history)
}

func readExtent(reader *wire.Reader) (e extent) {
	e.start, e.end, e.committed, e.history = readPosition(reader), readPosition(reader), readPosition(reader), readHistory(reader)
	if e.start > e.end || e.history.countSpansBefore(e.end) != len(e.history) {
		reader.Fail()
	}
	return e
}

func (e extent) getSpanEnd(index int) store.Position {
	if index+1 < len(e.history) {
		return e.history[index+1].start
	}
	return e.end
}

// findFork returns the position up to which e follows lineage, whose last span has no end.
// found is false if they have no term in common.
func (e extent) findFork(lineage history) (fork store.Position, found bool) {
	for index, s := range slices.Backward(e.history) {
		if lineageIndex, found := lineage.findTerm(s.term); found {
			return min(e.getSpanEnd(index), extent{history: lineage, end: store.MaxPosition}.getSpanEnd(lineageIndex)), true
		}
	}
	return 0, false
}

// findUsableEnd returns the end of e's records that follow lineage, or 0 if it has none.
func (e extent) findUsableEnd(lineage history) store.Position {
	if fork, _ := e.findFork(lineage); fork > e.start {
		return fork
	}
	return 0
}
