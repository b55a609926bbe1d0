package flow

import "mosaiccommons.example/hypermesh/internal/clock"

// lane holds one class of a home's requests. The window of the urgent lane is the home's credit.
type lane struct {
	queues list[flowQueue] // that are not empty
	node   node[lane]      // in a list of the Controller while a request fits in window
	window window
}

// flowQueue is one destination's part of a lane. So a popular account takes no more turns than another of its home.
type flowQueue struct {
	flows        list[Flow]      // that have a request to send
	node         node[flowQueue] // in lane.queues
	queuedAt     clock.Instant   // when node joined that
	joinedLength int32           // of that list at queuedAt
}

// updateNode keeps q in l for as long as it has a flow.
func (q *flowQueue) updateNode(now clock.Instant, l *lane) {
	if q.flows.isEmpty() {
		q.node.unlink()
	} else if q.node.list == nil {
		l.queues.pushBack(&q.node)
		q.queuedAt, q.joinedLength = now, l.queues.length
	}
}

func (l *lane) isEmpty() bool { return l.queues.isEmpty() }

// updateNode keeps l in ready for as long as it can send.
func (l *lane) updateNode(ready *list[lane]) {
	if l.isEmpty() || !l.window.hasSpace() {
		l.node.unlink()
	} else if l.node.list == nil {
		ready.pushBack(&l.node)
	}
}

// takeTurn dequeues the first flow of the first destination of the first lane of ready.
func takeTurn(now clock.Instant, ready *list[lane]) *Flow {
	l := ready.popFront()
	q := l.queues.popFront()
	f := q.flows.popFront()
	q.updateNode(now, l)
	l.updateNode(ready)
	return f
}

// keepTurn queues f, which has just had a turn, ahead of all other urgent flows of its home.
func (f *Flow) keepTurn() {
	q := &f.destination.urgent
	q.flows.pushFront(&f.node)
	q.node.unlink()
	f.destination.home.urgent.queues.pushFront(&q.node)
}
