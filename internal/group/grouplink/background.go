package grouplink

import (
	"encoding"
	"reflect"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// A background document has megabytes, and commits must not wait behind it. So it leaves in parts between the log's frames,
// at most one in each backgroundPartInterval, and only while LaneBulk has nothing else to send. A queue in the network stops the
// parts only for maxBackgroundPause, because only data corrects the round trip by which the kernel shows it.
const (
	backgroundPartSize     = maxFrameSize - frameHeaderSize
	backgroundPartInterval = 10 * time.Millisecond
	maxBackgroundPause     = time.Second
)

type backgroundDocument struct {
	shardIndex int
	content    encoding.BinaryMarshaler
}

// backgroundQueue is safe for concurrent use.
type backgroundQueue struct {
	mutex        sync.Mutex
	waiting      []backgroundDocument
	leaving      backgroundDocument // zero between documents
	hasDocuments chan struct{}      // with a capacity of 1
}

// SendInBackground is SendDocument for content that only saves the other machine time. It replaces content of the same type
// and shard that has not begun to leave. content must not change.
func (l *Link) SendInBackground(shardIndex int, content encoding.BinaryMarshaler) {
	q := &l.background
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.waiting, func(other backgroundDocument) bool {
		return other.shardIndex == shardIndex && reflect.TypeOf(other.content) == reflect.TypeOf(content)
	})
	if index >= 0 {
		q.waiting[index].content = content
	} else {
		q.waiting = append(q.waiting, backgroundDocument{shardIndex, content})
	}
	select {
	case q.hasDocuments <- struct{}{}:
	default:
	}
}

// IsSendingInBackground reports whether a part of such content for the shard has yet to leave.
func (l *Link) IsSendingInBackground(shardIndex int) bool {
	q := &l.background
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isOfShard := func(document backgroundDocument) bool {
		return document.content != nil && document.shardIndex == shardIndex
	}
	return l.lifetime.Err() == nil && (isOfShard(q.leaving) || slices.ContainsFunc(q.waiting, isOfShard))
}

// takeDocument returns the zero document if none waits.
func (q *backgroundQueue) takeDocument() backgroundDocument {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.leaving = (backgroundDocument{}); len(q.waiting) > 0 {
		q.leaving = q.waiting[0]
		q.waiting = slices.Delete(q.waiting, 0, 1)
	}
	return q.leaving
}

// writeBackgroundDocuments runs until the link ends.
func (l *Link) writeBackgroundDocuments() {
	for l.lifetime.Err() == nil {
		if document := l.background.takeDocument(); document.content != nil {
			l.writeParts(document)
			continue
		}
		select {
		case <-l.background.hasDocuments:
		case <-l.lifetime.Done():
		}
	}
}

func (l *Link) writeParts(document backgroundDocument) {
	unsent, err := document.content.MarshalBinary()
	if err != nil || len(unsent) > maxDocumentSize {
		return
	}
	sentAt := time.Now()
	for isRunning := true; isRunning; isRunning = clock.Sleep(l.lifetime, backgroundPartInterval) {
		switch {
		case !l.queues[LaneBulk].isEmpty(), hasQueue(l.bulkSocket) && time.Since(sentAt) < maxBackgroundPause:
		case len(unsent) > backgroundPartSize:
			l.queueFrames(LaneBulk, kindDocumentPart, document.shardIndex, nil, unsent[:backgroundPartSize])
			unsent, sentAt = unsent[backgroundPartSize:], time.Now()
		default:
			l.queueFrames(LaneBulk, kindDocumentEnd, document.shardIndex, nil, unsent)
			return
		}
	}
}
