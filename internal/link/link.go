// Package link is the contract between the transport and the protocols above it.
//
// A link is an authenticated, encrypted session with one relay or shard, or a channel on such a session.
// It carries frames, whose first byte is a Protocol.
// Frames passed to Send arrive once and in order for as long as the session
// lasts, and so do those passed to SendBulk; there is no order between the two. A peer that restarts appears as HandlePeerDown followed by HandlePeerUp.
//
// No Links method calls a Handler, so a protocol may call Links from anywhere, handlers included.
package link

import (
	"iter"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// MaxFrameSize is the size limit of a frame passed to Links.Send, in bytes.
const MaxFrameSize = 64 << 10

// MaxUnreliableFrameSize is the size limit of a frame passed to Links.SendUnreliable, in bytes.
const MaxUnreliableFrameSize = 1024

// Peer is a small dense handle of an established link, suitable as a slice index. It is valid
// from HandlePeerUp until HandlePeerDown returns, and is reused afterwards.
type Peer uint32

// NoPeer is never the handle of a link.
const NoPeer Peer = 0

// Protocol is the first byte of a frame. It selects the Handler that receives the frame.
type Protocol uint8

// The protocols above the transport, which uses 0 itself.
const (
	ProtocolForward Protocol = iota + 1
	ProtocolOverlay
	ProtocolReplica
	ProtocolEpoch
	ProtocolShortcut // holds links, and has no frames
	ProtocolClock
	ProtocolConnection
	ProtocolImportCancellation
	ProtocolChannel // carries the frames of further shards
	ProtocolLimit   // one above the highest protocol
)

// ProtocolSet has one bit for each Protocol.
type ProtocolSet uint16

// Contains reports whether protocol is in the set.
func (s ProtocolSet) Contains(protocol Protocol) bool { return s&(1<<protocol) != 0 }

// Set adds or removes protocol.
func (s *ProtocolSet) Set(protocol Protocol, isContained bool) {
	if *s &^= 1 << protocol; isContained {
		*s |= 1 << protocol
	}
}

// Info describes an established link.
type Info struct {
	Relay identity.RelayID
	// Process is the ID of the process that serves Relay, which is that of its first shard.
	Process identity.RelayID
	// Endpoint is where the peer's authenticated datagrams last came from. Several peers can share one.
	Endpoint netip.AddrPort
	// Advertised is where to dial the peer with Connect: the endpoint that it advertises, which is its
	// gateway's if it has a tunnel, or else Endpoint. Its Scope is at least that of Endpoint.
	Advertised netip.AddrPort
	// Alternative is the peer's IPv6 endpoint, where this relay can dial it without a gateway. It is zero
	// if the peer has none, if IPv6 has never worked here, or if UDP works in the family of Advertised.
	Alternative netip.AddrPort
	// Server is where this relay can open a TCP connection to the peer. It is zero if there is no such endpoint.
	Server netip.AddrPort

	Features   Features      // that both ends support
	RoundTrip  time.Duration // smoothed; measured from the handshake onwards
	SendWindow int           // the bytes that congestion control admits in one round trip
	LastHeard  clock.Instant
	Sibling    bool // the peer runs in this process
	Indirect   bool // the peer's packets pass a gateway, and no direct path is known
	HasGateway bool // Advertised is its gateway's endpoint
	Inbound    bool // the peer started the handshake
	Silent     bool // a frame or keepalive is overdue for acknowledgement
	Dormant    bool // it has been silent for the time after which other links end
	Held       bool // by a protocol at either end
	Withdrawn  bool // in HandlePeerDown: Relay has left Process, whose link remains
	// Term is positive if Relay is a group's shard, and rises with each of its leaders.
	Term uint64
}

// Links is the service that the transport offers to protocols.
type Links interface {
	// Connect starts a handshake, unless one is running or the link exists and is not dormant at another endpoint. A zero expected
	// accepts any relay, as bootstrap endpoints require. Success is reported by HandlePeerUp.
	// Failure is not reported: the handshake is abandoned after a few seconds.
	Connect(now clock.Instant, endpoint netip.AddrPort, expected identity.RelayID)
	// Close ends a link and tells the peer. If ban is positive, the relay is refused that long.
	Close(now clock.Instant, peer Peer, ban time.Duration)
	// Hold keeps a link open for holder. A link that neither end holds is closed once idle.
	// If keepalive is positive, the link is probed whenever it has been quiet that long.
	Hold(now clock.Instant, peer Peer, holder Protocol, keepalive time.Duration)
	// Release undoes Hold.
	Release(now clock.Instant, peer Peer, holder Protocol)

	// Send copies frame into the link's reliable stream. It returns false, and sends nothing,
	// if the link's send buffer or the relay's total of send buffers is full.
	Send(now clock.Instant, peer Peer, frame []byte) bool
	// SendAwaitingReply is like Send for a frame that peer answers after one commit. On a quiet link the
	// acknowledgement then shares the answer's datagram, and a loss is noticed that much later.
	SendAwaitingReply(now clock.Instant, peer Peer, frame []byte) bool
	// SendBulk is like Send for the link's second stream, which has its own send buffer and is sent
	// only when the first has nothing to send.
	SendBulk(now clock.Instant, peer Peer, frame []byte) bool
	// BulkBacklog returns the number of bytes passed to SendBulk that peer has not acknowledged.
	BulkBacklog(peer Peer) int
	// SendUnreliable sends frame at most once, unordered, and elicits no acknowledgement.
	SendUnreliable(now clock.Instant, peer Peer, frame []byte)
	// Backlog returns the number of bytes passed to Send that peer has not acknowledged.
	Backlog(peer Peer) int
	// Unacknowledged yields those frames, oldest first, each with its position in the link's
	// sequence of frames, which starts at 1. The caller may send to other peers meanwhile.
	Unacknowledged(peer Peer) iter.Seq2[uint64, []byte]

	// GetOwnEndpoint returns where other relays should dial this one: the endpoint that it advertises,
	// or else the one that most peers observe. It is zero until either is known.
	GetOwnEndpoint() netip.AddrPort
	// Info describes a link.
	Info(peer Peer) Info
	// FindByTag returns the link to the relay with that tag, or NoPeer.
	FindByTag(tag identity.RelayTag) Peer
	// FindByEndpoint returns a link to a relay at endpoint, or NoPeer.
	FindByEndpoint(endpoint netip.AddrPort) Peer
	// Peers yields every established link in ascending order of handle.
	Peers() iter.Seq[Peer]
}

// Handler receives the transport's events. Every protocol receives every peer event.
type Handler interface {
	// HandlePeerUp reports a new link, whichever end started it.
	HandlePeerUp(now clock.Instant, peer Peer)
	// HandlePeerSilent reports that an acknowledgement is overdue by about two round trips
	// (silent is true), or that acknowledgements resumed. The transport keeps retransmitting.
	HandlePeerSilent(now clock.Instant, peer Peer, silent bool)
	// HandlePeerDown reports the end of a link. Info and Unacknowledged work during the call.
	HandlePeerDown(now clock.Instant, peer Peer)
	// HandleFrame delivers a frame, Protocol byte included. It is valid only during the call.
	HandleFrame(now clock.Instant, peer Peer, frame []byte)
}
