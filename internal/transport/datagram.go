package transport

import (
	"encoding/binary"
	"time"

	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxDatagramSize is the size limit of a UDP payload, in bytes. It fits every IPv6 path.
const MaxDatagramSize = 1200

// The first byte of a datagram holds the wire version in its high half and the kind in its low
// half. The next four are a session index. Field sizes in bytes:
//
//	hello       kind, sender's index, network 8, zero padding to the size of a cookie datagram
//	cookie      kind, receiver's index, relay ID 32, cookie 16
//	initiation  kind, sender's index, network 8, responder's tag 8, attempt 1, cookie 16, Noise message 1
//	response    kind, receiver's index, attempt 1, Noise message 2
//	data        kind, receiver's index, packet number 8, sealed packet
//	unknown     kind, the index that named no session
//
// No reply to an unauthenticated datagram is larger than that datagram.
const (
	wireVersion = 1

	kindHello      = wireVersion<<4 | 1
	kindCookie     = wireVersion<<4 | 2
	kindInitiation = wireVersion<<4 | 3
	kindResponse   = wireVersion<<4 | 4
	kindData       = wireVersion<<4 | 5
	kindUnknown    = wireVersion<<4 | 6

	keySize        = 32
	tagSize        = 16
	cookieSize     = 16
	prefixSize     = 1 + 4
	helloSize      = prefixSize + keySize + cookieSize
	initiationSize = prefixSize + 8 + 8 + 1 + cookieSize + keySize + (keySize + tagSize) + (keySize + 4 + tagSize)
	responseSize   = prefixSize + 1 + keySize + (3*4 + tagSize)
	dataHeaderSize = prefixSize + 8
	minDataSize    = dataHeaderSize + 1 + tagSize
	maxPacketSize  = MaxDatagramSize - dataHeaderSize - tagSize
)

// sessionIndex names a session at one of its ends. It is random and never zero.
type sessionIndex uint32

// packetFlags is the first byte of a packet, the plaintext of a data datagram. An acknowledgement
// follows if flagAck is set, then records.
type packetFlags uint8

const (
	flagAck   packetFlags = 1 << iota
	flagPing              // acknowledge at once
	flagHeld              // the sender holds the link
	flagIdle              // close the link unless the receiver needs it
	flagClose             // the sender has closed the link
)

// Record types.
const (
	recordPadding    = iota // fills the rest of the packet
	recordStream            // stream offset varint, size 2, bytes
	recordUnreliable        // size varint, frame

	maxStreamRecordOverhead = 1 + binary.MaxVarintLen64 + 2
)

// maxAckRanges bounds the out-of-order ranges that a receiver keeps. An acknowledgement lists all
// of them, so whatever it omits had not been accepted when it was sent.
const maxAckRanges = 64

// byteRange is the half-open interval [start, end) of stream offsets.
type byteRange struct{ start, end uint64 }

// acknowledgement is the complete state of a receiver.
type acknowledgement struct {
	packetNumber uint64        // the highest of a packet that elicited an acknowledgement
	delay        time.Duration // since that packet arrived
	offset       uint64        // every earlier stream byte has arrived
	ranges       []byteRange   // received beyond offset; ascending and disjoint
}

func appendAcknowledgement(packet []byte, ack acknowledgement) []byte {
	packet = binary.AppendUvarint(packet, ack.packetNumber)
	packet = binary.AppendUvarint(packet, uint64(ack.delay/time.Microsecond))
	packet = binary.AppendUvarint(packet, ack.offset)
	packet = append(packet, byte(len(ack.ranges)))
	previousEnd := ack.offset
	for _, received := range ack.ranges {
		packet = binary.AppendUvarint(packet, received.start-previousEnd)
		packet = binary.AppendUvarint(packet, received.end-received.start)
		previousEnd = received.end
	}
	return packet
}

// readAcknowledgement decodes the ranges into storage. It fails reader if any offset exceeds
// sentOffset, the end of the bytes that were sent.
func readAcknowledgement(reader *wire.Reader, sentOffset uint64, storage *[maxAckRanges]byteRange) acknowledgement {
	var offset uint64
	readOffset := func() uint64 {
		if step := reader.Uvarint(); step <= sentOffset-offset {
			offset += step
		} else {
			reader.Fail()
		}
		return offset
	}
	ack := acknowledgement{
		packetNumber: reader.Uvarint(),
		delay:        time.Duration(min(reader.Uvarint(), 1<<32)) * time.Microsecond,
		offset:       readOffset(),
	}
	rangeCount := reader.Uint8()
	if rangeCount > maxAckRanges {
		reader.Fail()
		return ack
	}
	ack.ranges = storage[:rangeCount]
	for i := range ack.ranges {
		ack.ranges[i] = byteRange{readOffset(), readOffset()}
	}
	return ack
}

func hasValidSize(kind byte, size int) bool {
	switch kind {
	case kindData:
		return size >= minDataSize && size <= MaxDatagramSize
	case kindHello, kindCookie:
		return size == helloSize
	case kindInitiation:
		return size == initiationSize
	case kindResponse:
		return size == responseSize
	case kindUnknown:
		return size == prefixSize
	}
	return false
}
