package overlay

import (
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

// setBound makes the entries of peer usable or dormant, in constant time.
func (v *view) setBound(peer *peerState, isBound bool) {
	if isBound == v.table.isBound(peer) {
		return
	}
	handle := peer.handle
	if !isBound {
		handle = route.Unbound
		v.exchanger.cancelExchange(peer)
	}
	v.table.routes.Bind(peer.host.id, handle)
	v.provisional.bindPeer(peer, handle)
	v.claims.suspendRequests(peer, v.epochRing, !isBound)
	v.handleLivenessChange(peer.host, isBound)
	// A link of a later date is not for the ring, unless it brings a nearest neighbour.
	if isBound && v.exchanger.hasConsideredPeers() && (!v.far.hasFinished || peer.host.addedAt <= v.announcedAt || v.exchanger.hasMissedResumption(peer)) {
		v.exchanger.considerPeer(peer)
	}
}

// handleLivenessChange schedules the work that follows when the entries of a host fail or return.
func (v *view) handleLivenessChange(changed *host, isLive bool) {
	counts := v.table.getHostCounts(changed)
	if counts[entryNearest] > 0 || isLive && counts.sumAll() > 0 {
		v.repairer.scheduleRecheck(max(v.now, changed.graceDeadline))
		v.ringRevision++
	}
	if !isLive && counts[entryNearest]+counts[entryFar] > 0 {
		v.far.schedulePass(farRepairDelay)
	}
}

// replaceFarEntries follows the expiry of far entries; see farLinker.awaitsReturn.
func (v *view) replaceFarEntries(entryCount int) {
	if v.members.isBulk() && entryCount > v.members.countMembers()/2 {
		v.exchanger.repeatExchanges()
		v.wakeAt(v.now)
	}
	v.far.schedulePass(farRefreshDelay)
}

// removeEntry deletes an entry, and schedules the repair of the ring where it was.
func (v *view) removeEntry(entry route.Entry) {
	v.table.deleteEntry(entry)
	v.slots.reviewFacingSlots(entry.Account, slotNeedsLookup)
	if getEntryKind(entry) <= entryFar {
		v.far.schedulePass(farRepairDelay)
	}
}

// removeOwnedEntry removes the entry of account if it leads to peer, and reports whether it did.
func (v *view) removeOwnedEntry(peer *peerState, account graph.Index) bool {
	entry, exists := v.table.getStoredEntry(account)
	if !exists || entry.Host != peer.host.id {
		return false
	}
	v.removeEntry(entry)
	return true
}

// handleDenial removes the entry of an account that peer says it does not host, if there is one.
// An unordered denial may be older than a claim, so it leaves a verified entry.
func (v *view) handleDenial(peer *peerState, account graph.Index, isOrdered bool) bool {
	if entry, _ := v.table.getEntry(account); !isOrdered && isVerified(entry) || !v.removeOwnedEntry(peer, account) {
		return false
	}
	v.counters.deniedClaim.Increment()
	v.claims.markDisputed(account)
	v.claims.addStrikes(peer, 1)
	return true
}

func (v *view) removeMember(account graph.Index) {
	if !v.members.isMember(account) {
		return
	}
	v.follows.reviewMember(int(v.members.indexes[account]))
	for direction := range sideCount {
		v.slots.activateSlot(v.members.getSlotID(account, direction))
		v.slots.clearNeighbour(v.members.getSlotID(account, direction))
	}
	v.members.removeMember(account)
	if entry, exists := v.table.getEntry(account); exists && entry.Host == route.Self {
		v.removeEntry(entry)
		v.reportHosting(v.epoch, account, false)
		v.sweeper.scheduleSweep(trimDelay)
	}
}

// offerEntry handles a bound peer's statement that it hosts account. flags are those that the entry
// deserves in any case. isAdvertised lets it take space as an advertised entry.
func (v *view) offerEntry(peer *peerState, account graph.Index, flags route.Flags, isAdvertised bool) {
	flags |= v.follows.getFlags(route.Entry{Account: account})
	_, isAdmitted := v.admitEntry(peer, account, flags, isAdvertised)
	isCovered := isAdvertised && flags&route.Ring == 0 && v.members.isBulk() && v.exchanger.hasExchanged(peer)
	if !isCovered && (isAdmitted || !peer.host.isDistrusted()) {
		v.slots.considerContact(contact{account, v.dialer.getPeerAddress(peer)})
	}
}
