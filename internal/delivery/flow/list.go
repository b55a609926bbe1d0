package flow

import "iter"

// list is an intrusive doubly linked list, so moving an item between lists allocates nothing.
type list[T any] struct {
	front, back *node[T]
	length      int32
}

// node is embedded in an item, which is in at most one list.
type node[T any] struct {
	item           *T
	list           *list[T]
	previous, next *node[T]
}

func (l *list[T]) isEmpty() bool { return l.front == nil }

func (l *list[T]) pushBack(added *node[T]) { l.insert(added, l.back, nil) }

func (l *list[T]) pushFront(added *node[T]) { l.insert(added, nil, l.front) }

func (l *list[T]) insert(added, previous, next *node[T]) {
	added.list, added.previous, added.next = l, previous, next
	*l.findForwardLink(previous), *l.findBackwardLink(next) = added, added
	l.length++
}

// listItems yields the items in order. The caller may unlink the current one.
func (l *list[T]) listItems() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for current := l.front; current != nil; {
			item := current.item
			if current = current.next; !yield(item) {
				return
			}
		}
	}
}

// popFront removes and returns the first item of a list that is not empty.
func (l *list[T]) popFront() *T {
	first := l.front
	first.unlink()
	return first.item
}

// unlink removes n from its list, if it is in one.
func (n *node[T]) unlink() {
	if n.list != nil {
		*n.list.findForwardLink(n.previous), *n.list.findBackwardLink(n.next) = n.next, n.previous
		n.list.length--
		n.list, n.previous, n.next = nil, nil, nil
	}
}

func (l *list[T]) findForwardLink(from *node[T]) **node[T] {
	if from == nil {
		return &l.front
	}
	return &from.next
}

func (l *list[T]) findBackwardLink(from *node[T]) **node[T] {
	if from == nil {
		return &l.back
	}
	return &from.previous
}
