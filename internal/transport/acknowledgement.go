package transport

import (
	"encoding/binary"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// maxAckDelay is how long an acknowledgement waits for a datagram to share. It waits on links
	// whose round trip is below shortRoundTrip, and on others only if a reply is likely in that time.
	maxAckDelay    = 25 * time.Millisecond
	shortRoundTrip = 12 * time.Millisecond
	// maxReplyDelay replaces it for a frame that awaits a reply. It covers a commit on a distant replica.
	maxReplyDelay = 150 * time.Millisecond
	// ackThreshold is the count of stream bytes that is acknowledged without delay: two datagrams.
	ackThreshold = 2 << 10
	// maxAckRanges bounds the out-of-order ranges that a receiver keeps for a stream. An
	// acknowledgement lists all of them, so whatever it omits had not been accepted when it was sent.
	// A range takes at most 6 bytes, so those of both streams fit in a packet.
	maxAckRanges = 88
)

// byteRange is the half-open interval [start, end) of stream offsets.
type byteRange struct{ start, end uint64 }

// byteSet is the part of a stream that has arrived.
type byteSet struct {
	offset uint64      // every earlier byte has arrived
	ranges []byteRange // beyond offset; ascending and disjoint
}

// acknowledgement is the complete state of a receiver.
type acknowledgement struct {
	packetNumber uint64        // the highest of a packet that elicited an acknowledgement
	delay        time.Duration // since that packet arrived
	received     [streamCount]byteSet
	checksum     uint32 // the exclusive or of the streams' receivedChecksum
}

// getFlags announces the acknowledgement. The set of the bulk stream is omitted while it is empty.
func (a *acknowledgement) getFlags() packetFlags {
	if bulk := a.received[streamBulk]; bulk.offset == 0 && len(bulk.ranges) == 0 {
		return flagAck
	}
	return flagAck | flagBulkAck
}

func (a *acknowledgement) appendTo(packet []byte) []byte {
	packet = binary.AppendUvarint(packet, a.packetNumber)
	packet = binary.AppendUvarint(packet, uint64(a.delay/time.Microsecond))
	packet = a.received[streamControl].appendTo(binary.LittleEndian.AppendUint32(packet, a.checksum))
	if a.getFlags()&flagBulkAck != 0 {
		packet = a.received[streamBulk].appendTo(packet)
	}
	return packet
}

func (b byteSet) appendTo(packet []byte) []byte {
	packet = append(binary.AppendUvarint(packet, b.offset), byte(len(b.ranges)))
	previousEnd := b.offset
	for _, received := range b.ranges {
		packet = binary.AppendUvarint(packet, received.start-previousEnd)
		packet = binary.AppendUvarint(packet, received.end-received.start)
		previousEnd = received.end
	}
	return packet
}

// readAcknowledgement decodes the ranges into storage. It fails reader if the acknowledgement
// covers a packet or a byte that s has not sent.
func (s *session) readAcknowledgement(reader *wire.Reader, flags packetFlags, storage *[streamCount][maxAckRanges]byteRange) acknowledgement {
	ack := acknowledgement{packetNumber: reader.Uvarint(), delay: time.Duration(min(reader.Uvarint(), 1<<32)) * time.Microsecond}
	ack.checksum = reader.Uint32()
	ack.received[streamControl] = readByteSet(reader, s.getSentOffset(streamControl), &storage[streamControl])
	if flags&flagBulkAck != 0 {
		ack.received[streamBulk] = readByteSet(reader, s.getSentOffset(streamBulk), &storage[streamBulk])
	}
	if ack.packetNumber > s.lastEliciter.number {
		reader.Fail()
	}
	return ack
}

// verifyAcknowledgement extends the streams' ackedChecksum, and reports whether both ends have the same
// history. They do not if either is a VM that was restored with its memory: the bytes that it now sends
// would pass for duplicates, and the peer's answers to the lost ones for answers to these.
// Only a packet that another has overtaken may acknowledge less than an earlier one.
func (s *session) verifyAcknowledgement(ack *acknowledgement, isLatestPacket bool) bool {
	var checksum uint32
	for id := range streamCount {
		st, start, end := &s.streams[id], s.getAckedOffset(id), ack.received[id].offset
		if end < start {
			return !isLatestPacket
		}
		if end > start {
			st.ackedChecksum = s.sender.queues[id].findChecksum(st.ackedChecksum, end)
			s.sender.queues[id].ackedOffset = end
		}
		checksum ^= st.ackedChecksum
	}
	return checksum == ack.checksum
}

func readByteSet(reader *wire.Reader, sentOffset uint64, storage *[maxAckRanges]byteRange) byteSet {
	var offset uint64
	readOffset := func() uint64 {
		if step := reader.Uvarint(); step <= sentOffset-offset {
			offset += step
		} else {
			reader.Fail()
		}
		return offset
	}
	set, rangeCount := byteSet{offset: readOffset()}, reader.Uint8()
	if rangeCount > maxAckRanges {
		reader.Fail()
		return set
	}
	set.ranges = storage[:rangeCount]
	for i := range set.ranges {
		set.ranges[i] = byteRange{readOffset(), readOffset()}
	}
	return set
}

// replyPredictor learns whether this end answers a link's frames within maxAckDelay, as a replica
// does however long the link is.
type replyPredictor struct {
	expectedBy clock.Instant // 0 unless a frame is unanswered
	score      int8          // saturating, from -2 to 3
}

// isReplyLikely presumes a reply on a short link, where a receipt returns in time, and none on a long one.
func (p *replyPredictor) isReplyLikely(roundTrip time.Duration) bool {
	return p.score >= 2 || roundTrip < shortRoundTrip && p.score > -2
}

func (p *replyPredictor) recordArrival(now clock.Instant) {
	if now > p.expectedBy {
		p.recordSend(now)
		p.expectedBy = now.Add(maxAckDelay)
	}
}

func (p *replyPredictor) recordSend(now clock.Instant) {
	if now <= p.expectedBy {
		p.score = min(p.score+1, 3)
	} else if p.expectedBy != 0 {
		p.score = max(p.score-1, -2)
	}
	p.expectedBy = 0
}
