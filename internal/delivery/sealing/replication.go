package sealing

import (
	"math/bits"
	"slices"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// The followers of a group's shard replicate their leader's KeyCache. A key is a function of the two public keys that its name
// is a hash of, so no entry is ever outdated, and an update that is lost, late or from a deposed leader causes only misses.

const (
	encodedKeySize = len(pairName{}) + len(Key{})
	// A KeyUpdate has at most maxUpdateKeyCount changes, and as many scanned keys.
	maxUpdateKeyCount = 2048
	// A changeLog has one change for each keysPerChange that its cache may hold.
	keysPerChange = 16
)

// changeLog has the latest entries that a KeyCache has moved to the front of their sets. A replica that repeats those moves
// evicts the same keys. It also continues their numbering, so a change of leader needs no scan. The zero value keeps none.
type changeLog struct {
	entries  deque.Deque[cachedKey]
	capacity int
	end      uint64 // the number of the next change
}

func (l *changeLog) addChange(entry cachedKey) {
	if l.end++; l.capacity == 0 {
		return
	}
	if l.entries.Len() == l.capacity {
		l.entries.PopFront()
	}
	l.entries.PushBack(entry)
}

// KeyCursor says what a replica lacks. The zero value is that of an empty one.
type KeyCursor struct {
	NextChange uint64
	Scan       KeyScan
}

// KeyScan is the progress of a replica that copies the whole cache, because it has missed changes.
type KeyScan struct {
	IsActive   bool
	NamePrefix uint64 // the least that remains. It is no index of a set, because the cache may be resized meanwhile.
}

// KeyUpdate advances a replica to Next.
type KeyUpdate struct {
	SetCount         int
	Changed, Scanned []byte // each a sequence of a name and its key
	Next             KeyCursor
	IsComplete       bool // a request with Next would have returned no key
}

// NewReplicatedKeyCache returns an empty cache for at most capacity keys, which can apply and provide updates.
func NewReplicatedKeyCache(capacity int) *KeyCache {
	cache := newKeyCache(capacity)
	cache.changes.capacity = capacity / keysPerChange
	return &cache
}

// SwapCache exchanges the contents of the Keyring's cache and of other.
func (k *Keyring) SwapCache(now clock.Instant, other *KeyCache) {
	k.keys, *other = *other, k.keys
	k.keys.sizedAt, k.keys.addedCount, k.keys.hitCount = now, 0, 0 // a replica has counted no use, and would shrink
}

// GetUpdate returns the next part of what the replica with that cursor lacks.
func (k *Keyring) GetUpdate(cursor KeyCursor) KeyUpdate {
	changes := &k.keys.changes
	start := changes.end - uint64(changes.entries.Len())
	if cursor.NextChange < start {
		cursor = KeyCursor{NextChange: changes.end, Scan: KeyScan{IsActive: true}}
	}
	cursor.NextChange = min(cursor.NextChange, changes.end) // it may have had more from the former leader
	update := KeyUpdate{SetCount: len(k.keys.sets), Next: cursor}
	update.Next.NextChange = min(cursor.NextChange+maxUpdateKeyCount, changes.end)
	update.Changed = make([]byte, 0, int(update.Next.NextChange-cursor.NextChange)*encodedKeySize)
	for number := cursor.NextChange; number < update.Next.NextChange; number++ {
		update.Changed = changes.entries.At(int(number - start)).appendTo(update.Changed)
	}
	if cursor.Scan.IsActive {
		k.keys.scanSets(&update)
	}
	update.IsComplete = update.Next.NextChange == changes.end && !update.Next.Scan.IsActive
	return update
}

// scanSets fills update.Scanned, and advances the scan of update.Next.
func (c *KeyCache) scanSets(update *KeyUpdate) {
	start := c.findSetIndex(update.Next.Scan.NamePrefix)
	end := min(start+maxUpdateKeyCount/wayCount, len(c.sets))
	update.Scanned = make([]byte, 0, (end-start)*wayCount*encodedKeySize)
	for entry := range listOldestFirst(c.sets[start:end]) {
		update.Scanned = entry.appendTo(update.Scanned)
	}
	if update.Next.Scan.IsActive = end < len(c.sets); update.Next.Scan.IsActive {
		lastPrefix, _ := bits.Div64(uint64(end)-1, ^uint64(0), uint64(len(c.sets))) // of the set before end
		update.Next.Scan.NamePrefix = lastPrefix + 1
	}
}

// GetCursor returns the argument of the leader's next GetUpdate.
func (c *KeyCache) GetCursor() KeyCursor { return KeyCursor{c.changes.end, c.scan} }

// ApplyUpdate takes the result of the leader's GetUpdate. The cache takes the leader's size, within its own capacity.
func (c *KeyCache) ApplyUpdate(update KeyUpdate) {
	if setCount := min(max(1, update.SetCount), c.maxSetCount); setCount != len(c.sets) {
		c.resize(setCount)
	}
	if start := update.Next.NextChange - uint64(len(update.Changed)/encodedKeySize); start != c.changes.end {
		c.changes = changeLog{capacity: c.changes.capacity, end: start}
	}
	for encoded := update.Changed; len(encoded) >= encodedKeySize; encoded = encoded[encodedKeySize:] {
		c.changes.addChange(c.putEncoded(encoded))
	}
	for encoded := update.Scanned; len(encoded) >= encodedKeySize; encoded = encoded[encodedKeySize:] {
		c.putEncoded(encoded)
	}
	c.scan = update.Next.Scan
}

func (e cachedKey) appendTo(buffer []byte) []byte {
	return append(append(buffer, e.name[:]...), e.key[:]...)
}

// putEncoded moves the first entry of encoded to the front of its set, or inserts it there.
func (c *KeyCache) putEncoded(encoded []byte) cachedKey {
	entry := cachedKey{pairName(encoded), Key(encoded[len(pairName{}):])}
	set := c.selectSet(entry.name)
	if way := slices.IndexFunc(set[:], func(held cachedKey) bool { return held.name == entry.name }); way >= 0 {
		set.moveToFront(way, entry)
	} else {
		c.insertEntry(entry)
	}
	return entry
}
