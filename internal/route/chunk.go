package route

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

const (
	maxChunkSize = 64
	// chunkGrowth replaces append's doubling, which would leave a third of a table's memory unused.
	chunkGrowth = 8
	flagBits    = 8
)

// packedEntry is an Entry in 16 bytes.
type packedEntry struct {
	address      geometry.Address
	account      graph.Index
	hostAndFlags uint32
}

func packEntry(entry Entry) packedEntry {
	return packedEntry{entry.Address, entry.Account, uint32(entry.Host)<<flagBits | uint32(entry.Flags)}
}

func (e packedEntry) getHost() Host { return Host(e.hostAndFlags >> flagBits) }

// chunk is a run of entries that are adjacent in a Table.
type chunk struct {
	entries   []packedEntry   // ascending by angle
	minRadius geometry.Radius // at most the radius of every entry
}

func newChunk(entries []packedEntry) chunk {
	minRadius := entries[0].address.Radius
	for _, entry := range entries {
		minRadius = min(minRadius, entry.address.Radius)
	}
	return chunk{entries, minRadius}
}

// locate returns the offset of the first entry at or after angle. It starts at the offset guess,
// since angles are about evenly spaced and each cache line that it reads may be a miss.
func (c *chunk) locate(angle geometry.Angle, guess int) (offset int, found bool) {
	offset = guess
	for offset > 0 && c.entries[offset-1].address.Angle >= angle {
		offset--
	}
	for offset < len(c.entries) && c.entries[offset].address.Angle < angle {
		offset++
	}
	return offset, offset < len(c.entries) && c.entries[offset].address.Angle == angle
}

func (c *chunk) insert(offset int, entry packedEntry) {
	if len(c.entries) == cap(c.entries) {
		c.entries = append(make([]packedEntry, 0, len(c.entries)+chunkGrowth), c.entries...)
	}
	c.entries = slices.Insert(c.entries, offset, entry)
}
