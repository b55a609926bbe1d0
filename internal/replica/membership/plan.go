package membership

import (
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// BuildPlan returns whose acknowledgements a commit needs at present. It is valid until the next call.
//
// Those are the primary, the one that the keys directory may come to name, and each that a start may still take
// for the primary because no confirmed membership says otherwise. All of them must be active.
func (p *Placer) BuildPlan() commit.Plan {
	s, m := p.roster, &p.roster.current
	plan := commit.Plan{Followers: p.followers[:0], Required: p.required[:0], TrimLimit: store.MaxPosition, AreReplicasFull: p.areReplicasFull}
	require := func(r *Remote) (isActive bool) {
		if r != nil {
			plan.Required, isActive = append(plan.Required, &r.Follower), s.isActive(r.ID, r.Peer)
		}
		plan.IsSuspended = plan.IsSuspended || !isActive
		return isActive
	}
	primary := s.FindPrimary()
	plan.Primary, plan.IsPrimaryActive = primary.GetFollower(), require(primary)
	if s.pending != nil && s.pending.Primary != m.Primary {
		require(s.FindRemoteByID(s.pending.Primary))
	}
	for _, id := range m.formerPrimaries {
		require(s.FindRemoteByID(id))
	}
	if primary != nil && !primary.namesPrimary && !p.log.IsReady() {
		plan.IsSuspended = true
	}

	isCopying := false
	for _, r := range s.remotes {
		if !r.IsMember() {
			continue
		}
		plan.Followers, isCopying = append(plan.Followers, &r.Follower), isCopying || r.IsStreaming() && !r.IsCaughtUp()
		if r.ID == p.preferredPrimary {
			plan.Successor, plan.IsSuccessorActive = &r.Follower, s.isActive(r.ID, r.Peer)
		}
	}
	if m.Base.ID != protocol.NoRelay {
		plan.TrimLimit = m.Base.end // only the base or a whole copy can supply the later records to a restore
	} else if isCopying && primary.IsResponsive() {
		plan.AllowsPacing = p.isAcceptable(p.getMemberCost(primary).penalty)
	}
	p.followers, p.required = plan.Followers, plan.Required
	return plan
}
