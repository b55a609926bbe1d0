package transport

import (
	"cmp"
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

// reorderThreshold is how many later packets must arrive before a packet counts as lost.
const reorderThreshold = 3

// sendQueue holds the frames of one stream until they are acknowledged.
//
//	framesOffset <= ackedOffset <= sentOffset <= framesOffset + frames.getSize()
type sendQueue struct {
	id           streamID
	frames       byteQueue // size-prefixed, from the first one not wholly acknowledged
	framesOffset uint64
	ackedOffset  uint64
	sentOffset   uint64
	sentChecksum uint32 // of the bytes before sentOffset

	segments    []segment // from segmentHead on, they partition the sent, unacknowledged bytes
	segmentHead int
	flightBytes int // in segments with state segmentInFlight
	lostCount   int // of segments with state segmentLost

	stalledOffset uint64        // ackedOffset at the latest timeout
	stalledAt     clock.Instant // of the first timeout at stalledOffset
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
	checksum        uint32 // of the stream up to the segment's end
	size            uint16
	state           segmentState
	isRetransmitted bool
	hasChecksum     bool // false for the first part of a segment that was split
}

func (g *segment) getEnd() uint64 { return g.offset + uint64(g.size) }

// reset empties the queue, which then continues stream id at offset. checksum is that of the bytes before it.
func (q *sendQueue) reset(id streamID, offset uint64, checksum uint32) {
	*q = sendQueue{id: id, framesOffset: offset, ackedOffset: offset, sentOffset: offset, sentChecksum: checksum, segments: q.segments[:0]}
}

func (q *sendQueue) setState(g *segment, state segmentState) {
	q.countSegment(g, -1)
	g.state = state
	q.countSegment(g, 1)
}

func (q *sendQueue) countSegment(g *segment, sign int) {
	switch g.state {
	case segmentInFlight:
		q.flightBytes += sign * int(g.size)
	case segmentLost:
		q.lostCount += sign
	}
}

// markOldestLost has the oldest unacknowledged segment retransmitted. It returns false if there is none.
func (q *sendQueue) markOldestLost() bool {
	if q.segmentHead == len(q.segments) {
		return false
	}
	q.setState(&q.segments[q.segmentHead], segmentLost)
	return true
}

// getUnsentSize returns the count of unsent bytes that the receiver's window admits.
func (q *sendQueue) getUnsentSize() int {
	return int(min(q.framesOffset+uint64(q.frames.getSize()), q.ackedOffset+maxStreamWindow) - q.sentOffset)
}

// appendRetransmissions fills packet with lost segments, oldest first.
func (q *sendQueue) appendRetransmissions(packet []byte, stamp packetStamp) []byte {
	for i := q.segmentHead; q.lostCount > 0 && getStreamSpace(packet) > 0; i++ {
		if q.segments[i].state != segmentLost {
			continue
		}
		if space := uint16(getStreamSpace(packet)); q.segments[i].size > space {
			rest := q.segments[i]
			rest.offset, rest.size = rest.offset+uint64(space), rest.size-space
			q.segments[i].size, q.segments[i].hasChecksum = space, false
			q.segments = slices.Insert(q.segments, i+1, rest)
			q.lostCount++
		}
		g := &q.segments[i]
		g.packet, g.isRetransmitted = stamp, true
		q.setState(g, segmentInFlight)
		packet = q.appendSegment(packet, g)
	}
	return packet
}

// appendNewSegment fills packet with bytes that have not been sent yet.
func (q *sendQueue) appendNewSegment(packet []byte, stamp packetStamp) []byte {
	size := min(getStreamSpace(packet), q.getUnsentSize())
	if size <= 0 {
		return packet
	}
	if len(q.segments) == cap(q.segments) && q.segmentHead >= len(q.segments)/2 {
		q.segments, q.segmentHead = append(q.segments[:0], q.segments[q.segmentHead:]...), 0
	}
	added := segment{offset: q.sentOffset, packet: stamp, size: uint16(size), hasChecksum: true}
	q.flightBytes += size
	q.sentOffset += uint64(size)
	prefetch.Bytes(q.getBytes(q.sentOffset, q.sentOffset+uint64(min(size, q.getUnsentSize()))))
	packet = q.appendSegment(packet, &added)
	q.sentChecksum = extendChecksum(q.sentChecksum, packet[len(packet)-size:])
	added.checksum = q.sentChecksum
	q.segments = append(q.segments, added)
	return packet
}

func (q *sendQueue) appendSegment(packet []byte, g *segment) []byte {
	packet = binary.AppendUvarint(append(packet, recordStream+byte(q.id)), g.offset)
	packet = binary.LittleEndian.AppendUint16(packet, g.size)
	return append(packet, q.getBytes(g.offset, g.getEnd())...)
}

// getBytes returns the stream's bytes from offset start to offset end.
func (q *sendQueue) getBytes(start, end uint64) []byte {
	return q.frames.getBytes()[start-q.framesOffset : end-q.framesOffset]
}

// findChecksum returns the checksum of the bytes before end, given that of the bytes before ackedOffset. An acknowledgement
// nearly always ends with a segment, whose checksum was computed while its bytes were in the processor's cache.
func (q *sendQueue) findChecksum(ackedChecksum uint32, end uint64) uint32 {
	segments := q.segments[q.segmentHead:]
	index, isFound := slices.BinarySearchFunc(segments, end, func(g segment, end uint64) int { return cmp.Compare(g.getEnd(), end) })
	if isFound && segments[index].hasChecksum {
		return segments[index].checksum
	}
	return extendChecksum(ackedChecksum, q.getBytes(q.ackedOffset, end))
}

func getStreamSpace(packet []byte) int { return maxPacketSize - len(packet) - maxStreamRecordOverhead }

// ackOutcome is what one acknowledgement revealed.
type ackOutcome struct {
	ackedBytes int
	lostBytes  int
	lostNumber uint64        // the highest packet number newly found lost; 0 if none
	sentAt     clock.Instant // of the packet that the acknowledgement names; 0 if unknown
}

// applyAcknowledgement marks the segments before ackedOffset or in ranges, and adds them to outcome. Another segment is
// lost if it was sent before packet ackedNumber, and either by reorderThreshold or before lossCutoff.
func (q *sendQueue) applyAcknowledgement(ackedNumber uint64, ranges []byteRange, lossCutoff clock.Instant, outcome *ackOutcome) {
	for i := q.segmentHead; i < len(q.segments); i++ {
		g := &q.segments[i]
		if g.packet.number > ackedNumber && !g.isRetransmitted {
			break // all further segments were first sent later still
		}
		if g.packet.number == ackedNumber {
			outcome.sentAt = g.packet.at
		}
		for len(ranges) > 0 && ranges[0].end < g.getEnd() {
			ranges = ranges[1:]
		}
		switch {
		case g.state == segmentAcked:
		case g.getEnd() <= q.ackedOffset || len(ranges) > 0 && ranges[0].start <= g.offset:
			outcome.ackedBytes += int(g.size)
			q.setState(g, segmentAcked)
		case g.state == segmentInFlight && g.packet.number < ackedNumber &&
			(g.packet.number+reorderThreshold <= ackedNumber || g.packet.at < lossCutoff):
			outcome.lostBytes += int(g.size)
			outcome.lostNumber = max(outcome.lostNumber, g.packet.number)
			q.setState(g, segmentLost)
		}
	}
	for q.segmentHead < len(q.segments) && q.segments[q.segmentHead].state == segmentAcked {
		q.segmentHead++
	}
}

// discardAckedFrames drops the frames that end before the first unacknowledged segment.
func (q *sendQueue) discardAckedFrames() (frameCount uint64, size int) {
	limit := q.sentOffset
	if q.segmentHead < len(q.segments) {
		limit = q.segments[q.segmentHead].offset
	}
	acked := q.frames.getBytes()[:limit-q.framesOffset]
	rest := acked
	for frame, next := splitFrame(rest); frame != nil; frame, next = splitFrame(rest) {
		rest = next
		frameCount++
	}
	size = len(acked) - len(rest)
	q.frames.discard(size)
	q.framesOffset += uint64(size)
	q.ackedOffset = max(q.ackedOffset, limit)
	return frameCount, size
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
