package overlay

import (
	"math"

	"mosaiccommons.example/hypermesh/internal/route"
)

// linkResponder checks the frames that name a pair of accounts, and passes them to their view.
type linkResponder struct {
	*services
	views *viewSet
}

// checkFields returns the view of fields, or nil if it is not shared or peer has been banned.
func (r *linkResponder) checkFields(peer *peerState, fields linkFields) *view {
	v := r.views.findSharedView(peer, fields.tag)
	if v == nil || !v.checkAddress(peer, fields.sender) {
		return nil
	}
	if !v.hasAccount(fields.receiver) || fields.receiver == fields.sender.account {
		r.peers.banPeer(peer, r.counters.malformed)
		return nil
	}
	return v
}

func (r *linkResponder) handleRequest(peer *peerState, request linkFields) {
	reply, v := linkReply{linkFields: request.makeReply(), result: linkUnknownEpoch}, r.checkFields(peer, request)
	if v == nil {
		r.announcer.sendFrame(peer, reply)
		return
	}
	reply.sender, reply.result = v.describeAccount(request.receiver), linkAccepted
	switch remote := request.sender.account; {
	case !v.members.isMember(request.receiver):
		reply.result = linkNotHosted
	case !v.members.isPublished(request.receiver): // the requester has its entry from another epoch
		reply.result = linkUnknownEpoch
	case request.kind == linkNearest:
		v.nearest.handleRequest(peer, request)
		return
	case request.kind == linkFar: // one link serves both ends
		v.offerEntry(peer, remote, v.selector.classifyOffer(v.epoch.Addresses.Rank(remote), peer.host, math.MaxInt), false)
	default:
		v.offerEntry(peer, remote, 0, false)
	}
	if request.kind == linkNearest {
		r.announcer.sendFrame(peer, reply)
	} else {
		r.announcer.sendLossyFrame(peer, reply)
	}
}

func (r *linkResponder) handleReply(peer *peerState, reply linkReply) {
	running, isValid := r.tasks.matchLinkReply(peer, reply)
	if !isValid {
		r.peers.banPeer(peer, r.counters.malformed)
		return
	}
	isValid = reply.result == linkUnknownEpoch || r.applyReply(peer, reply, running != nil)
	if running != nil && isValid {
		running.result = reply.result
	}
}

// applyReply reports whether the reply was valid.
func (r *linkResponder) applyReply(peer *peerState, reply linkReply, isRequested bool) bool {
	v, remote := r.checkFields(peer, reply.linkFields), reply.sender.account
	switch {
	case v == nil:
		return false
	case !v.hasContacts(reply.contacts):
		r.peers.banPeer(peer, r.counters.malformed)
		return false
	case reply.result == linkNotHosted:
		if !v.handleDenial(peer, remote, reply.kind == linkNearest) {
			r.counters.falseContact.Increment()
		}
	case !v.members.isPublished(reply.receiver) || reply.kind != linkNearest && !isRequested:
		return false
	case reply.kind == linkNearest:
		v.nearest.handleReply(peer, reply)
	case reply.kind == linkFar:
		v.offerEntry(peer, remote, route.Ring, false)
	default:
		v.offerEntry(peer, remote, 0, false)
		r.views.shareEntry(v, peer, route.Entry{Account: remote})
	}
	return true
}

func (r *linkResponder) handleRelease(peer *peerState, message releaseFrame) {
	switch v := r.views.findSharedView(peer, message.tag); {
	case v == nil:
	case !v.hasAccount(message.receiver) || !v.hasAccount(message.sender):
		r.peers.banPeer(peer, r.counters.malformed)
	case v.members.isPublished(message.receiver):
		v.nearest.handleRelease(peer, message)
	}
}
