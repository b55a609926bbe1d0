package transport

import (
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// handleData authenticates a data datagram and processes its packet.
func (t *Transport) handleData(now clock.Instant, from netip.AddrPort, index sessionIndex, number uint64, datagram []byte) {
	s := t.sessions[index]
	if s == nil || s.state == stateDialing {
		t.counters.rejectedUnknownSession.Increment()
		t.commitDatagram(from, t.beginDatagram(kindUnknown, index))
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
	if s.state != stateOpen {
		return
	}
	reader := wire.NewReader(packet)
	flags := packetFlags(reader.Uint8())
	s.lastHeard = now
	if number == s.replay.highest {
		s.isHeldByPeer, s.wasPinged = flags&flagHeld != 0, flags&flagPing != 0
		if from != s.endpoint {
			t.changeEndpoint(s, from)
		}
	}
	t.handlePacket(packetStamp{number, now}, s, flags, &reader)
}

func (t *Transport) handlePacket(stamp packetStamp, s *session, flags packetFlags, reader *wire.Reader) {
	now := stamp.at
	if flags&flagAck != 0 {
		ack := readAcknowledgement(reader, s.sentOffset, &t.ackRanges)
		if ack.packetNumber > s.lastEliciter.number {
			reader.Fail()
		}
		if reader.Err() == nil {
			t.handleAcknowledgement(now, s, ack)
		}
	}
	if flags&flagPing != 0 {
		s.scheduleAck(stamp, true)
	}
	t.handleRecords(stamp, s, reader)
	switch {
	case reader.Err() != nil:
		t.closeLink(s, t.counters.closedViolation)
	case flags&flagClose != 0:
		t.closeLink(s, t.counters.closedByPeer)
		t.removeLink(now, s)
	case flags&flagIdle != 0 && s.holders == 0 && s.sender == nil:
		t.closeLink(s, t.counters.closedIdle)
	case s.isFlushQueued:
	case s.isAckDue(now) || s.canSendFrames():
		t.queueFlush(s)
	default:
		t.scheduleLink(s)
	}
}

func (t *Transport) handleRecords(stamp packetStamp, s *session, reader *wire.Reader) {
	for reader.Len() > 0 && s.state == stateOpen {
		switch reader.Uint8() {
		case recordPadding:
			reader.Rest()
		case recordUnreliable:
			t.deliverFrame(stamp.at, s, reader.Bytes())
		case recordStream:
			offset := reader.Uvarint()
			data := reader.Next(int(reader.Uint16()))
			if len(data) == 0 || offset > s.receivedOffset+maxWindow {
				reader.Fail()
				return
			}
			s.replies.recordArrival(stamp.at)
			s.bytesSinceAck += len(data)
			isOutOfOrder := offset != s.receivedOffset || len(s.reassembly.ranges) > 0
			s.scheduleAck(stamp, isOutOfOrder || s.bytesSinceAck >= ackThreshold)
			t.handleSegment(stamp.at, s, offset, data)
		default:
			reader.Fail()
		}
	}
}

// scheduleAck records that the packet with stamp must be acknowledged.
func (s *session) scheduleAck(stamp packetStamp, isUrgent bool) {
	if stamp.number > s.receivedEliciter.number {
		s.receivedEliciter = stamp
	}
	if isUrgent || !s.replies.isReplyLikely(s.roundTrip.minimum) {
		s.ackAt = stamp.at
	} else if s.ackAt == 0 {
		s.ackAt = stamp.at.Add(maxAckDelay)
	}
}

func (t *Transport) handleAcknowledgement(now clock.Instant, s *session, ack acknowledgement) {
	var outcome ackOutcome
	if w := s.sender; w != nil {
		outcome = w.applyAcknowledgement(ack, now.Add(-s.roundTrip.getUpperBound()))
		s.congestion.recordOutcome(outcome)
		if outcome.lostNumber > s.congestion.recoveryNumber && (s.congestion.isLossHeavy() || s.roundTrip.showsQueue()) {
			s.congestion.shrink(s.sentNumber)
			s.roundTrip.baseline = s.roundTrip.smoothed
			w.isProbeQueued = true // the first retransmission does not wait for the smaller window
			t.counters.congestionEvents.Increment()
		} else if int(s.congestion.size) < 2*w.peakFlightBytes && ack.packetNumber > s.congestion.recoveryNumber {
			s.congestion.grow(outcome.ackedBytes)
		}
		t.sendBytes -= s.discardAckedFrames()
		t.releaseSenderIfEmpty(s)
	}
	if ack.packetNumber == s.lastEliciter.number {
		outcome.sentAt = s.lastEliciter.at
	}
	if ack.packetNumber > s.ackedNumber {
		s.ackedNumber = ack.packetNumber
		t.sampleDelay(now, s, outcome.sentAt, ack.delay)
	} else if outcome.ackedBytes == 0 {
		return
	}

	s.waitingSince, s.probeCount = 0, 0
	if s.ackedNumber < s.lastEliciter.number || s.sender != nil && s.sender.flightBytes > 0 {
		t.startWaiting(now, s)
	}
	if s.isSilent {
		t.setSilent(now, s, false)
	}
}

// deliverFrame passes a frame to its handler. Frames of unknown protocols are dropped, so that a
// later version can add one.
func (t *Transport) deliverFrame(now clock.Instant, s *session, frame []byte) {
	if len(frame) == 0 || link.Protocol(frame[0]) >= link.ProtocolLimit || t.handlers[frame[0]] == nil {
		t.counters.rejectedMalformed.Increment()
		return
	}
	s.lastUsed = now
	t.counters.framesReceived.Increment()
	t.handlers[frame[0]].HandleFrame(now, s.peer, frame)
}
