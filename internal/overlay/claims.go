package overlay

import (
	"bytes"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	claimTimeout            = time.Second
	claimRoundTrips         = 4
	maxPendingClaims        = 4096
	maxPendingClaimsPerPeer = 64

	// A claim is overdue after overdueRequestCount requests that the peer has acknowledged, on any number
	// of links. After ignoredRequestCount it is the only claim that the peer is asked for, which frees its share
	// of maxPendingClaims. There is no ban, since a saturated relay also acknowledges and does not answer.
	overdueRequestCount = 3
	ignoredRequestCount = 16

	// A peer's first probationClaimCount nearest entries are checked at once. Other entries are checked
	// when a message uses them, as far as these budgets go, and ring entries also by the ringVerifier.
	probationClaimCount     = 8
	firstUseChecksPerSecond = 0.1
	firstUseCheckBurst      = 8
	retryChecksPerSecond    = 16
	retryCheckBurst         = 64

	maxTrustRecords = 4096 // per generation
)

// checkReason is why a claim would be checked although no conflict calls for it.
type checkReason uint8

const (
	checkNearest  checkReason = iota // a new nearest neighbour
	checkFirstUse                    // a use by a message
	checkRetry                       // a use by a message whose earlier attempts were lost
)

// homeProof is a hosting claim with the relay that it names.
type homeProof struct {
	home      identity.RelayID
	claim     identity.HostingClaim
	statement *ShardStatement // of home; nil if it has sent none
}

// claimKey is a peer's statement that it hosts an account.
type claimKey struct {
	peer    *peerState
	ring    *epochRing
	account graph.Index
}

func (k claimKey) isObsolete() bool { return k.peer.isClosed || k.ring.isRemoved }

// pendingClaim is a claim that has been requested and not received.
type pendingClaim struct {
	claimKey
	deadline     clock.Instant
	requestCount int
	isSuspended  bool // the peer says that it lacks the epoch, so its entries there are dormant

	// Once isLocated, framePosition is that of the latest request on its link, or 0 if that was already acknowledged.
	isLocated     bool
	framePosition uint64
}

func (p *pendingClaim) isOverdue() bool { return p.requestCount > overdueRequestCount }
func (p *pendingClaim) isIgnored() bool { return p.requestCount > ignoredRequestCount }

// trustRecord is what a relay had against it when its link ended. A new link does not erase it.
type trustRecord struct {
	strikeCount uint8
	oldest      pendingClaim // without a peer; its ring is nil if no claim was pending
}

// claimChecker requests hosting claims, and has their signatures checked on another thread.
type claimChecker struct {
	*environment
	peers     *peerSet
	announcer *announcer
	worker    *signatureWorker
	// handleValidClaim receives the claims whose signature is valid.
	handleValidClaim func(claimKey, homeProof)
	// handleTrustChange reports that the unverified entries of a peer must go, or may return.
	handleTrustChange func(*peerState)

	firstUseBudget, retryBudget ratelimit.Bucket
	timeouts                    deque.Deque[*pendingClaim]
	checking                    map[claimKey]struct{}
	// disputed holds the accounts whose claim was denied or left unanswered. It outlasts their peers. A new
	// base changes the indexes, which only lengthens some retries.
	disputed flatmap.Generations[graph.Index, bool]
	records  flatmap.Generations[identity.RelayID, trustRecord]
}

// findRequest returns the index of key in key.peer.pendingClaims, or -1.
func findRequest(key claimKey) int {
	return slices.IndexFunc(key.peer.pendingClaims, func(pending *pendingClaim) bool { return pending.claimKey == key })
}

func (c *claimChecker) isPending(key claimKey) bool {
	_, isChecking := c.checking[key]
	return isChecking || findRequest(key) >= 0
}

// admitCheck reports whether a claim of peer may be checked for reason, and takes that check from its budget.
func (c *claimChecker) admitCheck(peer *peerState, reason checkReason) bool {
	if reason == checkNearest {
		return int(peer.host.verifiedCount)+len(peer.pendingClaims) < probationClaimCount
	}
	return reason == checkRetry && c.retryBudget.Take(c.now, 1) || c.firstUseBudget.Take(c.now, 1)
}

// requestClaim asks for the claim behind key, unless it is pending or too many are.
func (c *claimChecker) requestClaim(key claimKey) {
	hasSpace := len(key.peer.pendingClaims) < maxPendingClaimsPerPeer && c.timeouts.Len() < maxPendingClaims
	if hasSpace && !c.isPending(key) && !slices.ContainsFunc(key.peer.pendingClaims, (*pendingClaim).isIgnored) {
		c.startRequest(&pendingClaim{claimKey: key})
	}
}

func (c *claimChecker) startRequest(pending *pendingClaim) {
	pending.peer.pendingClaims = append(pending.peer.pendingClaims, pending)
	c.sendRequest(pending)
}

func (c *claimChecker) sendRequest(pending *pendingClaim) {
	c.transmitRequest(pending)
	c.startRequestTimer(pending)
	c.enforceDeadline(pending)
}

// transmitRequest sends and counts a request only if the peer has received the last.
func (c *claimChecker) transmitRequest(pending *pendingClaim) {
	peer := pending.peer
	isResponsive := !pending.isSuspended && peer.silentSince == 0 && !c.isUnacknowledged(pending)
	if isResponsive && c.announcer.transmitFrame(peer, claimRequest{pending.ring.epoch.Tag, pending.account, pending.requestCount > 0}) {
		pending.requestCount++
		pending.isLocated = false
	}
}

// suspendRequests follows a change of whether peer holds the epoch of ring. Each return repeats the
// request at once, or a peer could evade all of them.
func (c *claimChecker) suspendRequests(peer *peerState, ring *epochRing, isSuspended bool) {
	for _, pending := range peer.pendingClaims {
		if pending.ring == ring {
			pending.isSuspended = isSuspended
			c.transmitRequest(pending)
		}
	}
}

func (c *claimChecker) enforceDeadline(pending *pendingClaim) {
	peer := pending.peer
	if pending.requestCount > 1 {
		c.markDisputed(pending.account)
	}
	if pending.isOverdue() && !peer.host.hasOverdueClaim {
		c.counters.unansweredClaim.Increment()
		peer.host.hasOverdueClaim = true
		c.handleTrustChange(peer)
	}
	if pending.isIgnored() {
		peer.pendingClaims = []*pendingClaim{pending}
	}
}

// isUnacknowledged searches the link's queue, which can hold megabytes, only once for each request.
func (c *claimChecker) isUnacknowledged(pending *pendingClaim) bool {
	if pending.requestCount == 0 {
		return false
	}
	if !pending.isLocated {
		pending.isLocated, pending.framePosition = true, c.findRequestFrame(pending)
	}
	if pending.framePosition != 0 {
		for oldestPosition := range c.links.Unacknowledged(pending.peer.handle) {
			return oldestPosition <= pending.framePosition
		}
	}
	return false
}

// findRequestFrame returns the position of the latest request of pending among its link's unacknowledged frames, or 0.
func (c *claimChecker) findRequestFrame(pending *pendingClaim) uint64 {
	request := encodeFrame(nil, claimRequest{pending.ring.epoch.Tag, pending.account, pending.requestCount > 1})
	for position, frame := range c.links.Unacknowledged(pending.peer.handle) {
		c.spendBudget(1)
		if bytes.Equal(frame, request) {
			return position
		}
	}
	return 0
}

func (c *claimChecker) startRequestTimer(pending *pendingClaim) {
	pending.deadline = c.startTimer(c.computeTimeout(claimTimeout, claimRoundTrips))
	c.timeouts.PushBack(pending)
}

// finishRequest returns the pending request for key, or nil.
func (c *claimChecker) finishRequest(key claimKey) *pendingClaim {
	index := findRequest(key)
	if index < 0 {
		return nil
	}
	finished := key.peer.pendingClaims[index]
	key.peer.pendingClaims = slices.Delete(key.peer.pendingClaims, index, index+1)
	return finished
}

func (c *claimChecker) advance() {
	for ; c.timeouts.Len() > 0 && c.hasBudget(); c.timeouts.PopFront() {
		switch pending := c.timeouts.Front(); {
		case !slices.Contains(pending.peer.pendingClaims, pending):
		case !c.pollTimer(pending.deadline):
			return
		case pending.peer.isClosed:
		case pending.ring.isRemoved:
			c.finishRequest(pending.claimKey)
			c.reviewOverdueClaims(pending.peer)
		case c.isOverloaded(): // a missing reply proves nothing, and distrust would add load
			if pending.requestCount > 0 && !c.isUnacknowledged(pending) {
				c.markDisputed(pending.account) // retries still get past a false entry
			}
			c.startRequestTimer(pending)
		default:
			c.sendRequest(pending)
		}
	}
}

// reviewOverdueClaims restores the trust in a peer that has no overdue claim left.
func (c *claimChecker) reviewOverdueClaims(peer *peerState) {
	if peer.host.hasOverdueClaim && !slices.ContainsFunc(peer.pendingClaims, (*pendingClaim).isOverdue) {
		peer.host.hasOverdueClaim = false
		c.handleTrustChange(peer)
	}
}

// saveRecord follows the end of the link of a greeted peer.
func (c *claimChecker) saveRecord(peer *peerState) {
	record := trustRecord{strikeCount: peer.host.strikeCount}
	for _, pending := range peer.pendingClaims {
		if c.isUnacknowledged(pending) { // as by a relay that has crashed
			pending.requestCount--
		} else if pending.requestCount > 0 {
			c.markDisputed(pending.account)
		}
		if pending.requestCount >= record.oldest.requestCount {
			record.oldest = pendingClaim{claimKey: claimKey{nil, pending.ring, pending.account}, requestCount: pending.requestCount}
		}
	}
	peer.pendingClaims = nil
	if record != (trustRecord{}) {
		c.records.Put(peer.host.address.relay, record, maxTrustRecords)
	}
}

// restoreRecord follows the first hello of a link. It repeats the request that the last link left unanswered.
func (c *claimChecker) restoreRecord(peer *peerState, isShared func(*epochRing) bool) {
	record, _ := c.records.Find(peer.host.address.relay)
	c.records.Delete(peer.host.address.relay)
	peer.host.strikeCount, peer.host.hasOverdueClaim = record.strikeCount, false
	if record.oldest.ring != nil && !record.oldest.ring.isRemoved {
		record.oldest.peer, record.oldest.isSuspended = peer, !isShared(record.oldest.ring)
		c.startRequest(&record.oldest)
	}
}

func (c *claimChecker) markDisputed(account graph.Index) {
	c.disputed.Put(account, true, maxTrustRecords)
}

func (c *claimChecker) addStrikes(peer *peerState, count uint8) {
	wasDistrusted := peer.host.isDistrusted()
	peer.host.strikeCount = min(peer.host.strikeCount+count, distrustStrikeCount)
	if peer.host.isDistrusted() && !wasDistrusted {
		c.handleTrustChange(peer)
	}
}

// checkClaim queues the check of a claim that a peer sent for itself. An invalid one bans the peer.
func (c *claimChecker) checkClaim(key claimKey, claim identity.HostingClaim) {
	if _, isChecking := c.checking[key]; isChecking || c.worker.isFull() {
		return
	}
	c.checking[key] = struct{}{}
	key.peer.host.verifiedCount = min(key.peer.host.verifiedCount+1, probationClaimCount)
	proof := homeProof{key.peer.host.address.relay, claim, key.peer.ownStatement}
	c.worker.checkProof(key.ring.getAccountKey(key.account), proof, func(isValid bool) {
		delete(c.checking, key)
		if !isValid {
			c.markDisputed(key.account)
			c.peers.banPeer(key.peer, c.counters.invalidClaim)
		} else if !key.isObsolete() {
			key.peer.host.forgiveStrike()
			c.handleValidClaim(key, proof)
			c.reviewOverdueClaims(key.peer)
		}
	})
}
