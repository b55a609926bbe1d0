package receive

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// earlyTimeout is how long a pair's early messages are kept. The sender repeats what is dropped.
const earlyTimeout = 30 * time.Second

// earlyBuffer holds the messages that arrived before their predecessors. It is not durable.
type earlyBuffer struct {
	queues map[dedup.Key]*earlyQueue
	order  deque.Deque[*earlyQueue] // by creation; some have been drained
	bytes  int64
}

// earlyQueue holds those of one pair.
type earlyQueue struct {
	pair      dedup.Key
	messages  []*earlyMessage // in order of sequence
	bytes     int64
	expiresAt clock.Instant
}

type earlyMessage struct {
	from    Source
	attempt protocol.Message
}

// holdEarly keeps a copy of attempt, or replaces the copy of an earlier attempt.
func (r *Receiver) holdEarly(now clock.Instant, from *Source, pair *dedup.Pair, attempt *protocol.Message) protocol.Verdict {
	box := &r.early
	queue := box.queues[pair.Key]
	if queue == nil {
		queue = &earlyQueue{pair: pair.Key, expiresAt: now.Add(earlyTimeout)}
	}
	index, found := slices.BinarySearchFunc(queue.messages, attempt.Sequence, func(held *earlyMessage, target protocol.Sequence) int {
		return held.attempt.Sequence.Compare(target)
	})
	if found {
		held := queue.messages[index]
		held.from, held.attempt.Previous, held.attempt.Attempt = *from, attempt.Previous, attempt.Attempt
		return protocol.VerdictHeld
	}
	if admission.ExceedsShare(queue.bytes, box.bytes, r.limits.EarlyBytes) {
		r.counters.earlyFull.Increment()
		return protocol.VerdictBusy
	}
	if len(queue.messages) == 0 {
		box.queues[pair.Key] = queue
		box.order.PushBack(queue)
	}
	held := &earlyMessage{*from, *attempt}
	held.attempt.Content = slices.Clone(attempt.Content)
	queue.messages = slices.Insert(queue.messages, index, held)
	queue.bytes += state.ComputeCharge(len(attempt.Content))
	box.bytes += state.ComputeCharge(len(attempt.Content))
	r.counters.held.Increment()
	return protocol.VerdictHeld
}

func (b *earlyBuffer) popMessage(queue *earlyQueue) *earlyMessage {
	first := queue.messages[0]
	queue.messages[0], queue.messages = nil, queue.messages[1:]
	queue.bytes -= state.ComputeCharge(len(first.attempt.Content))
	b.bytes -= state.ComputeCharge(len(first.attempt.Content))
	if len(queue.messages) == 0 {
		queue.messages = nil
		delete(b.queues, queue.pair)
	}
	return first
}

func (b *earlyBuffer) dropQueue(pair dedup.Key) {
	for queue := b.queues[pair]; queue != nil && len(queue.messages) > 0; {
		b.popMessage(queue)
	}
}

// drainEarly decides on the pair's early messages whose predecessors the watermark has passed, and
// drops the expired queues of all pairs.
func (r *Receiver) drainEarly(now clock.Instant, pair *dedup.Pair) {
	box := &r.early
	if box.order.Len() == 0 {
		return
	}
	for queue := box.queues[pair.Key]; queue != nil && len(queue.messages) > 0 && !pair.Watermark().Less(queue.messages[0].attempt.Previous); {
		next := box.popMessage(queue)
		r.answerMessage(now, &next.from, pair, &next.attempt)
	}
	for box.order.Len() > 0 && (len(box.order.Front().messages) == 0 || box.order.Front().expiresAt <= now) {
		for expired := box.order.PopFront(); len(expired.messages) > 0; box.popMessage(expired) {
			r.counters.earlyExpired.Increment()
		}
	}
}
