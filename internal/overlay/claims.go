package overlay

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	claimTimeout            = time.Second
	maxClaimRequests        = 4 // for one entry
	maxPendingClaims        = 4096
	maxPendingClaimsPerPeer = 64
	maxMoves                = 4096 // per generation
	validClaimsPerAccount   = 2

	// A denied claim is one strike, since it can cross a withdrawal. An unanswered one reaches the limit.
	distrustStrikeCount = 8
	bannedStrikeCount   = math.MaxUint8
)

type claimState struct {
	pending  map[claimKey]struct{}
	timeouts deque.Deque[claimTimer]
	// The highest move counters seen, except 0, in two generations of bounded size.
	moves, olderMoves map[accountKey]homeProof
	// The digests of valid claims, also in two generations. See verifyProof.
	valid, olderValid map[[sha256.Size]byte]bool
}

type claimKey struct {
	peer    *peerState
	tag     epoch.Tag
	account graph.Index
}

type claimTimer struct {
	claimKey
	sentAt, deadline clock.Instant
	requestCount     int
}

// accountKey includes the public key, so that a replaced key cannot outbid its successor.
type accountKey struct {
	id  identity.AccountID
	key identity.PublicKey
}

type homeProof struct {
	home  identity.RelayID
	claim identity.HostingClaim
}

func newClaimState() claimState {
	return claimState{pending: map[claimKey]struct{}{}, moves: map[accountKey]homeProof{}, valid: map[[sha256.Size]byte]bool{}}
}

// isDistrusted reports whether the peer gets entries only with a verified claim.
func (p *peerState) isDistrusted() bool { return p.strikeCount >= distrustStrikeCount }

// checkAddress bans a peer that claims another address than the table whose digest it announced.
func (o *Overlay) checkAddress(v *view, peer *peerState, claimed accountAddress) bool {
	if !v.hasAccount(claimed.account) || v.describeAccount(claimed.account) != claimed {
		o.banPeer(peer, o.counters.wrongAddress)
		return false
	}
	return true
}

// VerifyEntry implements forward.Topology.
func (o *Overlay) VerifyEntry(now clock.Instant, held *epoch.Epoch, entry route.Entry) {
	if v := o.findView(held.Tag); v != nil && entry.Peer != link.NoPeer && entry.Flags&route.Verified == 0 {
		o.now = now
		o.requestClaim(v, o.peers.states[entry.Peer], entry.Account)
	}
}

func (o *Overlay) requestClaim(v *view, peer *peerState, account graph.Index) {
	key := claimKey{peer, v.epoch.Tag, account}
	if _, isPending := o.claims.pending[key]; isPending || peer.pendingClaims == maxPendingClaimsPerPeer || len(o.claims.pending) == maxPendingClaims {
		return
	}
	o.claims.pending[key] = struct{}{}
	peer.pendingClaims++
	o.sendClaimRequest(claimTimer{claimKey: key})
}

// isResponsive reports whether the peer has been heard since the last request, which it has then
// probably received.
func (o *Overlay) isResponsive(timer claimTimer) bool {
	return timer.peer.silentSince == 0 && o.links.Info(timer.peer.handle).LastHeard > timer.sentAt
}

func (o *Overlay) sendClaimRequest(timer claimTimer) {
	if o.isResponsive(timer) && o.sendFrame(timer.peer, claimRequest{timer.tag, timer.account, timer.requestCount > 0}) {
		timer.requestCount, timer.sentAt = timer.requestCount+1, o.now
	}
	o.startClaimTimer(timer)
}

func (o *Overlay) startClaimTimer(timer claimTimer) {
	timer.deadline = o.startTimer(o.extendTimeout(claimTimeout))
	o.claims.timeouts.PushBack(timer)
}

func (o *Overlay) advanceClaims() {
	for timeouts := &o.claims.timeouts; timeouts.Len() > 0 && o.budget > 0; timeouts.PopFront() {
		timer := timeouts.Front()
		if _, isPending := o.claims.pending[timer.claimKey]; !isPending {
			continue
		}
		switch {
		case !o.isDue(timer.deadline):
			return
		case o.peers.states[timer.peer.handle] != timer.peer:
			o.claims.finishRequest(timer.claimKey)
		case o.isOverloaded(): // distrust would remove advertised entries, and longer routes add load
			o.startClaimTimer(timer)
		case timer.requestCount < maxClaimRequests || !o.isResponsive(timer):
			o.sendClaimRequest(timer)
		default:
			o.claims.finishRequest(timer.claimKey)
			o.counters.unansweredClaim.Increment()
			o.addStrikes(timer.peer, distrustStrikeCount)
		}
	}
}

func (s *claimState) finishRequest(key claimKey) bool {
	_, isPending := s.pending[key]
	if isPending {
		delete(s.pending, key)
		key.peer.pendingClaims--
	}
	return isPending
}

// addStrikes removes all unverified entries of a peer that reaches distrustStrikeCount.
func (o *Overlay) addStrikes(peer *peerState, count uint8) {
	if peer.isDistrusted() {
		return
	}
	if peer.strikeCount += count; peer.isDistrusted() {
		for _, v := range o.views {
			o.scheduleReview(v, peer.handle, peerNeedsTrim)
		}
	}
}

// handleClaimRequest first replies unreliably, so that the reply rides on the acknowledgement and needs none.
func (o *Overlay) handleClaimRequest(peer *peerState, request claimRequest) {
	reply := claimReply{tag: request.tag, account: request.account}
	if v := o.findView(request.tag); v != nil && v.hasAccount(request.account) {
		if hosted := o.findHosted(v, request.account); hosted != nil {
			reply.isHosted, reply.claim = true, o.getClaim(hosted)
		}
	}
	if request.isRetry {
		o.sendFrame(peer, reply)
		return
	}
	o.frameBuffer = encodeFrame(o.frameBuffer[:0], reply)
	o.links.SendUnreliable(o.now, peer.handle, o.frameBuffer)
}

func (o *Overlay) handleClaimReply(peer *peerState, reply claimReply) {
	switch v := o.findSharedView(peer, reply.tag); {
	case !o.claims.finishRequest(claimKey{peer, reply.tag, reply.account}):
		o.counters.unsolicitedReply.Increment()
	case v == nil:
	case reply.isHosted:
		o.acceptClaim(v, peer, reply.account, reply.claim)
	default:
		o.handleDenial(v, peer, reply.account, false)
	}
}

// handleDenial removes the entry of an account that peer says it does not host, if there is one.
// An unordered denial may be older than a claim, so it leaves a verified entry.
func (o *Overlay) handleDenial(v *view, peer *peerState, account graph.Index, isOrdered bool) bool {
	if entry, _ := v.getEntry(account); !isOrdered && entry.Flags&route.Verified != 0 || !o.removeOwnedEntry(v, peer, account) {
		return false
	}
	o.counters.deniedClaim.Increment()
	o.addStrikes(peer, 1)
	return true
}

// verifyProof checks a claim's signature, unless the same statement was recently found valid. The
// end of a partition brings back most nearest neighbours at once, so each generation holds them all.
func (o *Overlay) verifyProof(key accountKey, proof homeProof) bool {
	claims := &o.claims
	digest := sha256.Sum256(binary.LittleEndian.AppendUint32(
		slices.Concat(key.id[:], key.key[:], proof.home[:], proof.claim.Signature[:]), proof.claim.MoveCounter))
	if !claims.valid[digest] && !claims.olderValid[digest] {
		if !proof.claim.Verify(key.id, key.key, proof.home) {
			return false
		}
		o.counters.claimsVerified.Increment()
	}
	if len(claims.valid) > validClaimsPerAccount*len(o.accounts.ids) {
		claims.valid, claims.olderValid = map[[sha256.Size]byte]bool{}, claims.valid
	}
	claims.valid[digest] = true
	return true
}

// acceptClaim checks peer's claim to account. If the result is true, the account has a verified
// entry for peer in v, and no entry for another peer in any epoch with the same key.
func (o *Overlay) acceptClaim(v *view, peer *peerState, account graph.Index, claim identity.HostingClaim) bool {
	key := v.getAccountKey(account)
	existing, exists := v.getEntry(account)
	if exists && existing.Peer == peer.handle && existing.Flags&route.Verified != 0 && claim.MoveCounter == o.claims.getMove(key).claim.MoveCounter {
		return true
	}
	proof := homeProof{o.links.Info(peer.handle).Relay, claim}
	if !o.verifyProof(key, proof) {
		o.banPeer(peer, o.counters.invalidClaim)
		return false
	}
	if !o.resolveConflict(v, peer, account, key, proof) {
		return false
	}
	for _, other := range o.views {
		translated, hasAccount := other.translateAccount(v, account)
		if !hasAccount {
			continue
		}
		if entry, hasEntry := other.getEntry(translated); hasEntry && entry.Peer == peer.handle {
			o.setEntryFlags(other, entry, entry.Flags|route.Verified)
		} else if hasEntry {
			o.removeEntry(other, entry)
			o.scheduleReview(other, peer.handle, peerNeedsCopy)
		}
	}
	if _, hasEntry := v.getEntry(account); !hasEntry {
		entry := v.makeEntry(account, peer.handle)
		entry.Flags = o.classifyEntry(v, entry, route.Verified)
		o.insertEntry(v, entry)
		o.considerContact(v, o.makeContact(entry))
	}
	return true
}
