package transport

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// This file notices that the relay's network passes short UDP datagrams and drops full-size ones, in either direction.
// A test asks a peer to echo one of each. Only a short echo counts against the network, so an outage cannot cause a fallback.

const (
	sizeTestInterval        = 30 * time.Second
	failedSizeTestInterval  = 400 * time.Millisecond
	maxTestedTimeoutMargin  = 400 * time.Millisecond           // at the mean delay that counts as congestion
	minSuspectedSegmentSize = 512                              // a shorter one fits IPv4's minimum of 576 bytes
	minSuspectedStall       = downTimeout - 2*maxProbeInterval // as late as possible, since overload stalls segments too
	// A test with only a short echo adds failedTestScore, unless the last such was with the same peer. Any other failure subtracts 1.
	// Of the tests that random loss of any rate leaves an echo, at most half lack the full-size one.
	failedTestScore = 4
	filteredScore   = 20 * failedTestScore
	// filterLifetime ends a finding that no short echo renews, since the filters may have been those of departed peers.
	filterLifetime = sizeTestInterval + retryInterval
)

// sizeTest is the state of one family.
type sizeTest struct {
	nextSuspicionAt clock.Instant
	dueAt           clock.Instant
	repliedAt       clock.Instant     // of the latest echo
	peerIndex       int               // of the latest test
	score           int               // since the latest full-size echo
	isSuspected     bool              // a full-size datagram may have been lost since the latest test
	failedRelay     identity.RelayTag // of the latest test that raised score
	isAwaited       bool
	isFiltered      bool // the score has reached filteredScore
}

// recordUnawaitedEcho schedules a test after a short echo packet, which the full-size one then cancels.
func (test *sizeTest) recordUnawaitedEcho(now clock.Instant, packetSize int) {
	test.isSuspected, test.dueAt = packetSize < maxPacketSize, max(test.dueAt, now.Add(minTimerMargin))
}

// suspectDatagramSize follows each timeout of stream data. If only short echo packets pass, both ends start to test.
func (t *Transport) suspectDatagramSize(now clock.Instant, s *session) {
	test := &t.sizeTests[getFamily(s.endpoint)]
	stall := max(s.sender.queues[streamControl].measureStall(now), s.sender.queues[streamBulk].measureStall(now))
	if stall >= minSuspectedStall && now >= test.nextSuspicionAt && !t.hasStandingQueue(now) && t.canSendTo(s.endpoint) && s.hasFreshUDPPath(now) {
		test.nextSuspicionAt = now.Add(retryInterval)
		t.requestEchoes(s, s.getDirectPath())
	}
}

// hasStandingQueue suspends the tests. A filter causes no delay, and a full queue may drop only long datagrams.
func (t *Transport) hasStandingQueue(now clock.Instant) bool {
	return t.monitor.GetTimeoutMargin() >= maxTestedTimeoutMargin || now < t.resumingUntil
}

// measureStall records a timeout, and returns the time since the first one of the oldest segment, or 0 if that is short.
func (q *sendQueue) measureStall(now clock.Instant) time.Duration {
	if q.segmentHead == len(q.segments) || q.segments[q.segmentHead].size < minSuspectedSegmentSize {
		return 0
	}
	if q.stalledAt == 0 || q.stalledOffset != q.ackedOffset {
		q.stalledOffset, q.stalledAt = q.ackedOffset, now
	}
	return now.Sub(q.stalledAt)
}

func (s *session) hasFreshUDPPath(now clock.Instant) bool {
	return s.state == stateOpen && s.hasFreshDirectPath(now) && s.getDirectPath().isDirectUDP()
}

// An echo packet has no flags, and one padding record whose first byte is its echoKind.
type echoKind byte

const (
	echoRequest echoKind = iota + 1
	echoReply

	shortEchoSize = 3
)

func (t *Transport) isFiltered(used path) bool {
	return t.sizeTests[getFamily(used.endpoint)].isFiltered && used.isDirectUDP()
}

// awaitsFullSizeEcho reports whether a packet on the path from is too little evidence to use that path.
func (t *Transport) awaitsFullSizeEcho(from path) bool {
	return t.isFiltered(from) || t.usesStreams() && t.hasWorkingGateway() && from.isDirectUDP()
}

// retestFilter follows a packet of s on the path from. It covers a relay that needs no tunnel, unlike testLostFamily.
func (t *Transport) retestFilter(now clock.Instant, s *session, from path) {
	if test := &t.sizeTests[getFamily(from.endpoint)]; t.isFiltered(from) && now >= test.dueAt {
		test.dueAt = now.Add(sizeTestInterval)
		t.requestEchoes(s, from)
	}
}

func (t *Transport) getSizeTestDeadline(family families) clock.Instant {
	test := &t.sizeTests[family]
	if !test.isSuspected && test.score == 0 || test.isFiltered || !t.canUseStreams() {
		return clock.Never
	}
	return test.dueAt
}

func (t *Transport) runSizeTest(now clock.Instant, family families) {
	test := &t.sizeTests[family]
	if test.isFiltered && now.Sub(test.repliedAt) > filterLifetime {
		*test = sizeTest{}
	}
	if now < t.getSizeTestDeadline(family) {
		return
	}
	var tested *session
	if !t.hasStandingQueue(now) {
		tested = t.chooseTestedLink(now, family)
	}
	if test.isAwaited || tested == nil {
		test.score = max(0, test.score-1)
	}
	test.dueAt, test.isAwaited, test.isSuspected = now.Add(retryInterval), tested != nil, false
	if tested != nil {
		test.dueAt = now.Add(failedSizeTestInterval + t.getProbeTimeout(tested))
		t.requestEchoes(tested, tested.getDirectPath())
	}
}

// chooseTestedLink takes the peers in turn, since a filter may be one peer's.
func (t *Transport) chooseTestedLink(now clock.Instant, family families) *session {
	test := &t.sizeTests[family]
	for offset := 1; offset <= len(t.peers); offset++ {
		index := (test.peerIndex + offset) % len(t.peers)
		if s := t.peers[index]; s != nil && s.hasFreshUDPPath(now) && getFamily(s.endpoint) == family {
			test.peerIndex = index
			return s
		}
	}
	return nil
}

func (t *Transport) requestEchoes(s *session, to path) {
	t.sendEcho(s, to, echoRequest, shortEchoSize) // first, or segmentation offload would show a local filter one datagram
	t.sendEcho(s, to, echoRequest, maxPacketSize)
}

func (t *Transport) sendEcho(s *session, to path, kind echoKind, packetSize int) {
	s.sentNumber++
	datagram := append(t.beginDatagram(kindData, s.remoteIndex)[:dataHeaderSize], 0, recordPadding, byte(kind))
	t.commitDatagram(to, t.ciphers.seal(&s.keys.send, s.sentNumber, padWithZeros(datagram, dataHeaderSize+packetSize)))
}

// handleEcho reports whether an authenticated packet is an echo packet, which changes neither its link's path nor its timers.
func (t *Transport) handleEcho(now clock.Instant, s *session, from path, packet []byte) bool {
	if len(packet) < shortEchoSize || packet[0] != 0 || packet[1] != recordPadding || packet[2] == 0 {
		return false
	}
	family := getFamily(from.endpoint)
	test, kind := &t.sizeTests[family], echoKind(packet[2])
	if kind == echoReply {
		test.repliedAt = now
	}
	switch {
	case !from.isDirectUDP():
	case kind == echoRequest:
		t.sendEcho(s, from, echoReply, len(packet))
		test.recordUnawaitedEcho(now, len(packet))
	case kind != echoReply:
	case len(packet) == maxPacketSize:
		*test = sizeTest{dueAt: now.Add(sizeTestInterval), nextSuspicionAt: now.Add(sizeTestInterval), peerIndex: test.peerIndex}
		t.recordWorkingFamily(now, from.endpoint)
	case test.isAwaited && int(s.peer) == test.peerIndex && s.relay.Tag() != test.failedRelay:
		test.score, test.failedRelay = test.score+failedTestScore, s.relay.Tag()
		test.dueAt, test.isAwaited, test.isFiltered = now.Add(failedSizeTestInterval), false, test.score >= filteredScore
		if test.isFiltered {
			t.markFamilyLost(now, family)
		}
	case !test.isAwaited || int(s.peer) != test.peerIndex || now > test.dueAt:
		test.recordUnawaitedEcho(now, len(packet))
	}
	return true
}
