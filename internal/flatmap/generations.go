package flatmap

// Generations is a cache that forgets the keys that were not put between two calls of Rotate.
// The zero value is empty.
type Generations[Key comparable, Value any] struct{ Current, Previous Map[Key, Value] }

// Len returns the number of entries. A key that was put in both generations counts twice.
func (g *Generations[Key, Value]) Len() int { return g.Current.Len() + g.Previous.Len() }

// Find returns the latest value of key, and whether there is one.
func (g *Generations[Key, Value]) Find(key Key) (Value, bool) {
	if value, exists := g.Current.Find(key); exists {
		return value, true
	}
	return g.Previous.Find(key)
}

// Prefetch is Map.Prefetch for both generations.
func (g *Generations[Key, Value]) Prefetch(key Key) {
	g.Current.Prefetch(key)
	g.Previous.Prefetch(key)
}

// Put sets the value of key. It first rotates if the current generation has generationSize keys.
func (g *Generations[Key, Value]) Put(key Key, value Value, generationSize int) {
	if g.Current.Len() >= generationSize {
		g.Rotate()
	}
	g.Current.Put(key, value)
}

// Delete removes key from both generations.
func (g *Generations[Key, Value]) Delete(key Key) {
	g.Current.Delete(key)
	g.Previous.Delete(key)
}

// Rotate drops the previous generation, and starts a new one.
func (g *Generations[Key, Value]) Rotate() { g.Current, g.Previous = Map[Key, Value]{}, g.Current }
