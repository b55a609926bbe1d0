package transport

import "encoding/binary"

const (
	// MaxDatagramSize is the size limit of a UDP payload, in bytes. It fits every IPv6 path.
	MaxDatagramSize = 1232
	// FullDatagramSize is that limit without the header of a tunnel.
	FullDatagramSize = 1200
)

// The first byte of a datagram holds the wire version in its high half and the kind in its low
// half. The next four are a session index. Field sizes in bytes:
//
//	hello       kind, sender's index, network 8, version 1, zero padding to the size of a cookie datagram
//	cookie      kind, receiver's index, relay ID 32, cookie 16
//	initiation  kind, sender's index, network 8, responder's tag 8, attempt 1, cookie 16, Noise message 1
//	response    kind, receiver's index, attempt 1, Noise message 2
//	data        kind, receiver's index, packet number 6, salt 6, sealed packet
//	unknown     kind, the index that named no session
//
// A tunnel puts one of these headers before any of them. A tag of 0 means the relay at the endpoint.
//
//	transit       kind, tag of the receiver's client 8, tag of the sender's client 8
//	to gateway    kind, gateway's index of the client's link, destination endpoint 18, tag of its client 8
//	from gateway  kind, client's index of that link, source endpoint 18, tag of its client 8
//
// No reply to an unauthenticated datagram is larger than that datagram. A hello has the same first
// byte in every version, so that relays of different versions can tell their operators. Relays of
// different versions cannot link, so a change should be a link.Features bit or a wire.Extensions field instead.
const (
	wireVersion = 3
	kindMask    = 0x0f

	kindHello       = 0x11
	kindCookie      = wireVersion<<4 | 2
	kindInitiation  = wireVersion<<4 | 3
	kindResponse    = wireVersion<<4 | 4
	kindData        = wireVersion<<4 | 5
	kindUnknown     = wireVersion<<4 | 6
	kindTransit     = wireVersion<<4 | 7
	kindToGateway   = wireVersion<<4 | 8
	kindFromGateway = wireVersion<<4 | 9

	keySize            = 32
	tagSize            = 16
	cookieSize         = 16
	offerSize          = advertisementSize + len(packedEndpoint{}) + 8 // see appendOffer
	prefixSize         = 1 + 4
	helloSize          = prefixSize + keySize + cookieSize
	responderTagOffset = prefixSize + 8
	initiationSize     = responderTagOffset + 8 + 1 + cookieSize + keySize + (keySize + tagSize) + (keySize + 4 + offerSize + tagSize)
	responseSize       = prefixSize + 1 + keySize + (3*4 + offerSize + tagSize)
	maxHandshakeSize   = 512 // a later release may append to either Noise payload
	dataHeaderSize     = prefixSize + nonceSize
	minDataSize        = dataHeaderSize + 1 + tagSize
	maxPacketSize      = FullDatagramSize - dataHeaderSize - tagSize

	transitHeaderSize   = 1 + 8 + 8
	maxTunnelHeaderSize = prefixSize + len(packedEndpoint{}) + 8
)

// sessionIndex names a session at one of its ends. It is random and never zero.
type sessionIndex uint32

// packetFlags is the first byte of a packet, the plaintext of a data datagram. An acknowledgement
// follows if flagAck is set, then records.
type packetFlags uint8

const (
	flagAck         packetFlags = 1 << iota
	flagPing                    // acknowledge at once
	flagHeld                    // the sender holds the link
	flagIdle                    // close the link unless the receiver needs it
	flagClose                   // the sender has closed the link
	flagBulkAck                 // the acknowledgement covers the bulk stream too
	flagAwaitsReply             // the acknowledgement may wait for maxReplyDelay
	flagRefused                 // since its last acknowledgement, the sender has dropped a segment for want of a receive window
)

// Record types.
const (
	recordPadding    = iota // fills the rest of the packet
	recordUnreliable        // size varint, frame
	recordStream            // plus a streamID: stream offset varint, size 2, bytes

	maxStreamRecordOverhead = 1 + binary.MaxVarintLen64 + 2
)

// hasTunnelHeader reports whether datagram starts with a whole header of a tunnel.
func hasTunnelHeader(datagram []byte) bool {
	switch {
	case len(datagram) <= transitHeaderSize:
		return false
	case datagram[0] == kindTransit:
		return true
	}
	return len(datagram) > maxTunnelHeaderSize && (datagram[0] == kindToGateway || datagram[0] == kindFromGateway)
}

func hasValidSize(kind byte, size int) bool {
	switch kind {
	case kindData:
		return size >= minDataSize && size <= FullDatagramSize
	case kindHello, kindCookie:
		return size == helloSize
	case kindInitiation:
		return size >= initiationSize && size <= maxHandshakeSize
	case kindResponse:
		return size >= responseSize && size <= maxHandshakeSize
	case kindUnknown:
		return size == prefixSize
	}
	return false
}

// IsLinkDatagram reports whether an outgoing datagram belongs to an authenticated link.
func IsLinkDatagram(datagram []byte) bool { return len(datagram) > 0 && datagram[0] == kindData }
