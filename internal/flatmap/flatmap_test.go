package flatmap

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestMapMatchesABuiltInMap(t *testing.T) {
	for _, keyCount := range []int{1, 10, 300, 20_000} {
		var actual Map[[2]uint64, int]
		random, expected := rand.New(rand.NewPCG(1, uint64(keyCount))), map[[2]uint64]int{}
		for step := range 20 * max(keyCount, 100) {
			key := [2]uint64{7, random.Uint64N(uint64(keyCount))}
			actual.Prefetch(key)
			switch action := random.IntN(5); {
			case action < 2:
				actual.Put(key, step)
				expected[key] = step
			case action == 2:
				actual.Delete(key)
				delete(expected, key)
			}
			value, exists := actual.Find(key)
			if expectedValue, isExpected := expected[key]; value != expectedValue || exists != isExpected || actual.Len() != len(expected) {
				t.Fatalf("step %d with %d keys: got %d, %v and %d entries, expected %d, %v and %d",
					step, keyCount, value, exists, actual.Len(), expectedValue, isExpected, len(expected))
			}
		}
		if !maps.Equal(maps.Collect(actual.All), expected) {
			t.Fatalf("All yields other entries than expected, with %d keys", keyCount)
		}
	}
}

func TestLookupsDoNotAllocate(t *testing.T) {
	var entries Map[*int, int]
	key := new(int)
	entries.Put(key, 1)
	if count := testing.AllocsPerRun(10, func() { entries.Prefetch(key); entries.Put(key, entries.Get(key)+1) }); count != 0 {
		t.Errorf("got %v allocations, expected none", count)
	}
}
