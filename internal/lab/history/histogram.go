package history

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
)

// subBucketBits gives 64 buckets per power of two, so a quantile is at most 1.6% too high.
const subBucketBits = 6

// Milliseconds is a latency. Its JSON form is null if it is infinite.
type Milliseconds float64

// Infinite is the latency of a message that was refused, failed or never arrived.
var Infinite = Milliseconds(math.Inf(1))

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m == Infinite {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(data []byte) error {
	*m = Infinite // decoding null leaves the value unchanged
	return json.Unmarshal(data, (*float64)(m))
}

func (m Milliseconds) String() string {
	if m == Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%.1f ms", float64(m))
}

// Counts is a histogram of small integers: element n is the number of samples equal to n.
type Counts []int

func (c *Counts) add(index, count int) {
	if missing := index + 1 - len(*c); missing > 0 {
		*c = append(*c, make([]int, missing)...)
	}
	(*c)[index] += count
}

func (c *Counts) merge(other Counts) {
	for index := len(other) - 1; index >= 0; index-- {
		c.add(index, other[index])
	}
}

// Total returns the number of samples.
func (c Counts) Total() int {
	total := 0
	for _, count := range c {
		total += count
	}
	return total
}

// Mean returns the mean of the samples, or 0 if there are none.
func (c Counts) Mean() float64 {
	sum := 0.0
	for index, count := range c {
		sum += float64(index) * float64(count)
	}
	return sum / float64(max(c.Total(), 1))
}

// Quantile returns the largest of the smallest perMille thousandths of the samples, or 0 if there are none.
func (c Counts) Quantile(perMille int) int { return c.findQuantile(c.Total(), perMille) }

// findQuantile is Quantile for total samples, of which those that c lacks are len(c).
func (c Counts) findQuantile(total, perMille int) int {
	remaining := (int64(total)*int64(perMille) + 999) / 1000
	for index, count := range c {
		if remaining -= int64(count); remaining <= 0 {
			return index
		}
	}
	return len(c)
}

// Histogram counts latencies in log-linear buckets of microseconds. Histograms merge exactly.
type Histogram struct {
	Buckets  Counts `json:"buckets,omitempty"`
	Infinite int    `json:"infinite,omitempty"`
}

func (h *Histogram) add(latency delay, isFinite bool) {
	if !isFinite {
		h.Infinite++
		return
	}
	shift := max(bits.Len32(uint32(latency))-subBucketBits-1, 0)
	h.Buckets.add(shift<<subBucketBits+int(latency>>shift), 1)
}

// getBucketLimit returns the largest latency that falls into bucket.
func getBucketLimit(bucket int) Milliseconds {
	shift := max(bucket>>subBucketBits-1, 0)
	return Milliseconds(uint64(bucket-shift<<subBucketBits+1)<<shift-1) / 1000
}

func (h *Histogram) merge(other *Histogram) {
	h.Buckets.merge(other.Buckets)
	h.Infinite += other.Infinite
}

// Total returns the number of samples, infinite ones included.
func (h *Histogram) Total() int { return h.Buckets.Total() + h.Infinite }

// Quantile returns an upper bound on the latency of the fastest perMille thousandths of the
// samples, or 0 if there are none.
func (h *Histogram) Quantile(perMille int) Milliseconds {
	if bucket := h.Buckets.findQuantile(h.Total(), perMille); bucket < len(h.Buckets) || h.Total() == 0 {
		return getBucketLimit(bucket)
	}
	return Infinite
}
