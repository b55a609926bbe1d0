package clock

// heapArity is high, because each level of a large heap costs two cache misses: its entries, and the Timer of the one that moves.
const heapArity = 8

// Timer is a position in a TimerHeap. The zero value is stopped. A running Timer must not be copied.
type Timer struct {
	slot int32 // one more than its index
}

// IsRunning reports whether the timer has a deadline.
func (t *Timer) IsRunning() bool { return t.slot != 0 }

// TimerHeap orders the owners of timers by deadline. A stopped timer leaves no entry behind, and
// so causes no wake-up. The zero value is empty.
type TimerHeap[Owner any] struct{ entries []timerEntry[Owner] }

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
	switch entry := (timerEntry[Owner]{deadline, timer, owner}); {
	case deadline == Never:
		h.StopTimer(timer)
	case !timer.IsRunning():
		h.entries = append(h.entries, entry)
		h.placeEntry(entry, len(h.entries)-1)
	case h.entries[timer.slot-1].deadline != deadline:
		h.placeEntry(entry, int(timer.slot-1))
	}
}

// StopTimer stops timer if it is running.
func (h *TimerHeap[Owner]) StopTimer(timer *Timer) {
	if !timer.IsRunning() {
		return
	}
	index, lastIndex := int(timer.slot-1), len(h.entries)-1
	last := h.entries[lastIndex]
	timer.slot, h.entries[lastIndex], h.entries = 0, timerEntry[Owner]{}, h.entries[:lastIndex]
	if index < lastIndex {
		h.placeEntry(last, index)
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

// placeEntry overwrites the entry at index with placed, and restores the heap order.
func (h *TimerHeap[Owner]) placeEntry(placed timerEntry[Owner], index int) {
	for index > 0 && placed.deadline < h.entries[(index-1)/heapArity].deadline {
		parent := (index - 1) / heapArity
		h.storeEntry(h.entries[parent], index)
		index = parent
	}
	for child := h.findEarliestChild(index); child >= 0 && h.entries[child].deadline < placed.deadline; child = h.findEarliestChild(index) {
		h.storeEntry(h.entries[child], index)
		index = child
	}
	h.storeEntry(placed, index)
}

// findEarliestChild returns -1 if the entry at index is a leaf.
func (h *TimerHeap[Owner]) findEarliestChild(index int) int {
	earliest, deadline := -1, Never
	for child := heapArity*index + 1; child < min(heapArity*(index+1)+1, len(h.entries)); child++ {
		if h.entries[child].deadline < deadline {
			earliest, deadline = child, h.entries[child].deadline
		}
	}
	return earliest
}

func (h *TimerHeap[Owner]) storeEntry(stored timerEntry[Owner], index int) {
	h.entries[index], stored.timer.slot = stored, int32(index+1)
}
