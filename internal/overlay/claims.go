package overlay

import (
	"slices"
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

	// claimsPerSecond bounds the routine checks to about 3% of a core. A typical relay never reaches
	// it. A large one checks a sample of the entries that it uses, and one false claim bans the peer.
	claimsPerSecond = 500
	// signatureBatchDelay collects signatures for one job, since starting one costs about as much as a check.
	signatureBatchDelay = 50 * time.Millisecond
	maxSignatureBatch   = 4096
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
}

// signatureCheck holds copies of its inputs, because a worker reads them while epochs come and go.
type signatureCheck struct {
	key     accountKey
	proof   homeProof
	isValid bool
	finish  func(isValid bool)
}

// claimChecker requests hosting claims, and has their signatures checked on another thread.
type claimChecker struct {
	*environment
	peers     *peerSet
	announcer *announcer
	offload   func(work func(), done func(now clock.Instant))
	// handleValidClaim receives the claims whose signature is valid.
	handleValidClaim func(claimKey, homeProof)
	// handleDistrust reports that the unverified entries of a peer must go.
	handleDistrust func()

	routineBudget ratelimit.Bucket
	requested     map[claimKey]struct{}
	timeouts      deque.Deque[claimTimer]

	checking   map[claimKey]struct{}
	batch      []signatureCheck
	batchAt    clock.Instant
	isChecking bool // a job is running
}

func (c *claimChecker) isPending(key claimKey) bool {
	_, isRequested := c.requested[key]
	_, isChecking := c.checking[key]
	return isRequested || isChecking
}

// admitRoutineCheck reports whether there is budget for a check that no conflict calls for. The
// budget must not fall below reserve, which gives the callers with less priority.
func (c *claimChecker) admitRoutineCheck(reserve float64) bool {
	return c.routineBudget.Available(c.now) >= reserve+1 && c.routineBudget.Take(c.now, 1)
}

// requestClaim asks for the claim behind key, and reports whether a request or check is now pending.
func (c *claimChecker) requestClaim(key claimKey) bool {
	if c.isPending(key) {
		return true
	}
	if key.peer.pendingClaimCount == maxPendingClaimsPerPeer || len(c.requested) == maxPendingClaims {
		return false
	}
	c.requested[key] = struct{}{}
	key.peer.pendingClaimCount++
	c.sendRequest(claimTimer{claimKey: key})
	return true
}

// isResponsive reports whether the peer has been heard since the last request, which it has then
// probably received.
func (c *claimChecker) isResponsive(timer claimTimer) bool {
	return timer.peer.silentSince == 0 && c.links.Info(timer.peer.handle).LastHeard > timer.sentAt
}

func (c *claimChecker) sendRequest(timer claimTimer) {
	request := claimRequest{timer.ring.epoch.Tag, timer.account, timer.requestCount > 0}
	if c.isResponsive(timer) && c.announcer.transmitFrame(timer.peer, request) {
		timer.requestCount, timer.sentAt = timer.requestCount+1, c.now
	}
	c.startRequestTimer(timer)
}

func (c *claimChecker) startRequestTimer(timer claimTimer) {
	timer.deadline = c.startTimer(c.computeTimeout(claimTimeout, claimRoundTrips))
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
	c.startBatch()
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
		case c.isOverloaded(): // distrust would remove entries, and longer routes add load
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
	if _, isChecking := c.checking[key]; isChecking || len(c.batch) == maxSignatureBatch {
		return
	}
	c.checking[key] = struct{}{}
	proof := homeProof{key.peer.host.address.relay, claim}
	c.checkSignature(key.ring.getAccountKey(key.account), proof, func(isValid bool) {
		delete(c.checking, key)
		if !isValid {
			c.peers.banPeer(key.peer, c.counters.invalidClaim)
		} else if !key.isObsolete() {
			c.handleValidClaim(key, proof)
		}
	})
}

// checkSignature calls finish from a later input, unless the queue is full.
func (c *claimChecker) checkSignature(key accountKey, proof homeProof, finish func(isValid bool)) {
	if len(c.batch) == 0 {
		c.batchAt = c.startTimer(signatureBatchDelay)
	}
	if len(c.batch) < maxSignatureBatch {
		c.batch = append(c.batch, signatureCheck{key: key, proof: proof, finish: finish})
	}
}

// startBatch runs one job at a time, of a size whose results one call can apply.
func (c *claimChecker) startBatch() {
	const maxJobSize = 256
	if len(c.batch) == 0 || c.isChecking || !c.pollTimer(c.batchAt) {
		return
	}
	job := slices.Clone(c.batch[:min(len(c.batch), maxJobSize)])
	c.batch, c.isChecking = append([]signatureCheck(nil), c.batch[len(job):]...), true
	c.offload(func() {
		for index, check := range job {
			job[index].isValid = check.proof.claim.Verify(check.key.id, check.key.key, check.proof.home)
		}
	}, func(now clock.Instant) {
		c.beginInput(now)
		c.isChecking = false
		for _, check := range job {
			c.counters.claimsVerified.Increment()
			check.finish(check.isValid)
		}
	})
}
