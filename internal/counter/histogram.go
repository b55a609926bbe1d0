package counter

import (
	"iter"
	"math/bits"
	"time"
)

const (
	firstBucketBound = 250 * time.Microsecond
	// BucketCount buckets, each twice as wide as the last, reach 524 s. Longer durations are only in Count.
	BucketCount = 22
)

// Histogram is a distribution of durations. It is not safe for concurrent use.
type Histogram struct {
	Name    string // snake_case and without a unit, such as "delivery_commit_latency"
	Buckets [BucketCount]uint64
	Count   uint64
	Sum     time.Duration
}

// GetBucketBound returns the longest duration in the bucket at index.
func GetBucketBound(index int) time.Duration { return firstBucketBound << index }

// Observe adds one duration.
func (h *Histogram) Observe(duration time.Duration) {
	if index := bits.Len64(uint64(max(duration-1, 0) / firstBucketBound)); index < BucketCount {
		h.Buckets[index]++
	}
	h.Count++
	h.Sum += duration
}

// Merge adds the observations of other.
func (h *Histogram) Merge(other *Histogram) {
	for index, count := range other.Buckets {
		h.Buckets[index] += count
	}
	h.Count += other.Count
	h.Sum += other.Sum
}

// RegisterHistogram adds a histogram.
func (s *Set) RegisterHistogram(name string) *Histogram {
	registered := &Histogram{Name: name}
	s.histograms = append(s.histograms, registered)
	return registered
}

// Histograms yields a copy of every histogram in registration order.
func (s *Set) Histograms() iter.Seq[Histogram] {
	return func(yield func(Histogram) bool) {
		for _, registered := range s.histograms {
			if !yield(*registered) {
				return
			}
		}
	}
}
