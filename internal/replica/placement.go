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

	exclusions         []identity.RelayID // recently tried candidates, oldest first
	exclusionsExpireAt clock.Instant
	refusalCount       int // since the membership was last settled
	recruitCount       int // likewise
	recruitAt          clock.Instant
	upgradeAt          clock.Instant
	upgradeInterval    time.Duration
	worstPenalty       int // of a member, at the last search for an upgrade
}

// census sorts the members by their condition.
type census struct{ caughtUp, catchingUp, failed []*remote }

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
		r.failedSince, r.endpoint, r.minRoundTrip = 0, info.Endpoint, min(r.minRoundTrip, info.RoundTrip)
		if r.isCaughtUp() {
			r.hasCaughtUp = true
			c.caughtUp = append(c.caughtUp, r)
		} else {
			c.catchingUp = append(c.catchingUp, r)
		}
	}
	return c
}

func (o *owner) isHealthy(now clock.Instant, r *remote) bool {
	return r.isLinked() && !r.isSilent && !r.hasFailed && r.fetch == nil &&
		(r.request.id == 0 || !o.hasPassed(now, r.request.sentAt.Add(stallTimeout))) &&
		(!r.stream.isOverdue || !o.hasPassed(now, r.stream.waitingSince.Add(stallTimeout)))
}

// reviewMembership saves a new membership if the members' condition calls for one.
func (o *owner) reviewMembership(now clock.Instant) {
	p, c, next := &o.placement, o.takeCensus(now), o.deriveMembership()
	next.primary = o.choosePrimary(c)
	o.announceMembership(now)
	next.members = nil
	for _, r := range o.remotes {
		if r.isMember && (r.id == next.primary || r.id == o.membership.primary || !o.isDispensable(c, r)) {
			next.members = append(next.members, r.member)
		}
	}
	if len(next.members) < maxMembers {
		if recruit, found := o.chooseRecruit(now, c); found {
			next.members = append(next.members, recruit)
			o.counters.recruitments.Increment()
		}
	}

	hasSpace := func(r *remote) bool { return !r.stream.isLowOnSpace }
	o.areReplicasFull = len(c.caughtUp) > 0 && !slices.ContainsFunc(c.caughtUp, hasSpace)
	p.isSettled = len(c.catchingUp) == 0 && p.preferredPrimary == noRelay && o.isPrimaryResponsive()
	if len(c.caughtUp) == replicaCount && len(next.members) == replicaCount && len(o.membership.members) == replicaCount {
		p.refusalCount, p.recruitCount = 0, 0
	}

	isChanged := len(next.members) != len(o.membership.members) ||
		slices.ContainsFunc(next.members, func(m member) bool { return !slices.Contains(o.membership.members, m) })
	if next.primary != o.membership.primary && o.membership.primary != noRelay {
		o.counters.failovers.Increment()
		o.Logger.Debug("changing the primary replica", "from", o.membership.primary, "to", next.primary)
	}
	isChanged = isChanged || next.primary != o.membership.primary
	if o.chooseWitnesses(now, &next, isChanged); isChanged || !slices.Equal(next.witnesses, o.membership.witnesses) {
		next.newcomers = next.listNewcomers(&o.membership)
		o.saveMembership(next)
	} else if o.isConfirmationUnsaved {
		o.saveMembership(o.membership)
	}
}

// choosePrimary returns another member than the current primary only if that member is established
// and has acknowledged every committed record.
func (o *owner) choosePrimary(c census) identity.RelayID {
	current := o.findRemoteByID(o.membership.primary)
	o.placement.preferredPrimary, o.isConfirmationAwaited = noRelay, false
	for _, r := range c.caughtUp {
		if r == current || !isResponsive(r) {
			continue
		}
		isPreferred := isResponsive(current) && o.getMemberCost(r).isMuchBetterThan(o.getMemberCost(current))
		isAhead := (!isResponsive(current) || !o.isPrimaryCurrent()) && r.stream.acknowledged > o.getAcknowledged(o.membership.primary)
		if (isPreferred || isAhead) && r.stream.acknowledged >= o.getRequiredEnd() {
			if o.isConfirmationAwaited = !o.membership.isEstablished(r.id); !o.isConfirmationAwaited {
				return r.id
			}
		}
		if isPreferred {
			o.placement.preferredPrimary = r.id
		}
	}
	return o.membership.primary
}

// isDispensable keeps a failed member until it is replaced and commits go on, unless it is a recruit
// that never received the log or its slot is needed.
func (o *owner) isDispensable(c census, r *remote) bool {
	switch {
	case r.failedSince != 0:
		isSlotNeeded := len(o.membership.members) == maxMembers
		return len(c.caughtUp) >= replicaCount && o.isPrimaryResponsive() || isSlotNeeded || r.isRecruit && !r.hasCaughtUp
	case len(c.caughtUp) < replicaCount, o.isFailoverBlocked() && o.membership.isEstablished(r.id):
		return false
	case slices.Contains(c.caughtUp, r):
		return len(c.caughtUp) > replicaCount && r == o.findWorstMember(c.caughtUp)
	}
	return !o.getMemberCost(r).isMuchBetterThan(o.getMemberCost(o.findWorstMember(c.caughtUp)))
}
