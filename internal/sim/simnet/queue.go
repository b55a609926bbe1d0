package simnet

import "mosaiccommons.example/hypermesh/internal/clock"

// timeline is a virtual clock and its future events.
type timeline struct {
	now    clock.Instant
	events eventQueue
}

func (t *timeline) runNextEvent() {
	next := t.events.pop()
	t.now = max(t.now, next.at)
	next.action()
}

type event struct {
	at       clock.Instant
	sequence uint64
	action   func()
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// eventQueue is a binary heap that yields events by time, and simultaneous ones in insertion
// order. container/heap would allocate for every event.
type eventQueue struct {
	heap     []event
	sequence uint64
}

func (q *eventQueue) getEarliest() clock.Instant {
	if len(q.heap) == 0 {
		return clock.Never
	}
	return q.heap[0].at
}

func (q *eventQueue) push(at clock.Instant, action func()) {
	q.sequence++
	q.insert(event{at, q.sequence, action})
}

func (q *eventQueue) insert(added event) {
	index := len(q.heap)
	q.heap = append(q.heap, added)
	for ; index > 0 && added.isBefore(&q.heap[(index-1)/2]); index = (index - 1) / 2 {
		q.heap[index] = q.heap[(index-1)/2]
	}
	q.heap[index] = added
}

func (q *eventQueue) pop() event {
	size := len(q.heap) - 1
	first, moved := q.heap[0], q.heap[size]
	index := 0
	for child := 1; child < size; index, child = child, 2*child+1 {
		if child+1 < size && q.heap[child+1].isBefore(&q.heap[child]) {
			child++
		}
		if !q.heap[child].isBefore(&moved) {
			break
		}
		q.heap[index] = q.heap[child]
	}
	q.heap[index] = moved
	q.heap[size] = event{}
	q.heap = q.heap[:size]
	return first
}
