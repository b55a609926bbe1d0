package transport

import (
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// reassembly holds the stream bytes that cannot be delivered yet: an incomplete frame, and
// whatever arrived after a gap. It has no buffer while there are none.
type reassembly struct {
	queue      byteQueue
	offset     uint64        // of the first undelivered byte, which is the first in queue
	ranges     []byteRange   // received beyond the first gap; ascending, not adjacent
	progressAt clock.Instant // when the buffer was acquired or last yielded a frame
}

// handleSegment takes stream bytes that end after st.receivedOffset, and delivers the frames that they complete.
func (t *Transport) handleSegment(now clock.Instant, s *session, st *stream, offset uint64, data []byte) {
	r, end := &st.reassembly, offset+uint64(len(data))
	switch {
	case offset > st.receivedOffset:
		// Bytes after a gap may use half of the budget. The sender retransmits what is dropped.
		needsMemory := int(end-r.offset) > cap(r.queue.buffer)
		if needsMemory && t.receiveBytes+int(end-r.offset) > t.limits.TotalReceiveBytes/2 || !r.addRange(byteRange{offset, end}) {
			t.counters.rejectedReceiveBuffer.Increment()
			return
		}
		t.storeSegment(now, r, offset, data)
	case r.queue.getSize() == 0: // whole frames are delivered from the datagram, without a copy
		data = data[st.receivedOffset-offset:]
		st.appendReceived(data)
		rest := t.deliverFrames(now, s, data)
		r.offset = end - uint64(len(rest))
		t.storeSegment(now, r, r.offset, rest)
	default:
		t.storeSegment(now, r, st.receivedOffset, data[st.receivedOffset-offset:])
		st.appendReceived(r.queue.getBytes()[st.receivedOffset-r.offset : r.absorbRanges(end)-r.offset])
		t.deliverBufferedFrames(now, s, st)
	}
	if t.receiveBytes > t.limits.TotalReceiveBytes {
		t.closeStalledLink()
	}
}

func (t *Transport) storeSegment(now clock.Instant, r *reassembly, offset uint64, data []byte) {
	start := int(offset - r.offset)
	if missing := start + len(data) - r.queue.getSize(); missing > 0 {
		previousCapacity := cap(r.queue.buffer)
		if previousCapacity == 0 {
			r.progressAt = now
		}
		r.queue.extend(&t.buffers, missing)
		t.receiveBytes += cap(r.queue.buffer) - previousCapacity
	}
	copy(r.queue.getBytes()[start:], data)
}

func (t *Transport) deliverBufferedFrames(now clock.Instant, s *session, st *stream) {
	r := &st.reassembly
	contiguous := r.queue.getBytes()[:st.receivedOffset-r.offset]
	if size := len(contiguous) - len(t.deliverFrames(now, s, contiguous)); size > 0 {
		r.queue.discard(size)
		r.offset, r.progressAt = r.offset+uint64(size), now
	}
	if r.queue.getSize() == 0 {
		t.releaseReassembly(st)
	}
}

// deliverFrames delivers the complete frames at the start of data and returns the remainder.
func (t *Transport) deliverFrames(now clock.Instant, s *session, data []byte) []byte {
	for s.state == stateOpen {
		if size, prefixLength := binary.Uvarint(data); size > link.MaxFrameSize+MaxHeaderSize || prefixLength < 0 {
			t.closeLink(s, t.counters.closedViolation)
			break
		}
		frame, rest := splitFrame(data)
		if frame == nil {
			break
		}
		t.deliverFrame(now, s, frame)
		data = rest
	}
	return data
}

// addRange merges received into r.ranges. It returns false if that needs too many ranges.
func (r *reassembly) addRange(received byteRange) bool {
	first := len(r.ranges)
	for first > 0 && r.ranges[first-1].end >= received.start {
		first--
	}
	last := first
	for ; last < len(r.ranges) && r.ranges[last].start <= received.end; last++ {
		received = byteRange{min(received.start, r.ranges[last].start), max(received.end, r.ranges[last].end)}
	}
	if first == last && len(r.ranges) == maxAckRanges {
		return false
	}
	r.ranges = slices.Replace(r.ranges, first, last, received)
	return true
}

// absorbRanges removes the ranges that contiguous bytes up to end reach, and returns the new end.
func (r *reassembly) absorbRanges(end uint64) uint64 {
	count := 0
	for ; count < len(r.ranges) && r.ranges[count].start <= end; count++ {
		end = max(end, r.ranges[count].end)
	}
	r.ranges = slices.Delete(r.ranges, 0, count)
	return end
}

func (t *Transport) releaseReassembly(st *stream) {
	t.receiveBytes -= cap(st.reassembly.queue.buffer)
	t.buffers.put(st.reassembly.queue.buffer)
	st.reassembly = reassembly{offset: st.receivedOffset}
}

// closeStalledLink frees the buffer that has gone longest without yielding a frame, so peers that
// never finish their frames cannot exhaust the budget of the others.
func (t *Transport) closeStalledLink() {
	var stalledLink *session
	var stalled *stream
	for _, s := range t.peers {
		for id := 0; s != nil && id < len(s.streams); id++ {
			st := &s.streams[id]
			if st.reassembly.queue.buffer != nil && (stalled == nil || st.reassembly.progressAt < stalled.reassembly.progressAt) {
				stalledLink, stalled = s, st
			}
		}
	}
	if stalled != nil {
		t.closeLink(stalledLink, t.counters.closedStalled)
		t.releaseReassembly(stalled)
	}
}
