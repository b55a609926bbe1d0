package transport

import (
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// sender is the outgoing state of a link that has queued or unacknowledged frames.
type sender struct {
	stream       byteQueue // size-prefixed frames, from the first one not wholly acknowledged
	streamOffset uint64    // of the first byte in stream
	ackedOffset  uint64
	unreliable   byteQueue // size-prefixed frames for the next flush

	segments        []segment // from segmentHead on, they partition the sent, unacknowledged bytes
	segmentHead     int
	flightBytes     int // in segments with state segmentInFlight
	lostCount       int // of segments with state segmentLost
	isProbeQueued   bool
	peakFlightBytes int // the window grows to at most twice this, the size that the path has carried
}

type segmentState uint8

const (
	segmentInFlight segmentState = iota
	segmentLost                  // awaits retransmission
	segmentAcked
)

// segment is a run of stream bytes and the latest packet that carried it.
type segment struct {
	offset          uint64
	packet          packetStamp
	size            uint16
	state           segmentState
	isRetransmitted bool
}

func (g *segment) getEnd() uint64 { return g.offset + uint64(g.size) }

func (w *sender) getEndOffset() uint64 { return w.streamOffset + uint64(w.stream.getSize()) }

func (w *sender) setState(g *segment, state segmentState) {
	switch g.state {
	case segmentInFlight:
		w.flightBytes -= int(g.size)
	case segmentLost:
		w.lostCount--
	}
	switch g.state = state; state {
	case segmentInFlight:
		w.flightBytes += int(g.size)
	case segmentLost:
		w.lostCount++
	}
}

// queueProbe has the oldest segment retransmitted, whatever the congestion window.
func (w *sender) queueProbe() {
	if w.segmentHead < len(w.segments) {
		w.setState(&w.segments[w.segmentHead], segmentLost)
		w.isProbeQueued = true
	}
}

// canSendStream reports whether the link has stream bytes to send and room in its windows.
func (s *session) canSendStream() bool {
	w := s.sender
	hasRoom := w.flightBytes < int(s.congestion.size)
	return w.lostCount > 0 && (hasRoom || w.isProbeQueued) || hasRoom && s.getSendableSize() > 0
}

// getSendableSize returns the count of unsent bytes that the receiver's window admits.
func (s *session) getSendableSize() int {
	return int(min(s.sender.getEndOffset(), s.sender.ackedOffset+maxWindow) - s.sentOffset)
}

// appendRetransmissions fills packet with lost segments, oldest first.
func (w *sender) appendRetransmissions(packet []byte, stamp packetStamp) []byte {
	for i := w.segmentHead; w.lostCount > 0 && getStreamRoom(packet) > 0; i++ {
		if w.segments[i].state != segmentLost {
			continue
		}
		if room := uint16(getStreamRoom(packet)); w.segments[i].size > room {
			rest := w.segments[i]
			rest.offset, rest.size = rest.offset+uint64(room), rest.size-room
			w.segments[i].size = room
			w.segments = slices.Insert(w.segments, i+1, rest)
			w.lostCount++
		}
		g := &w.segments[i]
		g.packet, g.isRetransmitted, w.isProbeQueued = stamp, true, false
		w.setState(g, segmentInFlight)
		packet = w.appendSegment(packet, g)
	}
	return packet
}

// appendNewSegment fills packet with stream bytes that have not been sent yet.
func (s *session) appendNewSegment(packet []byte, stamp packetStamp) []byte {
	w, size := s.sender, min(getStreamRoom(packet), s.getSendableSize())
	if size <= 0 {
		return packet
	}
	if len(w.segments) == cap(w.segments) && w.segmentHead >= len(w.segments)/2 {
		w.segments, w.segmentHead = append(w.segments[:0], w.segments[w.segmentHead:]...), 0
	}
	w.segments = append(w.segments, segment{offset: s.sentOffset, packet: stamp, size: uint16(size)})
	w.flightBytes += size
	s.sentOffset += uint64(size)
	return w.appendSegment(packet, &w.segments[len(w.segments)-1])
}

func (w *sender) appendSegment(packet []byte, g *segment) []byte {
	packet = binary.AppendUvarint(append(packet, recordStream), g.offset)
	packet = binary.LittleEndian.AppendUint16(packet, g.size)
	return append(packet, w.stream.getBytes()[g.offset-w.streamOffset:][:g.size]...)
}

func getStreamRoom(packet []byte) int { return maxPacketSize - len(packet) - maxStreamRecordOverhead }

// ackOutcome is what one acknowledgement revealed.
type ackOutcome struct {
	ackedBytes int
	lostBytes  int
	lostNumber uint64        // the highest packet number newly found lost; 0 if none
	sentAt     clock.Instant // of the packet that the acknowledgement names; 0 if unknown
}

// applyAcknowledgement marks the segments that ack covers. A segment that it omits is lost if a
// later packet arrived, and either reorderThreshold is reached or it was sent before lossCutoff.
func (w *sender) applyAcknowledgement(ack acknowledgement, lossCutoff clock.Instant) (outcome ackOutcome) {
	w.ackedOffset = max(w.ackedOffset, ack.offset)
	ranges := ack.ranges
	for i := w.segmentHead; i < len(w.segments); i++ {
		g := &w.segments[i]
		if g.packet.number > ack.packetNumber && !g.isRetransmitted {
			break // all further segments were first sent later still
		}
		if g.packet.number == ack.packetNumber {
			outcome.sentAt = g.packet.at
		}
		for len(ranges) > 0 && ranges[0].end < g.getEnd() {
			ranges = ranges[1:]
		}
		switch {
		case g.state == segmentAcked:
		case g.getEnd() <= w.ackedOffset || len(ranges) > 0 && ranges[0].start <= g.offset:
			outcome.ackedBytes += int(g.size)
			w.setState(g, segmentAcked)
		case g.state == segmentInFlight && g.packet.number < ack.packetNumber &&
			(g.packet.number+reorderThreshold <= ack.packetNumber || g.packet.at < lossCutoff):
			outcome.lostBytes += int(g.size)
			outcome.lostNumber = max(outcome.lostNumber, g.packet.number)
			w.setState(g, segmentLost)
		}
	}
	for w.segmentHead < len(w.segments) && w.segments[w.segmentHead].state == segmentAcked {
		w.segmentHead++
	}
	return outcome
}

// discardAckedFrames drops the frames that end before the first unacknowledged segment, and
// returns their size.
func (s *session) discardAckedFrames() int {
	w, limit := s.sender, s.sentOffset
	if w.segmentHead < len(w.segments) {
		limit = w.segments[w.segmentHead].offset
	}
	acked := w.stream.getBytes()[:limit-w.streamOffset]
	rest := acked
	for frame, next := splitFrame(rest); frame != nil; frame, next = splitFrame(rest) {
		rest = next
		s.ackedFrames++
	}
	size := len(acked) - len(rest)
	w.stream.discard(size)
	w.streamOffset += uint64(size)
	w.ackedOffset = max(w.ackedOffset, limit)
	return size
}

// splitFrame returns the size-prefixed frame at the start of data and the bytes after it, or nil
// and data if the frame is incomplete.
func splitFrame(data []byte) (frame, rest []byte) {
	size, prefixLength := binary.Uvarint(data)
	if prefixLength <= 0 || size > uint64(len(data)-prefixLength) {
		return nil, data
	}
	end := prefixLength + int(size)
	return data[prefixLength:end:end], data[end:]
}
