package overlay

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	claimTimeout            = time.Second
	claimRoundTrips         = 4
	maxClaimRequests        = 4 // for one entry
	maxPendingClaims        = 4096
	maxPendingClaimsPerPeer = 64

	// A peer's first probationClaimCount nearest entries are all checked. Other entries are checked
	// when a message uses them, as far as these budgets go. A sample is enough, because one false claim
	// bans the peer, and a false entry that loses messages causes retries.
	probationClaimCount     = 8
	firstUseChecksPerSecond = 1
	retryChecksPerSecond    = 16
	checkBurst              = 64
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
	home  identity.RelayID
	claim identity.HostingClaim
}

// claimKey is a peer's statement that it hosts an account.
type claimKey struct {
	peer    *peerState
	ring    *epochRing
	account graph.Index
}

func (k claimKey) isObsolete() bool { return k.peer.isClosed || k.ring.isRemoved }

type claimTimer struct {
	claimKey
	sentAt, deadline clock.Instant
	requestCount     int
	waitCount        int // timeouts since the last request
}

// claimChecker requests hosting claims, and has their signatures checked on another thread.
type claimChecker struct {
	*environment
	peers     *peerSet
	announcer *announcer
	worker    *signatureWorker
	// handleValidClaim receives the claims whose signature is valid.
	handleValidClaim func(claimKey, homeProof)
	// handleDistrust reports that the unverified entries of a peer must go.
	handleDistrust func()

	firstUseBudget, retryBudget ratelimit.Bucket
	requested                   map[claimKey]struct{}
	timeouts                    deque.Deque[claimTimer]

	checking map[claimKey]struct{}
}

func (c *claimChecker) isPending(key claimKey) bool {
	_, isRequested := c.requested[key]
	_, isChecking := c.checking[key]
	return isRequested || isChecking
}

// admitCheck reports whether a claim of peer may be checked for reason, and takes that check from its budget.
func (c *claimChecker) admitCheck(peer *peerState, reason checkReason) bool {
	if reason == checkNearest {
		return int(peer.host.verifiedCount)+int(peer.pendingClaimCount) < probationClaimCount
	}
	return reason == checkRetry && c.retryBudget.Take(c.now, 1) || c.firstUseBudget.Take(c.now, 1)
}

// requestClaim asks for the claim behind key, unless it is pending or too many are.
func (c *claimChecker) requestClaim(key claimKey) {
	if c.isPending(key) || key.peer.pendingClaimCount == maxPendingClaimsPerPeer || len(c.requested) == maxPendingClaims {
		return
	}
	c.requested[key] = struct{}{}
	key.peer.pendingClaimCount++
	c.sendRequest(claimTimer{claimKey: key})
}

// isResponsive reports whether the peer has been heard since the last request, which it has then
// probably received.
func (c *claimChecker) isResponsive(timer claimTimer) bool {
	return timer.peer.silentSince == 0 && c.links.Info(timer.peer.handle).LastHeard > timer.sentAt
}

func (c *claimChecker) sendRequest(timer claimTimer) {
	request := claimRequest{timer.ring.epoch.Tag, timer.account, timer.requestCount > 0}
	if c.isResponsive(timer) && c.announcer.transmitFrame(timer.peer, request) {
		timer.requestCount, timer.sentAt, timer.waitCount = timer.requestCount+1, c.now, 0
	}
	c.startRequestTimer(timer)
}

func (c *claimChecker) startRequestTimer(timer claimTimer) {
	timer.deadline = c.startTimer(c.computeTimeout(claimTimeout, claimRoundTrips))
	timer.waitCount++
	c.timeouts.PushBack(timer)
}

// finishRequest reports whether key was requested.
func (c *claimChecker) finishRequest(key claimKey) bool {
	_, isRequested := c.requested[key]
	if isRequested {
		delete(c.requested, key)
		key.peer.pendingClaimCount--
	}
	return isRequested
}

func (c *claimChecker) advance() {
	for ; c.timeouts.Len() > 0 && c.hasBudget(); c.timeouts.PopFront() {
		timer := c.timeouts.Front()
		if _, isRequested := c.requested[timer.claimKey]; !isRequested {
			continue
		}
		switch {
		case !c.pollTimer(timer.deadline):
			return
		case timer.isObsolete():
			c.finishRequest(timer.claimKey)
		case c.isOverloaded(), timer.peer.host.isProven() && timer.waitCount < timer.requestCount*timer.requestCount:
			// Distrust would remove entries, and longer routes add load. A proven peer may be overloaded itself.
			c.startRequestTimer(timer)
		case timer.requestCount < maxClaimRequests || !c.isResponsive(timer):
			c.sendRequest(timer)
		default:
			c.finishRequest(timer.claimKey)
			c.counters.unansweredClaim.Increment()
			c.addStrikes(timer.peer, distrustStrikeCount)
		}
	}
}

func (c *claimChecker) addStrikes(peer *peerState, count uint8) {
	if peer.host.isDistrusted() {
		return
	}
	peer.host.strikeCount += count
	if peer.host.isDistrusted() {
		c.handleDistrust()
	}
}

// checkClaim queues the check of a claim that a peer sent for itself. An invalid one bans the peer.
func (c *claimChecker) checkClaim(key claimKey, claim identity.HostingClaim) {
	if _, isChecking := c.checking[key]; isChecking || c.worker.isFull() {
		return
	}
	c.checking[key] = struct{}{}
	key.peer.host.verifiedCount = min(key.peer.host.verifiedCount+1, probationClaimCount)
	proof := homeProof{key.peer.host.address.relay, claim}
	c.worker.checkProof(key.ring.getAccountKey(key.account), proof, func(isValid bool) {
		delete(c.checking, key)
		if !isValid {
			c.peers.banPeer(key.peer, c.counters.invalidClaim)
		} else if !key.isObsolete() {
			key.peer.host.forgiveStrike()
			c.handleValidClaim(key, proof)
		}
	})
}
