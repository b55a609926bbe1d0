package overlay

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// noRouteDuration is how long lookups fail at once after one has found no first hop. That search is
// the longest, and a large relay that is cut off would repeat it for each of its slots.
const noRouteDuration = 5 * time.Millisecond

// startLookup routes request, of which the caller sets Target and the choice of first hop, in ring.
func (r *taskRunner) startLookup(running *task, ring *epochRing, request forward.Request) bool {
	running.requestID, running.lookupRing, running.contacts = r.random.Uint64()|1, ring, nil
	request.Service, request.Epoch, request.RequestID = forward.ServiceLookup, ring.epoch, running.requestID
	r.spendBudget(frameCost)
	if r.now < running.group.noRouteUntil {
		return false
	}
	if !r.sender.Send(r.now, request) && !r.sendThroughAnchor(request) {
		running.group.noRouteUntil = r.now.Add(noRouteDuration)
		return false
	}
	r.counters.lookups.Increment()
	running.lookup = request
	r.beginOperation(running, operationLookup, r.computeTimeout(lookupTimeout, lookupRoundTrips))
	return true
}

// sendThroughAnchor serves a relay whose few remote entries are too far from the target to be found
// among its hosted accounts.
func (r *taskRunner) sendThroughAnchor(request forward.Request) bool {
	anchor := r.discovery.pickFirstHop()
	if anchor == nil || anchor.silentSince != 0 || !r.discovery.isUseful(anchor) {
		return false
	}
	request.Via = anchor.handle
	return r.sender.Send(r.now, request)
}

// retryLookup repeats a failed unreliable lookup with acknowledgements, which route it around a
// dead relay. It reports whether it did.
func (r *taskRunner) retryLookup(running *task) bool {
	r.counters.lookupsFailed.Increment()
	request := running.lookup
	request.Unreliable = false
	return running.lookup.Unreliable && !running.lookupRing.isRemoved && r.startLookup(running, running.lookupRing, request)
}

func (r *taskRunner) handleLookupReply(requestID uint64, payload []byte) {
	running := r.findTask(operationLookup, requestID)
	if running == nil {
		r.counters.unsolicitedReply.Increment()
		return
	}
	if !running.lookupRing.isRemoved {
		contacts, err := decodeLookupReply(payload)
		if err != nil || !running.lookupRing.hasContacts(contacts) {
			r.counters.malformedReply.Increment()
			return
		}
		running.contacts = contacts
	}
	r.endOperation(running, true)
}

// linkProposal is what a task asks of a contact.
type linkProposal struct {
	kind      linkKind
	own       graph.Index // a hosted account
	direction side        // of own on which the contact lies
	beyond    graph.Index // see linkFields
}

// startLink sends proposal to candidate, and dials its relay if necessary. A task tries each account once.
func (r *taskRunner) startLink(running *task, candidate contact, proposal linkProposal) bool {
	if slices.Contains(running.tried, candidate.account) || !r.dialer.isReachable(candidate.relayAddress) {
		return false
	}
	ring := running.group.ring
	running.tried = append(running.tried, candidate.account)
	running.candidate, running.result, running.requestID = candidate, linkUnanswered, r.random.Uint64()|1
	running.request = linkFields{
		tag: ring.epoch.Tag, requestID: running.requestID, kind: proposal.kind, side: proposal.direction.getOpposite(),
		receiver: candidate.account, beyond: proposal.beyond, sender: ring.describeAccount(proposal.own),
	}
	if peer := r.peers.findRelay(candidate.relay); peer != nil {
		return r.sendLinkRequest(running, peer)
	}
	if !r.dialer.dialRelay(candidate.relayAddress) {
		return false
	}
	r.beginOperation(running, operationDial, r.computeTimeout(dialTimeout, dialRoundTrips))
	return true
}

// finishDial sends the task's link request if the handshake has succeeded, and reports whether it did.
func (r *taskRunner) finishDial(running *task) bool {
	if peer := r.peers.findRelay(running.candidate.relay); peer != nil {
		return r.sendLinkRequest(running, peer)
	}
	r.counters.dialsFailed.Increment()
	r.dialer.markUnreachable(running.candidate.relayAddress)
	return false
}

func (r *taskRunner) sendLinkRequest(running *task, peer *peerState) bool {
	hosted := r.accounts.findAccount(running.group.ring.getAccountKey(running.request.sender.account))
	if hosted == nil { // removed during the handshake
		return false
	}
	running.peer = peer
	if running.request.kind == linkNearest && r.accounts.countAccounts() < minBulkAccountCount {
		running.request.claim = hosted.signClaim(r.environment)
	}
	if !r.announcer.sendFrame(peer, linkRequest{running.request}) {
		return false
	}
	r.holder.subscribeTo(peer) // now, so that the advertisement shares a datagram with the reply
	r.counters.linkRequests.Increment()
	// One overloaded peer does not show in the relay's means. The link delivers the request, so a repetition only lengthens that peer's queue.
	slowLinkTimeout := slowLinkRoundTrips * r.links.Info(peer.handle).RoundTrip
	r.beginOperation(running, operationLink, max(r.computeTimeout(linkTimeout, linkRoundTrips), slowLinkTimeout))
	return true
}

// matchLinkReply ends the wait of the task that reply answers, and returns that task or nil. A reply
// with a task's request ID must repeat its request.
func (r *taskRunner) matchLinkReply(peer *peerState, reply linkReply) (running *task, isValid bool) {
	running = r.findTask(operationLink, reply.requestID)
	if running == nil {
		return nil, true
	}
	expected := running.request.makeReply()
	expected.sender.address, expected.claim = reply.sender.address, reply.claim
	if reply.linkFields != expected || running.peer != peer {
		return nil, false
	}
	r.endOperation(running, true)
	return running, true
}
