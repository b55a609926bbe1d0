package overlay

// boundedMap keeps the most recently put keys, in two generations. The zero value is empty.
type boundedMap[Key comparable, Value any] struct{ current, previous map[Key]Value }

// get returns the zero Value for a missing key.
func (m *boundedMap[Key, Value]) get(key Key) Value {
	if value, exists := m.current[key]; exists {
		return value
	}
	return m.previous[key]
}

// put starts a new generation if the current one has generationSize keys.
func (m *boundedMap[Key, Value]) put(key Key, value Value, generationSize int) {
	if m.current == nil || len(m.current) >= generationSize {
		m.current, m.previous = map[Key]Value{}, m.current
	}
	m.current[key] = value
}

func (m *boundedMap[Key, Value]) delete(key Key) {
	delete(m.current, key)
	delete(m.previous, key)
}
