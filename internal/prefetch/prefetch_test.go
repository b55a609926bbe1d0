package prefetch

import (
	"slices"
	"testing"
)

func TestEmptyAndInvalidArgumentsAreHarmless(t *testing.T) {
	values, entries := []uint64{1, 2, 3}, map[int]string{1: "one"}
	allocationCount := testing.AllocsPerRun(10, func() {
		Elements(values, []uint32{0, 2, 1 << 31})
		Elements(values[:0], []uint32{})
		Object[[300]byte](nil)
		Object(&struct{}{})
		Object(&[300]byte{})
		Slice(values)
		Slice(values[3:])
		String("")
		String("text")
		Entry(entries, 2)
		Entry(map[int]string(nil), 1)
	})
	if allocationCount != 0 || !slices.Equal(values, []uint64{1, 2, 3}) || len(entries) != 1 {
		t.Errorf("got %v allocations, values %v and entries %v, expected no allocation and no change", allocationCount, values, entries)
	}
}
