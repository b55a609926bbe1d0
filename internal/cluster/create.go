package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/bearer"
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
	group    *relay.TestGroup // nil for a single relay
}

// create replaces any earlier cluster in the directory. It removes nothing until the plan is valid.
func (c *Cluster) create(ctx context.Context, snapshot *graph.Snapshot, placement *workload.Placement) error {
	if placement.RelayCount < minRelayCount {
		c.options.ReportProgress("using %d relays instead of %d, because a relay needs a peer for its replica", minRelayCount, placement.RelayCount)
		placement.RelayCount = minRelayCount
	}
	c.seed = c.chooseSeed(snapshot)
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
		return plans[index].write(&c.descriptor.Relays[index], network, c.options.GetConditions())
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
	shard, groups := c.options.GetShard(), c.options.SelectGroups(placement)
	ports, err := c.planPorts(placement.RelayCount, groups)
	if err != nil {
		return nil, err
	}
	for index, hosted := range placement.GroupByRelay() {
		if !shard.Contains(index) {
			continue
		}
		host, own := c.options.getHost(shard.Index), ports.getRelayPorts(index)
		relay := Relay{Index: index, Accounts: make(map[string]string, len(hosted))}
		plan := relayPlan{accounts: make([]accountstore.Record, len(hosted))}
		for offset, account := range hosted {
			handle, token := placement.Handles[account], message.GenerateAccountToken(true)
			if groups[index] {
				token = c.deriveToken(bearer.UnrestrictedPrefix, "account token", handle)
			}
			relay.Accounts[handle], plan.accounts[offset] = token, planAccount(snapshot, handle, token)
		}
		if groups[index] {
			c.planGroup(&relay, &plan, ports)
		} else {
			relay.Machine = c.planMachine(strconv.Itoa(index), joinHostPort(host, own[0]), joinHostPort(loopbackHost, own[1]))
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

func (c *Cluster) planMachine(directoryName, endpoint, apiAddress string) Machine {
	return Machine{
		KeysDirectory: config.Directory(c.getPath(keysDirectory, directoryName)), DataDirectory: c.getPath(dataDirectory, directoryName),
		LogFile: c.getPath(logsDirectory, directoryName+".log"), Endpoint: endpoint, APIURL: "http://" + apiAddress,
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
	bootstrap := c.options.Bootstrap
	for index := 0; len(c.options.Bootstrap) == 0 && index < min(bootstrapCount, len(plans)); index++ {
		bootstrap = append(bootstrap, c.descriptor.Relays[index].ListMachines()[0].Endpoint)
	}
	for index := range plans {
		for _, machine := range c.descriptor.Relays[index].ListMachines() {
			settings := config.Settings{
				Listen: getListenAddress(machine.Endpoint), Advertise: machine.Endpoint, APIListen: getListenAddress(strings.TrimPrefix(machine.APIURL, "http://")),
				Bootstrap: bootstrap, DataDirectory: machine.DataDirectory, CacheDirectory: c.getPath(cacheDirectory), Limits: limits,
			}
			settings.API.AllowedHosts = c.options.Hosts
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

func (p *relayPlan) write(written *Relay, network []byte, conditions config.Conditions) error {
	for index, machine := range written.ListMachines() {
		err := machine.KeysDirectory.Create(p.settings[index], network)
		if err == nil && p.group == nil {
			err = relay.InitializeAccounts(machine.KeysDirectory, p.accounts)
		} else if err == nil {
			groupIndex := slices.IndexFunc(p.group.Machines, func(other client.GroupMachineSettings) bool { return other.Name == machine.Name })
			err = p.group.InitializeMachine(machine.KeysDirectory, groupIndex)
		}
		if err == nil {
			machine.AdminToken, err = machine.KeysDirectory.ReadAdminToken()
		}
		if err = errors.Join(err, machine.KeysDirectory.WriteConditions(conditions)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}
