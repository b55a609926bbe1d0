package delivery

import (
	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// A reply is closed at this size, so that it fits one unreliable frame with its return path.
	replySizeThreshold = 640
	// openReplyCount is the number of pairs whose answers can be combined at the same time.
	openReplyCount = 16
	// maxQueuedAnswers bounds the answers that wait for a stalled log. The sender repeats a message
	// whose answer was dropped.
	maxQueuedAnswers = 1 << 17
)

// replyRoute leads back to a sender: a conversation on this relay, or a path and a key.
type replyRoute struct {
	local   *conversation
	binding sealing.Binding
	key     sealing.Key
	path    forward.ReturnPath

	isOfferingLink bool // see shortcut.Table.RecordMessage
}

type queuedAnswer struct {
	route     replyRoute
	answer    protocol.Answer
	watermark protocol.Sequence
	end       store.Position // the answer may be sent once Log.Committed reaches it
}

type replyQueues struct {
	final     deque.Deque[queuedAnswer]
	interim   deque.Deque[queuedAnswer]
	committed store.Position
	open      [openReplyCount]openReply // indexed by a hash of the pair; empty between calls
}

type openReply struct {
	route     replyRoute
	plaintext []byte
}

// replyBusy tells the sender of a request that was not opened to try again later.
func (e *Engine) replyBusy(now clock.Instant, path forward.ReturnPath, cause *counter.Counter) {
	cause.Increment()
	e.network.Reply(now, path, sealing.NewBusyReply())
}

// queueAnswer sends a verdict in a later Advance. A final one waits until the pair's state is
// committed, even if this request did not change it: the first copy may have just arrived.
func (e *Engine) queueAnswer(from *source, watermark protocol.Sequence, answer protocol.Answer) {
	queue := &e.replies.interim
	if answer.Verdict.IsFinal() {
		queue = &e.replies.final
	}
	if queue.Len() >= maxQueuedAnswers {
		e.counters.answersFull.Increment()
		return
	}
	queue.PushBack(queuedAnswer{from.route, answer, watermark, e.events.commits.urgentEnd})
}

func (q *replyQueues) hasCommittedAnswer() bool {
	return q.final.Len() > 0 && q.final.Front().end <= q.committed
}

func (e *Engine) hasAnswersToFlush() bool {
	return e.replies.interim.Len() > 0 || e.replies.hasCommittedAnswer()
}

// flushAnswers sends every answer that is due, and combines those of one pair.
func (e *Engine) flushAnswers(now clock.Instant) {
	if !e.hasAnswersToFlush() {
		return
	}
	queues := &e.replies
	retainCapacity(&queues.final)
	for queues.hasCommittedAnswer() {
		queued := queues.final.PopFront()
		e.addToReply(now, &queued)
	}
	for queues.interim.Len() > 0 {
		queued := queues.interim.PopFront()
		e.addToReply(now, &queued)
	}
	for index := range queues.open {
		e.sendReply(now, &queues.open[index])
	}
}

func (e *Engine) addToReply(now clock.Instant, queued *queuedAnswer) {
	route := &queued.route
	if route.local != nil {
		e.dispatcher.applyAnswer(now, route.local, queued.watermark, &queued.answer)
		return
	}
	reply := &e.replies.open[(route.binding.Sender*7+route.binding.Recipient)%openReplyCount]
	if reply.route.binding != route.binding || reply.route.path != route.path || len(reply.plaintext) >= replySizeThreshold {
		e.sendReply(now, reply)
	}
	if len(reply.plaintext) == 0 {
		reply.route, reply.plaintext = *route, queued.watermark.Append(e.shortcuts.DescribeHome(route.isOfferingLink).Append(reply.plaintext))
	}
	reply.plaintext = queued.answer.Append(reply.plaintext)
}

func (e *Engine) sendReply(now clock.Instant, reply *openReply) {
	if len(reply.plaintext) > 0 {
		e.network.Reply(now, reply.route.path, e.sealer.SealReply(reply.route.key, reply.route.binding, reply.plaintext))
		reply.plaintext = reply.plaintext[:0]
	}
}
