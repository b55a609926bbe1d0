package transport

import (
	"bytes"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/rtt"
	"mosaiccommons.example/hypermesh/internal/transport/congestion"
)

type sessionState uint8

const (
	stateDialing     sessionState = iota // the initiator awaits a cookie or a response
	stateUnconfirmed                     // the responder awaits a packet, which a replayer cannot seal
	stateOpen
	stateClosing // HandlePeerDown has not returned yet
	stateRemoved
)

// session is one handshake and the link that results from it. State that only a busy link needs
// is behind pointers that are nil while the link is idle.
type session struct {
	relay          identity.RelayID
	endpoint       netip.AddrPort // the peer's source if that is known, and otherwise its gateway
	nextAtEndpoint *session
	advertised     netip.AddrPort // where the peer can be dialled
	advertisement  advertisement
	observed       packedEndpoint // where the peer last said that it reaches this relay
	features       link.Features
	localIndex     sessionIndex
	remoteIndex    sessionIndex
	peer           link.Peer
	timer          clock.Timer

	state              sessionState
	role               tunnelRole
	formerRole         tunnelRole // until drainUntil
	indirectCount      uint8      // flushes through a gateway since the last direct datagram
	directTrialCount   uint8      // direct flushes since then, while directAt is 0
	gatewayCounts      gatewayCounts
	holders            link.ProtocolSet
	pendingFlags       packetFlags // force a packet in the next flush
	probeCount         uint8       // timeouts since the last acknowledgement
	isStream           bool        // the direct path is over TCP
	isStreamAccepted   bool        // and the peer has opened that connection, so endpoint has no UDP port
	hasRefusedTunnel   bool
	isInbound          bool
	isSilent           bool
	hasSkippedProbe    bool // the latest timeout sent nothing; see shouldSkipProbe
	isDormant          bool // silent for downTimeout
	allowsDormancy     bool
	wasStalled         bool // a stall has deferred a probe since the last acknowledgement, so probeCount does not measure loss
	isHeldByPeer       bool
	wasPinged          bool // the latest packet from the peer was a ping
	isFlushQueued      bool
	hasRoundTripSample bool // roundTrip no longer comes from the handshake

	keys          sessionKeys
	replay        replayWindow
	roundTrip     rtt.Estimator
	congestion    congestion.Controller
	sentNumber    uint64      // of the latest packet; the first is 1
	ackedNumber   uint64      // the highest that the peer acknowledged
	refusedNumber uint64      // the latest that the peer acknowledged with flagRefused
	lastEliciter  packetStamp // the latest sent packet that elicits an acknowledgement

	receivedEliciter packetStamp // the highest received packet that elicits an acknowledgement
	replies          replyPredictor
	bytesSinceAck    int
	hasRefused       bool // see flagRefused

	openedAt     clock.Instant // before that, when the handshake began
	lastHeard    clock.Instant
	directAt     clock.Instant // when a datagram last came straight from endpoint; 0 if none has
	refreshAt    clock.Instant // of the direct path; 0 unless this relay has a tunnel
	drainUntil   clock.Instant // see isDrainingTunnel
	lastUsed     clock.Instant // the idle timeout starts here
	nextHintAt   clock.Instant // unknown-session hints are ignored until then
	ackAt        clock.Instant // when the delayed acknowledgement is due; 0 if none is owed
	waitingSince clock.Instant // start of the wait for an acknowledgement; 0 if none is awaited
	revivedAt    clock.Instant // when the link last stopped being dormant
	queuedUntil  clock.Instant // the peer counts as saturated until then; see isCoalescing
	probeAt      clock.Instant // valid while waitingSince is set
	keepalives   [link.ProtocolLimit]time.Duration

	dial    *dialState
	accept  *acceptState
	sender  *sender
	streams [streamCount]stream
}

// hasKeys reports whether the handshake has replaced the zero secrets, which anyone could seal with.
func (s *session) hasKeys() bool { return s.keys.receive.secret != [keySize]byte{} }

// packetStamp records when a packet was sent or received.
type packetStamp struct {
	number uint64
	at     clock.Instant
}

func (t *Transport) addSession(s *session) *session {
	for s.localIndex == 0 || t.sessions[s.localIndex] != nil {
		s.localIndex = sessionIndex(t.random.Uint64())
	}
	t.sessions[s.localIndex] = s
	return s
}

func (t *Transport) removeSession(s *session) {
	t.endHandshake(s)
	t.timers.StopTimer(&s.timer)
	delete(t.sessions, s.localIndex)
	s.state, s.keys = stateRemoved, sessionKeys{}
}

func (t *Transport) endHandshake(s *session) {
	if s.dial != nil {
		t.dialer.remove(s)
	}
	if s.accept != nil {
		delete(t.listener.unconfirmed, s.accept.key)
	}
	s.dial, s.accept = nil, nil
}

// findLink returns the open link to relay, or nil.
func (t *Transport) findLink(relay identity.RelayID) *session {
	if s := t.peers[t.byTag[relay.Tag()]]; s != nil && s.relay == relay {
		return s
	}
	return nil
}

// admitLink reports whether a link to relay may open, and counts the cause if not.
func (t *Transport) admitLink(now clock.Instant, relay identity.RelayID, isUnsolicited bool) bool {
	existing := t.peers[t.byTag[relay.Tag()]]
	isFull := len(t.byTag) >= t.limits.MaxLinks || isUnsolicited && t.inboundCount >= t.limits.MaxInboundLinks
	switch {
	case relay.Tag() == t.self.Tag() || existing != nil && existing.relay != relay:
		t.counters.rejectedIdentity.Increment()
	case t.bans[relay] > now:
		t.counters.rejectedBanned.Increment()
	case existing == nil && isFull:
		t.counters.rejectedLinkLimit.Increment()
	default:
		return true
	}
	return false
}

// openLink makes an authenticated session the link to its relay, in place of any earlier one.
// used is the path of the handshake.
func (t *Transport) openLink(now clock.Instant, s *session, used path, roundTrip time.Duration) {
	t.countIfDialled(s, used)
	s.congestion.Restart()
	t.restoreWindow(now, s)
	if previous := t.findLink(s.relay); previous != nil {
		if previous.endpoint == s.endpoint {
			s.congestion.InheritWindow(&previous.congestion)
		}
		t.closeLink(previous, t.counters.closedReplaced)
	}
	// Handlers must see the end of an earlier link to this relay before the start of the new one.
	for _, queued := range t.flushQueue {
		if queued.state == stateClosing && queued.relay == s.relay {
			t.removeLink(now, queued)
		}
	}
	t.endHandshake(s)
	for redundant := t.dialer.find(s.relay); redundant != nil; redundant = t.dialer.find(s.relay) {
		t.removeSession(redundant)
	}

	if last := len(t.freePeers) - 1; last >= 0 {
		s.peer, t.freePeers = t.freePeers[last], t.freePeers[:last]
	} else {
		s.peer, t.peers = link.Peer(len(t.peers)), append(t.peers, nil)
	}
	t.peers[s.peer], t.byTag[s.relay.Tag()] = s, s.peer
	t.byEndpoint.addLink(s)
	if s.isInbound {
		t.inboundCount++
	}
	isAdvertisedStale := t.own.advertisedAt >= s.openedAt
	s.state, s.openedAt, s.lastHeard, s.lastUsed = stateOpen, now, now, now
	s.roundTrip = newRoundTripEstimator(roundTrip)
	s.updateAdvertised()
	if used.isDirect() && !t.isFiltered(used) {
		t.recordDirectPath(now, s, used)
	}
	t.noteForwarding(now, used)
	t.own.countVote(s, used)
	if observed := s.observed.unpack(); !s.isInbound && used.isDirect() && !used.isStream && !t.own.isObserved(observed.Addr()) {
		t.own.hasNewObservation = true // the vote's lead could outlast all handshakes of a small network
		t.scheduleTunnelCheck(now)
	}
	if t.hasWorkingGateway() != t.needsTunnel() || t.makeAdvertisement() != t.own.advertisement {
		t.scheduleTunnelCheck(now)
	}
	if isAdvertisedStale {
		t.sendAdvertisement(now, s)
	}
	t.counters.opened.Increment()
	t.queueFlush(s)
	t.multiplexer.HandlePeerUp(now, s.peer)
}

// closeLink takes an open link out of service. The next Advance tells the peer and the handlers.
func (t *Transport) closeLink(s *session, cause *counter.Counter) {
	if s.state != stateOpen {
		return
	}
	cause.Increment()
	t.rememberIPv6Endpoint(s)
	s.state = stateClosing
	s.pendingFlags |= flagClose
	delete(t.byTag, s.relay.Tag())
	t.byEndpoint.removeLink(s)
	if s.isInbound {
		t.inboundCount--
	}
	t.queueFlush(s)
}

// removeLink reports the end of a closing link and frees its handle and buffers.
func (t *Transport) removeLink(now clock.Instant, s *session) {
	t.multiplexer.HandlePeerDown(now, s.peer)
	t.noteLinkChange(now, s)
	if s.isSilent {
		t.silentCount--
	}
	t.releaseSender(s)
	for id := range s.streams {
		t.releaseReassembly(&s.streams[id])
	}
	t.removeClient(now, s)
	t.peers[s.peer] = nil
	t.freePeers = append(t.freePeers, s.peer)
	t.removeSession(s)
}

func (t *Transport) queueFlush(s *session) {
	if !s.isFlushQueued {
		s.isFlushQueued = true
		t.flushQueue = append(t.flushQueue, s)
	}
}

// banRelay refuses relay until expiry. A full table drops the ban that expires first.
func (t *Transport) banRelay(relay identity.RelayID, expiry clock.Instant) {
	t.bans[relay] = max(t.bans[relay], expiry)
	if len(t.bans) <= t.limits.MaxBans {
		return
	}
	first, firstExpiry := relay, clock.Never
	for banned, bannedUntil := range t.bans {
		if bannedUntil < firstExpiry || bannedUntil == firstExpiry && isLowerID(banned, first) {
			first, firstExpiry = banned, bannedUntil
		}
	}
	delete(t.bans, first)
}

func isLowerID(a, b identity.RelayID) bool { return bytes.Compare(a[:], b[:]) < 0 }
