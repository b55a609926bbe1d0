package shortcut

import "mosaiccommons.example/hypermesh/internal/flatmap"

// generations is a map that forgets the keys that were not put between two calls of rotate.
// The zero value is empty.
type generations[Key comparable, Value any] struct{ current, previous flatmap.Map[Key, Value] }

func (g *generations[Key, Value]) find(key Key) (Value, bool) {
	if value, exists := g.current.Find(key); exists {
		return value, true
	}
	value, exists := g.previous.Find(key)
	return value, exists
}

func (g *generations[Key, Value]) prefetch(key Key) {
	g.current.Prefetch(key)
	g.previous.Prefetch(key)
}

func (g *generations[Key, Value]) put(key Key, value Value) (existed bool) {
	_, existed = g.find(key)
	g.current.Put(key, value)
	return existed
}

func (g *generations[Key, Value]) rotate() {
	g.current, g.previous = flatmap.Map[Key, Value]{}, g.current
}
