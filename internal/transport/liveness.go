package transport

import (
	"cmp"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/transport/congestion"
)

const (
	// A link ends after downTimeout without an acknowledgement or any other packet, but not before minProbeCount
	// probes: a relay that was itself paused must not drop its peers on resuming.
	downTimeout      = 10 * time.Second
	minProbeCount    = 4
	maxProbeInterval = 1500 * time.Millisecond
	// congestedDownTimeout applies during congestion, and to a peer that only fails to acknowledge.
	// Replacing a link costs far more packets than keeping it.
	congestedDownTimeout = time.Minute
	// A link that serves only routes becomes dormant instead, with its keys and streams, and ends after dormantDownTimeout.
	// A peer that is only saturated then needs no handshake. See AllowDormancy for the longer timeout.
	dormantDownTimeout, longDormantDownTimeout = 30 * time.Second, 2 * time.Minute
	// rareProbeInterval replaces maxProbeInterval in both cases.
	rareProbeInterval = 4 * time.Second
	quietTimeout      = downTimeout / 2 // see pingIdleLinks

	// An end that does not hold a link offers to close it after idleTimeout. If the peer holds the
	// link, the offer only detects a dead peer, and waits for heldIdleTimeout.
	idleTimeout     = time.Minute
	heldIdleTimeout = 30 * time.Minute

	minTimerMargin = 10 * time.Millisecond

	// keepaliveDeferral lets the initiator's keepalive, rounded up to a second, arrive before the
	// responder's is due.
	keepaliveDeferral = 1250 * time.Millisecond
)

// A timer that is minPause late means that the process was paused. For up to resumeDuration it then
// reads old datagrams: their handshakes are abandoned, and new acknowledgements wait behind them.
// Hundreds of former peers are redialling it. For redialDuration it answers only those that it dials itself.
const minPause, resumeDuration, redialDuration = 2 * time.Second, 2 * time.Second, 350 * time.Millisecond

func (t *Transport) detectPause(now clock.Instant) {
	if t.timers.Deadline() >= now.Add(-minPause) {
		return
	}
	if t.resumingUntil == 0 || now.Sub(t.resumingUntil) > downTimeout { // lateness that recurs is overload, which must not shut peers out
		t.redialingUntil = now.Add(redialDuration)
		t.resumeLinks(now, now.Sub(t.timers.Deadline()))
	}
	t.resumingUntil = now.Add(resumeDuration)
}

// resumeLinks follows a pause of this relay, which says nothing about its paths. It pings the peers whose links
// may be dormant, because most of their probes have overflowed the socket, and the next may be seconds away.
func (t *Transport) resumeLinks(now clock.Instant, pause time.Duration) {
	defer t.paceFlushes(now, len(t.flushQueue))
	t.savedWindows = nil
	for peer := range t.Peers() {
		s := t.peers[peer]
		s.congestion.DiscountPause(pause)
		isNeighbour := s.keepalives[link.ProtocolOverlay] > 0 && pause >= downTimeout
		if (s.allowsDormancy || isNeighbour) && pause < longDormantDownTimeout {
			s.pendingFlags |= flagPing
			t.queueFlush(s)
		}
	}
}

// saveWindowIfResuming precedes the end of a link that the peer has closed. If this relay's pause was the cause, the path is unchanged.
func (t *Transport) saveWindowIfResuming(now clock.Instant, s *session) {
	if !t.DetectResume(now) || t.IsStarved() {
		return
	}
	if t.savedWindows == nil {
		t.savedWindows = map[netip.AddrPort]congestion.Controller{}
	}
	t.savedWindows[s.endpoint] = s.congestion
}

// restoreWindow gives a new link the window that saveWindowIfResuming has kept.
func (t *Transport) restoreWindow(now clock.Instant, s *session) {
	if now >= t.resumingUntil {
		t.savedWindows = nil
	} else if saved, exists := t.savedWindows[s.endpoint]; exists {
		s.congestion.InheritWindow(&saved)
	}
}

// AllowDormancy lets a link stay dormant until longDormantDownTimeout. A relay with thousands
// of links then needs no handshake after a pause or a partition.
func (t *Transport) AllowDormancy(peer link.Peer) {
	if s := t.getOpenLink(peer); s != nil {
		s.allowsDormancy = true
	}
}

// getDormancyTimeout is 0 if the link serves anything but routes. A replica must redial a restored owner within its discovery timeout.
func (s *session) getDormancyTimeout() time.Duration {
	switch {
	case !s.servesOnlyRoutes():
		return 0
	case s.allowsDormancy:
		return longDormantDownTimeout
	case s.holders == 0:
		return 0
	}
	return dormantDownTimeout
}

func (s *session) servesOnlyRoutes() bool {
	const routeHolders = 1<<link.ProtocolOverlay | 1<<link.ProtocolShortcut | 1<<link.ProtocolChannel
	return s.holders&^routeHolders == 0 && s.role == roleNone
}

// reviveLink ends the dormancy of s. That may be the end of a partition, so the other dormant links are probed at once.
func (t *Transport) reviveLink(now clock.Instant, s *session) {
	s.isDormant, s.revivedAt = false, now
	if now < t.nextRevivalAt {
		return
	}
	t.nextRevivalAt = now.Add(rareProbeInterval)
	defer t.paceFlushes(now, len(t.flushQueue))
	for peer := range t.Peers() {
		if other := t.peers[peer]; other.isDormant {
			t.queueProbe(now, other)
			t.queueFlush(other)
		}
	}
}

// pingIdleLinks tests every idle link if no peer has been heard for quietTimeout. An idle link is never
// silent, so until its next keepalive it would hide that the relay is isolated.
func (t *Transport) pingIdleLinks(now clock.Instant) {
	if now < t.nextIdlePingAt {
		return
	}
	t.nextIdlePingAt = now.Add(time.Second)
	for peer := range t.Peers() {
		if now.Sub(t.peers[peer].lastHeard) < quietTimeout {
			return
		}
	}
	defer t.paceFlushes(now, len(t.flushQueue))
	for peer := range t.Peers() {
		if s := t.peers[peer]; s.waitingSince == 0 {
			s.pendingFlags |= flagPing
			t.queueFlush(s)
		}
	}
}

// handlePeerActivity follows an authenticated packet. If it is the first on a dormant link, or since a skipped
// probe, a probe need not wait for its timer.
func (t *Transport) handlePeerActivity(now clock.Instant, s *session) {
	if s.hasSkippedProbe || s.isDormant && now.Sub(s.lastHeard) >= rareProbeInterval {
		t.queueProbe(now, s)
		t.queueFlush(s)
	}
	s.lastHeard = now
}

// IsStarved reports whether the latest pause followed another. Such pauses are waits for a processor, which count as queueing delay.
func (t *Transport) IsStarved() bool {
	return t.resumingUntil.Sub(t.redialingUntil) > 2*resumeDuration
}

// DetectResume records a pause if the timers are late at now, and reports whether the process has just run again after one.
func (t *Transport) DetectResume(now clock.Instant) bool {
	t.detectPause(now)
	return now < t.resumingUntil
}

// scheduleLink sets the timer of an open link to its earliest deadline.
func (t *Transport) scheduleLink(s *session) {
	var deadline clock.Instant
	if s.waitingSince != 0 {
		deadline = min(s.probeAt, t.getSilenceDeadline(s))
	} else {
		deadline = min(t.getKeepaliveDeadline(s), t.getIdleDeadline(s))
	}
	deadline = min(deadline, cmp.Or(s.ackAt, clock.Never), cmp.Or(s.refreshAt, clock.Never))
	t.timers.SetTimer(&s.timer, s, min(deadline, s.congestion.GetPacerDeadline(s.roundTrip.Smoothed())))
}

// runLinkTimers acts on the deadlines that have passed. The flush that follows sets the next timer.
func (t *Transport) runLinkTimers(now clock.Instant, s *session) {
	t.queueFlush(s)
	if s.refreshAt != 0 && now >= s.refreshAt {
		t.refreshPath(now, s)
	}
	switch {
	case s.waitingSince != 0:
		if now >= t.getSilenceDeadline(s) {
			t.counters.silences.Increment()
			t.setSilent(now, s, true)
		}
		if now >= s.probeAt {
			t.probeLink(now, s)
		}
	case now >= t.getKeepaliveDeadline(s):
		t.counters.keepalivesSent.Increment()
		s.pendingFlags |= flagPing
	case now >= t.getIdleDeadline(s):
		s.pendingFlags |= flagPing | flagIdle
		s.lastUsed = now
	}
}

// probeLink handles a retransmission timeout. It resends one segment only: the acknowledgement
// of the probe shows which others were lost.
func (t *Transport) probeLink(now clock.Instant, s *session) {
	if now.Sub(s.waitingSince) >= quietTimeout && s.probeCount > 0 {
		t.pingIdleLinks(now)
	}
	maxWait, maxInterval := downTimeout, maxProbeInterval
	if t.GetCongestion(now).IsPresent() {
		maxWait, maxInterval = congestedDownTimeout, rareProbeInterval
	}
	maxWait = min(maxWait+max(s.lastHeard.Sub(s.waitingSince), 0), congestedDownTimeout)
	if wait := now.Sub(s.waitingSince); s.probeCount >= minProbeCount && wait >= maxWait {
		if wait >= s.getDormancyTimeout() {
			t.timedOut.Put(s.localIndex, hintBackoff{}, maxTimedOutSessions)
			t.closeLink(s, t.counters.closedTimeout)
			return
		}
		s.isDormant, maxWait, maxInterval = true, s.getDormancyTimeout(), rareProbeInterval
	}
	t.monitor.SetLinkCount(len(t.byTag))
	// The gateway's link carries all others, so its failure looks like a stall.
	isSkipped := t.shouldSkipProbe(s)
	if !isSkipped && s.role != roleGateway && !t.monitor.AdmitProbe(now, s.waitingSince, s.isSilent) {
		t.counters.probesDeferred.Increment()
		s.wasStalled = s.wasStalled || t.monitor.IsStalled(now)
		s.probeAt = t.phase.RoundUp(now.Add(congestion.ProbeDeferral/2), congestion.ProbeDeferral)
		return
	}
	timeout := t.getProbeTimeout(s)
	if s.probeCount == 0 {
		s.waitingSince = now.Add(-timeout) // a late timer is this relay's delay, not the peer's
		t.monitor.PostponeDecay(now)
	}
	s.probeCount++
	s.suspectPath()
	if s.probeCount >= minProbeCount {
		s.congestion.HandleOutage(s.sentNumber + 1)
		t.handlePathTimeout(now, s.endpoint)
	}
	s.probeAt = now.Add(max(timeout, min(timeout<<min(s.probeCount, 8), maxInterval)))
	// A relay has hundreds of such peers, whose probes would keep its queue full if it is only saturated.
	if s.probeCount >= minProbeCount && s.holders != 0 && s.servesOnlyRoutes() {
		s.probeAt = max(s.probeAt, min(now.Add(min(now.Sub(s.waitingSince), rareProbeInterval)), s.waitingSince.Add(maxWait)))
	}
	if isSkipped {
		t.skipProbe(s)
	} else {
		t.queueProbe(now, s)
	}
}

func (t *Transport) queueProbe(now clock.Instant, s *session) {
	s.hasSkippedProbe = false
	t.counters.probesSent.Increment()
	s.pendingFlags |= flagPing
	if s.sender != nil && !s.isDormant { // a paused peer's socket holds ten times as many empty probes
		s.sender.queueProbe()
		t.suspectDatagramSize(now, s)
	}
}

func (t *Transport) startWaiting(now clock.Instant, s *session) {
	s.waitingSince, s.probeAt = now, now.Add(t.getProbeTimeout(s))
}

func (t *Transport) setSilent(now clock.Instant, s *session, isSilent bool) {
	s.isSilent = isSilent
	if isSilent {
		t.silentCount++
	} else {
		t.silentCount--
	}
	t.noteLinkChange(now, s)
	t.multiplexer.HandlePeerSilent(now, s.peer, isSilent)
}

func (t *Transport) getProbeTimeout(s *session) time.Duration {
	timeout := s.roundTrip.ComputeTimeout(minTimerMargin)
	if s.gatewayCounts.sent > s.gatewayCounts.sampledSent { // the reply may pass a gateway too
		timeout *= 2
	}
	return max(timeout+maxAckDelay, t.limits.MinSilence.Duration/2) + t.monitor.GetTimeoutMargin()
}

// getSilenceDeadline leaves the first probe one round trip, so one lost datagram is not silence.
// During heavy loss, two are not either.
func (t *Transport) getSilenceDeadline(s *session) clock.Instant {
	if s.isSilent || s.probeCount == 0 || s.probeCount <= congestion.MaxLossProbeCount && t.monitor.IsLossHeavy() {
		return clock.Never
	}
	return s.waitingSince.Add(max(t.getProbeTimeout(s)+s.roundTrip.Smoothed()+minTimerMargin, t.limits.MinSilence.Duration))
}

func (t *Transport) getKeepaliveDeadline(s *session) clock.Instant {
	var interval time.Duration
	for _, requested := range s.keepalives {
		if requested > 0 && (interval == 0 || requested < interval) {
			interval = requested
		}
	}
	switch {
	case interval == 0:
		return clock.Never
	case s.isInbound && s.wasPinged:
		interval += keepaliveDeferral
	}
	return t.phase.RoundUp(s.lastHeard.Add(interval), time.Second)
}

func (t *Transport) getIdleDeadline(s *session) clock.Instant {
	switch {
	case s.holders != 0:
		return clock.Never
	case s.isHeldByPeer:
		return t.phase.RoundUp(s.lastUsed.Add(heldIdleTimeout), time.Second)
	}
	return t.phase.RoundUp(s.lastUsed.Add(idleTimeout), time.Second)
}
