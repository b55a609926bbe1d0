package transport

// sender is the outgoing state of a link that has queued or unacknowledged frames.
type sender struct {
	queues     [streamCount]sendQueue
	unreliable byteQueue // size-prefixed frames for the next flush

	awaitsReply     bool // the only reliable frame is unsent, and is from SendAwaitingReply
	isProbeQueued   bool // one retransmission may exceed the congestion window
	peakFlightBytes int  // the window grows to at most twice this, the size that the path has carried
}

func (w *sender) getFlightBytes() int {
	return w.queues[streamControl].flightBytes + w.queues[streamBulk].flightBytes
}

// getQueuedSize returns the bytes that are unsent or unacknowledged. w may be nil.
func (w *sender) getQueuedSize() int {
	if w == nil {
		return 0
	}
	return w.queues[streamControl].frames.getSize() + w.queues[streamBulk].frames.getSize() + w.unreliable.getSize()
}

func (w *sender) hasLostSegments() bool {
	return w.queues[streamControl].lostCount+w.queues[streamBulk].lostCount > 0
}

// queueProbe has the oldest segment of the first stream with one retransmitted.
func (w *sender) queueProbe() {
	for id := range w.queues {
		if w.queues[id].markOldestLost() {
			w.isProbeQueued = true
			return
		}
	}
}

// hasSendableBytes reports whether a stream has bytes to send and space in the congestion window.
// The bulk stream's bytes in flight do not count against the control stream, and the control
// stream's take at most half of the window from the bulk stream, which carries commits.
func (w *sender) hasSendableBytes(id streamID, window int) bool {
	queue := &w.queues[id]
	flightBytes := queue.flightBytes
	if id == streamBulk {
		flightBytes += min(w.queues[streamControl].flightBytes, window/2)
	}
	if flightBytes >= window {
		return queue.lostCount > 0 && w.isProbeQueued
	}
	return queue.lostCount > 0 || queue.getUnsentSize() > 0
}

const (
	maxPooledSenders  = 128
	maxPooledSegments = 512
)

func (t *Transport) acquireSender(s *session) *sender {
	if s.sender != nil {
		return s.sender
	}
	if len(t.freeSenders) > 0 {
		s.sender = popLast(&t.freeSenders)
	} else {
		s.sender = new(sender)
	}
	for id := range streamCount {
		s.sender.queues[id].reset(id, s.streams[id].sentOffset, s.streams[id].ackedChecksum)
	}
	return s.sender
}

func (t *Transport) releaseSenderIfEmpty(s *session) {
	if s.sender.getQueuedSize() == 0 {
		t.releaseSender(s)
	}
}

func (t *Transport) releaseSender(s *session) {
	w := s.sender
	if w == nil {
		return
	}
	t.sendBytes -= w.getQueuedSize()
	t.buffers.put(w.unreliable.buffer)
	segmentCapacity := 0
	for id := range streamCount {
		queue := &w.queues[id]
		t.buffers.put(queue.frames.buffer)
		s.streams[id].sentOffset = queue.sentOffset
		segmentCapacity += cap(queue.segments)
		queue.reset(id, 0, 0)
	}
	s.sender = nil
	if len(t.freeSenders) < maxPooledSenders && segmentCapacity <= maxPooledSegments {
		*w = sender{queues: w.queues}
		t.freeSenders = append(t.freeSenders, w)
	}
}

// getSentOffset returns the end of a stream's bytes that were sent at least once.
func (s *session) getSentOffset(id streamID) uint64 {
	if s.sender != nil {
		return s.sender.queues[id].sentOffset
	}
	return s.streams[id].sentOffset
}

// getAckedOffset returns the end of a stream's contiguous acknowledged bytes.
func (s *session) getAckedOffset(id streamID) uint64 {
	if s.sender != nil {
		return s.sender.queues[id].ackedOffset
	}
	return s.streams[id].sentOffset
}
