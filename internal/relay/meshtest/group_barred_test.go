package meshtest

// Invariant: machines that a forced recovery has barred confirm nothing once they have reached its survivor.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestBarredMajorityStopsAtItsFirstContact(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		group.WaitForRedundancy()
		survivor, barred := group.Machines[0], group.Machines[1:]
		for _, machine := range barred {
			machine.Kill()
		}
		acceptDataLossAt(survivor)
		time.Sleep(3 * time.Second)
		for _, machine := range barred {
			machine.Start()
		}
		time.Sleep(5 * time.Second)
		saved := outsider.Send(member, "after the contact")
		time.Sleep(10 * time.Second)
		if state := relaytest.Must(outsider.API().GetMessageStatus(t.Context(), saved.ID)).State; state != client.StatePending {
			t.Errorf("the message is %s, expected that it waits for the survivor's second voter", state)
		}
	})
}

// loseAllButTheLastMachine grows a group from three machines to five, and accepts the loss of the first four. It returns a
// new machine of the survivor's group, and the founders, which are stopped and restored from before the growth.
func loseAllButTheLastMachine(mesh *relaytest.Mesh) (added *relaytest.Relay, founders []*relaytest.Relay) {
	group, _, _ := startSpreadGroup(mesh, 3, 4)
	founders = slices.Clone(group.Machines)
	var backups []relaytest.Backup
	for _, machine := range founders {
		machine.Stop()
		backups = append(backups, machine.Keys.BackUp(), machine.Data.BackUp())
		machine.Start()
		group.WaitForRedundancy()
	}
	later := []*relaytest.Relay{group.AddMachine(), group.AddMachine()}
	relaytest.WaitUntil("the group is balanced", func() bool { return later[1].GetOwnGroupStatus().Balanced })
	for _, machine := range group.Machines[:4] {
		machine.LosePower()
	}
	for _, backup := range backups {
		backup.Restore()
	}
	acceptDataLossAt(later[1])
	return group.AddMachine(), founders
}

func listLeaders(asked *relaytest.Relay) (leaders []string) {
	for _, shard := range asked.GetOwnGroupStatus().Shards {
		leaders = append(leaders, shard.Leader)
	}
	return leaders
}

// The copies have no address of a present machine.
func TestLateCopiesPassTheirShardsOn(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		added, founders := loseAllButTheLastMachine(mesh)
		if leaders := listLeaders(added); !slices.Contains(leaders, "") {
			t.Fatalf("the leaders are %q, expected a lost shard", leaders)
		}
		founders[0].Start()
		founders[1].Start()
		acceptDataLossAt(founders[:2]...)
		relaytest.WaitUntil("the copies have passed their shards on", func() bool { return added.GetOwnGroupStatus().Balanced })
		relaytest.WaitUntil("the copies lead nothing", func() bool {
			return !slices.ContainsFunc(slices.Concat(listLeaders(founders[0]), listLeaders(founders[1])), func(leader string) bool {
				return leader == founders[0].String() || leader == founders[1].String()
			})
		})
	})
}

// This is an expected failure: neither side has the other's address, so the copies see only that their whole group is lost.
func TestLateCopiesAtNewAddressesFormASecondGroup(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		added, founders := loseAllButTheLastMachine(mesh)
		copied := founders[0]
		copied.ChangeAddress()
		copied.Start()
		acceptDataLossAt(copied)
		time.Sleep(10 * time.Second)
		if own, others := listLeaders(copied), listLeaders(added); !slices.Equal(own, slices.Repeat([]string{copied.String()}, 4)) || slices.Contains(others, copied.String()) {
			t.Errorf("the leaders are %q at the copy and %q in the group, expected two groups; remove the known issue", own, others)
		}
	})
}

func TestLateSurvivorsLinkAfterTheirRemoval(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		group, _, _ := startSpreadGroup(mesh, 5, 5)
		lost, survivors := splitByVoters(group, 0)
		for _, machine := range lost {
			machine.Kill()
		}
		acceptDataLossAt(survivors...)
		added, late := group.AddMachine(), lost[:2]
		for _, machine := range late {
			machine.LosePower()
			machine.Start()
		}
		time.Sleep(5 * time.Second)
		for _, machine := range late {
			machine.Stop()
			machine.Start()
		}
		acceptDataLossAt(late...)
		relaytest.WaitUntil("the late survivors have passed their shards on", func() bool { return added.GetOwnGroupStatus().Balanced })
	})
}

// Each survivor lacks a shard, so it dials the other. Their new machines have the same ID.
func TestTwoRecoveredGroupsStayApart(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, _, _ := startSpreadGroup(mesh, 4, 4)
		relaytest.WaitUntil("the group is balanced", func() bool { return group.Machines[0].GetOwnGroupStatus().Balanced })
		survivors := group.Machines[:2]
		for _, machine := range group.Machines {
			machine.Kill()
		}
		var pairs [][]*relaytest.Relay
		for _, survivor := range survivors {
			survivor.Start()
			acceptDataLossAt(survivor)
			pair := []*relaytest.Relay{survivor, group.AddMachine()}
			time.Sleep(5 * time.Second)
			pair[0].Kill()
			pair[1].Kill()
			pairs = append(pairs, pair)
		}
		for _, machine := range slices.Concat(pairs...) {
			machine.Start()
		}
		time.Sleep(15 * time.Second)
		for _, pair := range pairs {
			for _, machine := range pair {
				if hasProblemText(machine, problem.NotReady, "was removed") {
					t.Errorf("%s has the problems %q, expected it to stay in its group", machine, machine.GetStatus().Problems)
				}
				if leaders := slices.DeleteFunc(listLeaders(machine), func(name string) bool { return name != pair[0].String() && name != pair[1].String() }); len(leaders) != 3 {
					t.Errorf("%s has the leaders %q, expected three of its own group and a missing shard", machine, listLeaders(machine))
				}
			}
			if !strings.Contains(pair[0].ReadLog(), "a second group") {
				t.Errorf("%s has not logged the second group", pair[0])
			}
		}
	})
}
