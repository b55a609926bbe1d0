package membership

import (
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

const (
	// The bound on held logs starts at FairHeldLogs, and rises by one for every refusalsPerStep refusals.
	refusalsPerStep = 4
	// heldLinkWeight favours the overlay's lasting links over bootstrap links. A restored owner
	// forms the same links again, and so meets its replicas.
	heldLinkWeight = 64
	maxExclusions  = 64
	// The pause between attempts grows to maxAttemptInterval while commits wait for a learner.
	maxAttemptInterval = time.Second
	maxUpgradeInterval = 10 * time.Minute
)

// learnerSearch is the state of finding new members: to replace one, or as an upgrade because a peer is much better.
type learnerSearch struct {
	isActive           bool               // a member is missing
	exclusions         []identity.RelayID // recently tried candidates, oldest first
	exclusionsExpireAt clock.Instant
	attemptAt          clock.Instant
	// The counts since the membership was last complete.
	attemptCount, refusalCount, spaceRefusalCount int

	upgradeAt             clock.Instant
	upgradeInterval       time.Duration
	refusalCountAtUpgrade int
	worstPenalty          penalty // of a member, at the last search for an upgrade
}

// NeedsPeers reports whether a peer that becomes usable can change what the owner does next.
func (p *Placer) NeedsPeers() bool { return p.roster.Run.Phase != PhaseRunning || p.search.isActive }

// ConsiderPeer has a peer examined at once if the membership could use it.
func (p *Placer) ConsiderPeer(now clock.Instant, peer link.Peer) {
	machine, witnesses := p.getMachinePenalty(peer, protocol.NewMember(p.env.Links.Info(peer))), p.roster.current.Witnesses
	if machine < p.search.worstPenalty&penaltySameMachine {
		p.search.upgradeAt = 0
		p.timer.RequestRun()
	}
	// Until a relay has its witnesses, a partition from its two replicas stops its commits.
	if p.NeedsPeers() || len(witnesses) < protocol.WitnessCount || slices.ContainsFunc(witnesses, p.env.IsLocal) && machine&penaltyLocalAddress == 0 {
		p.witnessSelectionAt = now
		p.timer.RequestRun()
	}
}

// PostponeLearners keeps a missing member from being replaced before deadline.
func (p *Placer) PostponeLearners(deadline clock.Instant) {
	p.search.attemptAt = max(p.search.attemptAt, deadline)
}

// HandleRefusal takes note that r has refused a request.
func (p *Placer) HandleRefusal(r *Remote) {
	p.search.refusalCount++
	p.confirmer.recordRefusal(r)
}

// HandleNoSpace takes note of the reason for a refusal that follows.
func (p *Placer) HandleNoSpace(peer link.Peer, id protocol.RequestID) {
	if r := p.roster.FindRemote(peer); r != nil && r.request.id == id {
		p.search.spaceRefusalCount++
	}
}

// DescribeSpace reports whether every replica is short of space, and how often peers have refused the log for lack of
// it while a replica is needed.
func (p *Placer) DescribeSpace() (areReplicasFull bool, refusalCount int) {
	if p.search.isActive || p.areReplicasFull {
		refusalCount = p.search.spaceRefusalCount
	}
	return p.areReplicasFull, refusalCount
}

// getCongestionPause separates the attempts while the links are congested. Every member then looks failed, and
// each attempt announces a membership to all named relays.
func (p *Placer) getCongestionPause(now clock.Instant) time.Duration {
	const queueDelayCount, maxPause = 8, 8 * time.Second
	if p.env.GetQueueDelay == nil || p.env.GetQueueDelay(now) < ratelimit.CongestedDelay {
		return 0
	}
	return min(queueDelayCount*p.env.GetQueueDelay(now), maxPause)
}

// chooseLearner returns a peer to add: to replace a member, or because it is much better than one.
func (p *Placer) chooseLearner(now clock.Instant, g memberGroups) (learner protocol.Member, found bool) {
	if learner, found = p.confirmer.chooseSoleConfirmer(now); found {
		return learner, true
	}
	s := &p.search
	s.isActive = p.countExpectedMembers(now, g) < protocol.ReplicaCount || p.isCopyAwaited(nil)
	switch {
	case s.isActive && p.timer.PollDeadline(now, s.attemptAt.Add(p.getCongestionPause(now))):
		learner, found = p.chooseCandidate(now, cost{penalty: penaltyLimit}, protocol.NoRelay)
	case !s.isActive && g.acceptsUpgrade() && p.timer.PollDeadline(now, p.env.OverloadedUntil):
		learner, found = p.chooseUpgrade(now, p.findWorstMember(slices.Concat(g.caughtUp, g.catchingUp)))
	}
	if found {
		maxInterval := maxAttemptInterval
		if p.roster.IsPrimaryResponsive() {
			maxInterval = protocol.MaxContactInterval
		}
		s.attemptCount++
		s.attemptAt = now.Add(min(time.Duration(s.attemptCount/8)*protocol.MinAckTimeout, maxInterval))
		s.exclusions = append(s.exclusions[max(0, len(s.exclusions)+1-maxExclusions):], learner.ID)
		s.exclusionsExpireAt = now.Add(protocol.RetryInterval)
	}
	return learner, found
}

// countExpectedMembers includes the failed members that may still return. If all have failed and commits
// cannot go on with a suffix, it includes none.
func (p *Placer) countExpectedMembers(now clock.Instant, g memberGroups) int {
	count := g.countHealthy()
	if count == 0 && !p.canUseSuffix() {
		return 0
	}
	for _, r := range g.failed {
		if !r.hasFailed && !r.IsDiskStalled && !p.isDispensable(now, g, r) && !p.pollTimeout(now, r.FailedSince, replacementDelay) {
			count++
		}
	}
	return count
}

// chooseUpgrade looks for a much better peer than worst at growing intervals. Only a copy shows whether
// a peer is faster, and that costs bandwidth that may be scarce at this end, so those intervals grow faster.
func (p *Placer) chooseUpgrade(now clock.Instant, worst *Remote) (learner protocol.Member, found bool) {
	s, bound := &p.search, p.getMemberCost(worst)
	if !worst.IsLagging() {
		bound.penalty &^= penaltySlow
	}
	if p.needsLargerReplicas() {
		bound.penalty |= penaltySmall
	}
	if bound.penalty > s.worstPenalty {
		s.upgradeAt, s.upgradeInterval = 0, 0
	}
	s.worstPenalty = bound.penalty
	if !p.timer.PollDeadline(now, s.upgradeAt) {
		return protocol.Member{}, false
	}
	growth := s.upgradeInterval/4 + time.Second/4
	if bound.penalty&penaltySlow != 0 && s.refusalCount == s.refusalCountAtUpgrade {
		growth = s.upgradeInterval + time.Second
	}
	s.upgradeInterval, s.refusalCountAtUpgrade = min(s.upgradeInterval+growth, maxUpgradeInterval), s.refusalCount
	s.upgradeAt = p.env.Phase.RoundUp(now.Add(s.upgradeInterval), time.Second)
	p.timer.ScheduleRun(s.upgradeAt)
	return p.chooseCandidate(now, bound, worst.ID)
}

// chooseCandidate returns a random one of the best peers that are much better than bound.
// Peers that were tried recently are tried again only once all others have been.
func (p *Placer) chooseCandidate(now clock.Instant, bound cost, replaced identity.RelayID) (candidate protocol.Member, found bool) {
	s, best, totalWeight, hasExcluded := &p.search, bound, uint64(0), false
	acceptsLocal := p.acceptsLocalPeers()
	for peer, info := range p.env.ListCandidates() {
		relay := protocol.NewMember(info)
		switch c := p.getPeerCost(peer, info, replaced); {
		case !c.isMuchBetterThan(bound) || p.roster.peers[peer].isDiskStalled || !acceptsLocal && p.env.IsLocal(relay) || p.duplicatesMember(relay) ||
			p.isOtherShardOfWitness(relay):
			continue
		case slices.Contains(s.exclusions, relay.ID):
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
		if p.env.Random.Uint64()%totalWeight < weight {
			candidate = relay
		}
	}
	switch {
	case totalWeight > 0:
	case hasExcluded && p.timer.PollDeadline(now, s.exclusionsExpireAt):
		s.exclusions = nil
		s.refusalCount = min(2*s.refusalCount+refusalsPerStep, math.MaxUint8*refusalsPerStep)
		return p.chooseCandidate(now, bound, replaced)
	case s.isActive:
		p.timer.ScheduleRun(p.env.Phase.RoundUp(now.Add(protocol.MaxContactInterval), time.Second))
	}
	return candidate, totalWeight > 0
}

// duplicatesMember reports whether candidate is a member, or another shard of one. If no member responds, a
// peer at the endpoint of an unreachable one may instead have been installed in its place.
func (p *Placer) duplicatesMember(candidate protocol.Member) bool {
	m := &p.roster.current
	return m.HasMember(candidate.ID) || p.env.SharesProcessWithAny(candidate, m.Members) && p.roster.HasRemote(func(r *Remote) bool {
		return r.IsMember() && (r.IsResponsive() || p.env.SharesProcess(candidate, r.Member) && r.IsLinked() && !r.IsSilent)
	})
}

// isOtherShardOfWitness leaves a relay that is a witness only that shard as a candidate, because an established witness may have to stay named.
func (p *Placer) isOtherShardOfWitness(candidate protocol.Member) bool {
	return slices.ContainsFunc(p.roster.witnesses, func(w *Witness) bool {
		return w.peer != link.NoPeer && w.ID != candidate.ID && p.env.SharesProcess(candidate, w.Member)
	})
}

// getMaxHeldLogs gives up on an even spread while commits are stopped or pass a gateway, or a replica is on this machine.
// The only direct peer of a relay without UDP is its gateway, which carries the log in any case.
func (p *Placer) getMaxHeldLogs() uint8 {
	isLeavingMachine := !p.search.isActive && !p.isAcceptable(p.search.worstPenalty&penaltySameMachine)
	primary := p.roster.FindPrimary()
	isPrimaryIndirect := primary.IsResponsive() && p.env.Links.Info(primary.Peer).Indirect
	if p.log.IsReady() && !p.roster.HasRemote((*Remote).IsResponsive) || p.roster.IsFailoverBlocked() || isLeavingMachine || isPrimaryIndirect {
		return math.MaxUint8
	}
	return uint8(min(protocol.FairHeldLogs+p.search.refusalCount/refusalsPerStep, math.MaxUint8))
}
