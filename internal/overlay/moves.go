package overlay

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/route"
)

const maxMoves = 4096 // per generation

// claimArbiter answers claim requests, and decides between the homes that claim one account.
type claimArbiter struct {
	*services
	views *viewSet
	// surrenderAccount removes a hosted account that has a newer home.
	surrenderAccount func(accountKey, homeProof)

	moves flatmap.Generations[accountKey, homeProof] // the highest move counters seen, except 0
}

// handleClaimRequest first replies unreliably, so that the reply rides on the acknowledgement and needs none.
func (a *claimArbiter) handleClaimRequest(peer *peerState, request claimRequest) {
	v := a.views.findView(request.tag)
	if v == nil { // the peer presumed the epoch, and after the hello the denial does not count against this relay
		a.announcer.repeatHello(peer)
		a.announcer.sendFrame(peer, claimReply{tag: request.tag, account: request.account})
		return
	}
	sendReply := func(isHosted bool, claim identity.HostingClaim) {
		// The peer counts each request that this relay acknowledges. An acknowledgement passes the link's backlog,
		// and so must the reply: only an unreliable frame does.
		reply := claimReply{request.tag, request.account, isHosted, claim}
		if !request.isRetry || a.links.Backlog(peer.handle) > 0 {
			a.announcer.transmitUnreliably(peer, reply)
		}
		if request.isRetry {
			a.announcer.transmitFrame(peer, reply)
		}
	}
	switch {
	case !v.hasAccount(request.account) || v.findHosted(request.account) == nil:
		sendReply(false, identity.HostingClaim{})
	case request.isRetry: // the worker is behind, and a peer distrusts a relay that acknowledges and does not answer
		sendReply(true, v.findHosted(request.account).signClaim(a.environment))
	default:
		a.worker.fetchClaim(v.findHosted(request.account), func(claim identity.HostingClaim) { sendReply(true, claim) })
	}
}

func (a *claimArbiter) handleClaimReply(peer *peerState, reply claimReply) {
	var answered *pendingClaim
	v := a.views.findView(reply.tag)
	if v != nil && (reply.isHosted || v.table.isBound(peer)) { // otherwise the request waits until peer has the epoch
		answered = a.claims.finishRequest(v.makeClaimKey(peer, reply.account))
	}
	switch {
	case answered == nil:
		a.counters.unsolicitedReply.Increment()
	case reply.isHosted:
		a.claims.checkClaim(answered.claimKey, reply.claim)
	case answered.isOverdue(): // or a late denial would give false entries a few seconds each time
		a.claims.addStrikes(peer, distrustStrikeCount)
	default:
		v.handleDenial(peer, reply.account, false)
	}
}

// acceptClaim takes a valid claim. Unless another home beats it, the account then has no entry for
// another peer in any epoch with the same key, and its entries for this peer are verified.
func (a *claimArbiter) acceptClaim(claimed claimKey, proof homeProof) {
	source, peer := a.views.findView(claimed.ring.epoch.Tag), claimed.peer
	needsEntry := peer.host.isDistrusted() || source.members.isMember(claimed.account)
	if !source.table.isBound(peer) || !a.resolveConflict(source, claimed, proof) {
		return
	}
	for v, account := range a.views.listTranslations(claimed.ring, claimed.account) {
		entry, exists := v.table.getStoredEntry(account)
		if exists && entry.Host == peer.host.id {
			v.table.addFlags(entry, route.Verified)
			continue
		}
		if exists && entry.Host != route.Self {
			v.nearest.releaseEntry(entry)
			v.removeEntry(entry)
		}
		// Other missing entries are not made, since the peer may have withdrawn them during the check.
		if (exists || v == source && needsEntry) && v.table.isBound(peer) {
			v.offerEntry(peer, account, route.Verified|route.Ring|v.selector.classifyOffer(v.epoch.Addresses.Rank(account), peer.host, 0), true)
			v.sweeper.scheduleSweep(trimDelay)
		}
	}
}

// resolveConflict reports whether a valid proof beats every other known home of the account.
// The higher move counter wins, and the loser is shown the winner's claim. Between equal counters
// the verified incumbent stays for as long as it responds.
func (a *claimArbiter) resolveConflict(v *view, claimed claimKey, proof homeProof) bool {
	peer, key := claimed.peer, v.getAccountKey(claimed.account)
	best, _ := a.moves.Find(key)
	hosted := v.findHosted(claimed.account)
	if hosted != nil {
		best = homeProof{home: a.self, claim: hosted.signClaim(a.environment)}
	}
	existing, _ := v.table.getEntry(claimed.account)
	var incumbent *peerState
	if existing.Host != route.Self && existing.Host != peer.host.id {
		incumbent = v.table.getHost(existing).peer
	}
	switch {
	case proof.claim.MoveCounter < best.claim.MoveCounter:
		a.counters.staleClaim.Increment()
		a.sendMoved(peer, key.id, best)
		v.removeOwnedEntry(peer, claimed.account)
		return false
	case proof.claim.MoveCounter > best.claim.MoveCounter:
		a.moves.Put(key, proof, maxMoves)
		if hosted != nil {
			return a.acceptMove(key, proof)
		}
		if incumbent != nil {
			a.sendMoved(incumbent, key.id, proof)
		}
	case hosted != nil:
		a.counters.duplicateClaim.Increment()
		return false
	case incumbent != nil && isVerified(existing) && !incumbent.isSuspected:
		a.counters.duplicateClaim.Increment()
		a.detector.pingPeer(incumbent)
		return false
	}
	if incumbent != nil && !isVerified(existing) {
		v.challengeEntry(existing) // its move counter is unknown, and may be higher still
	}
	return true
}

// handleMoved needs no trust in the sender, because the claim is signed with the account's own key.
func (a *claimArbiter) handleMoved(peer *peerState, message movedFrame) {
	proof := message.proof
	proof.statement = a.findShardStatement(peer, proof.home)
	for hosted := a.accounts.byID[message.account]; hosted != nil; hosted = hosted.next {
		key := hosted.getKey()
		if proof.home == a.self || proof.claim.MoveCounter <= hosted.MoveCounter {
			a.counters.invalidMove.Increment()
			continue
		}
		a.worker.checkProof(key, proof, func(isValid bool) {
			switch current := a.accounts.findAccount(key); {
			case !isValid:
				a.counters.invalidMove.Increment()
			case current != nil && proof.claim.MoveCounter > current.MoveCounter:
				a.moves.Put(key, proof, maxMoves)
				a.acceptMove(key, proof)
			}
		})
	}
}

// isKeyReplaced reports whether the newest epoch lists another key for the account. The former
// key may have been stolen, so it cannot move the account.
func (a *claimArbiter) isKeyReplaced(key accountKey) bool {
	if len(a.views.views) == 0 {
		return true // unknown
	}
	newest := slices.MaxFunc(a.views.views, func(a, b *view) int { return cmp.Compare(a.epoch.Number, b.epoch.Number) })
	account, exists := newest.epoch.Snapshot.FindID(key.id)
	return exists && newest.getAccountKey(account) != key
}

// acceptMove stops hosting an account that has a newer home, and reports whether it did.
func (a *claimArbiter) acceptMove(key accountKey, proof homeProof) bool {
	if a.isKeyReplaced(key) {
		a.counters.invalidMove.Increment()
		return false
	}
	a.counters.accountsMoved.Increment()
	a.logger.Warn("account moved to another relay", "account", key.id, "relay", proof.home, "move_counter", proof.claim.MoveCounter)
	a.surrenderAccount(key, proof)
	return true
}
