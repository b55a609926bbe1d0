// Package flatmap is a hash map whose lookups can be prefetched.
//
// A lookup in a large built-in map waits for three or four cache misses in turn. Here the hash alone
// determines an address at which the key and the value usually are.
package flatmap

import (
	"hash/maphash"
	"math/rand/v2"

	"mosaiccommons.example/hypermesh/internal/prefetch"
)

const (
	// Segments grow one at a time, so an insertion into a map of 8 million entries takes milliseconds at most.
	segmentCount = 64
	minSlotCount = 4
)

// seed is secret, so that nobody can choose keys that collide. No result depends on it.
var seed = maphash.MakeSeed()

// Map is not safe for concurrent use. The zero value is empty.
type Map[Key comparable, Value any] struct {
	segments *[segmentCount]segment[Key, Value]
	count    int
}

// segment uses linear probing. Its slots number 0 or a power of two, and at most three quarters are used.
type segment[Key comparable, Value any] struct {
	slots []slot[Key, Value]
	count int
}

type slot[Key comparable, Value any] struct {
	hash  uint32 // 0 if the slot is free
	key   Key
	value Value
}

// Len returns the number of entries.
func (m *Map[Key, Value]) Len() int { return m.count }

func (m *Map[Key, Value]) selectSegment(key Key) (selected *segment[Key, Value], hash uint32) {
	fullHash := maphash.Comparable(seed, key)
	return &m.segments[fullHash%segmentCount], uint32(fullHash>>32) | 1<<31
}

// Prefetch starts to load what a lookup, an insertion or a deletion of key usually reads.
func (m *Map[Key, Value]) Prefetch(key Key) {
	if m.count == 0 {
		return
	}
	if selected, hash := m.selectSegment(key); len(selected.slots) > 0 {
		home := selected.wrapIndex(int(hash))
		prefetch.Slice(selected.slots[home:min(home+2, len(selected.slots))])
	}
}

// Find returns the value of key, and whether there is one.
func (m *Map[Key, Value]) Find(key Key) (value Value, exists bool) {
	if m.count == 0 {
		return value, false
	}
	selected, hash := m.selectSegment(key)
	if index, exists := selected.findSlot(hash, &key); exists {
		return selected.slots[index].value, true
	}
	return value, false
}

// Get returns the value of key, or the zero value.
func (m *Map[Key, Value]) Get(key Key) Value {
	value, _ := m.Find(key)
	return value
}

// Put adds or replaces the entry of key.
func (m *Map[Key, Value]) Put(key Key, value Value) {
	if m.segments == nil {
		m.segments = new([segmentCount]segment[Key, Value])
	}
	selected, hash := m.selectSegment(key)
	if 4*selected.count >= 3*len(selected.slots) {
		selected.grow()
	}
	index, exists := selected.findSlot(hash, &key)
	selected.slots[index] = slot[Key, Value]{hash, key, value}
	if !exists {
		selected.count++
		m.count++
	}
}

// Delete removes the entry of key, if there is one.
func (m *Map[Key, Value]) Delete(key Key) {
	if m.count == 0 {
		return
	}
	selected, hash := m.selectSegment(key)
	if index, exists := selected.findSlot(hash, &key); exists {
		selected.freeSlot(index)
		m.count--
	}
}

// All yields the entries from a random one on. The map must not change meanwhile.
func (m *Map[Key, Value]) All(yield func(Key, Value) bool) {
	start := rand.IntN(1 << 30) // so that the first entries are a sample
	for segmentOffset := 0; m.count > 0 && segmentOffset < segmentCount; segmentOffset++ {
		listed := &m.segments[(start+segmentOffset)%segmentCount]
		for slotOffset := range listed.slots {
			if entry := &listed.slots[listed.wrapIndex(start/segmentCount+slotOffset)]; entry.hash != 0 && !yield(entry.key, entry.value) {
				return
			}
		}
	}
}

func (s *segment[Key, Value]) wrapIndex(index int) int { return index & (len(s.slots) - 1) }

// findSlot returns the index of key, or else that of the free slot for it.
func (s *segment[Key, Value]) findSlot(hash uint32, key *Key) (index int, exists bool) {
	if len(s.slots) == 0 {
		return 0, false
	}
	for index = s.wrapIndex(int(hash)); s.slots[index].hash != 0; index = s.wrapIndex(index + 1) {
		if s.slots[index].hash == hash && s.slots[index].key == *key {
			return index, true
		}
	}
	return index, false
}

func (s *segment[Key, Value]) grow() {
	previous := s.slots
	s.slots = make([]slot[Key, Value], max(minSlotCount, 2*len(previous)))
	for index := range previous {
		if moved := &previous[index]; moved.hash != 0 {
			free, _ := s.findSlot(moved.hash, &moved.key)
			s.slots[free] = *moved
		}
	}
}

// freeSlot moves later slots back, so that no free one separates a slot from its home.
func (s *segment[Key, Value]) freeSlot(free int) {
	for index := s.wrapIndex(free + 1); s.slots[index].hash != 0; index = s.wrapIndex(index + 1) {
		if s.wrapIndex(index-int(s.slots[index].hash)) >= s.wrapIndex(index-free) {
			s.slots[free], free = s.slots[index], index
		}
	}
	s.slots[free] = slot[Key, Value]{}
	s.count--
}
