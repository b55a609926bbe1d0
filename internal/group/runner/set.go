package runner

import (
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
)

// Set is a machine's Runners, by shard. Each shard has its own log and elections, and the first decides for all:
// the machine that leads it takes the leadership of the others, and gives them its voters.
type Set []*Runner

// Align applies that rule. It must be called after each change of the first shard's leader, and periodically.
func (s Set) Align(self group.MemberID) {
	first := s[0].GetStatus()
	isLeader, target := first.Leader == self, first.Configuration.TargetVoters
	for _, other := range s[1:] {
		other.RunStep(func(now clock.Instant, member *group.Member) {
			member.SetDraining(!isLeader) // so their leaders have one successor to choose from
			if first.State == group.StateLeader && !slices.Equal(member.GetStatus(now).Configuration.TargetVoters, target) {
				_ = member.SetVoters(now, target) // the next call repeats it
			}
		})
	}
}

// LeadsAny reports whether the member with that ID leads any shard.
func (s Set) LeadsAny(self group.MemberID) bool {
	return slices.ContainsFunc(s, func(r *Runner) bool { return r.GetLeader() == self })
}

// GetStatus is that of the first shard, but has the worst of each figure. A machine counts as a voter once it votes in
// all shards, and as an outgoing one while any still has it.
func (s Set) GetStatus() group.Status {
	merged := s[0].GetStatus()
	for _, other := range s[1:] {
		status := other.GetStatus()
		mergeConfiguration(&merged.Configuration, &status.Configuration)
		if merged.Outage == nil && status.Outage != nil && status.Outage.Cause != group.CauseElection {
			merged.Outage = status.Outage
		}
		if status.Followers != nil && status.Leader == merged.Leader {
			mergeFollowers(&merged, &status)
		}
	}
	return merged
}

func mergeConfiguration(merged, other *group.Configuration) {
	merged.LastID = max(merged.LastID, other.LastID)
	merged.Voters = slices.DeleteFunc(slices.Clone(merged.Voters), func(id group.MemberID) bool { return !other.IsVoter(id) })
	for _, id := range other.ListMembers() {
		if !slices.Contains(merged.ListMembers(), id) {
			merged.OutgoingVoters = append(slices.Clone(merged.OutgoingVoters), id)
		}
	}
}

func mergeFollowers(merged, other *group.Status) {
	merged.SpareVoters, merged.HasLostRedundancy = min(merged.SpareVoters, other.SpareVoters), merged.HasLostRedundancy || other.HasLostRedundancy
	for index := range merged.Followers {
		follower, same := &merged.Followers[index], group.FollowerStatus{}
		if position := slices.IndexFunc(other.Followers, func(candidate group.FollowerStatus) bool { return candidate.ID == follower.ID }); position >= 0 {
			same = other.Followers[position]
		}
		follower.IsResponsive, follower.IsCaughtUp = follower.IsResponsive && same.IsResponsive, follower.IsCaughtUp && same.IsCaughtUp
		follower.CanLead = follower.CanLead && same.IsVoter && same.IsResponsive && same.IsCaughtUp
		follower.LagBytes += same.LagBytes
	}
}

// ForceRecovery is that of each shard. Another survivor may have the better log of some, so it recovers those that it can.
// It fails if there is none, or if one remains without a leader.
func (s Set) ForceRecovery() error {
	var refusals, remaining []error
	for index, r := range s {
		r.RunStep(func(now clock.Instant, member *group.Member) {
			if _, err := member.ForceRecovery(now); err != nil {
				if refusals = append(refusals, err); member.GetLeader(now) == 0 {
					remaining = append(remaining, fmt.Errorf("shard %d is not recovered: %w", index, err))
				}
			}
		})
	}
	if len(refusals) == len(s) {
		return refusals[0]
	}
	return errors.Join(remaining...)
}
