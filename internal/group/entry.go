package group

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/bundle"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// entryKind is the first byte of a Raft entry's data. All entries are of the library's normal type,
// so no stored or transmitted format depends on the library's.
type entryKind uint8

const (
	entryEmpty         entryKind = 0              // has no data; a leader's first entry
	entryBundle        entryKind = bundle.Version // records
	entryConfiguration entryKind = 16             // a Configuration
	entryTrim          entryKind = 17             // the position before which all records are dead
)

func getEntryKind(data []byte) entryKind {
	if len(data) == 0 {
		return entryEmpty
	}
	return entryKind(data[0])
}

// getEntrySpan returns the number of positions that an entry occupies. Only records occupy any,
// so positions are dense, and equal at all members.
func getEntrySpan(data []byte) store.Position {
	if getEntryKind(data) != entryBundle {
		return 0
	}
	return store.Position(bundle.GetEndOffset(data))
}

func encodeConfigurationEntry(c *Configuration) []byte {
	return appendConfiguration([]byte{byte(entryConfiguration)}, c)
}

func decodeConfigurationEntry(data []byte) (Configuration, error) {
	reader := wire.NewReader(data[1:])
	c := readConfiguration(&reader)
	return c, reader.Finish()
}

func encodeTrimEntry(before store.Position) []byte {
	return appendUvarints([]byte{byte(entryTrim)}, uint64(before))
}

func decodeTrimEntry(data []byte) (before store.Position, err error) {
	reader := wire.NewReader(data[1:])
	before = store.Position(readNumber(&reader))
	return before, reader.Finish()
}

// isValidEntry guards every entry that comes from a frame or a file, so later decoding cannot fail.
func isValidEntry(id entryID, data []byte) bool {
	switch getEntryKind(data) {
	case entryBundle:
		return bundle.IsValid(data)
	case entryConfiguration:
		c, err := decodeConfigurationEntry(data)
		return err == nil && id == entryID{c.Term, c.Index}
	case entryTrim:
		_, err := decodeTrimEntry(data)
		return err == nil
	}
	return len(data) == 0
}

type entryID struct{ term, index uint64 }

// isBehind orders the last entries of two logs as an election does.
func (id entryID) isBehind(other entryID) bool {
	return cmp.Or(cmp.Compare(id.term, other.term), cmp.Compare(id.index, other.index)) < 0
}

func readEntryID(reader *wire.Reader) entryID { return entryID{readNumber(reader), readNumber(reader)} }

// snapshot stands for the trimmed entries. It has no application state, because compaction appends the live records again.
type snapshot struct {
	last entryID
	end  store.Position
	// completeIndex is an index up to which those copies were appended. A shorter log lacks live records.
	completeIndex uint64
	configuration Configuration // as of last
}

func appendSnapshot(buffer []byte, s *snapshot) []byte {
	return appendConfiguration(appendUvarints(buffer, s.last.term, s.last.index, uint64(s.end), s.completeIndex), &s.configuration)
}

func readSnapshot(reader *wire.Reader) snapshot {
	s := snapshot{readEntryID(reader), store.Position(readNumber(reader)), readNumber(reader), readConfiguration(reader)}
	if s.configuration.Index > s.last.index || (s.configuration.Index == 0) != (s.last.index == 0) {
		reader.Fail()
	}
	return s
}

func decodeSnapshot(data []byte) (snapshot, error) {
	reader := wire.NewReader(data)
	s := readSnapshot(&reader)
	return s, reader.Finish()
}
