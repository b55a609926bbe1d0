package relay

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/group/layout"
)

func TestOnlyAnOperatorsRequestChangesTheBalanceDelay(t *testing.T) {
	view := &groupView{shards: make([]shardView, 3), reports: map[layout.MachineID]machineReport{1: {}}}
	if delay := chooseBalanceDelay(view); delay != balanceDelay {
		t.Errorf("the delay is %v with ready shards, expected %v", delay, balanceDelay)
	}
	view.shards[1].Refusal = "the relay is still linking to its ring neighbours"
	if delay := chooseBalanceDelay(view); delay != balanceDelay {
		t.Errorf("the delay is %v with an unready shard, expected %v", delay, balanceDelay)
	}
	view.reports[2] = machineReport{RequestsBalance: true}
	if delay := chooseBalanceDelay(view); delay != settlingTime {
		t.Errorf("the delay is %v after a request, expected %v", delay, settlingTime)
	}
}

func TestDetourIsLinkedToTheLeader(t *testing.T) {
	const self, other, leader = 1, 2, 3
	for expected, linked := range map[layout.MachineID][]grouplink.Machine{0: {{ID: self}}, other: {{ID: self}, {ID: leader}}} {
		report := machineReport{Members: map[int]memberReport{0: {Status: group.Status{Leader: leader}}}, LinkedMachines: linked}
		if detour := findDetour(self, 0, map[layout.MachineID]machineReport{other: report}); detour != expected {
			t.Errorf("the detour is machine %d with the links %v, expected %d", detour, linked, expected)
		}
	}
}
