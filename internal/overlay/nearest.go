package overlay

import (
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Nearest neighbours converge by three rules:
//
//  1. A member asks the nearest account that it knows on each side to be its neighbour.
//  2. An account accepts only the nearest that it knows, and answers with the accounts that it
//     knows around the requester.
//  3. A neighbour that is replaced gets the same answer, unrequested.
//
// An account is dropped only after it has been told of a nearer one, so a connected set of accounts
// stays connected and ends as a locally sorted ring. Probes (probe.go) merge rings that overlap.

// adoptNearest puts the sender of fields in a nearest slot, if nothing nearer is known and its
// claim holds. It reports whether it did.
func (o *Overlay) adoptNearest(v *view, peer *peerState, id slotID, fields linkFields, isConfirmed bool) bool {
	own, remote := fields.receiver, fields.sender.account
	neighbour, exists := o.findNeighbour(v, own, fields.side)
	if peer.isSuspected || exists && v.measureGap(own, neighbour.Account, fields.side) < v.measureGap(own, remote, fields.side) {
		o.considerContact(v, o.makeContact(v.makeEntry(remote, peer.handle))) // for other members
		return false
	}
	if !o.acceptClaim(v, peer, remote, fields.claim) {
		return false
	}
	if v.isBuilt && v.getSlot(id).account != remote {
		o.probeNewNeighbour(v, peer)
	}
	if current := v.getSlot(id); current.account == fields.beyond {
		current.flags &^= slotConfirmed // needs no redirect, because remote links to it
	}
	o.setNearest(v, id, remote, isConfirmed)
	return true
}

// setNearest assigns a nearest slot, and redirects the neighbour that it replaces.
func (o *Overlay) setNearest(v *view, id slotID, account graph.Index, isConfirmed bool) {
	current := v.getSlot(id)
	if previous := *current; previous.account != account {
		o.retainDisplacedNeighbour(v, id, account)
		o.assignSlot(v, id, account)
		o.counters.neighbourChanges.Increment()
		v.builder.changedAt = o.now
		o.scheduleFarPass(v, farRefreshDelay)
		if previous.flags&slotConfirmed != 0 {
			if entry, _ := v.getEntry(previous.account); entry.Peer != link.NoPeer {
				o.sendRedirect(v, o.peers.states[entry.Peer], id, previous.account)
			}
		}
	}
	if !isConfirmed {
		current.flags &^= slotConfirmed
		o.scheduleRepair(v, id, 0)
		return
	}
	current.flags |= slotConfirmed
	v.clearDeferral(current)
}

// sendRedirect tells peer that its account is not the neighbour in a nearest slot.
func (o *Overlay) sendRedirect(v *view, peer *peerState, id slotID, account graph.Index) {
	o.sendLinkReply(v, peer, linkFields{
		tag: v.epoch.Tag, side: id.getSide().getOpposite(),
		receiver: account, beyond: noAccount, sender: accountAddress{account: v.members[id.getMember()]},
	}, linkRedirected)
}

func (o *Overlay) applyNearestReply(v *view, peer *peerState, id slotID, reply linkReply) {
	isAccepted := reply.result == linkAccepted
	isAdopted := o.adoptNearest(v, peer, id, reply.linkFields, isAccepted)
	if !isAdopted && isAccepted {
		o.sendRedirect(v, peer, id, reply.sender.account)
	}
	if current := v.getSlot(id); !isAdopted && current.account == reply.sender.account {
		current.flags &^= slotConfirmed
		o.scheduleRepair(v, id, 0)
	}
	o.considerContacts(v, reply.contacts)
}
