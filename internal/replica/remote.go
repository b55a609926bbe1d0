package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

// remote is the owner's view of a member, or of a former member that may still hold a copy.
type remote struct {
	member
	session
	connector
	isMember bool

	peer          link.Peer
	silentSince   clock.Instant // zero while the link answers
	isSilent      bool
	isDiskStalled bool // by its own report
	minRoundTrip  time.Duration
	verifiedEnd   store.Position // its last acknowledgement, on any link
	// firstMembership is the one that it stored when the link came up.
	firstMembership *membership

	hasForged   bool          // a record, since its copy was last discarded
	hasFailed   bool          // it refused or mishandled a request, and has acknowledged nothing since
	isRecruit   bool          // this run made it a member
	hasCaughtUp bool          // at some time since it became a member
	failedSince clock.Instant // zero while it is healthy
	slowUntil   clock.Instant // zero unless it has lately failed to keep up
	retryAt     clock.Instant // no request is sent earlier
}

// session is the part of a remote that a lost link or an unexpected report invalidates.
type session struct {
	report  *report // nil until one arrives
	version version // of the report's membership
	// namesPrimary says that this membership has a primary. One without it proves nothing to a restore,
	// so the first commit waits for the next.
	namesPrimary bool

	request struct {
		id     requestID // zero if none is outstanding
		kind   frameKind
		sentAt clock.Instant
	}
	stream stream
	fetch  *fetch
}

func (r *remote) resetSession() { r.session = session{} }

func (r *remote) isLinked() bool { return r.peer != link.NoPeer }

func (o *owner) findRemoteFunc(matches func(*remote) bool) *remote {
	if index := slices.IndexFunc(o.remotes, matches); index >= 0 {
		return o.remotes[index]
	}
	return nil
}

func (o *owner) hasRemote(matches func(*remote) bool) bool { return o.findRemoteFunc(matches) != nil }

func (o *owner) findRemote(peer link.Peer) *remote {
	return o.findRemoteFunc(func(r *remote) bool { return r.peer == peer })
}

func (o *owner) findRemoteByID(id identity.RelayID) *remote {
	return o.findRemoteFunc(func(r *remote) bool { return r.id == id })
}

func (e *environment) findPeer(id identity.RelayID) link.Peer {
	if peer := e.Links.FindByTag(id.Tag()); peer != link.NoPeer && e.Links.Info(peer).Relay == id {
		return peer
	}
	return link.NoPeer
}

func (o *owner) ensureRemote(now clock.Instant, m member) *remote {
	r := o.findRemoteByID(m.id)
	if r == nil {
		r = &remote{member: m}
		o.remotes = append(o.remotes, r)
		if peer := o.findPeer(m.id); peer != link.NoPeer {
			o.attachLink(r, peer)
			o.updateHold(now, peer)
		}
	}
	return r
}

func (o *owner) attachLink(r *remote, peer link.Peer) {
	info := o.Links.Info(peer)
	r.peer, r.member, r.isSilent, r.minRoundTrip = peer, newMember(info), info.Silent, info.RoundTrip
	r.connectAt, r.connectInterval, r.firstMembership, r.silentSince = 0, 0, nil, 0
	r.isDiskStalled = o.peers[peer].isDiskStalled
	o.requestReview()
}

func (o *owner) removeRemote(now clock.Instant, r *remote) {
	o.remotes = slices.DeleteFunc(o.remotes, func(other *remote) bool { return other == r })
	o.updateHold(now, r.peer)
}

func (o *owner) handlePeerUp(now clock.Instant, peer link.Peer) {
	if r := o.findRemoteByID(o.Links.Info(peer).Relay); r != nil {
		o.attachLink(r, peer)
		o.recovery.fencedAt = 0
	}
	o.attachWitness(peer)
	if o.recovery.firstPeerAt == 0 {
		o.recovery.firstPeerAt = now
	}
	o.considerPeer(now, peer)
}

func (o *owner) handlePeerSilent(now clock.Instant, peer link.Peer, isSilent bool) {
	r := o.findRemote(peer)
	switch {
	case r == nil:
	case isSilent:
		r.silentSince = now
	case r.silentSince != 0:
		o.failoverDelay.recordFalseAlarm(now, now.Sub(r.silentSince))
		fallthrough
	default:
		r.silentSince, r.isSilent, o.streamAt = 0, false, 0
	}
	if r != nil || !isSilent && o.needsPeers() {
		o.requestReview()
	}
}

func (o *owner) needsPeers() bool { return o.phase != phaseRunning || o.placement.isSearching }

func (o *owner) handlePeerDown(peer link.Peer) {
	delete(o.peers, peer)
	if w := o.findWitness(peer); w != nil {
		w.peer = link.NoPeer
		o.requestReview()
	}
	if r := o.findRemote(peer); r != nil {
		r.resetSession()
		r.peer = link.NoPeer
		o.requestReview()
	}
}

// failRemote abandons the session with r, and starts another after retryInterval.
func (o *owner) failRemote(now clock.Instant, r *remote) {
	r.resetSession()
	r.hasFailed, r.retryAt = true, now.Add(retryInterval)
	o.requestReview()
}

// reviewRemote sends r the next request that it needs, if any.
func (o *owner) reviewRemote(now clock.Instant, r *remote) {
	switch {
	case !r.isMember && (!r.isLinked() || r.report != nil && r.report.state < copyIncomplete):
		o.removeRemote(now, r)
	case !r.isLinked():
		o.connectMember(now, r.member, &r.connector)
	case r.request.id != 0 || o.phase > phaseRunning || !o.pollTimer(now, r.retryAt):
	case r.report == nil:
		o.sendRequest(now, r, kindQuery, nil)
	case o.membership.term != o.header.term || o.phase == phaseDiscovering:
	case r.stream.id == 0 && r.fetch == nil && !o.awaitComparedRecords(r.report):
		o.scheduleReview(now.Add(retryInterval))
	case r.stream.id == 0 && o.mayHoldOtherBranch(r.report):
		o.compareBranches(now, r)
	case o.overtaking != nil:
	case r.isMember && (r.version != o.membership.version || r.report.state < copyIncomplete):
		o.sendRequest(now, r, kindConfigure, o.buildConfigureFrame().appendTo)
	case o.phase == phaseRestoring && r.fetch != nil:
		o.continueFetch(now, r, o.log.Synced()+fetchWindow >= o.log.End())
	case !o.hasRecordedRun() || r.stream.id != 0:
	case !o.collectLateTail(now, r):
	case r.isMember:
		o.sendRewind(now, r)
	case o.isPrimaryCurrent() && o.saving == nil:
		o.sendFrame(now, r.peer, o.buildConfigureFrame().appendTo(beginFrame(o.frame, kindRetire, 0)))
		o.removeRemote(now, r) // a replica that does not get the frame reports again
	default:
		o.scheduleReview(now.Add(retryInterval).RoundUp(time.Second))
	}
}

func (o *owner) buildConfigureFrame() configureFrame {
	return configureFrame{
		version: o.membership.version, maxHeldLogs: o.getMaxHeldLogs(), logBytes: o.getAnnouncedBytes(),
		sealedMembership: o.sealedMembership, named: o.membership.listDistinctRelays(), isRunning: o.hasRecordedRun(),
	}
}

func (o *owner) sendRequest(now clock.Instant, r *remote, kind frameKind, appendBody func([]byte) []byte) {
	o.lastRequestID++
	frame := beginFrame(o.frame, kind, o.lastRequestID)
	if appendBody != nil {
		frame = appendBody(frame)
	}
	r.request.id, r.request.kind, r.request.sentAt = o.lastRequestID, kind, now
	o.scheduleReview(now.Add(stallTimeout))
	if !o.sendFrame(now, r.peer, frame) {
		o.failRemote(now, r)
	}
}

func (o *owner) handleReport(now clock.Instant, peer link.Peer, id requestID, received report) {
	r := o.findRemote(peer)
	held, isAuthentic := o.keyring.openMembership(received.sealedMembership)
	received.sealedMembership = nil // it aliases the frame
	if isAuthentic {
		o.learnMembership(now, held)
		o.learnCommitted(received)
		sender := newMember(o.Links.Info(peer))
		o.recordConfirmation(now, peer, held.version)
		if r == nil && received.state >= copyIncomplete && len(o.remotes) < maxRemotes {
			r = o.ensureRemote(now, sender)
		}
		if r != nil && r.firstMembership == nil {
			r.firstMembership = &held
		}
	} else if received.state != copyAbsent {
		o.counters.rejectedForged.Increment()
		received = report{}
	} else {
		received.extent = extent{}
	}
	o.recordRecheckAnswer(peer)
	if w := o.findWitness(peer); w != nil && !received.mayHaveEvicted {
		w.answer = witnessAnswer{true, received.isReliable(), held.term, o.peers[peer].token}
		o.requestReview()
	}
	switch {
	case r == nil:
	case id == 0:
		// A replica that ends a stream or a fetch says so with a report.
		if r.stream.id != 0 || r.fetch != nil && r.fetch.next < r.fetch.end {
			o.failRemote(now, r)
		}
	case id == r.request.id:
		r.report, r.version, r.namesPrimary, r.request.id = &received, held.version, held.primary != noRelay, 0
		o.checkReply(now, r, id)
		o.requestReview()
	default:
		o.counters.rejectedStale.Increment()
	}
}

// checkReply examines whether r's new report shows that it carried out the request.
func (o *owner) checkReply(now clock.Instant, r *remote, id requestID) {
	isAccepted := r.report.state >= copyIncomplete && r.version.term == o.header.term
	switch {
	case r.request.kind == kindQuery:
	case !isAccepted:
		r.stream, r.hasFailed, r.retryAt = stream{}, true, now.Add(retryInterval)
		o.placement.refusalCount++
		if o.isFailoverBlocked() && r.id == o.soleConfirmer {
			o.refuser = r.id
		}
	case r.request.kind == kindRewind && r.report.end != r.stream.sent:
		o.failRemote(now, r)
	case r.request.kind == kindRewind:
		r.stream.id, r.hasFailed = id, false
		r.hasCaughtUp = r.hasCaughtUp || r.isCaughtUp()
	}
}
