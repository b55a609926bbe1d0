package store

import "slices"

// PositionList is a sequence of positions that never descends. It takes 4 bytes for each, because
// a busy shard's log has 2 million entries. The zero value is empty.
type PositionList struct {
	lowHalves []uint32
	spans     []positionSpan // none is empty
}

// positionSpan is the positions from index on that share their high half.
type positionSpan struct {
	index int
	base  Position
}

// Len returns the number of positions.
func (l *PositionList) Len() int { return len(l.lowHalves) }

// At returns the position at index.
func (l *PositionList) At(index int) Position {
	return l.spans[l.countSpansBefore(index+1)-1].base + Position(l.lowHalves[index])
}

func (l *PositionList) countSpansBefore(index int) int {
	count := len(l.spans)
	for count > 0 && l.spans[count-1].index >= index {
		count--
	}
	return count
}

// CountBefore returns the number of positions below position.
func (l *PositionList) CountBefore(position Position) int {
	end := l.Len()
	for _, span := range slices.Backward(l.spans) {
		if position>>32 > span.base>>32 {
			break
		} else if position >= span.base {
			count, _ := slices.BinarySearch(l.lowHalves[span.index:end], uint32(position))
			return span.index + count
		}
		end = span.index
	}
	return end
}

// Append adds position, which must not precede the last one.
func (l *PositionList) Append(position Position) {
	if base := position >> 32 << 32; len(l.spans) == 0 || l.spans[len(l.spans)-1].base != base {
		l.spans = append(l.spans, positionSpan{l.Len(), base})
	}
	l.lowHalves = append(l.lowHalves, uint32(position))
}

// Truncate keeps the first count positions.
func (l *PositionList) Truncate(count int) {
	l.lowHalves, l.spans = l.lowHalves[:count], l.spans[:l.countSpansBefore(count)]
}

// DropFirst removes the first count positions.
func (l *PositionList) DropFirst(count int) {
	if count == l.Len() {
		*l = PositionList{}
		return
	}
	l.lowHalves, l.spans = l.lowHalves[count:], slices.Delete(l.spans, 0, l.countSpansBefore(count+1)-1)
	for number := range l.spans {
		l.spans[number].index = max(0, l.spans[number].index-count)
	}
}
