package relay

import (
	"reflect"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
)

func TestOnlyAnOverloadedLeaderLeavesAStarvedMachine(t *testing.T) {
	type machines = []layout.MachineID
	for name, test := range map[string]struct {
		stolenPercents           [3]int32 // the first is the leader's
		isOverloaded, isDraining bool
		expected                 layout.Leadership
	}{
		"overload alone":             {[3]int32{10, 0, 0}, true, false, layout.Leadership{Leader: 1, Successors: machines{2, 3}}},
		"starvation alone":           {[3]int32{70, 0, 0}, false, false, layout.Leadership{Leader: 1, Successors: machines{2, 3}}},
		"all are starved":            {[3]int32{70, 60, 50}, true, false, layout.Leadership{Leader: 1, Successors: machines{2, 3}}},
		"one follower is faster":     {[3]int32{70, 60, 20}, true, false, layout.Leadership{Leader: 1, MustMove: true, Successors: machines{3}}},
		"a follower is starved":      {[3]int32{10, 70, 20}, true, false, layout.Leadership{Leader: 1, Successors: machines{3}}},
		"a drain takes any follower": {[3]int32{10, 70, 70}, false, true, layout.Leadership{Leader: 1, MustMove: true, Successors: machines{2, 3}}},
	} {
		reports := map[layout.MachineID]machineReport{}
		for index, percent := range test.stolenPercents {
			reports[layout.MachineID(index+1)] = machineReport{StolenPercent: percent}
		}
		viewed := shardView{leader: 1, assigned: machines{1, 2, 3}, memberReport: memberReport{MustMove: test.isDraining, IsOverloaded: test.isOverloaded}}
		viewed.Followers = []group.FollowerStatus{{ID: 2, CanLead: true}, {ID: 3, CanLead: true}}
		if described := viewed.describeLeadership(reports); !reflect.DeepEqual(described, test.expected) {
			t.Errorf("%s: the leadership is %+v, expected %+v", name, described, test.expected)
		}
	}
}

func TestCPUTicksAreParsed(t *testing.T) {
	ticks, err := parseCPUTicks(strings.NewReader("cpu  100 20 30 9000 50 4 5 700 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\n"))
	if expected := (cpuTicks{busy: 159, stolen: 700}); err != nil || ticks != expected {
		t.Errorf("the ticks are %+v with the error %v, expected %+v", ticks, err, expected)
	}
}
