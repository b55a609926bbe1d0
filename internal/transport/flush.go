package transport

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// flushLink sends everything that the link may send now, in as few datagrams as possible.
func (t *Transport) flushLink(now clock.Instant, s *session) {
	if s.waitingSince == 0 {
		s.congestion.RestartIfIdle(now)
	}
	s.congestion.RefillPacer(now, s.roundTrip.Smoothed())
	isCoalescing := t.isCoalescing(now, s)
	if isCoalescing {
		t.monitor.PostponeDecay(now) // the frames would have been samples
	}
	if s.pendingFlags != 0 || s.isAckDue(now) || s.canSendFrames() && !isCoalescing {
		t.sendPackets(now, s)
	}
	s.congestion.EndFlush(!isCoalescing && (s.hasSendableBytes(streamControl) || s.hasSendableBytes(streamBulk)))
	if w := s.sender; w != nil {
		w.peakFlightBytes = max(w.peakFlightBytes, w.getFlightBytes())
		t.releaseSenderIfEmpty(s)
	}
}

const (
	// longQueueDelay shows a saturated relay. A slow uplink that log data fills has less.
	longQueueDelay = 4 * ratelimit.CongestedDelay
	// From maxCoalescedBytes, sent or not, only the frames that do not fill a datagram wait. Behind a queue of seconds even a
	// slow link has so many. busyLinkBytes exempts a link: its datagrams are full, and the last of each batch must not wait.
	maxCoalescedBytes, busyLinkBytes = 4 << 10, 64 << 10
)

// isCoalescing reports whether new frames wait for an acknowledgement or a probe, as in Nagle's algorithm (RFC 896). They do
// while either end is saturated, so that a longer queue gets fewer datagrams from every link and protocol.
// See journal/saturated-peers.md.
func (t *Transport) isCoalescing(now clock.Instant, s *session) bool {
	if s.waitingSince == 0 || s.sender == nil || s.sender.hasLostSegments() {
		return false
	}
	isQueued, size := now < s.queuedUntil || t.GetQueueDelay(now) >= longQueueDelay, s.sender.getQueuedSize()
	if size > maxCoalescedBytes {
		return isQueued && size <= busyLinkBytes && size-s.sender.getFlightBytes() < maxPacketSize
	}
	return isQueued || t.monitor.IsLossHeavy()
}

func (t *Transport) sendPackets(now clock.Instant, s *session) {
	chosen := t.choosePath(now, s)
	s.gatewayCounts.sent = chosen.countGateways()
	s.ackAt = now // even a repeated acknowledgement lets the peer verify the link before it takes a frame
	for hasMore := true; hasMore; {
		hasMore = t.sendPacket(now, s, chosen)
	}
	if !chosen.isDirect() {
		s.indirectCount++
	} else if s.directAt == 0 {
		s.directTrialCount = min(s.directTrialCount+1, maxDirectTrials)
	}
	t.scheduleRefresh(now, s, chosen)
	if s.state == stateOpen && t.shouldPunch(s, chosen) {
		t.sendPacket(now, s, path{endpoint: s.endpoint}) // nothing is left to send, so it is empty
	}
}

func (s *session) isAckDue(now clock.Instant) bool { return s.ackAt != 0 && s.ackAt <= now }

func (s *session) hasSendableBytes(id streamID) bool {
	return s.sender != nil && s.sender.hasSendableBytes(id, s.congestion.Window())
}

// canSendStream applies the pacer as well as the congestion window.
func (s *session) canSendStream(id streamID) bool {
	return s.hasSendableBytes(id) && (s.congestion.HasPacerCredit() || s.sender.isProbeQueued)
}

func (s *session) canSendFrames() bool {
	return s.hasUnreliableFrames() || s.canSendStream(streamControl) || s.canSendStream(streamBulk)
}

func (s *session) hasUnreliableFrames() bool {
	return s.sender != nil && s.sender.unreliable.getSize() > 0
}

func (s *session) getHeldFlag() packetFlags {
	if s.holders == 0 {
		return 0
	}
	return flagHeld
}

// sendPacket builds and seals one datagram in the output buffer. It reports whether another
// follows, in which case this one is padded to FullDatagramSize.
func (t *Transport) sendPacket(now clock.Instant, s *session, to path) (hasMore bool) {
	s.sentNumber++
	stamp := packetStamp{s.sentNumber, now}
	datagram := t.beginDatagram(kindData, s.remoteIndex)
	packet := datagram[dataHeaderSize : dataHeaderSize+1]

	flags := s.getHeldFlag()
	if s.ackAt != 0 {
		ack := s.makeAcknowledgement(now)
		flags |= ack.getFlags()
		packet = ack.appendTo(packet)
		if s.hasRefused {
			flags |= flagRefused
		}
		s.ackAt, s.bytesSinceAck, s.hasRefused = 0, 0, false
	}
	streamSize := 0
	if s.sender != nil {
		packet = t.appendUnreliableFrames(packet, &s.sender.unreliable)
		streamStart := len(packet)
		packet = s.appendStreamRecords(packet, stamp)
		streamSize = len(packet) - streamStart
		s.congestion.ChargePacer(streamSize)
	}
	hasMore = s.canSendFrames()
	if hasMore {
		packet = padWithZeros(packet, maxPacketSize)
	} else {
		flags, s.pendingFlags = flags|s.pendingFlags, 0
	}
	// A full window must not wait for a delayed acknowledgement, unless queues delay it by far more. Windows are
	// then always full, and acknowledging each datagram would take a sixth of a saturated machine's goodput.
	if streamSize > 0 && s.sender.getFlightBytes() >= s.congestion.Window() && !t.GetCongestion(now).IsPresent() && now >= s.queuedUntil {
		flags |= flagPing
	}
	if streamSize > 0 || flags&flagPing != 0 {
		flags |= t.awaitAcknowledgement(s, stamp, hasMore || flags&flagPing != 0)
	}
	packet[0] = byte(flags)
	t.commitDatagram(to, t.ciphers.seal(&s.keys.send, stamp.number, datagram[:dataHeaderSize+len(packet)]))
	return hasMore
}

// awaitAcknowledgement starts or shortens the wait for the packet with stamp, and returns its flag for that.
func (t *Transport) awaitAcknowledgement(s *session, stamp packetStamp, isUrgent bool) packetFlags {
	s.lastEliciter = stamp
	awaitsReply := s.sender != nil && s.sender.awaitsReply
	if awaitsReply {
		s.sender.awaitsReply = false
	}
	switch {
	case s.waitingSince == 0:
		t.startWaiting(stamp.at, s)
	case s.probeCount == 0:
		s.probeAt = min(s.probeAt, stamp.at.Add(t.getProbeTimeout(s)))
	}
	if !awaitsReply || isUrgent {
		return 0
	}
	s.probeAt = s.probeAt.Add(maxReplyDelay - maxAckDelay)
	return flagAwaitsReply
}

func (s *session) makeAcknowledgement(now clock.Instant) acknowledgement {
	return acknowledgement{
		packetNumber: s.receivedEliciter.number, delay: now.Sub(s.receivedEliciter.at),
		received: [streamCount]byteSet{s.streams[streamControl].getReceivedSet(), s.streams[streamBulk].getReceivedSet()},
		checksum: s.streams[streamControl].receivedChecksum ^ s.streams[streamBulk].receivedChecksum,
	}
}

// appendStreamRecords fills packet from the streams in order of priority.
func (s *session) appendStreamRecords(packet []byte, stamp packetStamp) []byte {
	for id := range streamCount {
		if queue := &s.sender.queues[id]; s.canSendStream(id) && getStreamSpace(packet) > 0 {
			packet = queue.appendNewSegment(queue.appendRetransmissions(packet, stamp), stamp)
			s.sender.isProbeQueued = false
		}
	}
	return packet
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

// queueFrame copies header and frame, with a size prefix, into one of the queues of the link's sender.
func (t *Transport) queueFrame(now clock.Instant, s *session, queue *byteQueue, header, frame []byte) {
	var storage [binary.MaxVarintLen32]byte
	prefix := binary.AppendUvarint(storage[:0], uint64(len(header)+len(frame)))
	space := queue.extend(&t.buffers, len(prefix)+len(header)+len(frame))
	_ = append(append(append(space[:0], prefix...), header...), frame...)
	t.sendBytes += len(space)
	t.counters.framesSent.Increment()
	s.lastUsed = now
	s.replies.recordSend(now)
	t.queueFlush(s)
}
