package grouplink

import (
	"context"
	"io"
	"sync"
)

// Lane is one of a Link's connections. Each has its own queue, congestion window and receiving goroutine, and keeps the order of its frames.
type Lane uint8

// The lanes. A machine's commits need the others' responses, so those must not wait behind the log data that it receives as a follower.
const (
	LaneControl Lane = iota // votes, heartbeats, responses, reports and pings
	LaneBulk                // log entries, and the leaders' lists of peers and routes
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
func (q *frameQueue) addFrames(kind frameKind, shardIndex int, prefix, body []byte) {
	const maxBodySize = maxFrameSize - frameHeaderSize
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.frames) >= maxQueuedBytes && kind != kindPing {
		return
	}
	for ; len(body) > maxBodySize; body = body[maxBodySize:] {
		q.frames = appendKindFrame(q.frames, kindDocumentPart, shardIndex, nil, body[:maxBodySize])
	}
	q.frames = appendKindFrame(q.frames, kind, shardIndex, prefix, body)
	select {
	case q.hasFrames <- struct{}{}:
	default:
	}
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
