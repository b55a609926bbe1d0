// Package counter lets state machines count events without locks or a metrics dependency.
// The relay exports a Set through its status and as Prometheus counters.
package counter

import "iter"

// Counter is a monotonic count. It is not safe for concurrent use.
type Counter struct {
	Name  string // snake_case, prefixed with the owning package, such as "link_datagrams_rejected"
	Cause string // distinguishes counters with the same Name; empty if there is only one
	Value uint64
}

// Increment adds one to the count.
func (c *Counter) Increment() { c.Value++ }

// Add adds amount, which must not be negative, to the count.
func (c *Counter) Add(amount int) { c.Value += uint64(amount) }

// Key returns "name", or "name.cause" for a counter with a cause.
func (c *Counter) Key() string {
	if c.Cause == "" {
		return c.Name
	}
	return c.Name + "." + c.Cause
}

// Set holds the counters of one relay. The zero value is an empty set.
type Set struct {
	counters   []*Counter
	histograms []*Histogram
}

// Register adds a counter without a cause.
func (s *Set) Register(name string) *Counter { return s.RegisterCause(name, "") }

// RegisterCause adds the counter for one cause of the event called name.
func (s *Set) RegisterCause(name, cause string) *Counter {
	registered := &Counter{Name: name, Cause: cause}
	s.counters = append(s.counters, registered)
	return registered
}

// All yields a copy of every counter in registration order.
func (s *Set) All() iter.Seq[Counter] {
	return func(yield func(Counter) bool) {
		for _, registered := range s.counters {
			if !yield(*registered) {
				return
			}
		}
	}
}

// Values returns the current counts by Counter.Key.
func (s *Set) Values() map[string]uint64 {
	values := make(map[string]uint64, len(s.counters))
	for _, registered := range s.counters {
		values[registered.Key()] += registered.Value
	}
	return values
}
