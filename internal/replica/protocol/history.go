package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxHistorySize bounds the spans in a frame or a membership; the oldest are omitted.
const MaxHistorySize = 192

// Term names one run of the owner: its generation in the high half, and random bits in the low
// half. A run only appends, so two logs with a record of the same term at the same position are
// equal up to there.
type Term uint64

// GetGeneration returns the part of t that rises on every start.
func (t Term) GetGeneration() uint64 { return uint64(t >> 32) }

// Span says that a log's records from start up to the next span were appended in term.
type Span struct {
	Term  Term
	Start store.Position
}

// History is the spans of a log, in ascending order of both term and position.
type History []Span

// GetLastTerm returns 0 if h is empty.
func (h History) GetLastTerm() Term {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].Term
}

// FindTerm returns the index of the first span whose term is at least target, and whether it is equal.
func (h History) FindTerm(target Term) (index int, found bool) {
	return slices.BinarySearchFunc(h, target, func(s Span, target Term) int { return cmp.Compare(s.Term, target) })
}

// CountSpansBefore returns the number of spans that start before position.
func (h History) CountSpansBefore(position store.Position) int {
	return sort.Search(len(h), func(index int) bool { return h[index].Start >= position })
}

// GetTermAt returns the term of the record at position, or 0 if that precedes the first span.
func (h History) GetTermAt(position store.Position) Term {
	return h[:h.CountSpansBefore(position+1)].GetLastTerm()
}

// MayContinue reports whether h goes beyond the last term of ancestry, and has that term unless it was trimmed.
func (h History) MayContinue(ancestry History) bool {
	index, found := h.FindTerm(ancestry.GetLastTerm())
	return h.GetLastTerm() > ancestry.GetLastTerm() && (found || index == 0)
}

// GetRecentSpans returns the last MaxHistorySize spans.
func (h History) GetRecentSpans() History { return h[max(0, len(h)-MaxHistorySize):] }

// AddAncestors returns a copy of h with the spans that precede it in older, if older reaches h.
func (h History) AddAncestors(older History) History {
	if len(h) > 0 {
		if index, found := older.FindTerm(h[0].Term); found {
			return slices.Concat(older[:index+1], h[1:])
		}
	}
	return slices.Clone(h)
}

// AppendHistory appends the recent spans of h.
func AppendHistory(buffer []byte, h History) []byte {
	h = h.GetRecentSpans()
	buffer = binary.AppendUvarint(buffer, uint64(len(h)))
	for _, s := range h {
		buffer = AppendPosition(binary.LittleEndian.AppendUint64(buffer, uint64(s.Term)), s.Start)
	}
	return buffer
}

// ReadHistory fails reader unless the spans ascend.
func ReadHistory(reader *wire.Reader) (h History) {
	for index := range reader.Count(9) {
		s := Span{Term(reader.Uint64()), ReadPosition(reader)}
		if index >= MaxHistorySize || index > 0 && (s.Term <= h[index-1].Term || s.Start <= h[index-1].Start) {
			reader.Fail()
			return nil
		}
		h = append(h, s)
	}
	return h
}

// Extent describes which records a log holds.
type Extent struct {
	Start, End store.Position
	History    History
	// Committed is the highest position that any of the records states to have been committed.
	Committed store.Position
}

// AppendTo appends the encoding that ReadExtent reads.
func (e Extent) AppendTo(buffer []byte) []byte {
	return AppendHistory(AppendPosition(AppendPosition(AppendPosition(buffer, e.Start), e.End), e.Committed), e.History)
}

func readExtent(reader *wire.Reader) (e Extent) {
	e.Start, e.End, e.Committed, e.History = ReadPosition(reader), ReadPosition(reader), ReadPosition(reader), ReadHistory(reader)
	if e.Start > e.End || e.History.CountSpansBefore(e.End) != len(e.History) {
		reader.Fail()
	}
	return e
}

func (e Extent) getSpanEnd(index int) store.Position {
	if index+1 < len(e.History) {
		return e.History[index+1].Start
	}
	return e.End
}

// FindFork returns the position up to which e follows ancestry, whose last span has no end.
// found is false if they have no term in common.
func (e Extent) FindFork(ancestry History) (fork store.Position, found bool) {
	for index, s := range slices.Backward(e.History) {
		if ancestryIndex, found := ancestry.FindTerm(s.Term); found {
			return min(e.getSpanEnd(index), Extent{History: ancestry, End: store.MaxPosition}.getSpanEnd(ancestryIndex)), true
		}
	}
	return 0, false
}

// FindUsableEnd returns the end of e's records that follow ancestry, or 0 if it has none.
func (e Extent) FindUsableEnd(ancestry History) store.Position {
	if fork, _ := e.FindFork(ancestry); fork > e.Start {
		return fork
	}
	return 0
}

// HasForgotten reports whether t is older than an ancestry that has reached its size limit.
func (h History) HasForgotten(t Term) bool { return len(h) == MaxHistorySize && t < h[0].Term }
