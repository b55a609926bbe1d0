package clock

import "container/heap"

// Timer is a position in a TimerHeap. The zero value is stopped. A running Timer must not be copied.
type Timer struct {
	slot int32 // one more than its index
}

// IsRunning reports whether the timer has a deadline.
func (t *Timer) IsRunning() bool { return t.slot != 0 }

// TimerHeap orders the owners of timers by deadline. A stopped timer leaves no entry behind, and
// so causes no wake-up. The zero value is empty.
type TimerHeap[Owner any] struct{ entries timerEntries[Owner] }

// Len returns the number of running timers.
func (h *TimerHeap[Owner]) Len() int { return len(h.entries) }

// Deadline returns the earliest deadline, or Never.
func (h *TimerHeap[Owner]) Deadline() Instant {
	if len(h.entries) == 0 {
		return Never
	}
	return h.entries[0].deadline
}

// SetTimer starts or moves the timer of owner, or stops it if deadline is Never.
func (h *TimerHeap[Owner]) SetTimer(timer *Timer, owner Owner, deadline Instant) {
	if deadline == Never {
		h.StopTimer(timer)
		return
	}
	if !timer.IsRunning() { // heap.Push would allocate
		h.entries = append(h.entries, timerEntry[Owner]{Never, timer, owner})
		timer.slot = int32(len(h.entries))
	}
	if index := int(timer.slot - 1); h.entries[index].deadline != deadline {
		h.entries[index].deadline = deadline
		heap.Fix(&h.entries, index)
	}
}

// StopTimer stops timer if it is running.
func (h *TimerHeap[Owner]) StopTimer(timer *Timer) {
	if timer.IsRunning() {
		heap.Remove(&h.entries, int(timer.slot-1))
	}
}

// PopEarliest stops the earliest timer and returns its owner. The heap must not be empty.
func (h *TimerHeap[Owner]) PopEarliest() Owner {
	earliest := h.entries[0]
	h.StopTimer(earliest.timer)
	return earliest.owner
}

type timerEntry[Owner any] struct {
	deadline Instant
	timer    *Timer
	owner    Owner
}

// timerEntries implements heap.Interface.
type timerEntries[Owner any] []timerEntry[Owner]

func (e timerEntries[Owner]) Len() int           { return len(e) }
func (e timerEntries[Owner]) Less(i, j int) bool { return e[i].deadline < e[j].deadline }

func (e timerEntries[Owner]) Swap(i, j int) {
	e[i], e[j] = e[j], e[i]
	e[i].timer.slot, e[j].timer.slot = int32(i+1), int32(j+1)
}

func (e *timerEntries[Owner]) Push(any) { panic("clock: entries are added by SetTimer") }

func (e *timerEntries[Owner]) Pop() any {
	last := len(*e) - 1
	(*e)[last].timer.slot = 0
	(*e)[last], *e = timerEntry[Owner]{}, (*e)[:last]
	return nil
}
