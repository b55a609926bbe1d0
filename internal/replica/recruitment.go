package replica

import (
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// A relay is first asked to hold a log only if it holds fewer than fairHeldLogs. The bound rises
	// by one for every refusalsPerStep refusals.
	fairHeldLogs    = replicaCount + 1
	refusalsPerStep = 4

	// heldLinkWeight favours the overlay's lasting links over bootstrap links. A restored owner
	// forms the same links again, and so meets its replicas.
	heldLinkWeight = 64

	maxExclusions  = 64
	maxRecruitStep = time.Second
	// nearerMargin keeps noise in round-trip times from moving a log.
	nearerMargin = 15 * time.Millisecond
)

// cost ranks a relay as a replica.
type cost struct {
	penalty   int // for lack of space, and for sharing the owner's machine
	roundTrip time.Duration
}

func (c cost) isMuchBetterThan(other cost) bool {
	return c.penalty < other.penalty || c.penalty == other.penalty && 2*c.roundTrip+nearerMargin < other.roundTrip
}

func (o *owner) getPeerCost(info link.Info) cost {
	if address := info.Endpoint.Addr(); address.IsLoopback() || slices.Contains(o.LocalAddresses, address) {
		return cost{1, info.RoundTrip}
	}
	return cost{0, info.RoundTrip}
}

func (o *owner) getMemberCost(r *remote) cost {
	c := o.getPeerCost(link.Info{Endpoint: r.endpoint, RoundTrip: r.minRoundTrip})
	if r.stream.isLowOnSpace {
		c.penalty = 2
	}
	return c
}

// findWorstMember never returns the primary, unless it is much worse than every other.
func (o *owner) findWorstMember(members []*remote) *remote {
	var worst *remote
	for _, r := range members {
		if worst == nil || o.getMemberCost(worst).isMuchBetterThan(o.getMemberCost(r)) ||
			r.id != o.membership.primary && !o.getMemberCost(r).isMuchBetterThan(o.getMemberCost(worst)) {
			worst = r
		}
	}
	return worst
}

// chooseRecruit returns a peer to add: to replace a member, or because it is much better than one.
func (o *owner) chooseRecruit(now clock.Instant, c census) (recruit member, found bool) {
	if confirmer, found := o.findSoleConfirmer(now); found {
		return confirmer, true
	}
	p, healthyCount := &o.placement, len(c.caughtUp)+len(c.catchingUp)
	expectedCount := healthyCount
	for _, r := range c.failed {
		if healthyCount > 0 && !r.hasFailed && !o.isDispensable(c, r) && !o.hasPassed(now, r.failedSince.Add(replacementDelay)) {
			expectedCount++
		}
	}
	if p.isSearching = expectedCount < replicaCount; p.isSearching {
		if !o.hasPassed(now, p.recruitAt) {
			return member{}, false
		}
		recruit, found = o.chooseCandidate(now, cost{penalty: math.MaxInt})
	} else if len(c.catchingUp)+len(c.failed) == 0 {
		recruit, found = o.chooseUpgrade(now, o.getMemberCost(o.findWorstMember(c.caughtUp)))
	}
	if found {
		p.recruitCount++
		p.recruitAt = now.Add(min(time.Duration(p.recruitCount/8)*minAckTimeout, maxRecruitStep))
		p.exclusions = append(p.exclusions[max(0, len(p.exclusions)+1-maxExclusions):], recruit.id)
		p.exclusionsExpireAt = now.Add(retryInterval)
	}
	return recruit, found
}

// chooseUpgrade looks for a much better peer at growing intervals.
func (o *owner) chooseUpgrade(now clock.Instant, worst cost) (recruit member, found bool) {
	p := &o.placement
	if worst.penalty > p.worstPenalty {
		p.upgradeAt, p.upgradeInterval = 0, 0
	}
	p.worstPenalty = worst.penalty
	if !o.hasPassed(now, p.upgradeAt) {
		return member{}, false
	}
	p.upgradeInterval = min(p.upgradeInterval+p.upgradeInterval/4+time.Second/4, maxUpgradeInterval)
	p.upgradeAt = now.Add(p.upgradeInterval).RoundUp(time.Second)
	o.scheduleReview(p.upgradeAt)
	return o.chooseCandidate(now, worst)
}

// chooseCandidate returns a random one of the best peers that are much better than bound.
// Peers that were tried recently are tried again only once all others have been.
func (o *owner) chooseCandidate(now clock.Instant, bound cost) (candidate member, found bool) {
	p, best, totalWeight, hasExcluded := &o.placement, bound, uint64(0), false
	for peer := range o.Links.Peers() {
		info := o.Links.Info(peer)
		switch c := o.getPeerCost(info); {
		case info.Silent || !c.isMuchBetterThan(bound) || best.isMuchBetterThan(c) || o.membership.hasMember(info.Relay):
			continue
		case slices.Contains(p.exclusions, info.Relay):
			hasExcluded = true
			continue
		case c.isMuchBetterThan(best):
			best, totalWeight = c, 0
		}
		weight := uint64(1)
		if info.Held {
			weight = heldLinkWeight
		}
		if totalWeight += weight; o.Random.Uint64()%totalWeight < weight {
			candidate = member{info.Relay, info.Endpoint}
		}
	}
	switch {
	case totalWeight > 0:
	case hasExcluded && o.hasPassed(now, p.exclusionsExpireAt):
		p.exclusions = nil
		p.refusalCount += refusalsPerStep
		return o.chooseCandidate(now, bound)
	case p.isSearching:
		o.scheduleReview(now.Add(maxContactInterval).RoundUp(time.Second))
	}
	return candidate, totalWeight > 0
}

// getMaxHeldLogs gives up on an even spread while commits are stopped.
func (o *owner) getMaxHeldLogs() uint8 {
	if o.isReady() && !o.hasRemote(isResponsive) || o.isFailoverBlocked() {
		return math.MaxUint8
	}
	return uint8(min(fairHeldLogs+o.placement.refusalCount/refusalsPerStep, math.MaxUint8))
}
