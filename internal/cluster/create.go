package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/relay"
)

const (
	bootstrapCount = 3
	minRelayCount  = 2 // a relay accepts sends only while a peer stores a replica of its log
)

// relayPlan is what the launcher writes to one relay's keys directories.
type relayPlan struct {
	settings []config.Settings // by machine
	accounts []accountstore.Record
}

// create replaces any earlier cluster in the directory. It removes nothing until the plan is valid.
func (c *Cluster) create(ctx context.Context, snapshot *graph.Snapshot, placement *workload.Placement) error {
	if placement.RelayCount < minRelayCount {
		c.options.ReportProgress("using %d relays instead of %d, because a relay needs a peer for its replica", minRelayCount, placement.RelayCount)
		placement.RelayCount = minRelayCount
	}
	plans, err := c.planRelays(snapshot, placement)
	if err != nil {
		return err
	}
	c.reportUnlistedAccounts(snapshot, placement)
	if err := c.installCommands(); err != nil {
		return err
	}
	if err := removeEntries(c.options.Directory, clusterEntries...); err != nil {
		return err
	}
	if err := errors.Join(os.Mkdir(c.getPath(logsDirectory), 0o700), os.Mkdir(c.getPath(scratchDirectory), 0o700)); err != nil {
		return err
	}
	network, err := c.createNetwork(ctx, snapshot, plans[0].settings[0].Bootstrap)
	if err != nil {
		return err
	}
	err = runParallel(len(plans), func(index int) error {
		return plans[index].write(&c.descriptor.Relays[index], network, c.options.getConditions())
	})
	if err != nil {
		return err
	}
	return c.descriptor.write(c.options.Directory)
}

// installCommands installs the relays' executable, and sets each relay's Command to run it.
func (c *Cluster) installCommands() error {
	executable, err := installExecutable(c.options.Executable, c.getPath(launcherDirectory))
	if err != nil {
		return fmt.Errorf("install the relays' executable: %w", err)
	}
	for index := range c.descriptor.Relays {
		for _, machine := range c.descriptor.Relays[index].ListMachines() {
			machine.Command = []string{executable, "relay", "--dir", string(machine.KeysDirectory)}
		}
	}
	return nil
}

func (c *Cluster) planRelays(snapshot *graph.Snapshot, placement *workload.Placement) ([]relayPlan, error) {
	c.descriptor = &Descriptor{Version: descriptorVersion}
	var plans []relayPlan
	groups := c.options.SelectGroups(placement)
	for index, hosted := range placement.GroupByRelay() {
		if !c.options.Shard.Contains(index) {
			continue
		}
		relay := Relay{Index: index, Machine: c.planMachine(strconv.Itoa(index)), Accounts: make(map[string]string, len(hosted))}
		if groups[index] {
			relay.Machines = c.planGroup(index)
		}
		plan := relayPlan{accounts: make([]accountstore.Record, len(hosted))}
		for offset, account := range hosted {
			handle, token := placement.Handles[account], message.GenerateAccountToken(true)
			relay.Accounts[handle], plan.accounts[offset] = token, planAccount(snapshot, handle, token)
		}
		c.descriptor.Relays, plans = append(c.descriptor.Relays, relay), append(plans, plan)
	}
	if len(plans) == 0 {
		return nil, fmt.Errorf("shard %s has none of the %d relays", &c.options.Shard, placement.RelayCount)
	}
	if err := runParallel(len(plans), func(index int) error { return plans[index].deriveKeys(snapshot) }); err != nil {
		return nil, err
	}
	return plans, c.planSettings(plans, placement)
}

func (c *Cluster) planMachine(directoryName string) Machine {
	return Machine{
		KeysDirectory: config.Directory(c.getPath(keysDirectory, directoryName)), DataDirectory: c.getPath(dataDirectory, directoryName),
		LogFile: c.getPath(logsDirectory, directoryName+".log"),
	}
}

// reportUnlistedAccounts warns of what is either a typing error or an account of a later epoch.
func (c *Cluster) reportUnlistedAccounts(snapshot *graph.Snapshot, placement *workload.Placement) {
	for account, handle := range placement.Handles {
		if _, found := snapshot.FindHandle(handle); !found && placement.Homes[account] != workload.NoRelay {
			c.options.ReportProgress("the placement has accounts that are not in the graph, such as %q", handle)
			return
		}
	}
}

// planAccount also covers an account that first appears in a later epoch.
func planAccount(snapshot *graph.Snapshot, handle, token string) accountstore.Record {
	id := identity.DeriveAccountID(handle)
	if index, found := snapshot.FindHandle(handle); found {
		id = snapshot.ID(index)
	}
	return accountstore.Record{
		ID: id, Handle: handle, Tokens: []message.TokenHash{message.HashToken(token)},
	}
}

// deriveKeys gives each account its test key, which must be the one that snapshot lists.
func (p *relayPlan) deriveKeys(snapshot *graph.Snapshot) error {
	seeds := make([]identity.Seed, len(p.accounts))
	for offset, account := range p.accounts {
		seeds[offset] = identity.DeriveTestSeed(account.ID)
	}
	for offset, key := range identity.NewPrivateKeys(seeds) {
		account := &p.accounts[offset]
		account.Keys = []*identity.PrivateKey{key}
		index, found := snapshot.FindID(account.ID)
		if found && snapshot.PublicKey(index) != key.Public() {
			return fmt.Errorf("account %q has its own public_key, so a test relay lacks its private key; "+
				"clear that field, or leave the account out of the placement", account.Handle)
		}
	}
	return nil
}

func (c *Cluster) planSettings(plans []relayPlan, placement *workload.Placement) error {
	limits, err := c.options.BuildLimits(placement)
	if err != nil {
		return err
	}
	ports, err := c.choosePorts(portsPerRelay*len(plans) + c.descriptor.countGroupPorts())
	if err != nil {
		return err
	}
	host, listenHost := cmp.Or(c.options.Host, loopbackHost), "0.0.0.0"
	if address, err := netip.ParseAddr(host); host == "localhost" || (err == nil && (address.IsLoopback() || address.Is6())) {
		listenHost = host
	}
	bootstrap := c.options.Bootstrap
	for index := 0; len(c.options.Bootstrap) == 0 && index < min(bootstrapCount, len(plans)); index++ {
		bootstrap = append(bootstrap, joinHostPort(host, ports[portsPerRelay*index]))
	}
	groupPorts := ports[portsPerRelay*len(plans):]
	for index := range plans {
		for machineIndex, machine := range c.descriptor.Relays[index].ListMachines() {
			own := ports[portsPerRelay*index:]
			if machineIndex > 0 {
				own, groupPorts = groupPorts, groupPorts[portsPerRelay:]
			}
			if machine.IsInGroup() {
				machine.GroupAddress, groupPorts = joinHostPort(loopbackHost, groupPorts[0]), groupPorts[1:]
			}
			machine.Endpoint, machine.APIURL = joinHostPort(host, own[0]), "http://"+joinHostPort(loopbackHost, own[1])
			settings := config.Settings{
				Listen: joinHostPort(listenHost, own[0]), Advertise: machine.Endpoint, APIListen: joinHostPort(loopbackHost, own[1]),
				Bootstrap: bootstrap, DataDirectory: machine.DataDirectory, CacheDirectory: c.getPath(cacheDirectory), Limits: limits,
			}
			if c.options.PrivateCache && index == len(plans)-1 {
				settings.CacheDirectory = c.getPath(privateCacheDirectory)
			}
			if err := settings.Validate(); err != nil {
				return err
			}
			plans[index].settings = append(plans[index].settings, settings)
		}
	}
	return nil
}

func (c *Cluster) choosePorts(count int) ([]int, error) {
	if c.options.BasePort == 0 {
		return c.ports.Reserve(count)
	}
	ports := make([]int, count)
	for index := range ports {
		ports[index] = c.options.BasePort + index
	}
	return ports, nil
}

func (p *relayPlan) write(written *Relay, network []byte, conditions config.Conditions) (err error) {
	machines := written.ListMachines()
	for index, machine := range machines {
		if err := machine.KeysDirectory.Create(p.settings[index], network); err != nil {
			return err
		}
	}
	if written.Machines == nil {
		err = relay.InitializeAccounts(written.KeysDirectory, p.accounts)
	} else {
		err = initializeGroup(written.Machines, p.accounts)
	}
	for _, machine := range machines {
		var readError error
		machine.AdminToken, readError = machine.KeysDirectory.ReadAdminToken()
		err = errors.Join(err, readError, machine.KeysDirectory.WriteConditions(conditions))
	}
	return err
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}
