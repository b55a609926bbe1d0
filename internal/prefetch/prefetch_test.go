package prefetch

import (
	"slices"
	"testing"
)

func TestEmptyAndInvalidArgumentsAreHarmless(t *testing.T) {
	values := []uint64{1, 2, 3}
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
	})
	if allocationCount != 0 || !slices.Equal(values, []uint64{1, 2, 3}) {
		t.Errorf("got %v allocations and values %v, expected no allocation and no change", allocationCount, values)
	}
}
