package transport

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// flushLink sends everything that the link may send now, in as few datagrams as possible.
func (t *Transport) flushLink(now clock.Instant, s *session) {
	if s.waitingSince == 0 && now.Sub(s.lastEliciter.at) > windowLifetime {
		s.congestion = newCongestionWindow()
	}
	hasMore := s.pendingFlags != 0 || s.isAckDue(now) || s.canSendFrames()
	for hasMore {
		hasMore = t.sendPacket(now, s)
	}
	if w := s.sender; w != nil {
		w.peakFlightBytes = max(w.peakFlightBytes, w.flightBytes)
		t.releaseSenderIfEmpty(s)
	}
}

func (s *session) isAckDue(now clock.Instant) bool { return s.ackAt != 0 && s.ackAt <= now }

func (s *session) canSendFrames() bool {
	return s.sender != nil && (s.sender.unreliable.getSize() > 0 || s.canSendStream())
}

// sendPacket builds and seals one datagram in the output buffer. It reports whether another
// follows, in which case this one is padded to MaxDatagramSize.
func (t *Transport) sendPacket(now clock.Instant, s *session) (hasMore bool) {
	s.sentNumber++
	stamp := packetStamp{s.sentNumber, now}
	header := binary.LittleEndian.AppendUint64(t.beginDatagram(kindData, s.remoteIndex), stamp.number)
	packet := header[dataHeaderSize : dataHeaderSize+1]

	var flags packetFlags
	if s.holders != 0 {
		flags |= flagHeld
	}
	if s.ackAt != 0 {
		flags |= flagAck
		s.ackAt, s.bytesSinceAck = 0, 0
		packet = appendAcknowledgement(packet, acknowledgement{
			s.receivedEliciter.number, now.Sub(s.receivedEliciter.at), s.receivedOffset, s.reassembly.ranges,
		})
	}
	hasStreamBytes := false
	if s.sender != nil {
		packet = t.appendUnreliableFrames(packet, &s.sender.unreliable)
		if hasStreamBytes = s.canSendStream() && getStreamRoom(packet) > 0; hasStreamBytes {
			packet = s.appendNewSegment(s.sender.appendRetransmissions(packet, stamp), stamp)
		}
	}
	if hasMore = s.canSendFrames(); hasMore {
		packet = padWithZeros(packet, maxPacketSize)
	} else {
		flags, s.pendingFlags = flags|s.pendingFlags, 0
	}
	if hasStreamBytes || flags&flagPing != 0 {
		s.lastEliciter = stamp
		if s.waitingSince == 0 {
			t.startWaiting(now, s)
		}
	}
	packet[0] = byte(flags)
	t.commitDatagram(s.endpoint, t.ciphers.seal(&s.keys.send, stamp.number, header, packet))
	return hasMore
}

func (t *Transport) appendUnreliableFrames(packet []byte, queue *byteQueue) []byte {
	for queue.getSize() > 0 {
		_, rest := splitFrame(queue.getBytes())
		size := queue.getSize() - len(rest)
		if len(packet)+1+size > maxPacketSize {
			break
		}
		packet = append(append(packet, recordUnreliable), queue.getBytes()[:size]...)
		queue.discard(size)
		t.sendBytes -= size
	}
	return packet
}

const (
	maxPooledSenders  = 128
	maxPooledSegments = 512
)

// queueFrame copies frame, with a size prefix, into one of the queues of the link's sender.
func (t *Transport) queueFrame(now clock.Instant, s *session, queue *byteQueue, frame []byte) {
	var prefix [binary.MaxVarintLen32]byte
	prefixLength := binary.PutUvarint(prefix[:], uint64(len(frame)))
	space := queue.extend(&t.buffers, prefixLength+len(frame))
	copy(space[copy(space, prefix[:prefixLength]):], frame)
	t.sendBytes += len(space)
	t.counters.framesSent.Increment()
	s.lastUsed = now
	s.replies.recordSend(now)
	t.queueFlush(s)
}

func (t *Transport) acquireSender(s *session) *sender {
	if s.sender == nil {
		if len(t.freeSenders) > 0 {
			s.sender = popLast(&t.freeSenders)
		} else {
			s.sender = new(sender)
		}
		s.sender.streamOffset, s.sender.ackedOffset = s.sentOffset, s.sentOffset
	}
	return s.sender
}

func (s *session) getQueuedSize() int {
	if s.sender == nil {
		return 0
	}
	return s.sender.stream.getSize() + s.sender.unreliable.getSize()
}

func (t *Transport) releaseSenderIfEmpty(s *session) {
	if s.getQueuedSize() == 0 {
		t.releaseSender(s)
	}
}

func (t *Transport) releaseSender(s *session) {
	w := s.sender
	if w == nil {
		return
	}
	t.sendBytes -= s.getQueuedSize()
	t.buffers.put(w.stream.buffer)
	t.buffers.put(w.unreliable.buffer)
	s.sender = nil
	if len(t.freeSenders) < maxPooledSenders && cap(w.segments) <= maxPooledSegments {
		*w = sender{segments: w.segments[:0]}
		t.freeSenders = append(t.freeSenders, w)
	}
}
