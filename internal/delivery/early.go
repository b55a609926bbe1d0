package delivery

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// earlyTimeout is how long a pair's early messages are kept. The sender repeats what is dropped.
const earlyTimeout = 30 * time.Second

// earlyQueue holds the messages of one pair that arrived before their predecessors. It is not durable.
type earlyQueue struct {
	pair      dedup.Key
	messages  []*earlyMessage // in order of sequence
	bytes     int64
	expiresAt clock.Instant
}

type earlyMessage struct {
	from    source
	attempt protocol.Message
}

// holdEarly keeps a copy of attempt, or replaces the copy of an earlier attempt.
func (e *Engine) holdEarly(now clock.Instant, from *source, pair *dedup.Pair, attempt *protocol.Message) protocol.Verdict {
	box := &e.inbox
	queue := box.early[pair.Key]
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
	if exceedsShare(queue.bytes, box.earlyBytes, e.limits.EarlyBytes) {
		e.counters.earlyFull.Increment()
		return protocol.VerdictBusy
	}
	if len(queue.messages) == 0 {
		box.early[pair.Key] = queue
		box.earlyOrder.PushBack(queue)
	}
	held := &earlyMessage{*from, *attempt}
	held.attempt.Content = slices.Clone(attempt.Content)
	queue.messages = slices.Insert(queue.messages, index, held)
	queue.bytes += computeCharge(len(attempt.Content))
	box.earlyBytes += computeCharge(len(attempt.Content))
	e.counters.held.Increment()
	return protocol.VerdictHeld
}

func (b *inbox) popEarly(queue *earlyQueue) *earlyMessage {
	first := queue.messages[0]
	queue.messages[0], queue.messages = nil, queue.messages[1:]
	queue.bytes -= computeCharge(len(first.attempt.Content))
	b.earlyBytes -= computeCharge(len(first.attempt.Content))
	if len(queue.messages) == 0 {
		queue.messages = nil
		delete(b.early, queue.pair)
	}
	return first
}

func (b *inbox) dropEarly(pair dedup.Key) {
	for queue := b.early[pair]; queue != nil && len(queue.messages) > 0; {
		b.popEarly(queue)
	}
}

// drainEarly decides on the pair's early messages whose predecessors the watermark has passed, and
// drops the expired queues of all pairs.
func (e *Engine) drainEarly(now clock.Instant, pair *dedup.Pair) {
	box := &e.inbox
	if box.earlyOrder.Len() == 0 {
		return
	}
	for queue := box.early[pair.Key]; queue != nil && len(queue.messages) > 0 && !pair.Watermark.Less(queue.messages[0].attempt.Previous); {
		next := box.popEarly(queue)
		e.answerMessage(now, &next.from, pair, &next.attempt)
	}
	for box.earlyOrder.Len() > 0 && (len(box.earlyOrder.Front().messages) == 0 || box.earlyOrder.Front().expiresAt <= now) {
		for expired := box.earlyOrder.PopFront(); len(expired.messages) > 0; box.popEarly(expired) {
			e.counters.earlyExpired.Increment()
		}
	}
}
