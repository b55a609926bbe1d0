package sealing

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

const (
	wayCount = 8
	// A hit among the first frontWayCount entries of a set changes nothing. Most hits are, so only those are prefetched.
	frontWayCount = 4
	// A KeyCache grows until it has two entries for each key that it gets in one sizingInterval. It shrinks
	// after one in which it had over eight for each use.
	sizingInterval = 10 * time.Minute
)

// KeyCache is a set-associative cache of pair keys, at 48 bytes a key. It evicts about the least recently used one. Names that
// collide cause only misses, so they select their set without a secret, and a simulation is repeatable.
type KeyCache struct {
	sets        []keySet
	maxSetCount int
	count       int

	sizedAt              clock.Instant
	addedCount, hitCount int // since sizedAt

	changes changeLog
	scan    KeyScan // of a replica
}

// keySet is in order of change, from the latest. The name of a free entry is zero.
type keySet [wayCount]cachedKey

type cachedKey struct {
	name pairName
	key  Key
}

// newKeyCache rounds capacity down to whole sets, of which it allows at least one.
func newKeyCache(capacity int) KeyCache {
	return KeyCache{sets: make([]keySet, 1), maxSetCount: max(1, capacity/wayCount)}
}

// selectSet is monotonic in name, so resize reads and writes sequentially.
func (c *KeyCache) selectSet(name pairName) *keySet {
	return &c.sets[c.findSetIndex(binary.LittleEndian.Uint64(name[:]))]
}

func (c *KeyCache) findSetIndex(namePrefix uint64) int {
	index, _ := bits.Mul64(namePrefix, uint64(len(c.sets)))
	return int(index)
}

func (c *KeyCache) prefetchKey(name pairName) { prefetch.Slice(c.selectSet(name)[:frontWayCount]) }

// findKey counts as a use of the key.
func (c *KeyCache) findKey(name pairName) (key Key, exists bool) {
	set := c.selectSet(name)
	for way := range set {
		if set[way].name == name {
			entry := set[way]
			if c.hitCount++; way >= frontWayCount {
				set.moveToFront(way, entry)
				c.changes.addChange(entry)
			}
			return entry.key, true
		}
	}
	return Key{}, false
}

// moveToFront removes the entry at way, and inserts entry before the others.
func (s *keySet) moveToFront(way int, entry cachedKey) {
	copy(s[1:], s[:way])
	s[0] = entry
}

// addKey requires that name is absent.
func (c *KeyCache) addKey(now clock.Instant, name pairName, key Key) {
	if now.Sub(c.sizedAt) >= sizingInterval {
		if useCount := c.addedCount + c.hitCount; 8*useCount < len(c.sets)*wayCount {
			c.resize(4*useCount/wayCount + 1)
		}
		c.sizedAt, c.addedCount, c.hitCount = now, 0, 0
	}
	if c.addedCount++; c.addedCount > len(c.sets)*wayCount/2 && len(c.sets) < c.maxSetCount {
		c.resize(min(2*len(c.sets), c.maxSetCount))
	}
	c.insertEntry(cachedKey{name, key})
	c.changes.addChange(cachedKey{name, key})
}

func (c *KeyCache) insertEntry(entry cachedKey) {
	set := c.selectSet(entry.name)
	if set[wayCount-1].name == (pairName{}) {
		c.count++
	}
	set.moveToFront(wayCount-1, entry)
}

func (c *KeyCache) resize(setCount int) {
	previous := c.sets
	c.sets, c.count = make([]keySet, setCount), 0
	for entry := range listOldestFirst(previous) {
		c.insertEntry(entry)
	}
}

// listOldestFirst yields the entries of one set after another, so that inserting them keeps their order.
func listOldestFirst(sets []keySet) iter.Seq[cachedKey] {
	return func(yield func(cachedKey) bool) {
		for index := range sets {
			for _, entry := range slices.Backward(sets[index][:]) {
				if entry.name != (pairName{}) && !yield(entry) {
					return
				}
			}
		}
	}
}
