package sealing

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

const (
	wayCount = 8
	// Most hits are among the first prefetchedWayCount entries of a set, and a miss costs a key agreement anyway.
	prefetchedWayCount = 4
	// A keyCache grows until it has two entries for each key that it gets in one sizingInterval. It shrinks
	// after one in which it had over eight for each use.
	sizingInterval = 10 * time.Minute
)

// keyCache is a set-associative cache with least-recently-used replacement, at 48 bytes a key. Names that collide
// cause only misses, so they select their set without a secret, and a simulation is repeatable.
type keyCache struct {
	sets        []keySet
	maxSetCount int
	count       int

	sizedAt              clock.Instant
	addedCount, hitCount int // since sizedAt
}

// keySet is in order of use, from the latest. The name of a free entry is zero.
type keySet [wayCount]cachedKey

type cachedKey struct {
	name pairName
	key  Key
}

// newKeyCache rounds capacity down to whole sets, of which it allows at least one.
func newKeyCache(capacity int) keyCache {
	return keyCache{sets: make([]keySet, 1), maxSetCount: max(1, capacity/wayCount)}
}

// selectSet is monotonic in name, so resize reads and writes sequentially.
func (c *keyCache) selectSet(name pairName) *keySet {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(name[:]), uint64(len(c.sets)))
	return &c.sets[index]
}

func (c *keyCache) prefetchKey(name pairName) { prefetch.Slice(c.selectSet(name)[:prefetchedWayCount]) }

// findKey counts as a use of the key.
func (c *keyCache) findKey(name pairName) (key Key, exists bool) {
	set := c.selectSet(name)
	for way := range set {
		if set[way].name == name {
			c.hitCount++
			set.moveToFront(way, set[way])
			return set[0].key, true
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
func (c *keyCache) addKey(now clock.Instant, name pairName, key Key) {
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
}

func (c *keyCache) insertEntry(entry cachedKey) {
	set := c.selectSet(entry.name)
	if set[wayCount-1].name == (pairName{}) {
		c.count++
	}
	set.moveToFront(wayCount-1, entry)
}

func (c *keyCache) resize(setCount int) {
	previous := c.sets
	c.sets, c.count = make([]keySet, setCount), 0
	for index := range previous {
		for _, entry := range slices.Backward(previous[index][:]) {
			if entry.name != (pairName{}) {
				c.insertEntry(entry)
			}
		}
	}
}
