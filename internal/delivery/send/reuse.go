package send

import (
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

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
	if len(l.items) < core.MaxSpareItems {
		l.items = append(l.items, item)
	}
}
