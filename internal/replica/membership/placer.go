package membership

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

const (
	// replacementDelay lets a failed member restart before the whole log is copied to another relay.
	// It does not apply if no member is left.
	replacementDelay = 10 * time.Second
)

// Placer chooses the members, the primary and the witnesses. It never affects safety, apart from the
// preconditions in choosePrimary, chooseBase and retainConfirmers.
type Placer struct {
	env       *host.Environment
	timer     *host.Timer
	roster    *Roster
	confirmer *Confirmer
	log       LogProgress
	search    learnerSearch
	capacity  replicaCapacity

	preferredPrimary identity.RelayID // a better primary than the current one, or NoRelay
	isSteady         bool             // no acknowledgement can change the membership
	areReplicasFull  bool
	suffixAloneAt    clock.Instant // zero unless the primary has a suffix and no member receives the whole log
	isSuffixAlone    bool          // suffixAloneAt has passed
	// witnessSelectionAt is the earliest time at which new witnesses alone justify saving a membership.
	witnessSelectionAt clock.Instant

	followers, required []*commit.Follower // the buffers of BuildPlan
}

// NewPlacer returns the placer of the memberships that c confirms.
func NewPlacer(c *Confirmer, log LogProgress) *Placer {
	return &Placer{env: c.roster.env, timer: c.roster.Timer, roster: c.roster, confirmer: c, log: log}
}

// memberGroups sorts the members by their condition.
type memberGroups struct{ caughtUp, catchingUp, suffixes, failed []*Remote }

func (g memberGroups) countHealthy() int { return g.countWhole() + len(g.suffixes) }

// countWhole returns the number of healthy members that have a whole copy or receive one.
func (g memberGroups) countWhole() int { return len(g.caughtUp) + len(g.catchingUp) }

// acceptsUpgrade reports whether the members are as good as they will become by themselves.
func (g memberGroups) acceptsUpgrade() bool {
	isProgressing := func(r *Remote) bool { return r.SlowUntil == 0 }
	return len(g.failed)+len(g.suffixes) == 0 && !slices.ContainsFunc(g.catchingUp, isProgressing) &&
		(len(g.catchingUp) == 0 || g.countHealthy() <= protocol.ReplicaCount)
}

// classifyMembers also updates since when each has failed, and whether it is still slow.
func (p *Placer) classifyMembers(now clock.Instant) (g memberGroups) {
	for _, r := range p.roster.remotes {
		if !r.IsMember() {
			continue
		}
		if !p.isHealthy(now, r) {
			if r.FailedSince == 0 {
				r.FailedSince = now
			}
			g.failed = append(g.failed, r)
			continue
		}
		info := p.env.Links.Info(r.Peer)
		r.FailedSince, r.Member, r.MinRoundTrip = 0, protocol.NewMember(info), min(r.MinRoundTrip, info.RoundTrip)
		if r.SlowUntil != 0 && p.timer.PollDeadline(now, r.SlowUntil) {
			r.SlowUntil = 0
		}
		switch {
		case r.HasSuffix():
			g.suffixes = append(g.suffixes, r)
		case r.IsCaughtUp():
			g.caughtUp = append(g.caughtUp, r)
		default:
			g.catchingUp = append(g.catchingUp, r)
		}
	}
	return g
}

// pollTimeout is Timer.PollDeadline for a timeout that an overload extends.
func (p *Placer) pollTimeout(now, start clock.Instant, timeout time.Duration) bool {
	return p.timer.PollDeadline(now, p.env.ExtendTimeout(start, timeout))
}

func (p *Placer) isHealthy(now clock.Instant, r *Remote) bool {
	waitingSince, isOverdue := r.GetOverdueWait()
	return r.IsLinked() && !r.IsSilent && !r.IsDiskStalled && !r.hasFailed && r.Fetch == nil &&
		(r.request.id == 0 || !p.pollTimeout(now, r.request.sentAt, protocol.StallTimeout)) &&
		(!isOverdue || !p.pollTimeout(now, waitingSince, protocol.StallTimeout))
}

// ReconcileMembership announces the current membership, and returns the one to save if the relays' condition calls for
// that. It must be called only in PhaseRunning, while none is being saved.
func (p *Placer) ReconcileMembership(now clock.Instant) (next Membership, isDue bool) {
	current, g := &p.roster.current, p.classifyMembers(now)
	next = p.roster.DeriveNext()
	p.updateCapacity(now, g)
	next.setPrimary(p.choosePrimary(g))
	next.Base = p.chooseBase(next.Primary)
	p.endSuffixes(g)
	p.trackLoneSuffix(now, g)
	p.AnnounceMembership(now)
	next.Members = p.chooseMembers(now, g, &next)
	p.recordCondition(g, &next)
	if next.Primary != current.Primary && current.Primary != protocol.NoRelay {
		p.env.Counters.Failovers.Increment()
		p.env.Logger.Debug("changing the primary replica", "from", current.Primary, "to", next.Primary)
	}
	isChanged := next.Primary != current.Primary || next.Base != current.Base || len(next.Members) != len(current.Members) ||
		slices.ContainsFunc(next.Members, func(m protocol.Member) bool { return !slices.Contains(current.Members, m) })

	selectionAt := p.witnessSelectionAt // chooseWitnesses keeps postponing it while there is a vacancy
	p.chooseWitnesses(now, &next, isChanged)
	current.retainConfirmers(&next)
	isSecretReplaced, isSecretAdded := p.roster.AdmitSecrets(&next)
	next.newcomers, next.Departed = next.listNewcomers(current), next.listDeparted(current)
	next.setAbsenceTolerance(p.chooseAbsenceTolerance(&next))
	if isChanged || isSecretReplaced || !slices.Equal(next.Witnesses, current.Witnesses) || next.AbsenceTolerance != current.AbsenceTolerance ||
		isSecretAdded && p.timer.PollDeadline(now, selectionAt) {
		return next, true
	}
	return *current, p.roster.isCurrentUnsaved
}

// chooseMembers keeps the members that are still needed, and adds at most one learner.
func (p *Placer) chooseMembers(now clock.Instant, g memberGroups, next *Membership) (members []protocol.Member) {
	for _, r := range p.roster.remotes {
		if r.IsMember() && (next.IsRequired(r.ID) || p.roster.current.IsRequired(r.ID) || !p.isDispensable(now, g, r)) {
			members = append(members, r.Member)
		}
	}
	if len(members) < protocol.MaxMembers {
		if learner, found := p.chooseLearner(now, g); found {
			members = append(members, learner)
			p.env.Counters.AddedLearners.Increment()
		}
	}
	return members
}

// recordCondition summarizes the members for the data path, and ends a search that has succeeded.
func (p *Placer) recordCondition(g memberGroups, next *Membership) {
	hasSpace := func(r *Remote) bool { return r.GetSpaceLevel() == protocol.SpaceAmple }
	p.areReplicasFull = len(g.caughtUp) > 0 && !slices.ContainsFunc(g.caughtUp, hasSpace)
	p.isSteady = len(g.catchingUp)+len(g.suffixes) == 0 && p.preferredPrimary == protocol.NoRelay && p.roster.IsPrimaryResponsive()
	if len(g.caughtUp) == protocol.ReplicaCount && len(next.Members) == protocol.ReplicaCount && len(p.roster.current.Members) == protocol.ReplicaCount {
		p.search.attemptCount, p.search.spaceRefusalCount = 0, 0
		if p.isAcceptable(p.getMemberCost(p.findWorstMember(g.caughtUp)).penalty) {
			p.search.refusalCount = 0
		}
	}
}

// HandleProgress follows each acknowledgement of r.
func (p *Placer) HandleProgress(r *Remote) {
	if r.updateRole(); !p.isSteady {
		p.timer.RequestRun()
	}
}

// IsPrimaryCurrent reports whether the primary is active, and has acknowledged all that is committed.
func (p *Placer) IsPrimaryCurrent() bool { return p.roster.getPrimaryEnd() >= p.log.GetRequiredEnd() }

// choosePrimary returns another member than the current primary only if that member is active
// and has acknowledged every committed record.
func (p *Placer) choosePrimary(g memberGroups) identity.RelayID {
	s := p.roster
	current, canCommit := s.FindPrimary(), s.IsPrimaryResponsive()
	p.preferredPrimary, s.isConfirmationAwaited = protocol.NoRelay, current.IsResponsive() && !canCommit
	for _, r := range slices.Concat(g.caughtUp, g.suffixes) {
		if r == current || !r.IsResponsive() || !r.IsCaughtUp() || r.HasSuffix() && !p.acceptsSuffixPrimary(r, g) {
			continue
		}
		isPreferred := canCommit && p.getMemberCost(r).isBetterPrimaryThan(p.getMemberCost(current))
		isAhead := (!canCommit || !p.IsPrimaryCurrent()) && r.GetAcknowledged() > s.getPrimaryEnd()
		if (isPreferred || isAhead) && r.GetAcknowledged() >= p.log.GetRequiredEnd() {
			s.isConfirmationAwaited = !s.isActive(r.ID, r.Peer)
			if !s.isConfirmationAwaited {
				return r.ID
			}
		}
		if isPreferred {
			p.preferredPrimary = r.ID
		}
	}
	return s.current.Primary
}

// isDispensable reports whether r may leave the membership, provided that a restore does not require it.
func (p *Placer) isDispensable(now clock.Instant, g memberGroups, r *Remote) bool {
	m := &p.roster.current
	switch {
	case r.FailedSince != 0:
		return p.isFailedMemberDispensable(now, g, r)
	case p.roster.IsFailoverBlocked() && m.IsEstablished(r.ID), slices.Contains(m.formerPrimaries, r.ID):
		return false
	case r.HasSuffix():
		return p.hasWholePrimary() && g.countWhole() >= protocol.ReplicaCount
	case p.isWorseThanNone(r):
		return true
	case slices.Contains(g.caughtUp, r):
		return len(g.caughtUp) > protocol.ReplicaCount && r == p.findWorstMember(g.caughtUp)
	case len(g.caughtUp) >= protocol.ReplicaCount:
		return r.SlowUntil != 0 || !p.getMemberCost(r).isMuchBetterThan(p.getMemberCost(p.findWorstMember(g.caughtUp)))
	}
	// The newest member is being compared with a slow one.
	newest := p.roster.FindRemoteByID(m.Members[len(m.Members)-1].ID)
	return r.SlowUntil != 0 && g.countWhole() > protocol.ReplicaCount && (r == newest || newest.IsCaughtUp())
}

// isFailedMemberDispensable keeps r until it is replaced and commits go on, unless its slot is needed.
// A learner that has begun its copy gets the time to resume it.
func (p *Placer) isFailedMemberDispensable(now clock.Instant, g memberGroups, r *Remote) bool {
	isReplaced := len(g.caughtUp) >= protocol.ReplicaCount || p.isAbandoned(r.role == roleReplica)
	if isReplaced && p.roster.IsPrimaryResponsive() || len(p.roster.current.Members) == protocol.MaxMembers {
		return true
	}
	return r.role == roleLearner && (r.GetVerifiedEnd() == 0 || r.hasFailed || p.pollTimeout(now, r.FailedSince, replacementDelay))
}

// isAbandoned reports whether this run began with a data loss, without a relay that has not been present since,
// and too few are left to replace it. Each later reboot would otherwise wait for it again.
func (p *Placer) isAbandoned(hasBeenPresent bool) bool {
	return !hasBeenPresent && p.roster.current.LossTerm == p.roster.Run.Term && !p.confirmer.canConfirm()
}

// isWorseThanNone reports whether a second replica needs its space back, is another shard of the primary, or would
// leave both copies on this machine after a failover.
func (p *Placer) isWorseThanNone(r *Remote) bool {
	primary := p.roster.FindPrimary()
	if !primary.IsResponsive() || r.ID == p.preferredPrimary {
		return false
	}
	return r.GetSpaceLevel() == protocol.SpaceExceeded || r != primary && r.IsResponsive() && p.env.SharesProcess(r.Member, primary.Member) ||
		p.env.IsLocal(r.Member) && !p.env.IsLocal(primary.Member) && !p.env.Limits.AllowSameMachine
}

// chooseAbsenceTolerance leaves a start its read quorum, and raises the tolerance only while that many relays are linked.
func (p *Placer) chooseAbsenceTolerance(next *Membership) int {
	established := next.ListEstablished()
	limit := len(established) - protocol.ReadQuorum
	linked := slices.DeleteFunc(established, func(relay protocol.Member) bool { return p.env.FindPeer(relay.ID) == link.NoPeer })
	return max(0, min(limit, p.env.Limits.MaxAbsentRelays, max(next.AbsenceTolerance, len(linked)-protocol.ReadQuorum)))
}

// AnnounceMembership sends the current membership to every witness that lacks it.
func (p *Placer) AnnounceMembership(now clock.Instant) {
	p.confirmer.announceMembership(now, p.BuildConfigureFrame)
}

// BuildConfigureFrame returns the current membership, with the conditions under which a relay should decline the log.
func (p *Placer) BuildConfigureFrame() protocol.ConfigureFrame {
	return protocol.ConfigureFrame{
		Version: p.roster.current.Version, MaxHeldLogs: p.getMaxHeldLogs(), LogBytes: p.getAnnouncedBytes(),
		SealedMembership: p.roster.sealed, Named: p.roster.current.ListDistinctRelays(), IsRunning: p.roster.HasRecordedRun(),
	}
}
