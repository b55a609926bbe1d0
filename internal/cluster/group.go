package cluster

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/identity"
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

// GetConditions returns Conditions with the default round trip within a group.
func (o *Options) GetConditions() config.Conditions {
	conditions := o.Conditions
	if o.GroupCount > 0 && conditions.RoundTrip.Duration > 0 {
		conditions.GroupRoundTrip.Duration = cmp.Or(conditions.GroupRoundTrip.Duration, defaultGroupRoundTrip)
	}
	return conditions
}

// SelectGroups returns the indexes of the relays that are groups. Of two with as many accounts, the lower index goes first.
// A shard does not know the sizes of all relays, and takes them to be in descending order.
func (o *Options) SelectGroups(placement *workload.Placement) map[int]bool {
	hosted, indexes := placement.GroupByRelay(), make([]int, placement.RelayCount)
	for index := range indexes {
		indexes[index] = index
	}
	if o.Shard.Count <= 1 {
		slices.SortStableFunc(indexes, func(a, b int) int { return len(hosted[b]) - len(hosted[a]) })
	}
	groups := map[int]bool{}
	for _, index := range indexes[:min(o.GroupCount, len(indexes))] {
		groups[index] = true
	}
	return groups
}

// deriveSecret returns the same value in every shard, because the machines of a group share its key and tokens.
func (c *Cluster) deriveSecret(labels ...any) identity.Seed {
	return sha256.Sum256(fmt.Appendln(c.seed[:len(c.seed):len(c.seed)], labels...))
}

func (c *Cluster) deriveToken(prefix string, labels ...any) string {
	secret := c.deriveSecret(labels...)
	return prefix + hex.EncodeToString(secret[:16])
}

// planGroup adds a group's machines to plan, and those of this shard also to planned. Their names are letters.
func (c *Cluster) planGroup(planned *Relay, plan *relayPlan, ports *portPlan) {
	plan.group = &relay.TestGroup{
		Seed: c.deriveSecret("group key", planned.Index), AdminToken: c.deriveToken("hm_", "admin token", planned.Index), Accounts: plan.accounts,
		ShardCount: c.options.GroupShardCount,
	}
	shard, own := c.options.GetShard(), ports.getRelayPorts(planned.Index)
	for index := range c.options.getGroupSize() {
		name, shardIndex := string(rune('a'+index)), shard.LocateMachine(planned.Index, index)
		if index > 0 {
			own = ports.takeGroupPorts(portsPerRelay)
		}
		host, localHost := c.options.getHost(shardIndex), loopbackHost
		if shard.GetWidth() > 1 {
			localHost = host
		}
		machine := c.planMachine(strconv.Itoa(planned.Index)+name, joinHostPort(host, own[0]), joinHostPort(localHost, own[1]))
		machine.Name, machine.GroupAddress = name, joinHostPort(localHost, ports.takeGroupPorts(1)[0])
		plan.group.Machines = append(plan.group.Machines, client.GroupMachineSettings{
			Name: name, Address: machine.GroupAddress, Listen: getListenAddress(machine.GroupAddress), URL: machine.APIURL,
		})
		if shardIndex == shard.Index {
			planned.Machines = append(planned.Machines, machine)
		} else {
			planned.RemoteURLs = append(planned.RemoteURLs, machine.APIURL)
		}
	}
}

// NewClientAt returns a client of the group that starts at the machine with that URL.
func (p *Process) NewClientAt(url string) *client.Client {
	created, err := client.New(url, client.Options{MinResponseTimeout: responseTimeout, OtherURLs: append(p.ListOtherURLs(), p.Relay.APIURL)})
	if err != nil {
		return p.Client
	}
	return created
}

// waitUntilBalanced waits until the machine is ready and its group has spread its shards, all of which its creator leads at
// first. It has them spread at once, because a shard that has joined the mesh must join again after a handover.
func (p *Process) waitUntilBalanced(ctx context.Context) error {
	const pollInterval = 100 * time.Millisecond
	for admin := p.getMachineClient().Admin(p.AdminToken); p.IsRunning(); {
		status, err := admin.GetGroupStatus(ctx)
		if err != nil || !status.Balanced {
			err = cmp.Or(err, admin.RebalanceGroup(ctx))
		} else if err = p.getMachineClient().CheckReady(ctx); err == nil {
			return nil
		}
		if !clock.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the group of relay %d is not ready and balanced: %w; its log is %s", p.Index, cmp.Or(err, context.Cause(ctx)), p.LogFile)
		}
	}
	return p.WaitReady(ctx) // which describes the exit
}

// FindLeader returns the process that leads the most shards of a group, as the first of machines that knows a leader says.
// It returns nil if none does, or if the leader is not among machines.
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
