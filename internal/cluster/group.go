package cluster

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/relay"
)

const (
	defaultGroupSize      = 3
	maxGroupSize          = 7
	defaultGroupRoundTrip = 2 * time.Millisecond
)

// IsInGroup reports whether the machine is one of several of its relay.
func (m *Machine) IsInGroup() bool { return m.Name != "" }

func (o *Options) getGroupSize() int { return cmp.Or(o.GroupSize, defaultGroupSize) }

// getConditions returns Conditions with the default round trip within a group.
func (o *Options) getConditions() config.Conditions {
	conditions := o.Conditions
	if o.GroupCount > 0 && conditions.RoundTrip.Duration > 0 {
		conditions.GroupRoundTrip.Duration = cmp.Or(conditions.GroupRoundTrip.Duration, defaultGroupRoundTrip)
	}
	return conditions
}

// SelectGroups returns the indexes of the relays that are groups. Of two with as many accounts, the lower index goes first.
func (o *Options) SelectGroups(placement *workload.Placement) map[int]bool {
	hosted, indexes := placement.GroupByRelay(), make([]int, placement.RelayCount)
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return len(hosted[b]) - len(hosted[a]) })
	groups := map[int]bool{}
	for _, index := range indexes[:min(o.GroupCount, len(indexes))] {
		groups[index] = true
	}
	return groups
}

// planGroup returns the machines of a relay, whose names are letters.
func (c *Cluster) planGroup(relayIndex int) []Machine {
	machines := make([]Machine, c.options.getGroupSize())
	for index := range machines {
		name := string(rune('a' + index))
		machines[index] = c.planMachine(strconv.Itoa(relayIndex) + name)
		machines[index].Name = name
	}
	return machines
}

// countGroupPorts returns how many ports the groups need beyond those of a single relay.
func (d *Descriptor) countGroupPorts() (portCount int) {
	for index := range d.Relays {
		if machineCount := len(d.Relays[index].Machines); machineCount > 0 {
			portCount += (portsPerRelay+1)*machineCount - portsPerRelay
		}
	}
	return portCount
}

func initializeGroup(machines []Machine, accounts []accountstore.Record) error {
	directories, settings := make([]config.Directory, len(machines)), make([]client.GroupMachineSettings, len(machines))
	for index, machine := range machines {
		directories[index] = machine.KeysDirectory
		settings[index] = client.GroupMachineSettings{Name: machine.Name, Address: machine.GroupAddress, Listen: machine.GroupAddress, URL: machine.APIURL}
	}
	return relay.InitializeGroup(directories, settings, accounts)
}

// FindLeader returns the process that leads a group, as the first of machines that knows a leader says, or nil.
func FindLeader(ctx context.Context, machines []*Process) *Process {
	for _, asked := range machines {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		home, _ := asked.getMachineClient().GetHome(ctx) // after an error it names no leader
		cancel()
		if index := slices.IndexFunc(machines, func(machine *Process) bool { return machine.APIURL == home.LeaderURL }); index >= 0 {
			return machines[index]
		}
	}
	return nil
}

// FindRunningMachine returns the first machine that has a process, or else the first.
func (r *Relay) FindRunningMachine() *Machine {
	machines := r.ListMachines()
	return machines[max(0, slices.IndexFunc(machines, func(machine *Machine) bool { return machine.KeysDirectory.FindLockHolder() != 0 }))]
}
