package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// placement is the state of choosing members and the primary. It never affects safety, apart from
// the precondition in choosePrimary.
type placement struct {
	preferredPrimary identity.RelayID // a better primary than the current one, or noRelay
	isSettled        bool             // no acknowledgement can change the membership
	isSearching      bool             // a new peer could become a member
	suffixAloneAt    clock.Instant    // zero unless the primary has a suffix and no member receives the whole log
	isSuffixAlone    bool             // suffixAloneAt has passed

	exclusions                      []identity.RelayID // recently tried candidates, oldest first
	exclusionsExpireAt              clock.Instant
	refusalCount                    int // since the membership was last settled
	recruitCount, spaceRefusalCount int // likewise
	refusalCountAtUpgrade           int
	recruitAt                       clock.Instant
	upgradeAt                       clock.Instant
	upgradeInterval                 time.Duration
	worstPenalty                    penalty // of a member, at the last search for an upgrade
}

// census sorts the members by their condition.
type census struct{ caughtUp, catchingUp, suffixes, failed []*remote }

func (c census) countHealthy() int { return len(c.caughtUp) + len(c.catchingUp) + len(c.suffixes) }

// acceptsUpgrade reports whether the members are as good as they will become by themselves.
func (c census) acceptsUpgrade() bool {
	isProgressing := func(r *remote) bool { return r.slowUntil == 0 }
	return len(c.failed)+len(c.suffixes) == 0 && !slices.ContainsFunc(c.catchingUp, isProgressing) &&
		(len(c.catchingUp) == 0 || c.countHealthy() <= replicaCount)
}

func (o *owner) takeCensus(now clock.Instant) (c census) {
	for _, r := range o.remotes {
		if !r.isMember {
			continue
		}
		if !o.isHealthy(now, r) {
			if r.failedSince == 0 {
				r.failedSince = now
			}
			c.failed = append(c.failed, r)
			continue
		}
		info := o.Links.Info(r.peer)
		r.failedSince, r.member, r.minRoundTrip = 0, newMember(info), min(r.minRoundTrip, info.RoundTrip)
		if r.slowUntil != 0 && o.pollTimer(now, r.slowUntil) {
			r.slowUntil = 0
		}
		switch {
		case r.stream.isSuffix():
			c.suffixes = append(c.suffixes, r)
		case r.isCaughtUp():
			c.caughtUp = append(c.caughtUp, r)
		default:
			c.catchingUp = append(c.catchingUp, r)
		}
	}
	return c
}

func (o *owner) isHealthy(now clock.Instant, r *remote) bool {
	return r.isLinked() && !r.isSilent && !r.isDiskStalled && !r.hasFailed && r.fetch == nil &&
		(r.request.id == 0 || !o.pollTimeout(now, r.request.sentAt, stallTimeout)) &&
		(!r.stream.isOverdue || !o.pollTimeout(now, r.stream.waitingSince, stallTimeout))
}

// reviewMembership saves a new membership if the members' condition calls for one.
func (o *owner) reviewMembership(now clock.Instant) {
	p, c, next := &o.placement, o.takeCensus(now), o.deriveMembership()
	if !o.isPrimaryResponsive() {
		o.lastInterruption = o.getRequiredEnd()
	}
	o.reviewCapacity(now, c)
	next.setPrimary(o.choosePrimary(c))
	next.base = o.chooseBase(next.primary)
	o.endSuffixes(c)
	o.reviewLoneSuffix(now, c)
	o.announceMembership(now)
	next.members = nil
	for _, r := range o.remotes {
		if r.isMember && (next.isRequired(r.id) || o.membership.isRequired(r.id) || !o.isDispensable(now, c, r)) {
			next.members = append(next.members, r.member)
		}
	}
	if len(next.members) < maxMembers {
		if recruit, found := o.chooseRecruit(now, c); found {
			next.members = append(next.members, recruit)
			o.counters.recruitments.Increment()
		}
	}

	hasSpace := func(r *remote) bool { return r.stream.space == spaceAmple }
	o.areReplicasFull = len(c.caughtUp) > 0 && !slices.ContainsFunc(c.caughtUp, hasSpace)
	p.isSettled = len(c.catchingUp)+len(c.suffixes) == 0 && p.preferredPrimary == noRelay && o.isPrimaryResponsive()
	if len(c.caughtUp) == replicaCount && len(next.members) == replicaCount && len(o.membership.members) == replicaCount {
		p.recruitCount, p.spaceRefusalCount = 0, 0
		if worst := o.getMemberCost(o.findWorstMember(c.caughtUp)).penalty; worst&^o.getAcceptedPenalties() == 0 {
			p.refusalCount = 0
		}
	}

	isChanged := len(next.members) != len(o.membership.members) ||
		slices.ContainsFunc(next.members, func(m member) bool { return !slices.Contains(o.membership.members, m) })
	if next.primary != o.membership.primary && o.membership.primary != noRelay {
		o.counters.failovers.Increment()
		o.Logger.Debug("changing the primary replica", "from", o.membership.primary, "to", next.primary)
	}
	isChanged = isChanged || next.primary != o.membership.primary || next.base != o.membership.base
	selectionAt := o.selectionAt // chooseWitnesses keeps postponing it while there is a vacancy
	o.chooseWitnesses(now, &next, isChanged)
	o.membership.retainConfirmers(&next)
	isTokenReplaced, isTokenAdded := o.admitTokens(&next)
	next.newcomers, next.departed = next.listNewcomers(&o.membership), next.listDeparted(&o.membership)
	next.setAbsenceTolerance(o.chooseAbsenceTolerance(&next))
	switch {
	case isChanged, isTokenReplaced, !slices.Equal(next.witnesses, o.membership.witnesses), next.absenceTolerance != o.membership.absenceTolerance,
		isTokenAdded && o.pollTimer(now, selectionAt):
		o.saveMembership(next)
	case o.isConfirmationUnsaved:
		o.saveMembership(o.membership)
	}
}

// choosePrimary returns another member than the current primary only if that member is active
// and has acknowledged every committed record.
func (o *owner) choosePrimary(c census) identity.RelayID {
	current := o.findRemoteByID(o.membership.primary)
	o.placement.preferredPrimary, o.isConfirmationAwaited = noRelay, isResponsive(current) && !o.isPrimaryResponsive()
	for _, r := range slices.Concat(c.caughtUp, c.suffixes) {
		if r == current || !isResponsive(r) || !r.isCaughtUp() || r.stream.isSuffix() && !o.acceptsSuffixPrimary(r, c) {
			continue
		}
		isPreferred := o.isPrimaryResponsive() && o.getMemberCost(r).isMuchBetterThan(o.getMemberCost(current))
		isAhead := (!o.isPrimaryResponsive() || !o.isPrimaryCurrent()) && r.stream.acknowledged > o.getCountedEnd(o.membership.primary)
		if (isPreferred || isAhead) && r.stream.acknowledged >= o.getRequiredEnd() {
			o.isConfirmationAwaited = !o.isActive(r.id, r.peer)
			if !o.isConfirmationAwaited {
				return r.id
			}
		}
		if isPreferred {
			o.placement.preferredPrimary = r.id
		}
	}
	return o.membership.primary
}

// isDispensable reports whether r may leave the membership, provided that a restore does not require it.
func (o *owner) isDispensable(now clock.Instant, c census, r *remote) bool {
	switch {
	case r.failedSince != 0:
		return o.isFailedMemberDispensable(now, c, r)
	case o.isFailoverBlocked() && o.membership.isEstablished(r.id), slices.Contains(o.membership.formerPrimaries, r.id):
		return false
	case r.stream.isSuffix():
		return o.hasWholePrimary() && len(c.caughtUp)+len(c.catchingUp) >= replicaCount
	case o.isHarmful(r):
		return true
	case slices.Contains(c.caughtUp, r):
		return len(c.caughtUp) > replicaCount && r == o.findWorstMember(c.caughtUp)
	case len(c.caughtUp) >= replicaCount:
		return r.slowUntil != 0 || !o.getMemberCost(r).isMuchBetterThan(o.getMemberCost(o.findWorstMember(c.caughtUp)))
	}
	// The newest member is on trial against a slow one.
	newest := o.findRemoteByID(o.membership.members[len(o.membership.members)-1].id)
	return r.slowUntil != 0 && len(c.caughtUp)+len(c.catchingUp) > replicaCount && (r == newest || newest.isCaughtUp())
}

// isFailedMemberDispensable keeps r until it is replaced and commits go on, unless its slot is needed.
// A recruit that has begun its copy gets the time to resume it.
func (o *owner) isFailedMemberDispensable(now clock.Instant, c census, r *remote) bool {
	if (len(c.caughtUp) >= replicaCount || o.isGivenUp(r.hasCaughtUp)) && o.isPrimaryResponsive() || len(o.membership.members) == maxMembers {
		return true
	}
	return r.isRecruit && !r.hasCaughtUp && (r.verifiedEnd == 0 || r.hasFailed || o.pollTimeout(now, r.failedSince, replacementDelay))
}

// isGivenUp reports whether this run began with a data loss, without a relay that has not been present since,
// and too few are left to replace it. Each later reboot would otherwise wait for it again.
func (o *owner) isGivenUp(hasBeenPresent bool) bool {
	return !hasBeenPresent && o.membership.lossTerm == o.header.term && !o.canConfirm()
}

// isHarmful reports whether a second replica is worse than none: it needs its space back, it is another shard of the primary, or a failover
// would leave both copies on this machine.
func (o *owner) isHarmful(r *remote) bool {
	primary := o.findRemoteByID(o.membership.primary)
	return isResponsive(primary) && r.id != o.placement.preferredPrimary &&
		(r.stream.space == spaceOverdrawn || r != primary && isResponsive(r) && o.sharesProcess(r.member, primary.member) ||
			o.isLocal(r.member) && !o.isLocal(primary.member) && !o.Limits.AllowSameMachine)
}
