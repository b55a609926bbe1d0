package grouplink

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// Lane is one of a Link's connections. Each has its own queue, congestion window and receiving goroutine, and keeps the order of its frames.
type Lane uint8

// The lanes. A machine's commits need the others' responses, so those must not wait behind the log data that it receives as a follower.
const (
	LaneControl Lane = iota // votes, heartbeats, responses, reports and pings
	LaneBulk                // log entries, and between them the leaders' lists of peers and routes
	laneCount
)

// maxQueuedBytes is several times what a leader has in flight to one follower.
const maxQueuedBytes = 32 << 20

// frameQueue holds the frames of one Lane until its connection takes them. It is safe for concurrent use.
type frameQueue struct {
	mutex     sync.Mutex
	frames    []byte
	hasFrames chan struct{} // with a capacity of 1
}

func newFrameQueue() *frameQueue { return &frameQueue{hasFrames: make(chan struct{}, 1)} }

// addFrames splits body if it exceeds one frame. The last part has kind and prefix. A full queue drops all but a ping.
func (q *frameQueue) addFrames(kind frameKind, shardIndex int, prefix, body []byte) (isQueued bool) {
	const maxBodySize = maxFrameSize - frameHeaderSize
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.frames) >= maxQueuedBytes && kind != kindPing {
		return false
	}
	for ; len(body) > maxBodySize; body = body[maxBodySize:] {
		q.frames = appendKindFrame(q.frames, kindDocumentPart, shardIndex, nil, body[:maxBodySize])
	}
	q.frames = appendKindFrame(q.frames, kind, shardIndex, prefix, body)
	select {
	case q.hasFrames <- struct{}{}:
	default:
	}
	return true
}

func (q *frameQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.frames) == 0
}

// writeFrames returns nil when lifetime ends.
func (q *frameQueue) writeFrames(lifetime context.Context, output io.Writer) error {
	for batch := []byte(nil); ; {
		select {
		case <-q.hasFrames:
		case <-lifetime.Done():
			return nil
		}
		q.mutex.Lock()
		batch, q.frames = q.frames, batch[:0]
		q.mutex.Unlock()
		if _, err := output.Write(batch); err != nil {
			return err
		}
	}
}

// pingSpacing is the most bytes that LaneBulk carries between two pings, unless one frame has more.
const pingSpacing = 64 << 10

// bulkPing has no backoff.
var bulkPing = make([]byte, 4)

// bulkProgress tells a stalled LaneBulk, as behind a path that drops large packets, from a slow one: that answers a ping for each
// pingSpacing. While it is stalled, LaneControl carries only pings. A leader's heartbeats would otherwise keep it in office,
// although it can commit nothing. It is safe for concurrent use.
type bulkProgress struct {
	isStalled atomic.Bool

	mutex           sync.Mutex
	unansweredCount int
	unpingedBytes   int
	awaitedSince    time.Time // of the next answer
}

// queueFrames is frameQueue.addFrames for all but the pings of LaneControl.
func (l *Link) queueFrames(lane Lane, kind frameKind, shardIndex int, prefix, body []byte) {
	p := &l.bulkProgress
	if lane == LaneControl {
		if !p.isStalled.Load() {
			l.queues[lane].addFrames(kind, shardIndex, prefix, body)
		}
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !l.queues[lane].addFrames(kind, shardIndex, prefix, body) {
		return
	}
	if p.unpingedBytes += len(body); p.unpingedBytes >= pingSpacing {
		l.pingBulkLaneLocked()
	}
}

func (l *Link) pingBulkLaneLocked() {
	p := &l.bulkProgress
	if p.unansweredCount == 0 {
		p.awaitedSince = time.Now()
	}
	p.unansweredCount, p.unpingedBytes = p.unansweredCount+1, 0
	l.queues[LaneBulk].addFrames(kindPing, 0, nil, bulkPing)
}

// checkBulkLane is called periodically. The lane is stalled once no answer has come for timeout.
func (l *Link) checkBulkLane(timeout time.Duration) {
	p := &l.bulkProgress
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unansweredCount > 0 {
		p.isStalled.Store(time.Since(p.awaitedSince) > timeout)
	} else if p.unpingedBytes > 0 {
		l.pingBulkLaneLocked()
	}
}

func (p *bulkProgress) recordAnswer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unansweredCount, p.awaitedSince = max(0, p.unansweredCount-1), time.Now()
	p.isStalled.Store(false)
}
