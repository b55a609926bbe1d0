package overlay

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

// releaseDelay gives a replaced neighbour the time to learn of its successor from that relay itself.
const releaseDelay = 3 * time.Second

// nearestLinker is the protocol by which nearest neighbours agree. They converge by three rules:
//
//  1. A member asks the nearest account that it knows on each side to be its neighbour.
//  2. An account accepts only the nearest that it knows, and answers with the accounts that it
//     knows around the requester.
//  3. A neighbour that is replaced is told so.
//
// An account is dropped only after it has been told of a nearer one, so a connected set of accounts
// stays connected and ends as a locally sorted ring. Probes merge rings that overlap.
//
// Two accounts that have nothing between them and an entry for each other need no request.
type nearestLinker struct {
	*epochState
	slots *slotTable
	// handleChange reports a new neighbour. peer is set if it was agreed by a request.
	// isFarther means that it is no nearer than the one that it replaces, which is no sign of a second ring.
	handleChange func(neighbour route.Entry, peer *peerState, isFarther bool)

	changedAt clock.Instant
	releases  deque.Deque[release]
}

// release is a pending notice to the former neighbour of a slot.
type release struct {
	id     slotID
	former graph.Index
	sendAt clock.Instant
	isHeld bool // former was suspected at the last check; see advance
}

// assignNeighbour confirms a slot, and returns the account that neighbour replaces, or noAccount if that
// needs no notice. A bulk relay that returns reaches both ends of a bridged slot by itself.
func (n *nearestLinker) assignNeighbour(id slotID, neighbour route.Entry, peer *peerState) graph.Index {
	n.slots.activateSlot(id)
	n.slots.slots[id].failureCount = 0
	if neighbour.Host != route.Self {
		neighbour = n.table.addFlags(neighbour, nearestFlags)
	}
	if n.slots.hasAgreed(id, neighbour) {
		return noAccount
	}
	current := &n.slots.slots[id]
	former, formerGap, wasBridged := current.account, n.slots.measureSlotGap(id), current.isBridged
	current.isBridged, current.hasRedirected = false, false
	n.slots.setNeighbour(id, neighbour.Account, neighbour.Host)
	current.searchedLevels &^= backupLevelBit
	n.verifyEntry(neighbour, checkNearest)
	n.counters.neighbourChanges.Increment()
	n.ringRevision++
	n.changedAt = n.now
	n.handleChange(neighbour, peer, formerGap > 0 && n.slots.measureSlotGap(id) >= formerGap)
	if former == neighbour.Account || wasBridged && n.table.getHost(neighbour) != nil && n.table.getHost(neighbour).isBulk() {
		return noAccount
	}
	return former
}

// confirmSilently confirms a slot with a neighbour that is hosted here, or does the same at its end.
func (n *nearestLinker) confirmSilently(id slotID, neighbour route.Entry) {
	n.queueRelease(id, n.assignNeighbour(id, neighbour, nil))
}

func (n *nearestLinker) queueRelease(id slotID, former graph.Index) {
	if peer := n.findLinkedPeer(former); peer != nil {
		n.releases.PushBack(release{id, former, n.startTimer(releaseDelay), peer.isSuspected})
	}
}

// findLinkedPeer returns the peer of account's entry, or nil if that is hosted or dormant.
func (n *nearestLinker) findLinkedPeer(account graph.Index) *peerState {
	if account == noAccount {
		return nil
	}
	if entry, exists := n.table.getEntry(account); exists && entry.Host != route.Self {
		return n.table.getHost(entry).peer
	}
	return nil
}

// adoptSender makes the sender of fields an entry if nothing nearer is known, and reports whether it did.
func (n *nearestLinker) adoptSender(peer *peerState, id slotID, fields linkFields) (route.Entry, bool) {
	remote := fields.sender.account
	_, candidateGap, _ := n.slots.findCandidate(id)
	if peer.isSuspected || candidateGap < n.measureGap(fields.receiver, remote, fields.side) {
		n.slots.considerContact(contact{remote, n.dialer.getPeerAddress(peer)}) // for other members
		return route.Entry{}, false
	}
	existing, exists := n.table.getEntry(remote)
	isKnown := exists && existing.Host == peer.host.id
	isContested := exists && !isKnown || peer.host.isDistrusted() || n.members.isMember(remote)
	switch key := n.makeClaimKey(peer, remote); {
	case isKnown && isVerified(existing):
	case fields.hasClaim() && (isContested || n.claims.admitCheck(peer, checkNearest)):
		n.claims.checkClaim(key, fields.claim)
	case peer.host.isDistrusted():
		n.claims.requestClaim(key)
	}
	return n.admitEntry(peer, remote, nearestFlags, false)
}

// agreeWith confirms a slot after a request or a reply, and redirects the neighbour that it replaces.
// That one needs no redirect if the new neighbour links to it, as the account beyond. A
// bulk relay that joins is about to.
func (n *nearestLinker) agreeWith(peer *peerState, id slotID, neighbour route.Entry, beyond graph.Index) {
	former := n.assignNeighbour(id, neighbour, peer)
	switch formerPeer := n.findLinkedPeer(former); {
	case formerPeer == nil || former == beyond:
	case formerPeer.isSuspected || peer.host.isBulk() && !peer.isJoined:
		n.queueRelease(id, former)
	default:
		n.sendRedirect(formerPeer, id, former)
	}
	n.slots.reviewFacingSlots(neighbour.Account, 0) // the member on its other side
}

func (n *nearestLinker) handleRequest(peer *peerState, request linkFields) {
	id := n.members.getSlotID(request.receiver, request.side)
	if entry, isAdopted := n.adoptSender(peer, id, request); isAdopted {
		n.agreeWith(peer, id, entry, request.beyond)
		n.sendReply(peer, request.makeReply(), linkAccepted)
		return
	}
	// The requester may already know that the nearer entry is dead.
	n.slots.slots[id].hasRedirected = true
	if nearer, _, exists := n.slots.findCandidate(id); exists && nearer.Host != route.Self {
		n.detector.pingPeer(n.table.getHost(nearer).peer)
	}
	n.sendReply(peer, request.makeReply(), linkRedirected)
}

// sendReply completes fields with the address and claim of the sender's account, and sends them.
func (n *nearestLinker) sendReply(peer *peerState, fields linkFields, result linkResult) {
	fields.sender = n.describeAccount(fields.sender.account)
	if !n.members.isBulk() {
		fields.claim = n.findHosted(fields.sender.account).signClaim(n.environment)
	}
	reply := linkReply{linkFields: fields, result: result}
	if result == linkRedirected || !n.members.isBulk() {
		reply.contacts = n.listContacts(fields.receiver)
	}
	n.announcer.sendFrame(peer, reply)
}

// sendRedirect tells peer that its account is not the neighbour in a slot.
func (n *nearestLinker) sendRedirect(peer *peerState, id slotID, account graph.Index) {
	n.sendReply(peer, linkFields{
		tag: n.epoch.Tag, side: id.getSide().getOpposite(),
		receiver: account, beyond: noAccount, sender: accountAddress{account: n.slots.getOwner(id)},
	}, linkRedirected)
}

// handleReply counts even without a request, because a reply states what the peer now believes.
func (n *nearestLinker) handleReply(peer *peerState, reply linkReply) {
	id, remote := n.members.getSlotID(reply.receiver, reply.side), reply.sender.account
	entry, isAdopted := n.adoptSender(peer, id, reply.linkFields)
	switch isAccepted := reply.result == linkAccepted; {
	case isAdopted && isAccepted:
		n.agreeWith(peer, id, entry, noAccount)
	case isAccepted:
		n.sendRedirect(peer, id, remote)
	case isAdopted:
		n.endAgreement(id, remote)
		n.slots.scheduleRepair(id, 0)
	default:
		n.endAgreement(id, remote)
	}
	n.slots.considerContacts(reply.contacts)
}

func (n *nearestLinker) endAgreement(id slotID, remote graph.Index) {
	if n.slots.slots[id].account == remote {
		n.slots.clearNeighbour(id)
		n.slots.scheduleRepair(id, 0)
	}
}

func (n *nearestLinker) handleRelease(peer *peerState, message releaseFrame) {
	if id := n.members.getSlotID(message.receiver, message.side); n.slots.slots[id].host == peer.host.id {
		n.endAgreement(id, message.sender)
	}
}

// releaseEntry applies rule 3 to an entry that is about to be dropped for lack of a claim, or for another relay's.
// Its relay may be the real home, and then asks again.
func (n *nearestLinker) releaseEntry(dropped route.Entry) {
	for id := range n.slots.listFacingSlots(dropped.Account) {
		if peer := n.findLinkedPeer(dropped.Account); peer != nil && n.slots.hasAgreed(id, dropped) {
			n.sendRelease(peer, id, dropped.Account)
		}
	}
}

func (n *nearestLinker) sendRelease(peer *peerState, id slotID, former graph.Index) {
	n.announcer.sendFrame(peer, releaseFrame{n.epoch.Tag, id.getSide().getOpposite(), former, n.slots.getOwner(id)})
}

// handleWithdrawal ends the agreements of a member with a peer that has hosted that account too, as a former home does
// from its start until it has replayed its log. That peer took its own entry for the neighbour, and now has none.
func (n *nearestLinker) handleWithdrawal(peer *peerState, account graph.Index) {
	if !n.members.isMember(account) {
		return
	}
	for direction := range sideCount {
		id := n.members.getSlotID(account, direction)
		if current := n.slots.slots[id]; current.host == peer.host.id && current.account != noAccount {
			n.endAgreement(id, current.account)
		}
	}
}

// advance holds the release of a suspected neighbour, which may not have noticed the silence, until releaseDelay after
// its return. By then most slots have it back.
func (n *nearestLinker) advance() {
	for n.releases.Len() > 0 && n.hasBudget() && n.pollTimer(n.releases.Front().sendAt) {
		due := n.releases.PopFront()
		n.spendBudget(entryCost)
		own, peer := n.slots.getOwner(due.id), n.findLinkedPeer(due.former)
		switch {
		case peer == nil || own == noAccount || n.slots.slots[due.id].account == due.former:
		case peer.isSuspected || due.isHeld:
			n.queueRelease(due.id, due.former)
		default:
			n.sendRelease(peer, due.id, due.former)
		}
	}
	if n.releases.Len() == 0 {
		n.releases = deque.Deque[release]{}
	}
}
