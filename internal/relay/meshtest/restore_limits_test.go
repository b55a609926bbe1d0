package meshtest

// Known issues: a restore that no reachable machine can contradict serves an old log.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// restoreVoterWithItsMemory loses the time from a snapshot until delay after a delivery. The restored machine and one that lacks
// that message then run without the leader, until awaitOutcome returns. The result is the bodies that the account has in the end.
func restoreVoterWithItsMemory(mesh *relaytest.Mesh, delay time.Duration, awaitOutcome func(group *relaytest.Group, leader *relaytest.Relay)) []string {
	group, member, outsider := startGroup(mesh)
	leader, followers := group.WaitForRedundancy()
	restored, lagging := followers[0], followers[1]
	lagging.Kill()
	group.WaitForLeader(lagging)
	snapshots, savedAt := []relaytest.Backup{restored.Keys.BackUp(), restored.Data.BackUp(), restored.Memory.BackUp()}, time.Now()
	outsider.Deliver(member, "delivered")
	time.Sleep(delay)
	leader.Kill()
	restored.Kill()
	for _, snapshot := range snapshots {
		snapshot.RestoreImage()
	}
	restored.RewindUptime(time.Since(savedAt))
	restored.Start()
	lagging.Start()
	awaitOutcome(group, leader)
	leader.Start()
	leader, _ = group.WaitForRedundancy()
	return member.At(leader).ListBodies()
}

func TestGroupMachineThatHasLostTimeAwaitsAllVoters(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		bodies := restoreVoterWithItsMemory(mesh, 1500*time.Millisecond, func(*relaytest.Group, *relaytest.Relay) { time.Sleep(10 * time.Second) })
		if expected := []string{"first", "delivered"}; !slices.Equal(bodies, expected) {
			t.Errorf("the account has %q, expected %q", bodies, expected)
		}
	})
}

// This is an expected failure: the machine has the same boot ID, files and mark, and its uptime is under a second behind, so it votes although it has lost acknowledged records.
func TestRolledBackGroupMachineLosesADeliveredMessage(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		bodies := restoreVoterWithItsMemory(mesh, 0, func(group *relaytest.Group, leader *relaytest.Relay) { group.WaitForLeader(leader) })
		if !slices.Equal(bodies, []string{"first"}) {
			t.Errorf("the account has %q, expected the loss of the delivered message; remove the known issue", bodies)
		}
	})
}

// This is an expected failure: only the new primary stores the forced failover, and a start tolerates its absence.
func TestBackupFromBeforeAForcedFailoverServesTheOldLog(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(11)
		home, owner := relays[1], users[1]
		time.Sleep(time.Minute)
		backup := prepareLogLoss(mesh, home)
		primary := mesh.FindNonReplica(home)
		mesh.Partition(home, primary)
		time.Sleep(time.Minute)
		relaytest.Must(home.RunCommand("accept-data-loss", "--yes"))
		owner.Deliver(owner, "after the failover")
		home.LosePower()
		primary.Kill()
		time.Sleep(time.Second) // the partition drops their datagrams in transit
		mesh.Heal()
		backup.keys.Restore()
		backup.data.Restore()
		home.Restart()
		if events := owner.ListEvents(client.EventMessage); len(events) > 0 {
			t.Errorf("the account has the events %+v, expected neither the message nor data_loss; remove the known issue", events)
		}
	})
}

// NTP can slew an uptime by seconds. A link that stays up proves that neither machine was restored.
func TestSlewedUptimeStopsNoLinkedMachines(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		group.WaitForRedundancy()
		group.Machines[2].LosePower()
		for range 30 {
			group.Machines[1].RewindUptime(-100 * time.Millisecond)
			time.Sleep(time.Second)
		}
		time.Sleep(11 * time.Minute)
		group.Machines[1].Restart()
		member.At(group.Machines[0]).Deliver(outsider, "after the slew")
	})
}

// restartBesideADeadMachine returns the error of a send 10 s after that restart. changeUptime runs while the process is stopped.
func restartBesideADeadMachine(mesh *relaytest.Mesh, changeUptime func(*relaytest.Relay)) error {
	group, member, outsider := startGroup(mesh)
	group.WaitForRedundancy()
	group.Machines[2].LosePower()
	group.Machines[1].Stop()
	changeUptime(group.Machines[1])
	group.Machines[1].Start()
	time.Sleep(10 * time.Second)
	return member.At(group.Machines[1]).TrySend(outsider.Handle, "after the restart")
}

func TestSlewBeforeANewLinkStopsNoMachines(t *testing.T) {
	relaytest.RunTable(t, map[string]time.Duration{"forward": 3 * time.Second, "backward": -3 * time.Second}, func(t *testing.T, mesh *relaytest.Mesh, offset time.Duration) {
		if err := restartBesideADeadMachine(mesh, func(machine *relaytest.Relay) { machine.SlewUptime(offset) }); err != nil {
			t.Errorf("the send has failed with %v, expected the two running machines to save it", err)
		}
	})
}

// This is an expected failure: a clock that the hypervisor has stopped looks like a restore, after which the dead machine may alone have a commit.
func TestStoppedClockBesideADeadMachineStopsTheGroup(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		err := restartBesideADeadMachine(mesh, func(machine *relaytest.Relay) { machine.RewindUptime(3 * time.Second) })
		if err == nil || !strings.Contains(err.Error(), "uptime") {
			t.Errorf("the send has the error %v, expected an outage that names the uptime; remove the known issue", err)
		}
	})
}
