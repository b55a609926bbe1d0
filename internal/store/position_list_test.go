package store

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPositionListEqualsASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var list PositionList
	var expected []Position
	var last Position
	for step := range 5000 {
		switch count := random.IntN(len(expected) + 1); random.IntN(20) {
		case 0:
			list.Truncate(count)
			expected = expected[:count]
		case 1:
			list.DropFirst(count)
			expected = expected[count:]
		default:
			last += Position(random.Uint64N(1 << random.IntN(35)))
			list.Append(last)
			expected = append(expected, last)
		}
		if list.Len() != len(expected) {
			t.Fatalf("step %d: Len is %d, expected %d", step, list.Len(), len(expected))
		}
		other := Position(random.Uint64N(uint64(last) + 1<<33))
		if count, _ := slices.BinarySearch(expected, other); list.CountBefore(other) != count {
			t.Fatalf("step %d: CountBefore(%d) is %d, expected %d", step, other, list.CountBefore(other), count)
		}
		for index, position := range expected {
			if count, _ := slices.BinarySearch(expected, position); list.At(index) != position || list.CountBefore(position) != count {
				t.Fatalf("step %d: At(%d) is %d and CountBefore %d, expected %d and %d", step, index, list.At(index), list.CountBefore(position), position, count)
			}
		}
	}
}
