package overlay

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

func (s *claimState) getMove(key accountKey) homeProof {
	if proof, exists := s.moves[key]; exists {
		return proof
	}
	return s.olderMoves[key]
}

func (s *claimState) recordMove(key accountKey, proof homeProof) {
	if len(s.moves) == maxMoves {
		s.moves, s.olderMoves = map[accountKey]homeProof{}, s.moves
	}
	s.moves[key] = proof
}

// resolveConflict reports whether peer's valid proof beats every other known home of account.
// The higher move counter wins, and the loser is shown the winner's claim. Between equal counters
// the verified incumbent stays for as long as it responds.
func (o *Overlay) resolveConflict(v *view, peer *peerState, account graph.Index, key accountKey, proof homeProof) bool {
	best, hosted := o.claims.getMove(key), o.findHosted(v, account)
	if hosted != nil {
		best = homeProof{o.config.Self, o.getClaim(hosted)}
	}
	existing, _ := v.getEntry(account)
	var incumbent *peerState
	if existing.Peer != link.NoPeer && existing.Peer != peer.handle {
		incumbent = o.peers.states[existing.Peer]
	}
	switch {
	case proof.claim.MoveCounter < best.claim.MoveCounter:
		o.counters.staleClaim.Increment()
		o.sendFrame(peer, movedFrame{key.id, best})
		o.removeOwnedEntry(v, peer, account)
		return false
	case proof.claim.MoveCounter > best.claim.MoveCounter:
		o.claims.recordMove(key, proof)
		if hosted != nil {
			return o.surrenderAccount(key, proof)
		}
		if incumbent != nil {
			o.sendFrame(incumbent, movedFrame{key.id, proof})
		}
	case hosted != nil:
		o.counters.duplicateClaim.Increment()
		return false
	case incumbent != nil && existing.Flags&route.Verified != 0 && !incumbent.isSuspected:
		o.counters.duplicateClaim.Increment()
		o.pingPeer(incumbent)
		return false
	}
	if incumbent != nil && existing.Flags&route.Verified == 0 {
		o.requestClaim(v, incumbent, account) // its move counter is unknown, and may be higher still
	}
	return true
}

// handleMoved needs no trust in the sender, because the claim is signed with the account's own key.
func (o *Overlay) handleMoved(message movedFrame) {
	proof := message.proof
	for hosted := o.accounts.byID[message.account]; hosted != nil; hosted = hosted.next {
		key := accountKey{hosted.ID, hosted.Key.Public()}
		if proof.claim.MoveCounter > hosted.MoveCounter && proof.home != o.config.Self && proof.claim.Verify(key.id, key.key, proof.home) {
			o.claims.recordMove(key, proof)
			o.surrenderAccount(key, proof)
			return
		}
		if hosted.next == nil {
			o.counters.invalidMove.Increment()
		}
	}
}

// isKeyReplaced reports whether the newest epoch lists another key for the account. The former
// key may have been stolen, so it cannot move the account.
func (o *Overlay) isKeyReplaced(key accountKey) bool {
	if len(o.views) == 0 {
		return true // unknown
	}
	newest := slices.MaxFunc(o.views, func(a, b *view) int { return cmp.Compare(a.epoch.Number, b.epoch.Number) })
	account, exists := newest.epoch.Snapshot.FindID(key.id)
	return exists && newest.getAccountKey(account) != key
}

// surrenderAccount stops hosting an account that has a newer home, and reports whether it did.
func (o *Overlay) surrenderAccount(key accountKey, proof homeProof) bool {
	if o.isKeyReplaced(key) {
		o.counters.invalidMove.Increment()
		return false
	}
	o.counters.accountsMoved.Increment()
	o.config.Logger.Warn("account moved to another relay", "account", key.id, "relay", proof.home, "move_counter", proof.claim.MoveCounter)
	o.RemoveAccount(o.now, key.id)
	if o.config.HandleAccountMoved != nil {
		o.config.HandleAccountMoved(o.now, key.id, proof.claim.MoveCounter)
	}
	return true
}
