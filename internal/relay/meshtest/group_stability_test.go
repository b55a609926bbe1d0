package meshtest

// Invariant: a group whose machines are slow, but alive, soon stops changing its leaders.

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func sumTerms(machine *relaytest.Relay) (sum uint64) {
	for _, shard := range machine.GetOwnGroupStatus().Shards {
		sum += shard.Term
	}
	return sum
}

func setGroupRoundTrip(machine *relaytest.Relay, roundTrip time.Duration) {
	var conditions config.Conditions
	conditions.GroupRoundTrip.Duration = roundTrip
	machine.SetConditions(conditions)
}

func TestReturnedMachineOfASlowGroupLeadsWithinSeconds(t *testing.T) {
	const maxDelay = 6 * time.Second
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, _ := startSpreadGroup(mesh, 3, 6)
		machines, asked := group.Machines, group.Machines[2]
		machines[0].Kill()
		waitForLeaderCounts(asked, machines, 0, 3, 3)
		setGroupRoundTrip(asked, 2*time.Second)
		relaytest.WaitUntil("a high timeout factor", func() bool { return relaytest.Must(asked.Client.GetHome(t.Context())).TimeoutFactor > 4 })
		setGroupRoundTrip(asked, 0)
		deliverInRing(members, asked, "absent")
		machines[0].Start()
		startedAt := time.Now()
		if waitForLeaderCounts(asked, machines, 2, 2, 2); time.Since(startedAt) > maxDelay {
			t.Errorf("the leaders were even %v after the return, expected at most %v", time.Since(startedAt), maxDelay)
		}
	})
}

// The returned machine lacks under 1 MiB of each log, so it counts as caught up, but that takes its links about 15 s.
func TestBalancingWaitsForTheEntriesOfASlowSuccessor(t *testing.T) {
	const messageCount, bodySize, bytesPerSecond = 20, 16_000, 100_000
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, _ := startSpreadGroup(mesh, 3, 6)
		machines, asked := group.Machines, group.Machines[2]
		machines[0].Kill()
		waitForLeaderCounts(asked, machines, 0, 3, 3)
		for index, member := range members {
			for range messageCount {
				member.At(asked).Send(members[(index+1)%len(members)], strings.Repeat("x", bodySize))
			}
		}
		termsBefore := sumTerms(asked)
		machines[0].LimitGroupConnections(bytesPerSecond)
		machines[0].Start()
		waitForLeaderCounts(asked, machines, 2, 2, 2)
		if changeCount := sumTerms(asked) - termsBefore; changeCount != 2 {
			t.Errorf("the shards had %d new terms, expected only the 2 of the returned machine", changeCount)
		}
	})
}

func TestSlowGroupStopsElecting(t *testing.T) {
	// Each function slows a machine for duration.
	relaytest.RunTable(t, map[string]func(machine *relaytest.Relay, duration time.Duration){
		"stalled processes": func(machine *relaytest.Relay, duration time.Duration) {
			machine.Pause()
			time.Sleep(duration)
			machine.Resume()
		},
		"delayed frames": func(machine *relaytest.Relay, duration time.Duration) {
			setGroupRoundTrip(machine, 2*duration)
			time.Sleep(duration)
			setGroupRoundTrip(machine, 0)
		},
	}, func(t *testing.T, mesh *relaytest.Mesh, slowMachine func(*relaytest.Relay, time.Duration)) {
		group, members, _ := startSpreadGroup(mesh, 3, 3)
		random, asked := rand.New(rand.NewPCG(1, 0)), group.Machines[0]
		slowMachines := func(count int) {
			for range count {
				slowMachine(group.Machines[random.IntN(3)], 500*time.Millisecond+time.Duration(random.Int64N(int64(2*time.Second))))
				time.Sleep(500 * time.Millisecond)
			}
		}
		first := sumTerms(asked)
		slowMachines(6)
		settled := sumTerms(asked)
		slowMachines(20)
		last := sumTerms(asked)
		if t.Logf("%d terms began during the first 6 delays, and %d during the next 20", settled-first, last-settled); last-settled > 1 {
			t.Error("expected at most one of the latter, to balance the leaders")
		}
		deliverInRing(members, asked, "slow")

		leader := group.WaitForLeader()
		survivor := group.Machines[(slices.Index(group.Machines, leader)+1)%3]
		timeout := time.Duration(relaytest.Must(survivor.Client.GetHome(t.Context())).TimeoutFactor * float64(600*time.Millisecond))
		leader.Kill()
		failedAt := time.Now()
		deliverInRing(members, survivor, "killed")
		if elapsed := time.Since(failedAt); timeout < 3*time.Second || elapsed > timeout*3/4 {
			t.Errorf("the failover after a kill took %v at a timeout of %v, expected at most three quarters of one of 3s or more", elapsed, timeout)
		}
	})
}

// No machine serves better than another while the whole group reaches no other relay.
func TestIsolatedGroupStopsHandingOver(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		others, _ := mesh.Start(2)
		group := mesh.StartShardedGroup(3, 3)
		group.CreateAccountOnEachShard("member")
		mesh.PublishEpoch()
		group.WaitForRedundancy()
		asked := group.Machines[0]
		first := sumTerms(asked)
		for _, other := range others {
			other.LosePower()
		}
		group.Machines[1].Stop()
		group.Machines[1].Start()
		time.Sleep(time.Minute)
		if termCount := sumTerms(asked) - first; termCount > 3 {
			t.Errorf("%d terms have begun, expected the restart's and at most one more for each other machine", termCount)
		}
	})
}

// One machine stalls again and again, and the other two answer each other promptly.
func TestOneSlowMachineDelaysNoFailover(t *testing.T) {
	const maxDelay = 2500 * time.Millisecond
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 3)
		slow, healthy := group.Machines[0], group.Machines[1]
		waitForLeaderCounts(healthy, group.Machines, 1, 1, 1)
		var settled uint64
		for round := range 12 {
			stall := time.Duration(round+3) * 500 * time.Millisecond
			slow.Pause()
			pausedAt, resumed := time.Now(), make(chan struct{})
			time.AfterFunc(stall, func() {
				slow.Resume()
				close(resumed)
			})
			for _, member := range members {
				relaytest.WaitUntil("a saved send", func() bool { return member.At(healthy).TrySend(outsider.Handle, "during the stall") == nil })
			}
			if elapsed := time.Since(pausedAt); elapsed > maxDelay {
				t.Errorf("during a stall of %v all accounts had saved after %v, expected at most %v", stall, elapsed, maxDelay)
			}
			<-resumed
			if time.Sleep(5 * time.Second); round == 4 {
				settled = sumTerms(healthy)
			}
		}
		if termCount := sumTerms(healthy) - settled; termCount > 0 {
			t.Errorf("%d terms began during the last 7 stalls, expected that the slow machine gets no shard back", termCount)
		}
		if factor := relaytest.Must(slow.Client.GetHome(t.Context())).TimeoutFactor; factor > 2 {
			t.Errorf("the slow machine tells its clients the timeout factor %v, expected at most 2", factor)
		}
		time.Sleep(5 * time.Minute)
		waitForLeaderCounts(healthy, group.Machines, 1, 1, 1)
	})
}

// Each election needs writes, so a shard that follows every recovery of such a disk is without a leader for most of the time.
func TestBalancingAvoidsAMachineWhoseDiskStallsRepeatedly(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 3)
		sick, healthy := group.Machines[0], group.Machines[1]
		waitForLeaderCounts(healthy, group.Machines, 1, 1, 1)
		first := sumTerms(healthy)
		for range 8 {
			sick.Data.Stall()
			for _, member := range members {
				member.At(healthy).Send(outsider, "during the stall")
			}
			time.Sleep(1500 * time.Millisecond)
			sick.Data.Resume()
			time.Sleep(4 * time.Second)
		}
		if termCount := sumTerms(healthy) - first; termCount != 1 {
			t.Errorf("%d terms have begun, expected only that of the first stall", termCount)
		}
		waitForLeaderCounts(healthy, group.Machines, 1, 1, 1)
	})
}

// raiseRoundTrips takes steps that are too small for an election.
func raiseRoundTrips(machines []*relaytest.Relay, final time.Duration) {
	const step = 200 * time.Millisecond
	for roundTrip := step; roundTrip <= final; roundTrip += step {
		for _, machine := range machines {
			setGroupRoundTrip(machine, roundTrip)
		}
		time.Sleep(time.Second)
	}
}

func TestSteadilySlowLeaderHandsOver(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 3)
		slow, healthy := group.Machines[0], group.Machines[1]
		waitForLeaderCounts(healthy, group.Machines, 1, 1, 1)
		first := sumTerms(healthy)
		raiseRoundTrips([]*relaytest.Relay{slow}, 6*time.Second)
		time.Sleep(30 * time.Second)
		for _, member := range members {
			relaytest.FinishWithin(100*time.Millisecond, func() { member.At(healthy).Send(outsider, "beside the slow machine") })
		}
		if termCount := sumTerms(healthy) - first; termCount != 1 {
			t.Errorf("%d terms have begun, expected only that of the slow machine's shard", termCount)
		}
	})
}

func TestEquallySlowMachinesKeepTheirShards(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, _, _ := startSpreadGroup(mesh, 3, 3)
		asked := group.Machines[0]
		waitForLeaderCounts(asked, group.Machines, 1, 1, 1)
		first := sumTerms(asked)
		raiseRoundTrips(group.Machines, 4*time.Second)
		time.Sleep(30 * time.Second)
		if termCount := sumTerms(asked) - first; termCount != 0 {
			t.Errorf("%d terms have begun, expected none", termCount)
		}
	})
}

// The sends are forwarded to the leader just as it stalls.
func TestTwoSlowMachinesDelayAFailoverByTenSeconds(t *testing.T) {
	const maxDelay = 11 * time.Second
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 3)
		asked := group.Machines[2]
		for range 5 {
			for _, machine := range group.Machines[:2] {
				machine.Pause()
				time.Sleep(4 * time.Second)
				machine.Resume()
				time.Sleep(2 * time.Second)
			}
		}
		time.Sleep(6 * time.Second)
		waitForLeaderCounts(asked, group.Machines, 1, 1, 1)
		if factor := relaytest.Must(asked.Client.GetHome(t.Context())).TimeoutFactor; factor < 12 {
			t.Fatalf("the timeout factor is %v, expected at least 12", factor)
		}
		group.Machines[0].Pause()
		defer group.Machines[0].Resume()
		pausedAt := time.Now()
		for _, member := range members {
			relaytest.WaitUntil("a saved send", func() bool { return member.At(asked).TrySend(outsider.Handle, "during the stall") == nil })
		}
		if elapsed := time.Since(pausedAt); elapsed > maxDelay {
			t.Errorf("all accounts had saved after %v, expected at most %v", elapsed, maxDelay)
		}
	})
}
