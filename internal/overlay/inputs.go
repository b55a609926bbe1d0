package overlay

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// HandlePeerUp implements link.Handler.
func (o *Overlay) HandlePeerUp(now clock.Instant, handle link.Peer) {
	o.beginInput(now)
	info := o.links.Info(handle)
	peer, remembered := o.peers.addPeer(handle, info), o.hosts.departed[info.Relay]
	peer.wasLost = o.dialer.markReachable(info) || remembered != nil && remembered.hasTimedOut
	if remembered != nil && remembered.isBulk() { // if it has restarted, its exchange replaces the entries
		remembered.graceDeadline = now.Add(joinerGracePeriod)
	}
	if remembered != nil && remembered.isInherited() {
		o.greetings.pushPeer(peer)
		for _, v := range o.views.views {
			v.provisional.inheritPeer(peer)
		}
	} else {
		o.announcer.greetPeer(peer)
	}
	o.discovery.continueVisit(peer, info)
	o.tasks.resumeTasks(info.Relay)
}

// HandlePeerSilent implements link.Handler.
func (o *Overlay) HandlePeerSilent(now clock.Instant, handle link.Peer, silent bool) {
	o.beginInput(now)
	peer := o.peers.findPeer(handle)
	if silent {
		o.detector.beginSilence(peer)
		return
	}
	if o.detector.endSilence(peer) { // the link has kept both ends' entries, so the ring merges without probes
		o.views.handleLivenessChange(peer)
		o.discovery.considerAnchor(peer)
	}
}

// HandlePeerDown implements link.Handler. Its time does not depend on the number of the peer's entries.
func (o *Overlay) HandlePeerDown(now clock.Instant, handle link.Peer) {
	o.beginInput(now)
	peer, info := o.peers.findPeer(handle), o.links.Info(handle)
	o.discovery.removeAnchor(peer)
	o.holder.setRole(peer, false, holdNone)
	if departed := peer.host; departed != nil {
		departed.address, departed.hasTimedOut = o.dialer.getPeerAddress(peer), info.Silent
		departed.lastAgreements = o.views.listAgreements(departed)
		o.dialer.handleDeparture(peer, info.Withdrawn)
		for _, v := range o.views.views {
			v.setBound(peer, false)
		}
		o.claims.saveRecord(peer)
		o.hosts.detachPeer(peer)
		if departed.isForgotten && departed.entryCounts != (entryCounts{}) {
			o.views.scheduleSweeps()
		}
	}
	for _, v := range o.views.views {
		v.provisional.releaseUngreeted(peer)
	}
	o.peers.removePeer(peer)
	o.tasks.resumeTasks(info.Relay)
}

// HandleFrame implements link.Handler.
func (o *Overlay) HandleFrame(now clock.Instant, handle link.Peer, data []byte) {
	o.beginInput(now)
	peer := o.peers.findPeer(handle)
	decoded, err := decodeFrame(data)
	statement, isStatement := decoded.(*ShardStatement)
	resumption, isResumption := decoded.(*resumptionFrame)
	switch hello, isHello := decoded.(helloFrame); {
	case err != nil:
		o.peers.banPeer(peer, o.counters.malformed)
	case decoded == nil:
		o.counters.unknownFrame.Increment()
	case isStatement:
		o.arbiter.handleShardStatement(peer, statement)
	case isResumption:
		peer.resumption.other = resumption
	case isHello:
		o.greeter.handleHello(peer, hello)
		o.advertiser.queuePeer(peer)
	case peer.isGreeted():
		o.dispatchFrame(peer, decoded)
	default: // the hello was of a later version, or an unreliable frame has overtaken it
		o.counters.unsolicitedReply.Increment()
	}
}

func (o *Overlay) dispatchFrame(peer *peerState, decoded frame) {
	switch message := decoded.(type) {
	case pingFrame:
		o.detector.handlePing(peer)
	case revisionFrame:
		o.greeter.handleRevision(peer, message.revision)
	case referralRequest:
		o.discovery.handleReferralRequest(peer, message)
	case referralFrame:
		o.discovery.handleReferral(peer, message)
	case subscribeFrame:
		o.advertiser.handleSubscribe(peer, message)
	case advertiseFrame:
		o.advertiser.handleAdvertise(peer, message)
	case withdrawFrame:
		o.advertiser.handleWithdraw(peer, message)
	case linkRequest:
		o.responder.handleRequest(peer, message.linkFields)
	case linkReply:
		o.responder.handleReply(peer, message)
	case releaseFrame:
		o.responder.handleRelease(peer, message)
	case claimRequest:
		o.arbiter.handleClaimRequest(peer, message)
	case claimReply:
		o.arbiter.handleClaimReply(peer, message)
	case movedFrame:
		o.arbiter.handleMoved(peer, message)
	case exchangeRequest:
		if v := o.views.findSharedView(peer, message.tag); v != nil {
			v.exchanger.handleRequest(peer, message)
		}
	case accountList:
		if v := o.views.findSharedView(peer, message.tag); v != nil {
			v.exchanger.handleList(peer, message)
		}
	}
}

// HandleRequest implements forward.Handler.
func (o *Overlay) HandleRequest(now clock.Instant, arrival forward.Arrival) {
	if v := o.views.findView(arrival.Epoch.Tag); v != nil {
		o.replyBuffer = appendLookupReply(o.replyBuffer[:0], v.listContacts(arrival.Target))
		o.tasks.sender.Reply(now, arrival.Return, o.replyBuffer)
	}
}

// HandleReply implements forward.Handler.
func (o *Overlay) HandleReply(now clock.Instant, requestID uint64, payload []byte) {
	o.now = now
	o.tasks.handleLookupReply(requestID, payload)
}

// HandleFailure implements forward.Handler.
func (o *Overlay) HandleFailure(now clock.Instant, requestID uint64, _ forward.Failure) {
	if running := o.tasks.findTask(operationLookup, requestID); running != nil {
		o.now = now
		o.tasks.endOperation(running, false)
	}
}

// GetForwardingTable implements forward.Topology. It is Table with the provisional routes.
func (o *Overlay) GetForwardingTable(held *epoch.Epoch) *route.Table {
	if v := o.views.findView(held.Tag); v != nil {
		return v.provisional.getTable()
	}
	return &route.Table{}
}

// Table returns the route table of held, which is empty if the epoch is not held.
func (o *Overlay) Table(held *epoch.Epoch) *route.Table {
	if v := o.views.findView(held.Tag); v != nil {
		return &v.table.routes
	}
	return &route.Table{}
}

// IsHosted implements forward.Topology.
func (o *Overlay) IsHosted(held *epoch.Epoch, account graph.Index) bool {
	v := o.views.findView(held.Tag)
	return v != nil && v.members.isMember(account) && (v.members.areAllPublished() || v.members.isPublished(account))
}

// VerifyEntry implements forward.Topology.
func (o *Overlay) VerifyEntry(now clock.Instant, held *epoch.Epoch, entry route.Entry, isRetry bool) {
	o.now = now
	v, reason := o.views.findView(held.Tag), checkFirstUse
	if isRetry {
		reason = checkRetry
	}
	if v != nil && v.table.routes.GetPeer(entry.Host) == entry.Peer {
		v.verifyEntry(entry, reason)
	}
}

// IsDisputed implements forward.Topology.
func (o *Overlay) IsDisputed(account graph.Index) bool {
	isDisputed, _ := o.claims.disputed.Find(account)
	return isDisputed
}

// IsEmptyPeer implements forward.Topology.
func (o *Overlay) IsEmptyPeer(handle link.Peer) bool {
	peer := o.peers.findPeer(handle)
	return peer != nil && peer.isGreeted() && peer.host.accountCount == 0
}

// GetRingRevision implements forward.Topology.
func (o *Overlay) GetRingRevision() uint64 { return o.ringRevision }

// ReportDeadEnd implements forward.Topology.
func (o *Overlay) ReportDeadEnd(now clock.Instant, held *epoch.Epoch, target graph.Index) {
	o.now = now
	switch v := o.views.findView(held.Tag); {
	case v == nil || o.views.active == nil:
	case v.isAnnounced:
		v.prober.repairDeadEnd(target, o.views.active.epochState)
	case !v.isInDemand:
		v.isInDemand = true
		o.wakeAt(now)
	}
}

// ReportEpochMismatch reports that a request from a peer, or through it, met a relay without its
// epoch. The peer may have presumed that this relay holds it.
func (o *Overlay) ReportEpochMismatch(now clock.Instant, handle link.Peer) {
	o.now = now
	if peer := o.peers.findPeer(handle); peer != nil && now.Sub(peer.helloSentAt) >= minHelloInterval {
		o.announcer.repeatHello(peer)
	}
}
