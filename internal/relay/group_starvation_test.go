package relay

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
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

// The first two busy shares are the highest on a congested network, and the lowest of a starved leader, in runs on virtual machines.
func TestOnlyABusyLeaderWithCongestedLinksIsOverloaded(t *testing.T) {
	for name, test := range map[string]struct {
		congestion ratelimit.Congestion
		busyShare  float64
		duration   time.Duration
		expected   bool
	}{
		"it waits for the network":  {5, 0.24, time.Minute, false},
		"it waits for a processor":  {5, 0.59, 10 * time.Second, true},
		"it is busy, and keeps up":  {0.2, 0.9, time.Minute, false},
		"the overload is transient": {5, 1, 5 * time.Second, false},
	} {
		var load loadMeter
		for elapsed := termCheckInterval; elapsed <= test.duration; elapsed += termCheckInterval {
			load.addSample(clock.Instant(elapsed), test.congestion, time.Duration(test.busyShare*float64(elapsed)))
		}
		if load.isOverloaded() != test.expected {
			t.Errorf("%s: the meter is %+v, expected isOverloaded to return %t", name, load, test.expected)
		}
	}
}

func TestCPUTicksAreParsed(t *testing.T) {
	ticks, err := parseCPUTicks(strings.NewReader("cpu  100 20 30 9000 50 4 5 700 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\n"))
	if expected := (cpuTicks{busy: 159, stolen: 700}); err != nil || ticks != expected {
		t.Errorf("the ticks are %+v with the error %v, expected %+v", ticks, err, expected)
	}
}

func TestThrottledTimeOfACgroupCountsAsStolen(t *testing.T) {
	if path := findCgroupStatPath("1:cpu:/other\n0::/system.slice/hypermesh.service\n"); path != "/sys/fs/cgroup/system.slice/hypermesh.service/cpu.stat" {
		t.Errorf("the path is %q, expected that of the unified hierarchy", path)
	}
	ticks, err := parseCgroupTicks(strings.NewReader("usage_usec 1000000\nuser_usec 600000\nnr_periods 10\nnr_throttled 9\nthrottled_usec 3000000\n"))
	if expected := (cpuTicks{busy: 100, stolen: 300}); err != nil || ticks != expected {
		t.Errorf("the ticks are %+v with the error %v, expected %+v", ticks, err, expected)
	}
}

// Both machines lose three quarters of their CPU time while they lead, and none while they follow.
func TestLeadershipRarelyAlternatesBetweenEquallyCappedMachines(t *testing.T) {
	const maxHandoverCount = 10
	var meters [2]starvationMeter
	var totals [2]cpuTicks
	leader, handoverCount := 0, 0
	for range time.Hour / stealSampleInterval {
		totals[leader].busy += 200
		totals[leader].stolen += 600
		totals[1-leader].busy += 100
		for index := range meters {
			meters[index].addSample(totals[index])
		}
		if isStarved(int32(meters[leader].percent), int32(meters[1-leader].percent)) {
			leader, handoverCount = 1-leader, handoverCount+1
		}
	}
	if handoverCount == 0 || handoverCount > maxHandoverCount {
		t.Errorf("the leadership has moved %d times in an hour, expected 1 to %d", handoverCount, maxHandoverCount)
	}
}
