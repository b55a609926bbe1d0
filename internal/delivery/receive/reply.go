package receive

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/load"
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
	// retainedAnswerCount keeps a queue that is drained after every batch from shrinking and growing again.
	retainedAnswerCount = 1024
	// The log is stalled once stalledAnswerCount answers or stalledRequestBytes of requests wait for it, the oldest for stalledAnswerWait.
	// The slowest link, 5 Mbit/s, needs under half of a send's commit timeout to copy stalledRequestBytes to two replicas.
	stalledAnswerCount  = 1 << 12
	stalledRequestBytes = 1 << 20
	stalledAnswerWait   = 2 * time.Second
	// A downlink that is faster than the uplink brings more large requests in stalledAnswerWait than the log can copy in a
	// commit timeout. So from minSampledWait on, they stop if a new answer would wait for maxProjectedWait.
	minSampledWait, maxProjectedWait = 500 * time.Millisecond, 4 * time.Second
)

// replyRoute leads back to a sender: a conversation on this relay, or a path and a key.
type replyRoute struct {
	local   any // see NewLocalSource
	binding sealing.Binding
	key     sealing.Key
	path    forward.ReturnPath

	isOfferingLink bool // see shortcut.Table.RecordMessage
}

type queuedAnswer struct {
	route      replyRoute
	answer     protocol.Answer
	watermark  protocol.Sequence
	end        store.Position // the answer may be sent once Log.Committed reaches it
	queuedAt   clock.Instant
	takenBytes uint64 // of the replier at that time
	aheadBytes uint64 // replier.countWaitingBytes at that time
}

// replier sends the answers to requests, once what they say is committed.
type replier struct {
	*environment

	final      deque.Deque[queuedAnswer]
	interim    deque.Deque[queuedAnswer]
	committed  store.Position
	resumedAt  clock.Instant
	takenBytes uint64                    // of all requests so far. The relay's own sends do not count, because a busy reply cannot slow them.
	queueDelay time.Duration             // of the shard, during flushAnswers
	open       [openReplyCount]openReply // indexed by a hash of the pair; empty between calls
}

type openReply struct {
	route     replyRoute
	plaintext []byte
}

// replyBusy tells the sender of a request that was not opened to try again later.
func (r *replier) replyBusy(now clock.Instant, path forward.ReturnPath, cause *counter.Counter) {
	cause.Increment()
	r.network.Reply(now, path, sealing.NewBusyReply())
}

// reportQueued tells the sender of a request that it waits here, and need not be repeated.
func (r *replier) reportQueued(now clock.Instant, path forward.ReturnPath) {
	r.network.Reply(now, path, nil)
}

// queueAnswer sends a verdict in a later Advance. A final one waits until the pair's state is
// committed, even if this request did not change it: the first copy may have just arrived.
func (r *replier) queueAnswer(now clock.Instant, from *Source, watermark protocol.Sequence, answer protocol.Answer) {
	queue := &r.interim
	if answer.Verdict.IsFinal() || answer.Verdict == protocol.VerdictCutoffSet {
		queue = &r.final
	}
	if queue.Len() >= maxQueuedAnswers {
		r.counters.answersFull.Increment()
		return
	}
	queue.PushBack(queuedAnswer{route: from.route, answer: answer, watermark: watermark, end: r.host.GetUrgentEnd(), queuedAt: now, takenBytes: r.takenBytes, aheadBytes: r.countWaitingBytes()})
}

// isStalled reports whether the answers are a standing queue. Further requests would then only add to the
// log that the replicas have to catch up with. size is that of the next request.
func (r *replier) isStalled(now clock.Instant, size int) bool {
	waitingBytes := r.countWaitingBytes()
	if r.final.Len() < stalledAnswerCount && waitingBytes < stalledRequestBytes {
		return false
	}
	oldest := r.final.Front()
	wait := now.Sub(max(oldest.queuedAt, r.resumedAt))
	isGrowing := wait.Seconds()*float64(waitingBytes) > maxProjectedWait.Seconds()*float64(oldest.aheadBytes)
	return wait > stalledAnswerWait || wait > minSampledWait && size >= load.MinLargeBytes && isGrowing
}

// countWaitingBytes returns the size of the requests that followed the one with the oldest final answer.
func (r *replier) countWaitingBytes() uint64 {
	if r.final.Len() == 0 {
		return 0
	}
	return r.takenBytes - r.final.Front().takenBytes
}

func (r *replier) hasCommittedAnswer() bool {
	return r.final.Len() > 0 && r.final.Front().end <= r.committed
}

func (r *replier) hasAnswersToFlush() bool {
	return r.interim.Len() > 0 || r.hasCommittedAnswer()
}

// flushAnswers sends every answer that is due, and combines those of one pair.
func (r *replier) flushAnswers(now clock.Instant) {
	if !r.hasAnswersToFlush() {
		return
	}
	r.final.SetBaseCap(min(r.final.Cap(), retainedAnswerCount))
	r.interim.SetBaseCap(min(r.interim.Cap(), retainedAnswerCount))
	r.queueDelay = r.load.GetQueueDelay(now)
	for r.hasCommittedAnswer() {
		queued := r.final.PopFront()
		r.addToReply(now, &queued)
	}
	for r.interim.Len() > 0 {
		queued := r.interim.PopFront()
		r.addToReply(now, &queued)
	}
	for index := range r.open {
		r.sendReply(now, &r.open[index])
	}
}

func (r *replier) addToReply(now clock.Instant, queued *queuedAnswer) {
	route := &queued.route
	queued.answer.QueueDelay = r.queueDelay
	if route.local != nil {
		r.host.HandleLocalAnswer(now, route.local, queued.watermark, queued.answer)
		return
	}
	reply := &r.open[(route.binding.Sender*7+route.binding.Recipient)%openReplyCount]
	if reply.route.binding != route.binding || reply.route.path != route.path || len(reply.plaintext) >= replySizeThreshold {
		r.sendReply(now, reply)
	}
	if len(reply.plaintext) == 0 {
		reply.route, reply.plaintext = *route, queued.watermark.Append(r.shortcuts.DescribeHome(route.isOfferingLink).Append(reply.plaintext))
	}
	reply.plaintext = queued.answer.Append(reply.plaintext)
}

func (r *replier) sendReply(now clock.Instant, reply *openReply) {
	if len(reply.plaintext) > 0 {
		r.network.Reply(now, reply.route.path, r.sealer.SealReply(reply.route.key, reply.route.binding, reply.plaintext))
		reply.plaintext = reply.plaintext[:0]
	}
}
