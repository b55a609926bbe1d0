package group

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A start needs the location of every entry, and reading all of them takes seconds for each gigabyte. So the file has
// location blocks, which repeat the locations of the preceding entries. Its summary lists those blocks, and has the
// rest of what a scan finds. Both are only caches: if either is unusable, the start scans the whole file.

const (
	// A block has one entry for every bytesPerBlockEntry of Limits.MaxSegmentBytes, which makes maxBlockLength by default.
	bytesPerBlockEntry             = 16 << 10
	minBlockLength, maxBlockLength = 4, 4096
)

// locationBlock is a record of kindLocations.
type locationBlock struct {
	endIndex uint64 // follows that of its last entry
	offset   store.Position
}

// getUnlistedIndex returns the index of the first entry that no block lists.
func (s *storage) getUnlistedIndex() uint64 {
	if len(s.blocks) == 0 {
		return s.firstIndex
	}
	return s.blocks[len(s.blocks)-1].endIndex
}

func (s *storage) appendDueBlock() {
	if first := s.getUnlistedIndex(); first+s.blockLength <= s.getLastIndex()+1 {
		end := first + s.blockLength
		s.blocks = append(s.blocks, locationBlock{end, s.appendRecord(s.encodeLocations(append(s.buffer[:0], kindLocations), first, end))})
	}
}

// scanBlock ignores a block whose entries precede the file's start.
func (s *storage) scanBlock(reader *wire.Reader, offset store.Position) {
	readNumber(reader)
	if end := readNumber(reader); s.countEntries() > 0 && end > s.firstIndex {
		s.blocks = append(s.blocks, locationBlock{end, offset})
	}
	reader.Rest()
}

// summarizer is the store.Summarizer of a storage. A summary is sealed like a record at the position that it ends at:
//
//	kindSummary | last checkpoint record | commit | first index | end | count | configurations | count | trims | count | blocks | other locations
type summarizer storage

func (z *summarizer) Summarize(end store.Position) []byte {
	s := (*storage)(z)
	encoded := appendUvarints(wire.AppendBytes([]byte{kindSummary}, s.lastCheckpoint), s.commit, s.firstIndex, uint64(s.end), uint64(len(s.configurations)))
	for index := range s.configurations {
		encoded = appendConfiguration(encoded, &s.configurations[index])
	}
	encoded = appendUvarints(encoded, uint64(len(s.trims)))
	for _, trim := range s.trims {
		encoded = appendUvarints(encoded, trim.index, uint64(trim.before))
	}
	encoded = appendUvarints(encoded, uint64(len(s.blocks)))
	for _, block := range s.blocks {
		encoded = appendUvarints(encoded, block.endIndex, uint64(block.offset))
	}
	return slices.Clone(s.cipher.sealRecord(end, s.encodeLocations(encoded, s.getUnlistedIndex(), s.getLastIndex()+1)))
}

func (z *summarizer) RestoreSummary(start, end store.Position, sealed []byte, readRecord store.RecordReader) (isValid bool) {
	encoded, err := z.cipher.openRecord(nil, end, sealed)
	reader := wire.NewReader(encoded)
	if err != nil || reader.Uint8() != kindSummary {
		return false
	}
	s := *(*storage)(z)
	s.lastCheckpoint = reader.Bytes()
	checkpointReader := wire.NewReader(s.lastCheckpoint)
	checkpointReader.Uint8()
	s.checkpoint, _ = readCheckpoint(&checkpointReader)
	s.commit, s.firstIndex, s.end = readNumber(&reader), readNumber(&reader), store.Position(readNumber(&reader))
	for range reader.Count(1) {
		s.configurations = append(s.configurations, readConfiguration(&reader))
	}
	for range reader.Count(2) {
		s.trims = append(s.trims, trimRequest{readNumber(&reader), store.Position(readNumber(&reader))})
	}
	summarizedIndex := s.firstIndex
	for range reader.Count(2) {
		block := locationBlock{readNumber(&reader), store.Position(readNumber(&reader))}
		if block.offset >= start && !s.loadBlock(block, summarizedIndex, start, readRecord) {
			return false
		}
	}
	s.decodeLocations(&reader, summarizedIndex, start)
	if reader.Finish() != nil || checkpointReader.Finish() != nil || s.countEntries() == 0 {
		return false
	}
	s.forgetEntriesBefore(s.firstIndex) // the file may have been trimmed since
	*z = summarizer(s)
	return true
}

func (s *storage) loadBlock(block locationBlock, minIndex uint64, minOffset store.Position, readRecord store.RecordReader) (isValid bool) {
	sealed, isValid := readRecord(block.offset)
	if !isValid {
		return false
	}
	var err error
	s.buffer, err = s.cipher.openRecord(s.buffer, block.offset, sealed)
	reader := wire.NewReader(s.buffer)
	if err != nil || reader.Uint8() != kindLocations {
		return false
	}
	s.decodeLocations(&reader, minIndex, minOffset)
	s.blocks = append(s.blocks, block)
	return reader.Finish() == nil
}
