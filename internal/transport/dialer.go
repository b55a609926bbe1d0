package transport

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// The nth timeout of a handshake lasts n times handshakeRetryStep: 6 s in all.
	handshakeRetryStep   = 400 * time.Millisecond
	maxHandshakeTimeouts = 5
	// A responder that defers an initiation with a cookie is alive but busy, and gets 18 s.
	maxDeferredTimeouts   = 9
	maxHandshakeDatagrams = 16
	// hintInterval is the least time between handshakes that hints start for one link.
	hintInterval = time.Second
)

// dialer holds the handshakes that this relay initiates.
type dialer struct {
	queue        []dialTarget
	targets      map[dialTarget]struct{} // queued or running
	runningCount int
	hasAbandoned bool                            // a handshake that got no answer, at any time
	byRelay      map[identity.RelayID][]*session // the running ones whose responder is known
	byEndpoint   map[netip.AddrPort]int          // counts the running ones
	rate         ratelimit.Bucket

	ipv6Endpoints flatmap.Generations[packedEndpoint, packedEndpoint] // of former peers, by their IPv4 ones
}

func newDialer(rate ratelimit.Bucket) dialer {
	return dialer{targets: map[dialTarget]struct{}{}, byRelay: map[identity.RelayID][]*session{}, byEndpoint: map[netip.AddrPort]int{}, rate: rate}
}

// dialTarget holds the arguments of Connect.
type dialTarget struct {
	endpoint netip.AddrPort
	relay    identity.RelayID // zero accepts any relay
}

type dialState struct {
	target        dialTarget
	handshake     *handshake // nil until the responder's key is known
	message       []byte     // nil until it has been computed
	wasDeferred   bool
	isRedirected  bool // it replaces a handshake with a shard of this process
	isStreamTrial bool
	isComputing   bool // an agreementStep owns handshake
	cookie        [cookieSize]byte
	sentAt        []clock.Instant // indexed by the attempt number that a response echoes
	timeoutCount  int
}

func (d *dialer) find(relay identity.RelayID) *session {
	if running := d.byRelay[relay]; len(running) > 0 {
		return running[0]
	}
	return nil
}

func (d *dialer) add(s *session) {
	d.targets[s.dial.target] = struct{}{}
	d.byEndpoint[s.dial.target.endpoint]++
	d.runningCount++
}

func (d *dialer) remove(s *session) {
	target := s.dial.target
	delete(d.targets, target)
	d.runningCount--
	d.byEndpoint[target.endpoint]--
	if d.byEndpoint[target.endpoint] == 0 {
		delete(d.byEndpoint, target.endpoint)
	}
	d.byRelay[s.relay] = slices.DeleteFunc(d.byRelay[s.relay], func(running *session) bool { return running == s })
	if len(d.byRelay[s.relay]) == 0 {
		delete(d.byRelay, s.relay)
	}
}

// Connect implements link.Links.
func (t *Transport) Connect(now clock.Instant, endpoint netip.AddrPort, expected identity.RelayID) {
	target := dialTarget{wire.UnmapEndpoint(endpoint), expected}
	if _, exists := t.dialer.targets[target]; exists || !t.needsHandshake(now, target) {
		return
	}
	if len(t.dialer.queue) >= t.limits.MaxQueuedConnects {
		t.counters.refusedConnectQueue.Increment()
		return
	}
	t.dialer.targets[target] = struct{}{}
	t.dialer.queue = append(t.dialer.queue, target)
}

// IsConnectAnswered reports whether a Connect to any relay at endpoint is running, and has learned that relay's ID.
func (t *Transport) IsConnectAnswered(endpoint netip.AddrPort) bool {
	for _, running := range t.dialer.byRelay {
		if slices.ContainsFunc(running, func(s *session) bool { return s.dial.target == dialTarget{endpoint: endpoint} }) {
			return true
		}
	}
	return false
}

func (t *Transport) needsHandshake(now clock.Instant, target dialTarget) bool {
	address := target.endpoint.Addr()
	if !address.IsValid() || address.IsUnspecified() || address.IsMulticast() || target.endpoint.Port() == 0 {
		t.counters.refusedEndpoint.Increment()
		return false
	}
	if target.relay == (identity.RelayID{}) {
		return t.byEndpoint[target.endpoint] == nil
	}
	existing := t.findLink(target.relay)
	hasMoved := existing != nil && existing.isDormant && target.endpoint != existing.endpoint && target.endpoint != existing.advertised
	return (existing == nil || hasMoved) && t.admitLink(now, target.relay, false)
}

func (t *Transport) getDialDeadline() clock.Instant {
	if len(t.dialer.queue) == 0 || t.dialer.runningCount >= t.limits.MaxHandshakes {
		return clock.Never
	}
	return t.dialer.rate.ReadyAt(1)
}

func (t *Transport) startQueuedHandshakes(now clock.Instant) {
	for t.getDialDeadline() <= now {
		target := t.dialer.queue[0]
		t.dialer.queue = t.dialer.queue[1:]
		if len(t.dialer.queue) == 0 {
			t.dialer.queue = nil
		}
		delete(t.dialer.targets, target)
		if t.needsHandshake(now, target) {
			t.startHandshake(now, target)
		}
	}
}

func (t *Transport) startHandshake(now clock.Instant, target dialTarget) *dialState {
	t.counters.handshakesStarted.Increment()
	t.dialer.rate.Charge(now, 1)
	dial := &dialState{target: target}
	s := t.addSession(&session{state: stateDialing, endpoint: target.endpoint, openedAt: now, dial: dial})
	t.dialer.add(s)
	if target.relay == (identity.RelayID{}) || t.prepareInitiation(now, s, target.relay) {
		t.retryHandshake(now, s)
	}
	return dial
}

// prepareInitiation has the first Noise message for relay computed and sent. On failure it removes s.
func (t *Transport) prepareInitiation(now clock.Instant, s *session, relay identity.RelayID) bool {
	if !t.admitLink(now, relay, false) {
		t.removeSession(s)
		return false
	}
	handshake := t.noise.newHandshake(relay, true)
	s.relay, s.dial.handshake, s.dial.isComputing = relay, handshake, true
	t.dialer.byRelay[relay] = append(t.dialer.byRelay[relay], s)
	payload := t.appendOffer(binary.LittleEndian.AppendUint32(slices.Clone(t.self[:]), uint32(s.localIndex)), s)
	handshake.bindEphemeralKey(payload)
	var message []byte
	var err error
	t.agreements.addStep(func() { message, _, _, err = handshake.WriteMessage(nil, payload) }, func(now clock.Instant) {
		switch {
		case s.state != stateDialing:
		case err != nil:
			t.counters.rejectedIdentity.Increment()
			t.removeSession(s)
		default:
			s.dial.message, s.dial.isComputing = message, false
			t.sendOnDialPaths(now, s)
		}
	})
	return true
}

func (t *Transport) retryHandshake(now clock.Instant, s *session) {
	if s.dial.timeoutCount == maxDeferredTimeouts || s.dial.timeoutCount == maxHandshakeTimeouts && !s.dial.wasDeferred {
		t.counters.handshakesAbandoned.Increment()
		t.dialer.hasAbandoned = t.dialer.hasAbandoned || s.dial.cookie == [cookieSize]byte{}
		t.handlePathTimeout(now, s.endpoint)
		t.removeSession(s)
		return
	}
	s.dial.timeoutCount++
	t.timers.SetTimer(&s.timer, s, now.Add(s.getHandshakeTimeout()))
	t.sendOnDialPaths(now, s)
}

// getHandshakeTimeout spreads the retries to a busy responder, which takes only one burst from those that come
// together, over 0.5 to 1.5 times the usual timeout. The session's index is random.
func (s *session) getHandshakeTimeout() time.Duration {
	timeout := time.Duration(s.dial.timeoutCount) * handshakeRetryStep
	if s.dial.wasDeferred {
		return timeout/2 + timeout/256*time.Duration(s.localIndex>>24)
	}
	return timeout
}

// sendOnDialPaths sends a hello or an initiation directly. Unless UDP is known to work in that family,
// it sends it through the gateway or over TCP as well, and the first response decides.
func (t *Transport) sendOnDialPaths(now clock.Instant, s *session) {
	endpoint := t.chooseDialEndpoint(s)
	t.sendOpening(now, s, path{endpoint: endpoint})
	if t.canSendTo(endpoint) {
		return
	}
	if t.tunnel.gateway != nil && !t.tunnel.gateway.isSilent {
		t.sendOpening(now, s, path{endpoint: endpoint, isViaGateway: true})
	}
	if t.usesStreams() && (!t.hasWorkingGateway() || t.isStreamTrial(now, s)) {
		t.sendOpening(now, s, path{endpoint: endpoint, isStream: true})
	}
}

func (t *Transport) sendOpening(now clock.Instant, s *session, to path) {
	if s.dial.handshake != nil {
		t.sendInitiation(now, s, to)
		return
	}
	t.sendHello(s, to)
}

func (t *Transport) sendHello(s *session, to path) {
	hello := binary.LittleEndian.AppendUint64(t.beginDatagram(kindHello, s.localIndex), t.noise.networkTag)
	t.commitDatagram(to, padWithZeros(append(hello, wireVersion), helloSize))
}

func (t *Transport) sendInitiation(now clock.Instant, s *session, to path) {
	attempt := len(s.dial.sentAt)
	if s.dial.isComputing || attempt == maxHandshakeDatagrams {
		return
	}
	s.dial.sentAt = append(s.dial.sentAt, now)
	datagram := binary.LittleEndian.AppendUint64(t.beginDatagram(kindInitiation, s.localIndex), t.noise.networkTag)
	datagram = binary.LittleEndian.AppendUint64(datagram, uint64(s.relay.Tag()))
	datagram = append(append(datagram, byte(attempt)), s.dial.cookie[:]...)
	t.commitDatagram(to, append(datagram, s.dial.message...))
}

// handleCookie takes the answer to a hello, to an initiation that a loaded responder deferred, or to one for a further shard of a process.
func (t *Transport) handleCookie(now clock.Instant, from path, index sessionIndex, reader *wire.Reader) {
	s := t.sessions[index]
	if s != nil && s.state == stateOpen && from.isDirectUDP() && !t.canSendTo(from.endpoint) &&
		(from.endpoint == s.advertised || from.endpoint == s.getIPv6Endpoint()) { // see testLostFamily
		t.requestEchoes(s, from)
		return
	}
	if s == nil || s.state != stateDialing {
		t.counters.rejectedUnknownSession.Increment()
		return
	}
	relay, cookie := identity.RelayID(reader.Next(keySize)), [cookieSize]byte(reader.Rest())
	s.dial.wasDeferred = len(s.dial.sentAt) > 0
	if s.dial.target.relay != (identity.RelayID{}) && relay != s.relay && !s.dial.isRedirected {
		t.redirectHandshake(now, s, relay, cookie)
		return
	}
	if s.dial.handshake == nil {
		t.multiplexer.HandleHelloAnswer(now, s.dial.target.endpoint, relay)
		if relay == t.self || t.findLink(relay) != nil {
			t.removeSession(s)
			return
		}
		if !t.prepareInitiation(now, s, relay) {
			return
		}
	}
	if cookie != s.dial.cookie {
		s.dial.cookie = cookie
		t.sendInitiation(now, s, from)
	}
}

// redirectHandshake replaces the handshake with a shard by one with its process, which all of its shards share.
// The redirect is not authenticated: the process has to prove on the link that it serves the shard.
func (t *Transport) redirectHandshake(now clock.Instant, s *session, process identity.RelayID, cookie [cookieSize]byte) {
	t.counters.handshakesRedirected.Increment()
	target := dialTarget{s.dial.target.endpoint, process}
	t.removeSession(s)
	if _, exists := t.dialer.targets[target]; !exists && t.needsHandshake(now, target) {
		dial := t.startHandshake(now, target)
		dial.isRedirected, dial.cookie = true, cookie
	}
}

func (t *Transport) handleResponse(now clock.Instant, from path, index sessionIndex, reader *wire.Reader) {
	s, attempt := t.sessions[index], int(reader.Uint8())
	if s == nil || s.state != stateDialing || s.dial.isComputing || attempt >= len(s.dial.sentAt) {
		t.counters.rejectedUnknownSession.Increment()
		return
	}
	handshake, message, roundTrip := s.dial.handshake, slices.Clone(reader.Rest()), now.Sub(s.dial.sentAt[attempt])
	var payload []byte
	var send, receive *noise.CipherState
	var err error
	s.dial.isComputing = true
	t.agreements.addStep(func() { payload, send, receive, err = handshake.ReadMessage(nil, message) }, func(now clock.Instant) {
		switch {
		case s.state != stateDialing:
		case err != nil:
			t.counters.rejectedAuthentication.Increment()
			s.dial.isComputing = false
		default:
			s.keys.send.secret, s.keys.receive.secret, s.endpoint = send.UnsafeKey(), receive.UnsafeKey(), from.endpoint
			t.acceptResponse(now, s, from, payload, roundTrip)
		}
	})
}

// acceptResponse opens the link of an authenticated response, or removes s.
func (t *Transport) acceptResponse(now clock.Instant, s *session, from path, payload []byte, roundTrip time.Duration) {
	fields := wire.NewReader(payload)
	s.remoteIndex = sessionIndex(fields.Uint32())
	if t.isSuperseded(s, sessionIndex(fields.Uint32()), sessionIndex(fields.Uint32())) {
		t.counters.rejectedSuperseded.Increment()
		t.removeSession(s)
		return
	}
	if !t.admitLink(now, s.relay, false) {
		t.removeSession(s)
		return
	}
	s.readOffer(&fields)
	s.pendingFlags = flagPing // confirms the session to the responder
	hasBypassedGateway := s.dial.isStreamTrial && from.isStream
	t.openLink(now, s, from, roundTrip)
	if hasBypassedGateway && t.tunnel.candidate == nil && t.canBeGateway(s) {
		t.askForTunnel(now, s)
		t.scheduleTunnelCheck(now)
	}
}

// isSuperseded reports whether both ends already share another session, after a false hint or a
// simultaneous open. A response names the responder's open link and its own running handshake.
func (t *Transport) isSuperseded(s *session, openIndex, dialingIndex sessionIndex) bool {
	shared := t.sessions[openIndex]
	return shared != nil && shared.relay == s.relay && shared.state != stateClosing ||
		dialingIndex != 0 && t.listener.hasAnswered(s.relay, dialingIndex)
}

// handleUnknownSession takes the unauthenticated hint that a peer has lost a session. Only the
// handshake that it starts can replace the link.
func (t *Transport) handleUnknownSession(now clock.Instant, from path, index sessionIndex) {
	s := t.peers[t.byTag[from.client]]
	if from.client == 0 {
		s = t.byEndpoint.findRemoteIndex(from.endpoint, index)
	}
	if s == nil || s.remoteIndex != index || from.client != 0 && from.endpoint != s.advertised {
		t.counters.rejectedFalseHint.Increment()
		return
	}
	target := dialTarget{from.endpoint, s.relay}
	if _, exists := t.dialer.targets[target]; !exists && now >= s.nextHintAt && t.dialer.runningCount < t.limits.MaxHandshakes {
		s.nextHintAt = now.Add(hintInterval)
		t.startHandshake(now, target)
	}
}
