package transport

import (
	"container/heap"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// timerHeap holds the earliest deadline of each session.
type timerHeap []timerEntry

type timerEntry struct {
	deadline clock.Instant
	session  *session
}

func (h *timerHeap) getEarliest() clock.Instant {
	if len(*h) == 0 {
		return clock.Never
	}
	return (*h)[0].deadline
}

func (h *timerHeap) schedule(s *session, deadline clock.Instant) {
	if s.timerSlot == 0 {
		h.Push(s)
	}
	if entry := &(*h)[s.timerSlot-1]; entry.deadline != deadline {
		entry.deadline = deadline
		heap.Fix(h, int(s.timerSlot-1))
	}
}

func (h *timerHeap) remove(s *session) {
	if s.timerSlot != 0 {
		heap.Remove(h, int(s.timerSlot-1))
	}
}

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *timerHeap) Swap(i, j int) {
	entries := *h
	entries[i], entries[j] = entries[j], entries[i]
	entries[i].session.timerSlot, entries[j].session.timerSlot = int32(i+1), int32(j+1)
}

func (h *timerHeap) Push(value any) {
	s := value.(*session)
	*h = append(*h, timerEntry{clock.Never, s})
	s.timerSlot = int32(len(*h))
}

func (h *timerHeap) Pop() any {
	last := &(*h)[len(*h)-1]
	s := last.session
	s.timerSlot, last.session, *h = 0, nil, (*h)[:len(*h)-1]
	return s
}

// roundUpToSecond makes slow timers coincide, so that they share a wake-up.
func roundUpToSecond(instant clock.Instant) clock.Instant {
	const second = clock.Instant(time.Second)
	return (instant + second - 1) / second * second
}
