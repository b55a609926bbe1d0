package layout

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/group"
)

func listIDs(count int) (machines []MachineID) {
	for index := range count {
		machines = append(machines, MachineID(3*index+1))
	}
	return machines
}

// measureSpread returns by how many shards the machines with the most and the fewest differ.
func measureSpread(machines, shards []MachineID) int {
	var counts []int
	for _, machine := range machines {
		counts = append(counts, CountShards(shards, machine))
	}
	return slices.Max(counts) - slices.Min(counts)
}

// describeShards lets every voter lead, except failed.
func describeShards(voters [][]MachineID, leaders []MachineID, failed MachineID) (shards []Leadership) {
	for index, leader := range leaders {
		successors := slices.DeleteFunc(slices.Clone(voters[index]), func(voter MachineID) bool { return voter == leader || voter == failed })
		shards = append(shards, Leadership{Leader: leader, MustMove: leader == failed, Successors: successors})
	}
	return shards
}

func TestReplicasAreEvenAndAJoinMovesThemOnlyToTheNewMachine(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for shardCount := 1; shardCount <= 16; shardCount++ {
			for machineCount := 1; machineCount <= group.MaxVoters; machineCount++ {
				machines := listIDs(machineCount)
				before, after := AssignVoters(machines[:machineCount-1], shardCount, voterCount), AssignVoters(machines, shardCount, voterCount)
				if spread := measureSpread(machines, slices.Concat(after...)); spread > 1 {
					t.Errorf("the voters %v differ by %d replicas, expected at most 1", after, spread)
				}
				for index, voters := range after {
					if len(ListMachines(voters)) != min(voterCount, machineCount) || !slices.IsSorted(voters) || slices.ContainsFunc(voters, func(voter MachineID) bool {
						return voter != machines[machineCount-1] && !slices.Contains(before[index], voter)
					}) {
						t.Errorf("shard %d of %d has the voters %v with %d machines, and %v with one fewer", index, shardCount, voters, machineCount, before[index])
					}
				}
			}
		}
	}
}

func TestLeadersBecomeEvenFromAnyStartAndThenStay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		machines := listIDs(3 + random.IntN(5))
		voters := AssignVoters(machines, 1+random.IntN(16), 3)
		var leaders []MachineID
		for _, candidates := range voters {
			leaders = append(leaders, candidates[random.IntN(1+random.IntN(3))])
		}
		balanced := BalanceLeaders(describeShards(voters, leaders, 0))
		if spread := measureSpread(machines, balanced); spread > 1 {
			t.Fatalf("the leaders %v of the voters %v become %v, expected a difference of at most 1", leaders, voters, balanced)
		} else if again := BalanceLeaders(describeShards(voters, balanced, 0)); !slices.Equal(again, balanced) {
			t.Fatalf("the even leaders %v become %v", balanced, again)
		}
		drained := machines[random.IntN(len(machines))]
		for index, leader := range EvacuateLeaders(describeShards(voters, balanced, drained)) {
			if leader == drained || !slices.Contains(voters[index], leader) || balanced[index] != drained && leader != balanced[index] {
				t.Fatalf("a drain of %d moves shard %d of %v to %d", drained, index, balanced, leader)
			}
		}
	}
}

func TestReturningMachineGetsOnlyItsShare(t *testing.T) {
	leaders := slices.Repeat([]MachineID{1, 4}, 6)
	balanced := BalanceLeaders(describeShards(AssignVoters(listIDs(3), 12, 3), leaders, 0))
	for index, leader := range balanced {
		if CountShards(balanced, 7) != 4 || leader != 7 && leader != leaders[index] {
			t.Fatalf("the leaders %v become %v, expected 4 moves to machine 7", leaders, balanced)
		}
	}
}

func TestMachineThatReturnsToAShardGetsAnUnusedMemberID(t *testing.T) {
	current := group.Configuration{Voters: []group.MemberID{1}, TargetVoters: []group.MemberID{1}, LastID: 1}
	used := map[group.MemberID]bool{1: true}
	for step, assigned := range [][]MachineID{{1, 2, 3}, {1, 3, 4}, {1, 2, 3}, {2, 3, 4}, {1, 2}} {
		if step == 4 {
			current.RecoveryTerms = []uint64{5000}
		}
		target := ChooseTarget(&current, assigned, 1)
		if !slices.Equal(ListMachines(target), ListMachines(append(assigned, 1))) {
			t.Fatalf("the target %v has other machines than %v and the leader", target, assigned)
		}
		for _, member := range target {
			if !slices.Contains(current.Voters, member) && (used[member] || member <= current.LastID) {
				t.Fatalf("the new member %d is used, or not above %d", member, current.LastID)
			}
			used[member] = true
		}
		current.Voters, current.TargetVoters, current.LastID = target, target, max(current.LastID, slices.Max(target))
	}
}

func TestAbsentMachineGetsNoNewReplica(t *testing.T) {
	type machines = []MachineID
	for name, c := range map[string]struct{ assigned, voters, roster, absent, expected machines }{
		"an absent voter stays":           {machines{1, 2, 3}, machines{1, 2, 3}, machines{1, 2, 3, 4}, machines{3}, machines{1, 2, 3}},
		"a voter keeps its copy":          {machines{1, 2, 5}, machines{1, 2, 4}, machines{1, 2, 3, 4, 5}, machines{5}, machines{1, 2, 4}},
		"another replaces a dead one":     {machines{1, 2, 5}, machines{1, 2, 4}, machines{1, 2, 3, 5}, machines{4, 5}, machines{1, 2, 3}},
		"a leaving voter stays":           {machines{1, 2, 4}, machines{1, 2, 3}, machines{1, 2, 4}, machines{4}, machines{1, 2, 3}},
		"a dead and removed voter leaves": {machines{1, 2, 4}, machines{1, 2, 3}, machines{1, 2, 4}, machines{3, 4}, machines{1, 2}},
	} {
		if actual := SubstituteAbsent(c.assigned, c.voters, c.roster, 0, func(machine MachineID) bool { return !slices.Contains(c.absent, machine) }); !slices.Equal(actual, c.expected) {
			t.Errorf("%s: the machines are %v, expected %v", name, actual, c.expected)
		}
	}
}
