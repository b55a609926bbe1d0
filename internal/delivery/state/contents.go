package state

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Contents indexes the records of record.KindContent. It counts no references, because a replay does not see all of
// them. It notes where the latest one is instead: once a trim has copied the live events that precede its mark, a
// content without a reference from the mark on is dead.
type Contents struct {
	byKey map[record.ContentKey]contentEntry
	// byPosition also has the former positions of relocated contents, until a trim passes them.
	byPosition []contentRecord
	isUnsorted bool // only after a replay from a checkpoint
}

type contentEntry struct{ position, referencedAt store.Position }

type contentRecord struct {
	key      record.ContentKey
	position store.Position
}

// Len returns the number of contents, including dead ones that no trim has reached.
func (c *Contents) Len() int { return len(c.byKey) }

// FindPosition returns the position of the content with that key.
func (c *Contents) FindPosition(key record.ContentKey) (position store.Position, exists bool) {
	entry, exists := c.byKey[key]
	return entry.position, exists
}

// LocationsFrom yields the contents at or after start, in order of position.
func (c *Contents) LocationsFrom(start store.Position) func(yield func(record.ContentLocation) bool) {
	return func(yield func(record.ContentLocation) bool) {
		for _, stored := range c.byPosition[c.findRecordIndex(start):] {
			if entry, exists := c.byKey[stored.key]; exists && entry.position == stored.position &&
				!yield(record.ContentLocation{Key: stored.key, Position: entry.position, ReferencedAt: entry.referencedAt}) {
				return
			}
		}
	}
}

// DropBefore forgets the contents that precede start, so that no new event refers to them.
func (c *Contents) DropBefore(start store.Position) {
	count := c.findRecordIndex(start)
	for _, dropped := range c.byPosition[:count] {
		if c.byKey[dropped.key].position == dropped.position {
			delete(c.byKey, dropped.key)
		}
	}
	c.byPosition = c.byPosition[count:]
}

// findRecordIndex returns the index in byPosition of the first record at or after position.
func (c *Contents) findRecordIndex(position store.Position) int {
	if c.isUnsorted {
		slices.SortFunc(c.byPosition, func(a, b contentRecord) int { return cmp.Compare(a.position, b.position) })
		c.isUnsorted = false
	}
	index, _ := slices.BinarySearchFunc(c.byPosition, position, func(stored contentRecord, target store.Position) int { return cmp.Compare(stored.position, target) })
	return index
}

// applyLocation keeps the latest record of a content.
func (c *Contents) applyLocation(location record.ContentLocation) {
	entry, exists := c.byKey[location.Key]
	if !exists || entry.position < location.Position {
		c.isUnsorted = c.isUnsorted || len(c.byPosition) > 0 && location.Position < c.byPosition[len(c.byPosition)-1].position
		c.byPosition = append(c.byPosition, contentRecord{location.Key, location.Position})
	}
	if c.byKey == nil {
		c.byKey = map[record.ContentKey]contentEntry{}
	}
	c.byKey[location.Key] = contentEntry{max(entry.position, location.Position), max(entry.referencedAt, location.ReferencedAt)}
}

// applyReference skips a content whose record precedes the replay. A copy or a location follows, which covers position.
func (c *Contents) applyReference(key record.ContentKey, position store.Position) {
	if entry, exists := c.byKey[key]; exists {
		c.byKey[key] = contentEntry{entry.position, position}
	}
}
