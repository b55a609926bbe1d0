// Package route holds a relay's route table for one epoch and the rule that picks the next hop.
package route

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Flags say why an entry is in the table and whether its hosting claim was checked.
type Flags uint8

// The flags of an Entry. One with neither Ring nor Follow was advertised.
const (
	Ring Flags = 1 << iota
	Follow
	Verified
	Nearest // with Ring: the first live account on one side of a hosted account
)

// Entry says which link leads to the relay that hosts an account.
type Entry struct {
	Account graph.Index
	Address geometry.Address
	Peer    link.Peer // link.NoPeer if this relay hosts the account
	Host    Host      // the relay that Peer leads to; see Table.Put
	Flags   Flags
}

// Host is a small dense number, below 2^24, for a relay that hosts accounts. Unlike a link.Peer it
// outlives the link, so all entries of a relay leave and rejoin routing in one Table.Bind.
type Host uint32

// Self is the Host of this relay's own accounts.
const Self Host = 0

// Unbound is the Peer of a Host that has no link. Its entries are dormant: only GetStored,
// FindAround and a Cursor return them.
const Unbound link.Peer = math.MaxUint32

// Table is a set of entries in ring order. Angles are unique within an epoch, so the angle is
// the key. The zero value is an empty table.
//
// Entries are kept in short sorted chunks. An update moves at most one chunk, and a search
// skips every chunk whose innermost radius cannot make up for its angular gap.
type Table struct {
	pool        []chunk          // in any order, so that adding or removing a chunk moves no pointers
	freeChunks  []int32          // indexes into pool
	chunks      []int32          // indexes into pool, in ring order; no chunk is empty
	firstAngles []geometry.Angle // of each chunk; separate, so that a search touches few cache lines
	minRadius   geometry.Radius  // at most the radius of every entry
	entryCount  int
	peers       []link.Peer // by Host, less 1
}

// position addresses one entry.
type position struct{ chunk, offset int }

// Len returns the number of entries, hosted accounts and dormant entries included.
func (t *Table) Len() int { return t.entryCount }

// Bind makes the entries of host, which is not Self, lead to peer, which may be Unbound.
func (t *Table) Bind(host Host, peer link.Peer) {
	for len(t.peers) < int(host) {
		t.peers = append(t.peers, Unbound)
	}
	t.peers[host-1] = peer
}

// GetPeer returns the link that the entries of host lead to.
func (t *Table) GetPeer(host Host) link.Peer {
	switch {
	case host == Self:
		return link.NoPeer
	case int(host) > len(t.peers):
		return Unbound
	}
	return t.peers[host-1]
}

func (t *Table) unpack(entry packedEntry) Entry {
	host := entry.getHost()
	return Entry{Account: entry.account, Address: entry.address, Peer: t.GetPeer(host), Host: host, Flags: Flags(entry.hostAndFlags)}
}

// locate returns the position at which angle is or would be inserted.
func (t *Table) locate(angle geometry.Angle) (position, bool) {
	index, found := slices.BinarySearch(t.firstAngles, angle)
	if found || index == 0 {
		return position{index, 0}, found
	}
	first, end := uint64(t.firstAngles[index-1]), uint64(1<<32)
	if index < len(t.firstAngles) {
		end = uint64(t.firstAngles[index])
	}
	current := t.getChunk(index - 1)
	offset, found := current.locate(angle, int((uint64(angle)-first)*uint64(len(current.entries))/(end-first)))
	return position{index - 1, offset}, found
}

// Get returns the entry with that address, unless it is dormant.
func (t *Table) Get(address geometry.Address) (Entry, bool) {
	if entry, found := t.GetStored(address); found && entry.Peer != Unbound {
		return entry, true
	}
	return Entry{}, false
}

// GetStored returns the entry with that address, even if it is dormant.
func (t *Table) GetStored(address geometry.Address) (Entry, bool) {
	if at, found := t.locate(address.Angle); found {
		return t.unpack(t.getChunk(at.chunk).entries[at.offset]), true
	}
	return Entry{}, false
}

// Put inserts entry, or replaces the entry with the same address. If entry.Peer is set, it
// binds entry.Host to it. A caller that never calls Bind may leave Host zero, for one Host per Peer.
// Replacing is safe during iteration; inserting is not.
func (t *Table) Put(entry Entry) {
	if entry.Peer != link.NoPeer {
		entry.Host = cmp.Or(entry.Host, Host(entry.Peer))
		t.Bind(entry.Host, entry.Peer)
	}
	if t.entryCount == 0 {
		*t = Table{
			peers:       t.peers,
			chunks:      []int32{0},
			pool:        []chunk{newChunk([]packedEntry{packEntry(entry)})},
			firstAngles: []geometry.Angle{entry.Address.Angle},
			minRadius:   entry.Address.Radius,
			entryCount:  1,
		}
		return
	}
	at, found := t.locate(entry.Address.Angle)
	current := t.getChunk(at.chunk)
	current.minRadius = min(current.minRadius, entry.Address.Radius)
	t.minRadius = min(t.minRadius, entry.Address.Radius)
	switch {
	case found:
		current.entries[at.offset] = packEntry(entry)
	case len(current.entries) == maxChunkSize:
		t.splitChunk(at.chunk)
		t.Put(entry)
	default:
		current.insert(at.offset, packEntry(entry))
		t.firstAngles[at.chunk] = current.entries[0].address.Angle
		t.entryCount++
	}
}

// AppendEntries is a fast Put of entries that ascend from above every angle in the table, and otherwise returns false
// after some of them. It ignores their Peer.
func (t *Table) AppendEntries(entries []Entry) bool {
	for run := range slices.Chunk(entries, maxChunkSize) {
		packed, minAngle := make([]packedEntry, len(run)), uint64(0)
		if t.entryCount > 0 {
			last := t.getChunk(len(t.chunks) - 1).entries
			minAngle = uint64(last[len(last)-1].address.Angle) + 1
		}
		for index, entry := range run {
			if uint64(entry.Address.Angle) < minAngle {
				return false
			}
			packed[index], minAngle = packEntry(entry), uint64(entry.Address.Angle)+1
		}
		added := newChunk(packed)
		if t.entryCount == 0 || added.minRadius < t.minRadius {
			t.minRadius = added.minRadius
		}
		t.chunks, t.pool = append(t.chunks, int32(len(t.pool))), append(t.pool, added)
		t.firstAngles, t.entryCount = append(t.firstAngles, packed[0].address.Angle), t.entryCount+len(packed)
	}
	return true
}

// ShareEntries gives t the entries of source under its own bindings. Until the next call, t must only be read, and only while source does not change.
func (t *Table) ShareEntries(source *Table) {
	peers := t.peers
	*t = *source
	t.peers = peers
}

// CopyEntries returns a walk over a copy of all stored entries, in ascending order of angle and without their Peer.
// The copy takes a tenth of the time of a walk, which may then run on any goroutine.
func (t *Table) CopyEntries() iter.Seq[Entry] {
	copied := make([]packedEntry, 0, t.entryCount)
	for index := range t.chunks {
		copied = append(copied, t.getChunk(index).entries...)
	}
	return func(yield func(Entry) bool) {
		for _, entry := range copied {
			if !yield(Entry{Account: entry.account, Address: entry.address, Host: entry.getHost(), Flags: Flags(entry.hostAndFlags)}) {
				return
			}
		}
	}
}

func (t *Table) getChunk(index int) *chunk { return &t.pool[t.chunks[index]] }

func (t *Table) splitChunk(index int) {
	entries := t.getChunk(index).entries
	lower, upper := slices.Clone(entries[:len(entries)/2]), slices.Clone(entries[len(entries)/2:])
	*t.getChunk(index) = newChunk(lower)
	added := int32(len(t.pool))
	if last := len(t.freeChunks) - 1; last >= 0 {
		added, t.freeChunks = t.freeChunks[last], t.freeChunks[:last]
	} else {
		t.pool = append(t.pool, chunk{})
	}
	t.pool[added] = newChunk(upper)
	t.chunks = slices.Insert(t.chunks, index+1, added)
	t.firstAngles = slices.Insert(t.firstAngles, index+1, upper[0].address.Angle)
}

// FindAround returns the stored entries before and after angle, unless the table is empty. An entry
// at angle is one of them only if it is the table's only entry.
func (t *Table) FindAround(angle geometry.Angle) (before, after Entry, found bool) {
	if t.entryCount == 0 {
		return Entry{}, Entry{}, false
	}
	at, isOccupied := t.locate(angle)
	previous := t.wrap(position{at.chunk, at.offset - 1})
	if isOccupied {
		at.offset++
	}
	at = t.wrap(at)
	return t.unpack(t.getChunk(previous.chunk).entries[previous.offset]), t.unpack(t.getChunk(at.chunk).entries[at.offset]), true
}

// Delete removes the entry with that address, if there is one.
func (t *Table) Delete(address geometry.Address) {
	at, found := t.locate(address.Angle)
	if !found {
		return
	}
	t.entryCount--
	remaining := slices.Delete(t.getChunk(at.chunk).entries, at.offset, at.offset+1)
	if len(remaining) == 0 {
		*t.getChunk(at.chunk), t.freeChunks = chunk{}, append(t.freeChunks, t.chunks[at.chunk])
		t.chunks = slices.Delete(t.chunks, at.chunk, at.chunk+1)
		t.firstAngles = slices.Delete(t.firstAngles, at.chunk, at.chunk+1)
		return
	}
	if len(remaining) <= cap(remaining)/2-chunkGrowth/2 {
		remaining = slices.Clone(remaining)
	}
	*t.getChunk(at.chunk), t.firstAngles[at.chunk] = newChunk(remaining), remaining[0].address.Angle
}

// DeleteFunc removes every entry for which shouldDelete returns true, and merges sparse chunks
// to release their memory. shouldDelete must not use the table.
func (t *Table) DeleteFunc(shouldDelete func(Entry) bool) {
	former := *t
	*t = Table{minRadius: t.minRadius, peers: t.peers}
	for _, index := range former.chunks {
		current := former.pool[index]
		remaining := slices.DeleteFunc(current.entries, func(entry packedEntry) bool { return shouldDelete(t.unpack(entry)) })
		if len(remaining) == 0 {
			continue
		}
		t.entryCount += len(remaining)
		if last := len(t.pool) - 1; last >= 0 && len(t.pool[last].entries)+len(remaining) <= maxChunkSize*3/4 {
			t.pool[last] = newChunk(slices.Concat(t.pool[last].entries, remaining))
			continue
		}
		t.chunks, t.pool = append(t.chunks, int32(len(t.pool))), append(t.pool, chunk{remaining, current.minRadius})
		t.firstAngles = append(t.firstAngles, remaining[0].address.Angle)
	}
}

// All yields the entries in ascending order of angle.
func (t *Table) All() iter.Seq[Entry] { return t.Clockwise(0) }

// Clockwise yields every entry once in order of rising angle, starting at start inclusive.
func (t *Table) Clockwise(start geometry.Angle) iter.Seq[Entry] {
	return t.walk(start, clockwise)
}

// Counterclockwise yields every entry once in order of falling angle, starting at start inclusive.
func (t *Table) Counterclockwise(start geometry.Angle) iter.Seq[Entry] {
	return t.walk(start, counterclockwise)
}

// Cursor is a position in a walk round the ring. Inserting or deleting an entry invalidates it.
type Cursor struct {
	table          *Table
	at             position
	step           direction
	remainingCount int
}

// Seek starts a walk over every entry, dormant ones included, at start inclusive. Unlike an
// iterator, a Cursor never allocates.
func (t *Table) Seek(start geometry.Angle, isClockwise bool) Cursor {
	if t.entryCount == 0 {
		return Cursor{}
	}
	at, found := t.locate(start)
	if isClockwise {
		return Cursor{t, at, clockwise, t.entryCount}
	}
	if !found {
		at.offset--
	}
	return Cursor{t, at, counterclockwise, t.entryCount}
}

// Next returns the next entry, or false after a whole turn.
func (c *Cursor) Next() (Entry, bool) {
	if c.remainingCount == 0 {
		return Entry{}, false
	}
	c.at = c.table.wrap(c.at)
	entry := c.table.unpack(c.table.getChunk(c.at.chunk).entries[c.at.offset])
	c.at.offset, c.remainingCount = c.at.offset+int(c.step), c.remainingCount-1
	return entry, true
}

// direction is the step between consecutive positions of a walk round the ring.
type direction int

const (
	clockwise        direction = 1
	counterclockwise direction = -1
)

func (t *Table) walk(start geometry.Angle, step direction) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		cursor := t.Seek(start, step == clockwise)
		for entry, exists := cursor.Next(); exists; entry, exists = cursor.Next() {
			if entry.Peer != Unbound && !yield(entry) {
				return
			}
		}
	}
}

// wrap moves a position that is just outside its chunk to the adjacent chunk on the ring.
func (t *Table) wrap(at position) position {
	if at.offset < 0 {
		previous := (at.chunk + len(t.chunks) - 1) % len(t.chunks)
		return position{previous, len(t.getChunk(previous).entries) - 1}
	}
	if at.offset >= len(t.getChunk(at.chunk).entries) {
		return position{(at.chunk + 1) % len(t.chunks), 0}
	}
	return at
}
