package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTimerHeapMatchesALinearSearch(t *testing.T) {
	const timerCount = 50
	var timers [timerCount]Timer
	var heap TimerHeap[int]
	random, deadlines := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]Instant{Never}, timerCount)
	for step := range 20_000 {
		owner := random.IntN(timerCount)
		switch action := random.IntN(5); {
		case action == 0 && heap.Len() > 0:
			if owner = heap.PopEarliest(); deadlines[owner] != slices.Min(deadlines) {
				t.Fatalf("step %d: timer %d is not the earliest", step, owner)
			}
			deadlines[owner] = Never
		case action == 1:
			deadlines[owner] = Never
			heap.SetTimer(&timers[owner], owner, Never)
		default:
			deadlines[owner] = Instant(random.IntN(100))
			heap.SetTimer(&timers[owner], owner, deadlines[owner])
		}
		if heap.Deadline() != slices.Min(deadlines) || timers[owner].IsRunning() != (deadlines[owner] != Never) {
			t.Fatalf("step %d: deadline is %d and timer %d is %+v, expected deadlines %v", step, heap.Deadline(), owner, timers[owner], deadlines)
		}
	}
}
