package relay

import (
	"math/rand/v2"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// identifyMachine returns what shows that a peer runs on this machine. Where the platform has no
// boot ID, only the addresses do.
func (r *Relay) identifyMachine(data disk.Directory) replica.Machine {
	machine := replica.Machine{MachineID: data.BootID(), LocalAddresses: r.listLocalAddresses()}
	if machine.MachineID == 0 {
		machine.MachineID = rand.Uint64()
	}
	marks := newVolatileMarks(r.platform.VolatileDirectory)
	r.background.Go(func() { marks.repairMarks(r.running) })
	if err := marks.ensureDirectory(); err != nil {
		r.logger.Warn("cannot keep commit marks in memory, so every restart counts as a reboot", "error", err)
	}
	machine.VolatileMarks = marks
	return machine
}

func (s *shard) addReplication(status *client.RelayStatus) (problems []problem.Problem) {
	replication := s.node.Replicator.Status()
	status.Shards[s.index].LogBytes = uint64(replication.LogBytes)
	status.LogBytes += uint64(replication.LogBytes)
	for _, member := range replication.Replicas {
		status.Replicas = append(status.Replicas, client.Replica{
			RelayID: member.Relay.String(), Endpoint: member.Endpoint.String(), State: member.State,
			LagBytes: uint64(member.LagBytes), Primary: member.Primary, SameMachine: member.SameMachine,
		})
	}
	status.VerifyingHeldLogs = status.VerifyingHeldLogs || replication.IsVerifyingHeld
	for _, held := range replication.Held {
		status.HeldLogs = append(status.HeldLogs, client.HeldLog{
			RelayID: held.Owner.String(), Endpoint: held.Endpoint.String(), Linked: held.IsLinked,
			Stalled: held.IsLinked && !held.IsStreaming, Bytes: uint64(held.AllocatedBytes),
		})
	}
	if !replication.Healthy {
		problems = append(problems, problem.New(problem.ReplicationUnhealthy, "Replication: %s.", replication.Summary))
	}
	for _, warning := range replication.Warnings {
		problems = append(problems, problem.New(problem.ReplicationWarning, "Replication: %s.", warning))
	}
	return problems
}
