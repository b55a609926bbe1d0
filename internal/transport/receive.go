package transport

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/transport/congestion"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// handleData authenticates a data datagram and processes its packet.
func (t *Transport) handleData(now clock.Instant, from path, index sessionIndex, datagram []byte) {
	s, number := t.sessions[index], readPacketNumber(datagram)
	if s == nil || s.state == stateDialing || !s.hasKeys() {
		t.counters.rejectedUnknownSession.Increment()
		if t.admitHint(now, index) {
			t.commitDatagram(from, t.beginDatagram(kindUnknown, index))
		}
		return
	}
	packet, err := t.ciphers.open(&s.keys.receive, number, datagram)
	if err != nil {
		t.counters.rejectedAuthentication.Increment()
		return
	}
	if !s.replay.accept(number) {
		t.counters.rejectedReplay.Increment()
		return
	}
	if s.state == stateUnconfirmed {
		t.confirmSession(now, s)
	}
	if s.state != stateOpen || t.handleEcho(now, s, from, packet) {
		return
	}
	reader := wire.NewReader(packet)
	flags := packetFlags(reader.Uint8())
	t.handlePeerActivity(now, s)
	if number == s.replay.highest {
		s.isHeldByPeer, s.wasPinged = flags&flagHeld != 0, flags&flagPing != 0
		t.followPath(now, s, from)
		t.retestFilter(now, s, from)
	}
	t.handlePacket(packetStamp{number, now}, s, flags, &reader)
	if number == s.replay.highest && s.state == stateOpen {
		t.acknowledgeViaNewGateway(now, s, from)
	}
	if s.state == stateOpen && !s.isFlushQueued {
		t.multiplexer.HandleChange(s.peer)
	}
}

func (t *Transport) handlePacket(stamp packetStamp, s *session, flags packetFlags, reader *wire.Reader) {
	now := stamp.at
	if flags&flagAck != 0 {
		ack := s.readAcknowledgement(reader, flags, &t.ackRanges)
		if reader.Err() != nil || !s.verifyAcknowledgement(&ack, stamp.number >= s.replay.highest) {
			t.closeLink(s, t.counters.closedViolation)
			return
		}
		if flags&flagRefused != 0 {
			s.refusedNumber = max(s.refusedNumber, ack.packetNumber)
		}
		t.handleAcknowledgement(now, s, ack)
	}
	if isDuplicate := t.handleRecords(stamp, s, flags, reader); isDuplicate {
		s.scheduleAck(stamp, t.monitor.GetDuplicateAckDelay(now))
	} else if flags&flagPing != 0 {
		s.scheduleAck(stamp, 0)
	}
	switch {
	case reader.Err() != nil:
		t.closeLink(s, t.counters.closedViolation)
	case flags&flagClose != 0:
		t.saveWindowIfResuming(now, s)
		t.closeLink(s, t.counters.closedByPeer)
		t.removeLink(now, s)
	case flags&flagIdle != 0 && s.holders == 0 && s.sender == nil:
		t.closeLink(s, t.counters.closedIdle)
	case s.isFlushQueued:
	case s.isAckDue(now) || s.hasSendableBytes(streamControl) || s.hasSendableBytes(streamBulk) || s.hasUnreliableFrames():
		t.queueFlush(s)
	default:
		t.scheduleLink(s)
	}
}

// handleRecords reports whether the packet has stream records, and all of them had already arrived.
func (t *Transport) handleRecords(stamp packetStamp, s *session, flags packetFlags, reader *wire.Reader) (isDuplicate bool) {
	segmentCount, duplicateCount := 0, 0
	for reader.Len() > 0 && s.state == stateOpen {
		switch record := reader.Uint8(); record {
		case recordPadding:
			reader.Rest()
		case recordUnreliable:
			if frame := reader.Bytes(); t.hasReceiveWindow(s, false) {
				t.deliverFrame(stamp.at, s, frame)
			}
		case recordStream + byte(streamControl), recordStream + byte(streamBulk):
			if segmentCount++; t.handleStreamRecord(stamp, s, &s.streams[record-recordStream], flags, reader) {
				duplicateCount++
			}
		default:
			reader.Fail()
		}
	}
	return segmentCount > 0 && duplicateCount == segmentCount
}

// handleStreamRecord schedules the acknowledgement of a segment, unless all of its bytes have already been delivered.
func (t *Transport) handleStreamRecord(stamp packetStamp, s *session, st *stream, flags packetFlags, reader *wire.Reader) (isDuplicate bool) {
	offset := reader.Uvarint()
	data := reader.Next(int(reader.Uint16()))
	if len(data) == 0 || offset > st.receivedOffset+maxStreamWindow {
		reader.Fail()
		return false
	}
	s.bytesSinceAck += len(data)
	if flags&flagAwaitsReply == 0 {
		s.replies.recordArrival(stamp.at)
	}
	if offset+uint64(len(data)) <= st.receivedOffset {
		return true
	}
	var ackDelay time.Duration
	switch {
	case offset != st.receivedOffset || len(st.reassembly.ranges) > 0 || s.bytesSinceAck >= ackThreshold:
	case t.GetQueueDelay(stamp.at) >= longQueueDelay: // bare acknowledgements would take a sixth of the capacity
		ackDelay = t.GetQueueDelay(stamp.at) / 2
	case flags&flagAwaitsReply != 0:
		ackDelay = maxReplyDelay
	case s.replies.isReplyLikely(s.roundTrip.Minimum()):
		ackDelay = maxAckDelay
	}
	s.scheduleAck(stamp, ackDelay)
	if t.hasReceiveWindow(s, true) {
		t.handleSegment(stamp.at, s, st, offset, data)
	} else {
		s.hasRefused = true
	}
	return false
}

func (t *Transport) hasReceiveWindow(s *session, isReliable bool) bool {
	hasWindow := t.multiplexer.HasReceiveWindow(s.peer, isReliable)
	if !hasWindow {
		t.counters.rejectedReceiveBuffer.Increment()
	}
	return hasWindow
}

// scheduleAck records that the packet with stamp must be acknowledged within maxDelay.
func (s *session) scheduleAck(stamp packetStamp, maxDelay time.Duration) {
	if stamp.number > s.receivedEliciter.number {
		s.receivedEliciter = stamp
	}
	s.ackAt = min(cmp.Or(s.ackAt, clock.Never), stamp.at.Add(maxDelay))
}

func (t *Transport) handleAcknowledgement(now clock.Instant, s *session, ack acknowledgement) {
	outcome := t.releaseAckedFrames(now, s, &ack)
	if ack.packetNumber == s.lastEliciter.number {
		outcome.sentAt = s.lastEliciter.at
	}
	isNewPacket := ack.packetNumber > s.ackedNumber
	feedback := congestion.Feedback{
		AckedNumber: ack.packetNumber, SentNumber: s.sentNumber, LostNumber: outcome.lostNumber,
		AckedBytes: outcome.ackedBytes, LostBytes: outcome.lostBytes, IsRefused: outcome.lostNumber <= s.refusedNumber,
	}
	if s.isDormant && (isNewPacket || outcome.ackedBytes > 0) {
		t.reviveLink(now, s)
	}
	if isNewPacket {
		s.ackedNumber = ack.packetNumber
		feedback.Sample = t.sampleDelay(now, s, outcome.sentAt, ack.delay)
	}
	if w := s.sender; w != nil {
		feedback.PeakFlightBytes = w.peakFlightBytes
		isReduced := s.congestion.HandleFeedback(now, feedback, &s.roundTrip)
		if isReduced {
			w.isProbeQueued = outcome.lostBytes > 0 // the first retransmission does not wait for the smaller window
			t.counters.congestionEvents.Increment()
		}
		t.releaseSenderIfEmpty(s)
	}
	if !isNewPacket && outcome.ackedBytes == 0 {
		return
	}
	// Probes only ask for an acknowledgement, so none is awaited after this one. A congested peer delays theirs.
	awaitsPacket := s.ackedNumber < s.lastEliciter.number && s.probeCount == 0
	t.sendSkippedProbes(now, s)
	s.waitingSince, s.probeCount = 0, 0
	if awaitsPacket || s.sender != nil && s.sender.getFlightBytes() > 0 {
		t.startWaiting(now, s)
	}
	if s.isSilent {
		t.setSilent(now, s, false)
	}
}

func (t *Transport) releaseAckedFrames(now clock.Instant, s *session, ack *acknowledgement) (outcome ackOutcome) {
	if s.sender == nil {
		return outcome
	}
	// Pauses raise the timeout to several seconds, but do not reorder packets.
	lossCutoff := now.Add(-min(s.roundTrip.ComputeTimeout(minTimerMargin), maxRoundTrip))
	for id := range streamCount {
		queue := &s.sender.queues[id]
		queue.applyAcknowledgement(ack.packetNumber, ack.received[id].ranges, lossCutoff, &outcome)
		frameCount, size := queue.discardAckedFrames()
		s.streams[id].ackedFrameCount += frameCount
		t.sendBytes -= size
	}
	return outcome
}

// deliverFrame skips a frame to which a later release has added a required field.
func (t *Transport) deliverFrame(now clock.Instant, s *session, frame []byte) {
	switch frame, isSupported := link.StripExtensions(frame); {
	case len(frame) == 0:
		t.counters.rejectedMalformed.Increment()
	case !isSupported:
		t.counters.framesSkipped.Increment()
	case link.Protocol(frame[0]) == protocolLink:
		t.handleLinkFrame(now, s, frame)
	default:
		s.lastUsed = now
		t.counters.framesReceived.Increment()
		t.multiplexer.HandleFrame(now, s.peer, frame)
	}
}
