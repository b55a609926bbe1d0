package replica

import (
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// witness is the owner's view of a relay in membership.witnesses. Members that are replaced while
// unreachable cannot name their successors, so the owner announces those to the witnesses, and a
// start whose membership may be stale needs an answer from every witness.
type witness struct {
	member
	connector
	peer        link.Peer
	absentSince clock.Instant // zero while it is linked
	hasAnswered bool          // in this run
	isQueried   bool          // on this link
	sentVersion version       // on this link
	// reportedEndpoint is where a peer has a link to it, if that is not its known endpoint.
	reportedEndpoint netip.AddrPort
}

// witnessSet is the state of choosing witnesses and of announcing newcomers.
type witnessSet struct {
	witnesses []*witness
	// selectionAt is the earliest time at which new witnesses alone justify saving a membership.
	selectionAt clock.Instant
	// announcementDeadline is zero unless a newcomer has qualified as the primary.
	announcementDeadline clock.Instant
}

func (o *owner) findWitness(peer link.Peer) *witness {
	if index := slices.IndexFunc(o.witnesses, func(w *witness) bool { return w.peer == peer }); index >= 0 {
		return o.witnesses[index]
	}
	return nil
}

// adoptWitnesses makes o.witnesses match the membership.
func (o *owner) adoptWitnesses(now clock.Instant) {
	previous := o.witnesses
	o.witnesses = nil
	if len(o.membership.newcomers) == 0 {
		o.announcementDeadline = 0
	}
	for _, m := range o.membership.witnesses {
		w := &witness{peer: o.findPeer(m.id)}
		if index := slices.IndexFunc(previous, func(other *witness) bool { return other.id == m.id }); index >= 0 {
			w = previous[index]
		}
		w.member = m
		o.witnesses = append(o.witnesses, w)
	}
	for _, w := range slices.Concat(previous, o.witnesses) {
		o.updateHold(now, w.peer)
	}
}

func (o *owner) attachWitness(peer link.Peer) {
	id := o.Links.Info(peer).Relay
	for _, w := range o.witnesses {
		if w.id == id {
			*w = witness{member: w.member, peer: peer, hasAnswered: w.hasAnswered}
			o.requestReview()
		}
	}
}

// isWitnessAwaited leaves a witness that is also a member to isAwaited.
func (o *owner) isWitnessAwaited(w *witness) bool {
	return o.mayMembershipBeStale() && !w.hasAnswered && !o.membership.hasMember(w.id)
}

// queryWitnesses skips a witness that is also a remote, because reviewRemote queries it.
func (o *owner) queryWitnesses(now clock.Instant) {
	for _, w := range o.witnesses {
		switch {
		case !o.isWitnessAwaited(w):
		case w.peer == link.NoPeer:
			o.locateWitness(now, w)
			o.connectMember(now, w.member, &w.connector)
		case !w.isQueried && o.findRemote(w.peer) == nil:
			w.isQueried = o.sendToWitness(now, w, beginFrame(o.frame, kindQuery, 0))
		}
	}
}

// locateWitness precedes each repeated attempt to connect to w, whose endpoint may have changed.
// Unlike a member, a witness does not contact the owner.
func (o *owner) locateWitness(now clock.Instant, w *witness) {
	if now < w.connectAt || w.connectInterval == 0 {
		return
	}
	if w.reportedEndpoint.IsValid() {
		o.Links.Connect(now, w.reportedEndpoint, w.id)
		w.reportedEndpoint = netip.AddrPort{}
	}
	for _, peer := range o.samplePeers(locatePeerCount, func(link.Info) bool { return true }) {
		o.sendFrame(now, peer, append(beginFrame(o.frame, kindLocate, 0), w.id[:]...))
	}
}

func (o *owner) handleLocation(located member) {
	for _, w := range o.witnesses {
		if w.id == located.id && w.endpoint != located.endpoint {
			w.reportedEndpoint = located.endpoint
		}
	}
}

// announceNewcomers sends the membership to the witnesses if no member can confirm its newcomers.
func (o *owner) announceNewcomers(now clock.Instant) {
	canConfirm := func(r *remote) bool {
		return r.isMember && r.failedSince == 0 && !r.stream.isOverdue && o.membership.isEstablished(r.id)
	}
	if len(o.membership.newcomers) == 0 || o.announcementDeadline == 0 && o.hasRemote(canConfirm) {
		return
	}
	for _, w := range o.witnesses {
		switch {
		case o.membership.hasMember(w.id):
		case w.peer == link.NoPeer:
			o.connectMember(now, w.member, &w.connector)
		case w.sentVersion == o.membership.version:
		case o.sendToWitness(now, w, o.buildConfigureFrame().appendTo(beginFrame(o.frame, kindAnnounce, 0))):
			w.sentVersion = o.membership.version
		}
	}
}

func (o *owner) sendToWitness(now clock.Instant, w *witness, frame []byte) bool {
	isSent := o.sendFrame(now, w.peer, frame)
	if !isSent {
		o.scheduleReview(now.Add(minAckTimeout))
	}
	return isSent
}

// recordStoredVersion takes note that peer has synced the membership of version stored, if any.
func (o *owner) recordStoredVersion(peer link.Peer, stored version) {
	if w := o.findWitness(peer); w != nil && !w.hasAnswered {
		w.hasAnswered = true
		o.requestReview()
	}
	if m := &o.membership; len(m.newcomers) > 0 && stored == m.version && m.isEstablished(o.Links.Info(peer).Relay) {
		m.newcomers, o.announcementDeadline = nil, 0
		o.requestReview()
	}
}

// mayBecomePrimary delays a newcomer by at most announcementTimeout, so that any two connected
// relays can commit. docs/durability.md states what that leaves undecidable.
func (o *owner) mayBecomePrimary(now clock.Instant, r *remote) bool {
	if o.membership.isEstablished(r.id) {
		return true
	}
	if o.announcementDeadline == 0 {
		o.announcementDeadline = now.Add(announcementTimeout)
	}
	if !o.hasPassed(now, o.announcementDeadline) {
		return false
	}
	o.counters.unannouncedFailovers.Increment()
	o.Logger.Warn("no earlier replica or witness has confirmed the new primary replica; back up the keys directory again", "replica", r.id)
	o.announcementDeadline = 0
	return true
}

// chooseWitnesses drops the witnesses that have been absent too long, and fills the vacancies.
// isSaving says that the membership changes anyway.
func (o *owner) chooseWitnesses(now clock.Instant, next *membership, isSaving bool) {
	if !isResponsive(o.findRemoteByID(next.primary)) {
		return // this relay may be the unreachable one
	}
	timeout := witnessAbsenceTimeout
	if len(next.newcomers) > 0 {
		timeout = unannouncedAbsenceTimeout
	}
	next.witnesses = nil
	for _, w := range o.witnesses {
		if w.peer != link.NoPeer {
			w.endpoint = o.Links.Info(w.peer).Endpoint
		} else if w.absentSince == 0 {
			w.absentSince = now
		}
		if w.peer != link.NoPeer || !o.hasPassed(now, w.absentSince.Add(timeout).RoundUp(time.Second)) {
			next.witnesses = append(next.witnesses, w.member)
		}
	}
	if len(next.witnesses) < witnessCount && (isSaving || now >= o.selectionAt) {
		o.selectionAt = now.Add(witnessSelectionInterval)
		o.addWitnesses(next)
	}
}

// addWitnesses picks at random, regardless of distance, so that few partitions cut off all of them.
func (o *owner) addWitnesses(next *membership) {
	isCandidate := func(info link.Info) bool { return info.Held && !next.hasRelay(info.Relay) }
	for _, peer := range o.samplePeers(witnessCount-len(next.witnesses), isCandidate) {
		info := o.Links.Info(peer)
		next.witnesses = append(next.witnesses, member{info.Relay, info.Endpoint})
	}
}

// samplePeers returns up to count random peers that are eligible and not silent.
func (o *owner) samplePeers(count int, isEligible func(link.Info) bool) (sample []link.Peer) {
	eligibleCount := uint64(0)
	for peer := range o.Links.Peers() {
		if info := o.Links.Info(peer); info.Silent || !isEligible(info) {
			continue
		}
		if eligibleCount++; len(sample) < count {
			sample = append(sample, peer)
		} else if index := o.Random.Uint64() % eligibleCount; index < uint64(count) {
			sample[index] = peer
		}
	}
	return sample
}
