// Package layout decides which machines of a group store each shard, and which of them leads it. Its functions are
// deterministic, so machines that know the same agree without a message.
package layout

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/group"
)

// MachineID is a machine's member ID in the roster, the log whose voters are all machines of the group. 0 is no machine.
type MachineID = group.MemberID

// A machine can leave a shard and return, but a log never reuses a member ID. So a member ID is a sequence
// number above the bits of its machine's ID. The creator of a log has the sequence number 0.
const (
	machineBits = 20
	// sequencesPerEra keeps a forced recovery from reusing the numbers that the absent voters may have assigned.
	sequencesPerEra = 1 << 16
)

// GetMachine returns the machine that runs member.
func GetMachine(member group.MemberID) MachineID { return member & (1<<machineBits - 1) }

// ListMachines returns the machines that run members, in ascending order.
func ListMachines(members []group.MemberID) (machines []MachineID) {
	for _, member := range members {
		machines = append(machines, GetMachine(member))
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}

// FindMember returns the one of members that machine runs, or 0.
func FindMember(members []group.MemberID, machine MachineID) group.MemberID {
	if index := slices.IndexFunc(members, func(member group.MemberID) bool { return GetMachine(member) == machine }); index >= 0 {
		return members[index]
	}
	return 0
}

// AssignVoters returns for each shard up to voterCount of machines, which ascend. No machine has two shards more than
// another. The last machine only takes replicas from the others, so a join copies no more than it must.
func AssignVoters(machines []MachineID, shardCount, voterCount int) [][]MachineID {
	voters, counts := make([][]MachineID, shardCount), map[MachineID]int{}
	initial := machines[:min(voterCount, len(machines))]
	for index := range voters {
		voters[index] = slices.Clone(initial)
	}
	for _, machine := range initial {
		counts[machine] = shardCount
	}
	for position, index := len(initial), 0; position < len(machines); position++ {
		for added := machines[position]; ; index = (index + 1) % shardCount {
			donor := slices.MaxFunc(machines[:position], func(a, b MachineID) int { return counts[a] - counts[b] })
			if counts[donor] < counts[added]+2 {
				break
			} else if slices.Contains(voters[index], donor) && !slices.Contains(voters[index], added) {
				voters[index] = append(slices.DeleteFunc(voters[index], func(voter MachineID) bool { return voter == donor }), added)
				counts[donor], counts[added] = counts[donor]-1, counts[added]+1
			}
		}
	}
	return voters
}

// SubstituteAbsent returns the machines that should store a shard now, which voters do. A new voter must copy the log first, so an
// assigned machine that is none yet and does not run would block every change. Another takes its place until it returns: a running
// one of the roster, or else one of voters. Those that have a copy come first, and shardIndex spreads the choice among the others.
func SubstituteAbsent(assigned, voters, roster []MachineID, shardIndex int, isRunning func(MachineID) bool) []MachineID {
	chosen := slices.DeleteFunc(slices.Clone(assigned), func(machine MachineID) bool { return !isRunning(machine) && !slices.Contains(voters, machine) })
	if len(chosen) == len(assigned) {
		return assigned
	}
	isListed := func(machine MachineID) bool { return slices.Contains(roster, machine) }
	candidates := slices.Concat(voters, roster[shardIndex%len(roster):], roster)
	for _, isEligible := range []func(MachineID) bool{
		func(machine MachineID) bool { return isListed(machine) && isRunning(machine) },
		func(machine MachineID) bool {
			return slices.Contains(voters, machine) && (isListed(machine) || isRunning(machine))
		},
	} {
		for _, machine := range candidates {
			if len(chosen) < len(assigned) && !slices.Contains(chosen, machine) && isEligible(machine) {
				chosen = append(chosen, machine)
			}
		}
	}
	slices.Sort(chosen)
	return chosen
}

// ChooseTarget returns the argument of group.Member.SetVoters that leads from current to the assigned machines.
// It keeps leader, which hands over first, because a member that removes itself would interrupt its clients.
func ChooseTarget(current *group.Configuration, assigned []MachineID, leader group.MemberID) []group.MemberID {
	target, members := []group.MemberID{leader}, current.ListMembers()
	sequence := max(current.LastID>>machineBits, group.MemberID(len(current.RecoveryTerms)*sequencesPerEra))
	for _, machine := range assigned {
		member := FindMember(members, machine)
		if member == 0 {
			sequence++
			member = sequence<<machineBits | machine
		}
		target = append(target, member)
	}
	slices.Sort(target)
	return slices.Compact(target)
}

// Leadership is the state of one shard, for the choice of its next leader.
type Leadership struct {
	Leader MachineID // 0 if it has none
	// MustMove is set if Leader drains, or is not assigned to the shard.
	MustMove bool
	// Successors are the machines that could take the shard over now.
	Successors []MachineID
}

// EvacuateLeaders returns the next leader of each shard. Only those that must move do, each to the successor that leads the fewest.
func EvacuateLeaders(shards []Leadership) []MachineID {
	leaders := make([]MachineID, len(shards))
	for index, shard := range shards {
		leaders[index] = shard.Leader
	}
	for index, shard := range shards {
		if shard.MustMove && len(shard.Successors) > 0 {
			leaders[index] = slices.MinFunc(shard.Successors, func(a, b MachineID) int {
				return cmp.Or(CountShards(leaders, a)-CountShards(leaders, b), cmp.Compare(a, b))
			})
		}
	}
	return leaders
}

// ChooseSuccessors returns the machine that should take over each shard if its leader fails, or 0, so that no handover need follow.
func ChooseSuccessors(shards []Leadership) []MachineID {
	successors := make([]MachineID, len(shards))
	for index, shard := range shards {
		if successors[index] != 0 || len(shard.Successors) == 0 {
			continue
		}
		assumed := slices.Clone(shards)
		for other := range assumed {
			assumed[other].MustMove = assumed[other].Leader == shard.Leader
		}
		for other, leader := range EvacuateLeaders(assumed) {
			if leader != shards[other].Leader {
				successors[other] = leader
			}
		}
	}
	return successors
}

// BalanceLeaders is EvacuateLeaders, followed by moves until no machine can take a shard from one that leads two more than it.
func BalanceLeaders(shards []Leadership) []MachineID {
	leaders := EvacuateLeaders(shards)
	for hasMoved := true; hasMoved; {
		sources := slices.Compact(slices.SortedFunc(slices.Values(leaders), func(a, b MachineID) int {
			return cmp.Or(CountShards(leaders, b)-CountShards(leaders, a), cmp.Compare(a, b))
		}))
		hasMoved = slices.ContainsFunc(sources, func(source MachineID) bool { return source != 0 && shiftLeadership(shards, leaders, source) })
	}
	return leaders
}

// shiftLeadership searches breadth-first for a chain of handovers from source to a machine that leads at least two shards
// fewer, and applies it to leaders. The chain is longer than one if the two machines share no shard.
func shiftLeadership(shards []Leadership, leaders []MachineID, source MachineID) (hasShifted bool) {
	gainedShards := map[MachineID]int{source: -1}
	for queue := []MachineID{source}; len(queue) > 0; queue = queue[1:] {
		for index, shard := range shards {
			candidates := shard.Successors
			if !shard.MustMove {
				candidates = append(slices.Clip(candidates), shard.Leader)
			}
			for _, candidate := range candidates {
				if _, isVisited := gainedShards[candidate]; leaders[index] == queue[0] && !isVisited {
					gainedShards[candidate], queue = index, append(queue, candidate)
				}
			}
		}
		recipient := slices.MinFunc(queue, func(a, b MachineID) int { return CountShards(leaders, a) - CountShards(leaders, b) })
		if CountShards(leaders, recipient)+2 <= CountShards(leaders, source) {
			for recipient != source {
				index := gainedShards[recipient]
				leaders[index], recipient = recipient, leaders[index]
			}
			return true
		}
	}
	return false
}

// CountShards returns how many of leaders are machine.
func CountShards(leaders []MachineID, machine MachineID) (count int) {
	for _, leader := range leaders {
		if leader == machine {
			count++
		}
	}
	return count
}
