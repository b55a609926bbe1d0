package replica

import (
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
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

	maxExclusions = 64
	// The pause between recruitments grows to maxRecruitStep while commits wait for one.
	maxRecruitStep = time.Second
)

// considerPeer has a new peer examined at once if the membership could use it.
func (o *owner) considerPeer(now clock.Instant, peer link.Peer) {
	p, machine := &o.placement, o.getMachinePenalty(peer, newMember(o.Links.Info(peer)))
	if machine < p.worstPenalty&penaltySameMachine {
		p.upgradeAt = 0
		o.requestReview()
	}
	// Until a relay has its witnesses, a partition from its two replicas stops its commits.
	hasLocalWitness := slices.ContainsFunc(o.membership.witnesses, o.isLocal)
	if o.needsPeers() || len(o.membership.witnesses) < witnessCount || hasLocalWitness && machine&penaltyLocalAddress == 0 {
		o.selectionAt = now
		o.requestReview()
	}
}

// chooseRecruit returns a peer to add: to replace a member, or because it is much better than one.
func (o *owner) chooseRecruit(now clock.Instant, c census) (recruit member, found bool) {
	if confirmer, found := o.findSoleConfirmer(now); found {
		o.soleConfirmer = confirmer.id
		return confirmer, true
	}
	p := &o.placement
	p.isSearching = o.countExpectedMembers(now, c) < replicaCount || o.needsSuffixMember()
	switch {
	case p.isSearching && o.pollTimer(now, p.recruitAt):
		recruit, found = o.chooseCandidate(now, cost{penalty: penaltyLimit}, noRelay)
	case !p.isSearching && c.acceptsUpgrade() && o.pollTimer(now, o.overloadedUntil):
		recruit, found = o.chooseUpgrade(now, o.findWorstMember(slices.Concat(c.caughtUp, c.catchingUp)))
	}
	if found {
		maxStep := maxRecruitStep
		if o.isPrimaryResponsive() {
			maxStep = maxContactInterval
		}
		p.recruitCount++
		p.recruitAt = now.Add(min(time.Duration(p.recruitCount/8)*minAckTimeout, maxStep))
		p.exclusions = append(p.exclusions[max(0, len(p.exclusions)+1-maxExclusions):], recruit.id)
		p.exclusionsExpireAt = now.Add(retryInterval)
	}
	return recruit, found
}

// countExpectedMembers includes the failed members that may still return. If all have failed and commits
// cannot go on with a suffix, it includes none.
func (o *owner) countExpectedMembers(now clock.Instant, c census) int {
	count := c.countHealthy()
	if count == 0 && !o.canUseSuffix() {
		return 0
	}
	for _, r := range c.failed {
		if !r.hasFailed && !r.isDiskStalled && !o.isDispensable(now, c, r) && !o.pollTimeout(now, r.failedSince, replacementDelay) {
			count++
		}
	}
	return count
}

// chooseUpgrade looks for a much better peer than worst at growing intervals. Only a copy shows whether
// a peer is faster, and that costs bandwidth that may be scarce at this end, so those intervals grow faster.
func (o *owner) chooseUpgrade(now clock.Instant, worst *remote) (recruit member, found bool) {
	p, bound := &o.placement, o.getMemberCost(worst)
	if worst.stream.lag.laggingBytes == 0 {
		bound.penalty &^= penaltySlow
	}
	if o.needsLargerReplicas() {
		bound.penalty |= penaltySmall
	}
	if bound.penalty > p.worstPenalty {
		p.upgradeAt, p.upgradeInterval = 0, 0
	}
	p.worstPenalty = bound.penalty
	if !o.pollTimer(now, p.upgradeAt) {
		return member{}, false
	}
	growth := p.upgradeInterval/4 + time.Second/4
	if bound.penalty&penaltySlow != 0 && p.refusalCount == p.refusalCountAtUpgrade {
		growth = p.upgradeInterval + time.Second
	}
	p.upgradeInterval, p.refusalCountAtUpgrade = min(p.upgradeInterval+growth, maxUpgradeInterval), p.refusalCount
	p.upgradeAt = now.Add(p.upgradeInterval).RoundUp(time.Second)
	o.scheduleReview(p.upgradeAt)
	return o.chooseCandidate(now, bound, worst.id)
}

// chooseCandidate returns a random one of the best peers that are much better than bound.
// Peers that were tried recently are tried again only once all others have been.
func (o *owner) chooseCandidate(now clock.Instant, bound cost, replaced identity.RelayID) (candidate member, found bool) {
	p, best, totalWeight, hasExcluded := &o.placement, bound, uint64(0), false
	acceptsLocal := o.acceptsLocalPeers()
	for peer, info := range o.listPeers() {
		relay := newMember(info)
		switch c := o.getPeerCost(peer, info, replaced); {
		case !c.isMuchBetterThan(bound) || o.peers[peer].isDiskStalled || !acceptsLocal && o.isLocal(relay) || o.duplicatesMember(relay):
			continue
		case slices.Contains(p.exclusions, relay.id):
			hasExcluded = true
			continue
		case best.isMuchBetterThan(c):
			continue
		case c.isMuchBetterThan(best):
			best, totalWeight = c, 0
		}
		weight := uint64(1)
		if info.Held {
			weight = heldLinkWeight
		}
		totalWeight += weight
		if o.Random.Uint64()%totalWeight < weight {
			candidate = relay
		}
	}
	switch {
	case totalWeight > 0:
	case hasExcluded && o.pollTimer(now, p.exclusionsExpireAt):
		p.exclusions = nil
		p.refusalCount = min(2*p.refusalCount+refusalsPerStep, math.MaxUint8*refusalsPerStep)
		return o.chooseCandidate(now, bound, replaced)
	case p.isSearching:
		o.scheduleReview(now.Add(maxContactInterval).RoundUp(time.Second))
	}
	return candidate, totalWeight > 0
}

// duplicatesMember reports whether candidate is a member, or another shard of one. If no member responds, a
// peer at the endpoint of an unreachable one may instead have been installed in its place.
func (o *owner) duplicatesMember(candidate member) bool {
	sharesProcess := o.sharesProcessWithAny(candidate, o.membership.members)
	isMember := slices.ContainsFunc(o.membership.members, func(relay member) bool { return relay.id == candidate.id })
	return isMember || sharesProcess && o.hasRemote(func(r *remote) bool {
		return r.isMember && (isResponsive(r) || o.sharesProcess(candidate, r.member) && r.isLinked() && !r.isSilent)
	})
}

// sharesProcess reports whether the two are one relay, or shards of one large relay.
// An endpoint does not show that behind a gateway: its clients share one, and each shard chooses its own gateway.
func (e *environment) sharesProcess(first, second member) bool {
	sharesEndpoint, relays := first.endpoint == second.endpoint, [...]identity.RelayID{first.id, second.id}
	for index, shard := range relays {
		if peer := e.findPeer(shard); peer != link.NoPeer && e.IdentifyRelay != nil {
			relay, isKnown := e.IdentifyRelay(shard)
			relays[index], sharesEndpoint = relay, sharesEndpoint && (!isKnown || !e.Links.Info(peer).HasGateway)
		}
	}
	return relays[0] == relays[1] || sharesEndpoint
}

func (e *environment) sharesProcessWithAny(relay member, others []member) bool {
	return slices.ContainsFunc(others, func(other member) bool { return e.sharesProcess(relay, other) })
}

func (o *owner) handleNoSpace(peer link.Peer, id requestID) {
	if r := o.findRemote(peer); r != nil && r.request.id == id {
		o.placement.spaceRefusalCount++
	}
}

// getMaxHeldLogs gives up on an even spread while commits are stopped or a replica is on this machine.
func (o *owner) getMaxHeldLogs() uint8 {
	isLeavingMachine := !o.placement.isSearching && o.placement.worstPenalty&penaltySameMachine&^o.getAcceptedPenalties() != 0
	if o.isReady() && !o.hasRemote(isResponsive) || o.isFailoverBlocked() || isLeavingMachine {
		return math.MaxUint8
	}
	return uint8(min(fairHeldLogs+o.placement.refusalCount/refusalsPerStep, math.MaxUint8))
}
