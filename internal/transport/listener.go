package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	confirmTimeout = 8 * time.Second
	cookiePeriod   = time.Minute // a cookie is valid in its own period and the next
)

// listener holds the handshakes that other relays initiate.
type listener struct {
	unconfirmed map[initiationKey]*session // nil until the initiation has been read
	rate        ratelimit.Bucket
	cookieMAC   hash.Hash
}

// initiationKey identifies the retransmissions of one initiation.
type initiationKey struct {
	from      path
	ephemeral [keySize]byte
}

type acceptState struct {
	key         initiationKey
	message     []byte // nil until it has been computed
	respondedAt clock.Instant
}

func newListener(random *rand.ChaCha8, rate ratelimit.Bucket) listener {
	var secret [keySize]byte
	_, _ = random.Read(secret[:]) // documented never to fail
	return listener{unconfirmed: map[initiationKey]*session{}, rate: rate, cookieMAC: hmac.New(sha256.New, secret[:])}
}

// computeCookie returns the value that proves that its bearer receives datagrams at endpoint.
func (l *listener) computeCookie(now clock.Instant, endpoint netip.AddrPort) []byte {
	input := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), uint64(now/clock.Instant(cookiePeriod)))
	l.cookieMAC.Reset()
	l.cookieMAC.Write(endpoint.AppendTo(input))
	return l.cookieMAC.Sum(input[:0])[:cookieSize]
}

func (l *listener) isValidCookie(now clock.Instant, endpoint netip.AddrPort, cookie []byte) bool {
	return hmac.Equal(cookie, l.computeCookie(now, endpoint)) ||
		hmac.Equal(cookie, l.computeCookie(now.Add(-cookiePeriod), endpoint))
}

// hasAnswered reports whether an unconfirmed session answers the initiation that relay calls index.
func (l *listener) hasAnswered(relay identity.RelayID, index sessionIndex) bool {
	for _, s := range l.unconfirmed {
		if s != nil && s.remoteIndex == index && s.relay == relay {
			return true
		}
	}
	return false
}

func (t *Transport) handleHello(now clock.Instant, from path, index sessionIndex, reader *wire.Reader) {
	if reader.Uint64() != t.noise.networkTag {
		t.counters.rejectedNetwork.Increment()
		return
	}
	if version := max(reader.Uint8(), 1); version != wireVersion { // version 1 sent 0
		t.warnOfVersion(now, VersionMismatch{from.endpoint, version})
	}
	t.sendCookie(now, from, index)
}

func (t *Transport) sendCookie(now clock.Instant, to path, index sessionIndex) {
	t.counters.cookiesSent.Increment()
	datagram := append(t.beginDatagram(kindCookie, index), t.self[:]...)
	t.commitDatagram(to, append(datagram, t.listener.computeCookie(now, to.endpoint)...))
}

// handleInitiation makes the checks that need no key agreement. Initiations without a cookie can
// use only half of the handshake budget, so forged source addresses cannot exhaust it.
func (t *Transport) handleInitiation(now clock.Instant, from path, index sessionIndex, datagram []byte) {
	reader := wire.NewReader(datagram[prefixSize:])
	network, recipient := reader.Uint64(), identity.RelayTag(reader.Uint64())
	attempt, cookie, message := reader.Uint8(), reader.Next(cookieSize), reader.Rest()
	l, key := &t.listener, initiationKey{from, [keySize]byte(message)}
	isUnexpected := t.DetectResume(now) && t.dialer.byEndpoint[from.endpoint] == 0
	isLoaded := len(l.unconfirmed) >= t.limits.MaxHandshakes/2 || l.rate.Available(now) < t.limits.getHandshakeBurst()/2+1 ||
		isUnexpected
	answered, isRepeated := l.unconfirmed[key]
	switch {
	case network != t.noise.networkTag:
		t.counters.rejectedNetwork.Increment()
	case recipient != t.self.Tag():
		t.passOnInitiation(now, from, index, t.multiplexer.FindProcess(recipient), datagram)
	case isRepeated:
		if answered != nil && answered.accept.message != nil {
			t.sendResponse(now, answered, attempt)
		}
	case isUnexpected && now < t.redialingUntil:
		t.counters.rejectedHandshakeLimit.Increment()
	case isLoaded && !l.isValidCookie(now, from.endpoint, cookie):
		t.sendCookie(now, from, index)
	case len(l.unconfirmed) >= t.limits.MaxHandshakes || !l.rate.Take(now, 1):
		t.counters.rejectedHandshakeLimit.Increment()
	default:
		t.readInitiation(key, attempt, slices.Clone(message))
	}
}

// passOnInitiation takes an initiation for a shard of process. A cookie tells the initiator the ID of this one.
func (t *Transport) passOnInitiation(now clock.Instant, from path, index sessionIndex, process identity.RelayTag, datagram []byte) {
	switch client := t.findClient(process); {
	case process == t.self.Tag():
		t.sendCookie(now, from, index)
	case client != nil:
		t.forwardToClient(now, client, from, datagram)
	default:
		t.counters.rejectedRecipient.Increment()
	}
}

// readInitiation has an initiation authenticated, and then answered.
func (t *Transport) readInitiation(key initiationKey, attempt uint8, message []byte) {
	handshake := t.noise.newHandshake(t.self, false)
	var payload []byte
	var isAuthentic bool
	t.listener.unconfirmed[key] = nil
	t.agreements.addStep(func() {
		var err error
		payload, _, _, err = handshake.ReadMessage(nil, message)
		isAuthentic = err == nil && identity.PublicKey(payload).X25519() == [keySize]byte(handshake.PeerStatic())
	}, func(now clock.Instant) {
		delete(t.listener.unconfirmed, key)
		if isAuthentic {
			t.answerInitiation(now, key, attempt, handshake, payload)
		} else {
			t.counters.rejectedAuthentication.Increment()
		}
	})
}

func (t *Transport) answerInitiation(now clock.Instant, key initiationKey, attempt uint8, handshake *handshake, payload []byte) {
	fields := wire.NewReader(payload)
	relay := identity.RelayID(fields.Next(keySize))
	if own := t.dialer.find(relay); own != nil && isLowerID(t.self, relay) {
		// In a simultaneous open the lower ID initiates. Its own attempt may have used a stale endpoint.
		t.sendInitiation(now, own, key.from)
		return
	}
	if !t.admitLink(now, relay, t.dialer.find(relay) == nil) {
		return
	}
	s := t.addSession(&session{
		state: stateUnconfirmed, isInbound: true, relay: relay, endpoint: key.from.endpoint, openedAt: now,
		remoteIndex: sessionIndex(fields.Uint32()), accept: &acceptState{key: key},
	})
	s.readOffer(&fields)
	t.listener.unconfirmed[key] = s
	t.timers.SetTimer(&s.timer, s, t.phase.RoundUp(now.Add(confirmTimeout), time.Second))
	t.prepareResponse(s, attempt, handshake)
}

// prepareResponse has the second Noise message computed and sent.
func (t *Transport) prepareResponse(s *session, attempt uint8, handshake *handshake) {
	var openIndex, dialingIndex sessionIndex
	if open := t.findLink(s.relay); open != nil {
		openIndex = open.remoteIndex
	}
	if own := t.dialer.find(s.relay); own != nil {
		dialingIndex = own.localIndex
	}
	payload := binary.LittleEndian.AppendUint32(nil, uint32(s.localIndex))
	payload = binary.LittleEndian.AppendUint32(payload, uint32(openIndex))
	payload = t.appendOffer(binary.LittleEndian.AppendUint32(payload, uint32(dialingIndex)), s)
	handshake.bindEphemeralKey(payload)
	var message []byte
	var send, receive *noise.CipherState
	var err error
	t.agreements.addStep(func() { message, receive, send, err = handshake.WriteMessage(nil, payload) }, func(now clock.Instant) {
		switch {
		case s.state != stateUnconfirmed:
		case err != nil:
			t.counters.rejectedAuthentication.Increment()
			t.removeSession(s)
		default:
			s.accept.message, s.keys.send.secret, s.keys.receive.secret = message, send.UnsafeKey(), receive.UnsafeKey()
			t.sendResponse(now, s, attempt)
		}
	})
}

func (t *Transport) sendResponse(now clock.Instant, s *session, attempt uint8) {
	s.accept.respondedAt = now
	datagram := append(t.beginDatagram(kindResponse, s.remoteIndex), attempt)
	t.commitDatagram(s.accept.key.from, append(datagram, s.accept.message...))
}

// confirmSession opens the link of an unconfirmed session whose first packet arrived, or removes
// the session. A link that opened during the handshake stays, unless the two handshakes crossed
// and the peer has the lower ID; both ends then choose the same session.
func (t *Transport) confirmSession(now clock.Instant, s *session) {
	open := t.findLink(s.relay)
	switch {
	case open != nil && open.openedAt >= s.openedAt && (open.isInbound || isLowerID(t.self, s.relay)):
		t.counters.rejectedSuperseded.Increment()
		t.removeSession(s)
	case open == nil && t.byEndpoint.isFull(s.endpoint):
		t.counters.rejectedLinkLimit.Increment()
		t.removeSession(s)
	case t.admitLink(now, s.relay, t.dialer.find(s.relay) == nil):
		t.openLink(now, s, s.accept.key.from, now.Sub(s.accept.respondedAt))
	default:
		t.removeSession(s)
	}
}
