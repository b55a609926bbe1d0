package delivery

import (
	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/prefetch"
)

// maxSpareItems bounds the memory that a burst leaves behind in one free list or queue.
const maxSpareItems = 1024

// freeList recycles objects. Unlike sync.Pool, it is deterministic.
type freeList[T any] struct{ items []*T }

// get returns an object with arbitrary contents.
func (l *freeList[T]) get() *T {
	last := len(l.items) - 1
	if last < 0 {
		return new(T)
	}
	item := l.items[last]
	l.items[last], l.items = nil, l.items[:last]
	return item
}

// prefetchItems loads the results of the next count calls of get.
func (l *freeList[T]) prefetchItems(count int) {
	for _, item := range l.items[max(0, len(l.items)-count):] {
		prefetch.Object(item)
	}
}

func (l *freeList[T]) put(item *T) {
	if len(l.items) < maxSpareItems {
		l.items = append(l.items, item)
	}
}

// retainCapacity keeps a queue that is drained after every batch from shrinking and growing again.
func retainCapacity[T any](queue *deque.Deque[T]) { queue.SetBaseCap(min(queue.Cap(), maxSpareItems)) }
