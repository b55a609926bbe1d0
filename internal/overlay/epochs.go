package overlay

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	// predecessorLifetime is how long the previously active epoch keeps a full table: the lifetime
	// of the messages pinned to it.
	predecessorLifetime = 5 * time.Minute
	// A view waits at most maxBaseWait for a built one, from which relinking is far cheaper than a join.
	maxBaseWait = 30 * time.Second
	// Superseded epochs are rebuilt one by one, newest first, but at most supersededStartInterval apart.
	supersededStartInterval = 3 * time.Second
)

// viewSet holds the views, and shares the overlay's time among them.
type viewSet struct {
	*services
	getActivationTime func(clock.Instant, *epoch.Epoch) clock.Instant
	// handleNewMembers reports that more accounts may be advertised.
	handleNewMembers func()

	views          []*view // in order of priority: active, upcoming, superseded
	active         *view
	audits         auditTimer
	follows        followFiller
	verifier       ringVerifier
	reportedNumber uint64        // of the active epoch of the last peer that was ahead of this relay
	turn           int           // counts calls of advanceRings
	startedAt      clock.Instant // when a view was last announced
}

func (s *viewSet) findView(tag epoch.Tag) *view {
	for _, v := range s.views {
		if v.epoch.Tag == tag {
			return v
		}
	}
	return nil
}

// findSharedView returns the view with tag if both this relay and peer have announced it.
func (s *viewSet) findSharedView(peer *peerState, tag epoch.Tag) *view {
	if v := s.findView(tag); v != nil && v.isAnnounced && v.table.isBound(peer) {
		return v
	}
	return nil
}

func (s *viewSet) findBase(v *view) *view {
	for _, base := range s.views {
		if base != v && base.isBuilt {
			return base
		}
	}
	return nil
}

// findPredecessor returns the view of the epoch before v's, if v's is the newest.
func (s *viewSet) findPredecessor(v *view) (predecessor *view) {
	for _, other := range s.views {
		if other.epoch.Number > v.epoch.Number {
			return nil
		}
		if other.epoch.Number+1 == v.epoch.Number {
			predecessor = other
		}
	}
	return predecessor
}

func (s *viewSet) holdsActiveEpoch(peer *peerState) bool {
	return s.active == nil || s.active.table.isBound(peer)
}

func (s *viewSet) getActiveCounts(counted *host) entryCounts {
	if s.active == nil {
		return entryCounts{}
	}
	return s.active.table.getHostCounts(counted)
}

// addView binds the peers that have named the epoch, and those that hold its predecessor.
func (s *viewSet) addView(added *epoch.Epoch) {
	v := newView(s.services, s, added)
	v.relinker.isPunctual = s.active != nil && s.active.isBuilt && added.Number > max(s.active.epoch.Number, s.reportedNumber)
	predecessor := s.findPredecessor(v)
	s.views = append(s.views, v)
	s.rankViews()
	for peer := range s.peers.listAll() {
		if index := slices.IndexFunc(peer.otherEpochs, func(held heldEpoch) bool { return held.tag == added.Tag }); index >= 0 {
			v.setBound(peer, s.checkDigest(v, peer.otherEpochs[index]))
		} else if predecessor != nil && predecessor.table.isBound(peer) {
			v.setBound(peer, true)
		}
	}
}

// checkDigest reports whether a peer's addresses equal this relay's. A mismatch does not show which
// of the two is wrong, so the link stays, for gossip and replication. After a second one this relay
// probably is, and peers must not presume that it holds the epoch.
func (s *viewSet) checkDigest(v *view, held heldEpoch) bool {
	if held.digest == v.describeEpoch().digest {
		return true
	}
	s.counters.digestMismatch.Increment()
	v.mismatchedCount++
	if v.mismatchedCount == 2 && v.isAnnounced {
		s.announcer.correctAllPeers()
	}
	return false
}

// handleAnnounced tells of v the peers that do not presume it.
func (s *viewSet) handleAnnounced(v *view) {
	predecessor := s.findPredecessor(v)
	isPresumed := predecessor != nil && predecessor.isAnnounced && v.mismatchedCount < 2
	s.startedAt = s.now
	s.announcer.invalidateHello()
	for peer := range s.peers.listAll() {
		if !isPresumed || len(peer.otherEpochs) > 0 {
			s.announcer.updatePeer(peer)
		}
		peer.otherEpochs = slices.DeleteFunc(peer.otherEpochs, func(held heldEpoch) bool { return held.tag == v.epoch.Tag })
		peer.hasLateAgreement = peer.hasLateAgreement && len(peer.otherEpochs) > 0
	}
	s.handleNewMembers()
}

func (s *viewSet) activateView(v *view) {
	for _, other := range s.views {
		other.reduceAt = clock.Never
	}
	if s.active != nil {
		s.active.reduceAt = s.startTimer(predecessorLifetime)
	}
	s.active = v
	s.rankViews()
	v.slots.endDeferrals()
	v.repairer.scheduleRecheck(s.now)
	s.auditIfRebuilt(v)
	s.holder.reviewAllHolds()
	// A late relay learns from these hellos that it is late, and then tells all of its peers.
	for peer := range s.peers.listAll() {
		if v.isAnnounced && (peer.isAnchor || !v.table.isBound(peer) && peer.hold != holdNone) {
			s.announcer.repeatHello(peer)
		}
	}
}

// removeView tells no peer: no message is pinned to the epoch any more, so it does not justify a
// packet on every link.
func (s *viewSet) removeView(v *view) {
	s.views = slices.DeleteFunc(s.views, func(held *view) bool { return held == v })
	v.isRemoved = true
	v.table.discardCounts()
	s.rankViews()
}

// rankViews sorts the views by priority and decides which are reduced.
func (s *viewSet) rankViews() {
	if s.active == nil {
		return
	}
	activeNumber := s.active.epoch.Number
	getRank := func(v *view) uint64 {
		if v.epoch.Number >= activeNumber {
			return v.epoch.Number - activeNumber
		}
		return math.MaxUint64 - v.epoch.Number
	}
	slices.SortStableFunc(s.views, func(a, b *view) int { return cmp.Compare(getRank(a), getRank(b)) })
	for index, v := range s.views {
		switch {
		case v == s.active:
			v.role = roleActive
		case v.epoch.Number > activeNumber:
			v.role = roleUpcoming
		default:
			v.role = roleSuperseded
		}
		v.setReduced(v != s.active && (index > 1 || v.role != roleUpcoming) && v.reduceAt == clock.Never)
	}
}

// advanceRings gives the active view the first use of every other budget, and the other views take
// turns at the rest. Each view has its own task window, so none can starve another.
func (s *viewSet) advanceRings() {
	if s.active == nil {
		return
	}
	if s.audits.pollAudit() {
		s.addProbes(s.discovery.pickFirstHop(), 1)
	}
	s.turn++
	first := s.turn % 2 * (1 + s.turn/2%max(len(s.views)-1, 1))
	for offset := range s.views {
		v := s.views[(first+offset)%len(s.views)]
		if !v.isAnnounced && s.pollStart(v) {
			v.prepareAnnouncement(func() time.Duration { return s.getLeadTime(v) })
		}
		if v.isAnnounced {
			v.advanceRing()
		}
	}
}

// pollStart reports whether a view that is not announced may start.
func (s *viewSet) pollStart(v *view) bool {
	switch {
	case v == s.active || len(v.members.accounts) > 0 || s.inheritance.findView(v.epochRing) != nil:
		return true
	case s.findBase(v) == nil:
		return s.pollTimer(max(v.addedAt, s.startedAt).Add(maxBaseWait))
	case v.role == roleUpcoming || v.isInDemand:
		return true
	}
	previous := s.views[slices.Index(s.views, v)-1]
	return previous.role != roleSuperseded || previous.isBuilt || previous.isAnnounced && s.pollTimer(s.startedAt.Add(supersededStartInterval))
}

func (s *viewSet) getLeadTime(v *view) time.Duration {
	if v.role != roleUpcoming {
		return 0
	}
	return s.getActivationTime(s.now, v.epoch).Sub(s.now)
}

func (s *viewSet) advanceBackground() {
	for _, v := range s.views {
		if s.pollTimer(v.reduceAt) {
			v.reduceAt = clock.Never
			v.setReduced(true)
		}
		if v.isAnnounced {
			v.advanceBackground()
		}
		v.provisional.advance()
	}
	if s.active != nil {
		s.follows.advance(s.active)
		s.verifier.advance(s.active)
	}
}

func (s *viewSet) hasUrgentWork() bool { return slices.ContainsFunc(s.views, (*view).hasUrgentWork) }

func (s *viewSet) scheduleSweeps() {
	for _, v := range s.views {
		v.sweeper.scheduleSweep(0)
	}
}

// addProbes probes every full view through a peer that may belong to another ring.
func (s *viewSet) addProbes(via *peerState, count int) {
	for _, v := range s.views {
		if via != nil && !v.isReduced && v.table.isBound(via) {
			v.prober.addProbes(via, count)
		}
	}
}

func (s *viewSet) probeThrough(peer *peerState) {
	for _, v := range s.views {
		if !v.isReduced && v.table.isBound(peer) {
			v.prober.probeThrough(peer)
		}
	}
}

func (s *viewSet) handleProbeSuccess() {
	s.audits.restartAudits()
	s.follows.endBackOff(minFollowPassDelay)
}

func (s *viewSet) handleRoundEnd() { s.handleNewMembers() }

// auditIfRebuilt probes a ring often at first, unless most of it was carried over from a correct one.
func (s *viewSet) auditIfRebuilt(v *view) {
	if !v.isReduced && v.exchanger.missingShare > 0.5 {
		s.audits.restartAudits()
	}
}

func (s *viewSet) handleBuilt(v *view) {
	s.auditIfRebuilt(v)
	if !s.holder.isJoined {
		s.holder.isJoined = true
		s.formerPeers.finish()
		s.inheritance.views, s.inheritance.hosts = nil, nil
		if s.holder.scheduleRebalancing(); v.wasBuilt { // before a sweep thins the inherited entries by unknown shares
			s.holder.rebalanceAt = s.now
		}
		s.follows.start()
		s.logger.Info("joined the mesh", "epoch", v.epoch.Number, "accounts", v.members.countMembers(), "peers", s.peers.count)
	}
	s.wakeAt(s.now) // other views can relink from this one
}

// listTranslations yields each view that lists account of source with the same key, and its index there.
func (s *viewSet) listTranslations(source *epochRing, account graph.Index) iter.Seq2[*view, graph.Index] {
	return func(yield func(*view, graph.Index) bool) {
		for _, v := range s.views {
			if translated, exists := v.translateAccount(source, account); exists && !yield(v, translated) {
				return
			}
		}
	}
}

func (s *viewSet) shareEntry(source *view, peer *peerState, entry route.Entry) {
	for v, account := range s.listTranslations(source.epochRing, entry.Account) {
		if v != source && v.isAnnounced && v.table.isBound(peer) {
			v.offerEntry(peer, account, entry.Flags&route.Verified, false)
		}
	}
}

// handleTrustChange has the unverified entries of a distrusted peer deleted, or those of a trusted one found again.
func (s *viewSet) handleTrustChange(peer *peerState) {
	for _, v := range s.views {
		v.far.schedulePass(farRepairDelay)
		if peer.host.isDistrusted() {
			v.sweeper.sweepNow()
		} else if v.table.isBound(peer) {
			v.exchanger.repeatExchange(peer)
		}
	}
	if !peer.host.isDistrusted() {
		s.holder.renewSubscription(peer)
	}
}

// handleLivenessChange follows the start or end of a suspicion.
func (s *viewSet) handleLivenessChange(peer *peerState) {
	if peer.isGreeted() {
		peer.host.graceDeadline, peer.host.lastAgreements = 0, nil
	}
	if peer.isGreeted() && peer.isSuspected {
		peer.host.lastAgreements = s.listAgreements(peer.host)
		if peer.hasSuccessor() {
			peer.host.graceDeadline = s.now.Add(successionGracePeriod)
		} else if s.getActiveCounts(peer.host)[entryNearest] >= minGraceEntryCount {
			peer.host.graceDeadline = s.now.Add(suspicionGracePeriod)
		}
	}
	for _, v := range s.views {
		if v.table.isBound(peer) {
			v.handleLivenessChange(peer.host, !peer.isSuspected)
		}
	}
}
