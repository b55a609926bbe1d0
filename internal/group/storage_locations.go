package group

import (
	"encoding/binary"
	"slices"
	"sort"

	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

type entryLocation struct {
	term   uint64
	start  store.Position // of its records
	offset store.Position // in the file
}

// locationList has the locations of consecutive entries, at 8 bytes each.
type locationList struct {
	// firstIndex is snapshot.last.index + 1, except while the file is scanned.
	firstIndex      uint64
	starts, offsets store.PositionList
	termStarts      []entryID // the first entry of each term, which may have been dropped
}

func (l *locationList) countEntries() int { return l.offsets.Len() }

func (l *locationList) getLastIndex() uint64 { return l.firstIndex + uint64(l.countEntries()) - 1 }

func (l *locationList) getStart(index uint64) store.Position {
	return l.starts.At(int(index - l.firstIndex))
}

func (l *locationList) getOffset(index uint64) store.Position {
	return l.offsets.At(int(index - l.firstIndex))
}

func (l *locationList) getEntryTerm(index uint64) uint64 {
	return l.termStarts[l.countTermsBefore(index+1)-1].term
}

func (l *locationList) countTermsBefore(index uint64) int {
	return sort.Search(len(l.termStarts), func(number int) bool { return l.termStarts[number].index >= index })
}

func (l *locationList) appendLocation(location entryLocation) {
	if count := len(l.termStarts); count == 0 || l.termStarts[count-1].term != location.term {
		l.termStarts = append(l.termStarts, entryID{location.term, l.getLastIndex() + 1})
	}
	l.starts.Append(location.start)
	l.offsets.Append(location.offset)
}

// dropLocationsFrom requires an index from firstIndex to one after the last.
func (l *locationList) dropLocationsFrom(index uint64) {
	if index == l.firstIndex {
		*l = locationList{firstIndex: index}
		return
	}
	l.starts.Truncate(int(index - l.firstIndex))
	l.offsets.Truncate(int(index - l.firstIndex))
	l.termStarts = l.termStarts[:l.countTermsBefore(index)]
}

// dropLocationsBefore requires the index of an entry in the list.
func (l *locationList) dropLocationsBefore(index uint64) {
	l.starts.DropFirst(int(index - l.firstIndex))
	l.offsets.DropFirst(int(index - l.firstIndex))
	l.firstIndex, l.termStarts = index, slices.Delete(l.termStarts, 0, l.countTermsBefore(index+1)-1)
}

// encodeLocations appends those from the index first up to, but excluding, end, in about 5 bytes each:
//
//	first | end | for each entry, the differences from the previous one's term, start and offset
func (l *locationList) encodeLocations(buffer []byte, first, end uint64) []byte {
	buffer = appendUvarints(buffer, first, end)
	var previous entryLocation
	for index := first; index < end; index++ {
		location := entryLocation{l.getEntryTerm(index), l.getStart(index), l.getOffset(index)}
		buffer = binary.AppendUvarint(buffer, location.term-previous.term)
		buffer = binary.AppendUvarint(buffer, uint64(location.start-previous.start))
		buffer, previous = binary.AppendUvarint(buffer, uint64(location.offset-previous.offset)), location
	}
	return buffer
}

// decodeLocations appends the result of encodeLocations, which must continue the list unless that is empty. It
// omits the entries before minIndex or minOffset.
func (l *locationList) decodeLocations(reader *wire.Reader, minIndex uint64, minOffset store.Position) {
	first, end := readNumber(reader), readNumber(reader)
	if l.countEntries() > 0 && first != l.getLastIndex()+1 {
		reader.Fail()
	}
	var location entryLocation
	for index := first; index < end && reader.Err() == nil; index++ {
		location.term += reader.Uvarint()
		location.start += store.Position(reader.Uvarint())
		location.offset += store.Position(reader.Uvarint())
		if index < minIndex || location.offset < minOffset {
			continue
		}
		if l.countEntries() == 0 {
			l.firstIndex = index
		}
		l.appendLocation(location)
	}
}
