package shortcut

// generations is a map that forgets the keys that were not put between two calls of rotate.
// The zero value is empty.
type generations[Key comparable, Value any] struct{ current, previous map[Key]Value }

func (g *generations[Key, Value]) find(key Key) (Value, bool) {
	if value, exists := g.current[key]; exists {
		return value, true
	}
	value, exists := g.previous[key]
	return value, exists
}

func (g *generations[Key, Value]) put(key Key, value Value) (existed bool) {
	_, existed = g.find(key)
	if g.current == nil {
		g.current = map[Key]Value{}
	}
	g.current[key] = value
	return existed
}

func (g *generations[Key, Value]) rotate() { g.current, g.previous = nil, g.current }
