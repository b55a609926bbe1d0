package overlay

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	dialTimeout    = 600 * time.Millisecond // covers one retransmission; the handshake itself goes on
	dialRoundTrips = 3
	linkTimeout    = 2 * time.Second
	linkRoundTrips = 4
)

// findRelay returns the peer that is the relay of address, or nil.
func (o *Overlay) findRelay(address relayAddress) *peerState {
	peer := o.findPeer(o.links.FindByTag(address.relay.Tag()))
	if peer == nil || o.links.Info(peer.handle).Relay != address.relay {
		return nil
	}
	return peer
}

// isReachable reports whether address is another relay that has not failed recently.
func (o *Overlay) isReachable(address relayAddress) bool {
	if peer := o.findRelay(address); peer != nil {
		return !peer.isSuspected
	}
	return address.relay != o.config.Self && o.detector.unreachableUntil[address] <= o.now
}

// startLink asks candidate to pair with the hosted account own, and dials its relay if necessary.
// direction is the side of own on which candidate lies. A task tries each account once.
func (o *Overlay) startLink(running *task, own graph.Index, candidate contact, level int, direction side) bool {
	if slices.Contains(running.tried, candidate.account) || !o.isReachable(candidate.relayAddress) {
		return false
	}
	running.tried = append(running.tried, candidate.account)
	running.candidate, running.result, running.token = candidate, linkResultLimit, o.random.Uint64()|1
	running.request = linkFields{
		tag: running.view.epoch.Tag, token: running.token, level: uint8(level), side: direction.getOpposite(),
		receiver: candidate.account, beyond: running.view.predictNeighbour(own, direction.getOpposite()),
		sender: running.view.describeAccount(own),
	}
	if peer := o.findRelay(candidate.relayAddress); peer != nil {
		return o.sendLinkRequest(running, peer)
	}
	if !o.dialRelay(candidate.relayAddress) {
		return false
	}
	o.beginOperation(running, operationDial, dialTimeout, dialRoundTrips)
	return true
}

// finishDial sends the task's link request if the handshake has succeeded, and reports whether it did.
func (o *Overlay) finishDial(running *task) bool {
	if peer := o.findRelay(running.candidate.relayAddress); peer != nil {
		return o.sendLinkRequest(running, peer)
	}
	o.counters.dialsFailed.Increment()
	o.markUnreachable(running.candidate.relayAddress)
	return false
}

func (o *Overlay) sendLinkRequest(running *task, peer *peerState) bool {
	hosted := o.findHosted(running.view, running.request.sender.account)
	if hosted == nil { // removed during the handshake
		return false
	}
	running.peer, running.request.claim = peer, o.getClaim(hosted)
	o.budget -= signatureCost
	if !o.sendFrame(peer, linkRequest{running.request}) {
		return false
	}
	o.subscribeTo(peer) // now, so that the advertisement shares a datagram with the reply
	o.counters.linkRequests.Increment()
	o.beginOperation(running, operationLink, linkTimeout, linkRoundTrips)
	return true
}

// handleLinkTimeout challenges a peer that advertised an account and does not answer for it.
// If the link has ended instead, the task may try the account again, but only once.
func (o *Overlay) handleLinkTimeout(running *task) {
	if o.findRelay(running.candidate.relayAddress) != running.peer && !slices.Contains(running.tried, noAccount) {
		running.tried[len(running.tried)-1] = noAccount
	}
	if entry, exists := running.view.getEntry(running.candidate.account); exists {
		o.VerifyEntry(o.now, running.view.epoch, entry)
	}
}

// checkLinkFields returns the view of fields, or nil if it is not shared or peer has been banned.
func (o *Overlay) checkLinkFields(peer *peerState, fields linkFields) *view {
	v := o.findSharedView(peer, fields.tag)
	if v == nil || !o.checkAddress(v, peer, fields.sender) {
		return nil
	}
	if !v.hasAccount(fields.receiver) || fields.receiver == fields.sender.account {
		o.banPeer(peer, o.counters.malformed)
		return nil
	}
	return v
}

// makeReply returns the fields of a reply without its address and claim.
func (f linkFields) makeReply() linkFields {
	return linkFields{
		tag: f.tag, token: f.token, level: f.level, side: f.side.getOpposite(),
		receiver: f.sender.account, beyond: noAccount, sender: accountAddress{account: f.receiver},
	}
}

func (o *Overlay) handleLinkRequest(peer *peerState, request linkFields) {
	v := o.checkLinkFields(peer, request)
	if v == nil {
		o.sendFrame(peer, linkReply{linkFields: request.makeReply(), result: linkUnknownEpoch})
		return
	}
	member, isPublished := v.findPublished(request.receiver)
	result := linkAccepted
	switch {
	case !isPublished:
	case request.level == 0:
		if !o.adoptNearest(v, peer, makeSlotID(0, member, request.side), request, true) {
			result = linkRedirected
			o.pingNearest(v, request.receiver, request.side)
		}
	case request.level == followLevel:
		if v.follows.selected.contains(request.sender.account) {
			o.acceptClaim(v, peer, request.sender.account, request.claim)
		}
	default:
		o.adoptFar(v, peer, makeSlotID(int(request.level), member, request.side), request)
	}
	o.sendLinkReply(v, peer, request.makeReply(), result)
}

// sendLinkReply completes fields with the address and claim of the sender's account, and sends them.
func (o *Overlay) sendLinkReply(v *view, peer *peerState, fields linkFields, result linkResult) {
	reply := linkReply{linkFields: fields, result: linkNotHosted}
	reply.sender = v.describeAccount(fields.sender.account)
	if _, isPublished := v.findPublished(fields.sender.account); isPublished {
		reply.result, reply.claim = result, o.getClaim(o.findHosted(v, fields.sender.account))
		if fields.level == 0 {
			reply.contacts = o.listContacts(v, fields.receiver)
		}
	}
	if fields.level == 0 {
		o.sendFrame(peer, reply)
	} else {
		o.sendLossyFrame(peer, reply)
	}
}

func (o *Overlay) handleLinkReply(peer *peerState, reply linkReply) {
	running := o.findTask(operationLink, reply.token)
	if running != nil {
		expected := running.request.makeReply()
		expected.sender.address, expected.claim = reply.sender.address, reply.claim
		if reply.linkFields != expected || o.findRelay(running.candidate.relayAddress) != peer {
			o.banPeer(peer, o.counters.malformed)
			return
		}
		running.endOperation()
	}
	isValid := reply.result == linkUnknownEpoch || o.applyLinkReply(peer, reply, running != nil)
	if running != nil && isValid {
		running.result = reply.result
	}
	if running != nil && reply.result == linkUnknownEpoch {
		o.handleLinkTimeout(running)
	}
}

// applyLinkReply reports whether the reply was valid. A reply about nearest neighbours counts
// even without a request, because it states what the peer now believes.
func (o *Overlay) applyLinkReply(peer *peerState, reply linkReply, isRequested bool) bool {
	v := o.checkLinkFields(peer, reply.linkFields)
	if v == nil {
		return false
	}
	member, isPublished := v.findPublished(reply.receiver)
	switch {
	case !v.hasAccounts(reply.contacts):
		o.banPeer(peer, o.counters.malformed)
		return false
	case reply.result == linkNotHosted:
		if !o.handleDenial(v, peer, reply.sender.account, reply.level == 0) {
			o.counters.falseContact.Increment()
		}
	case !isPublished:
		return false
	case reply.level != 0:
		return isRequested && o.acceptClaim(v, peer, reply.sender.account, reply.claim)
	default:
		o.applyNearestReply(v, peer, makeSlotID(0, member, reply.side), reply)
	}
	return true
}

// pingNearest checks the entry that made this relay redirect a request: the requester may
// already know that it is dead.
func (o *Overlay) pingNearest(v *view, own graph.Index, direction side) {
	if entry, exists := o.findNeighbour(v, own, direction); exists && entry.Flags&route.Ring != 0 {
		o.pingPeer(o.peers.states[entry.Peer])
	}
}
