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
	machine := replica.Machine{KernelID: data.BootID(), MachineID: r.settings.MachineID, LocalAddresses: r.listLocalAddresses()}
	if machine.KernelID == 0 {
		machine.KernelID = rand.Uint64()
	}
	marks := newVolatileMarks(r.platform.VolatileDirectory)
	r.background.Go(func() { marks.repairMarks(r.running) })
	if err := marks.ensureDirectory(); err != nil {
		r.logger.Warn("cannot keep commit marks in memory, so every restart counts as a reboot", "error", err)
	}
	machine.VolatileMarks = marks
	return machine
}

// checkMachineIdentity returns a problem if nothing would show that a replica shares this relay's disk.
func (r *Relay) checkMachineIdentity() []problem.Problem {
	if !r.platform.IsBootIDReplaced || r.settings.MachineID != "" || r.limits.Replica.AllowSameMachine {
		return nil
	}
	return []problem.Problem{problem.New(problem.MachineUnidentified, "This container has a boot ID of its own, so the relay cannot tell whether its "+
		"replicas are on the same machine. Set machine_id in relay.json, to the same value in every container of the machine.")}
}

func (s *shard) addReplication(status *client.RelayStatus) (problems []problem.Problem) {
	if s.node.Replicator == nil {
		status.Shards[s.index].LogBytes = uint64(s.node.Log.End() - s.node.Log.Start())
		status.LogBytes += status.Shards[s.index].LogBytes
		return nil
	}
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
