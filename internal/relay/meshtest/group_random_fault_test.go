package meshtest

// Invariant: whichever one machine of a group is faulty, all accounts soon save again, nothing saved is lost, and the group recovers by itself.

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

var groupSeedCount = flag.Uint64("group-seeds", 4, "number of runs of each random test of a group")

// machineFault affects the machine faulty, of which other is another of the group.
type machineFault struct {
	name string
	// maxSendTime is the limit for a send at a healthy machine, with the client's repetitions.
	maxSendTime time.Duration
	// isReported is set if the fault costs redundancy, which a healthy machine's status must then attribute to faulty.
	isReported bool
	begin, end func()
}

func listMachineFaults(mesh *relaytest.Mesh, faulty, other *relaytest.Relay) []machineFault {
	const failover, stall = 2500 * time.Millisecond, 5 * time.Second
	runGroupCommand := func(arguments ...string) func() {
		return func() { relaytest.Must(faulty.RunCommand(append([]string{"group"}, arguments...)...)) }
	}
	freeDisk := func() { faulty.Data.SetFreeBytes(1 << 40) }
	return []machineFault{
		{"kill", failover, true, faulty.Kill, faulty.Start},
		{"stop", failover, true, faulty.Stop, faulty.Start},
		{"power loss", failover, true, faulty.LosePower, faulty.Start},
		{"empty disk", failover, true, func() { faulty.LosePower(); faulty.Data.Wipe() }, faulty.Start},
		{"partition", failover, true, func() { mesh.Partition(faulty) }, mesh.Heal},
		{"one cut link", stall, false, func() { mesh.Block(faulty, other) }, mesh.Heal},
		{"drain", failover, false, runGroupCommand("drain"), runGroupCommand("drain", "--undo")},
		{"full disk", failover, true, faulty.Data.KeepFull, freeDisk},
		{"restart on a full disk", failover, true, func() { faulty.Data.KeepFull(); faulty.Kill(); faulty.Start() }, freeDisk},
		{"stalled writes", stall, true, faulty.Data.StallWrites, faulty.Data.Resume},
		{"stalled reads and writes", stall, true, faulty.Data.Stall, faulty.Data.Resume},
		{"slow disk", stall, false, func() { faulty.Data.SetWriteLatency(700 * time.Millisecond) }, func() { faulty.Data.SetWriteLatency(time.Millisecond) }},
	}
}

// The seed selects the group and its faults. Keys and scheduling differ between runs.
func TestGroupServesThroughRandomFaultsOfOneMachine(t *testing.T) {
	seeds := map[string]uint64{}
	for seed := range *groupSeedCount {
		seeds[fmt.Sprint(seed)] = seed
	}
	relaytest.RunTable(t, seeds, func(t *testing.T, mesh *relaytest.Mesh, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		machineCount := 3 + random.IntN(2)
		group, members, outsider := startSpreadGroup(mesh, machineCount, machineCount)
		saved := make([][]string, len(members))
		for range 3 {
			order := random.Perm(machineCount)
			faulty, other, healthy := group.Machines[order[0]], group.Machines[order[1]], group.Machines[order[2]]
			faults := listMachineFaults(mesh, faulty, other)
			fault := faults[random.IntN(len(faults))]
			mesh.Logf("FAULT %s at %s, with clients at %s", fault.name, faulty, healthy)
			ctx, stop := context.WithCancel(t.Context())
			var sending sync.WaitGroup
			for index, member := range members {
				relaytest.Go(t, &sending, func() {
					for api := newPlainClient(mesh, member.At(healthy)); ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
						body, startedAt := fmt.Sprint(index, "/", len(saved[index])), time.Now()
						relaytest.Retry(func() error {
							return relaytest.GetError(api.SendOnce(t.Context(), client.Message{To: outsider.Handle, Body: body, IdempotencyKey: body}))
						})
						if saved[index] = append(saved[index], body); time.Since(startedAt) > fault.maxSendTime {
							t.Errorf("%s: send %s took %v, expected at most %v", fault.name, body, time.Since(startedAt), fault.maxSendTime)
							mesh.Logf("SLOW SEND %s", body)
						}
					}
				})
			}
			func() {
				defer sending.Wait()
				defer stop()
				time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
				fault.begin()
				time.Sleep(4*time.Second + time.Duration(random.Int64N(int64(10*time.Second))))
				if fault.isReported && !hasProblemText(healthy, problem.GroupDegraded, faulty.String()) || !healthy.IsReady() {
					t.Errorf("%s: %s has the problems %q and ready %t, expected one that names %s, and true", fault.name, healthy, healthy.GetStatus().Problems, healthy.IsReady(), faulty)
				}
				fault.end()
				waitForLeaderCounts(healthy, group.Machines, slices.Repeat([]int{1}, machineCount)...)
				relaytest.WaitUntil("the group is redundant", func() bool { return healthy.GetOwnGroupStatus().Balanced && !healthy.HasProblem(problem.GroupDegraded) })
			}()
		}
		expectBodiesBySender(t, outsider, saved)
	})
}

// expectBodiesBySender waits for the messages of saved, whose bodies start with the digit of their index in it.
func expectBodiesBySender(t *testing.T, outsider *relaytest.Account, saved [][]string) {
	relaytest.WaitUntil("all saved messages have arrived", func() bool { return len(outsider.ListBodies()) >= len(slices.Concat(saved...)) })
	actual := outsider.ListBodies()
	slices.SortStableFunc(actual, func(a, b string) int { return int(a[0]) - int(b[0]) })
	if expected := slices.Concat(saved...); !slices.Equal(actual, expected) {
		t.Errorf("the messages by sender are %q, expected %q", actual, expected)
	}
}
