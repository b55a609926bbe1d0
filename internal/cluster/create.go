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

// relayPlan is what the launcher writes to one relay's keys directory.
type relayPlan struct {
	settings config.Settings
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
	network, err := c.createNetwork(ctx, snapshot, plans[0].settings.Bootstrap)
	if err != nil {
		return err
	}
	err = runParallel(len(plans), func(index int) error {
		return plans[index].write(&c.descriptor.Relays[index], network, c.options.Conditions)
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
		relay := &c.descriptor.Relays[index]
		relay.Command = []string{executable, "relay", "--dir", string(relay.KeysDirectory)}
	}
	return nil
}

func (c *Cluster) planRelays(snapshot *graph.Snapshot, placement *workload.Placement) ([]relayPlan, error) {
	c.descriptor = &Descriptor{Version: descriptorVersion}
	var plans []relayPlan
	for index, hosted := range placement.GroupByRelay() {
		if !c.options.Shard.Contains(index) {
			continue
		}
		name := strconv.Itoa(index)
		relay := Relay{
			Index: index, KeysDirectory: config.Directory(c.getPath(keysDirectory, name)), DataDirectory: c.getPath(dataDirectory, name),
			LogFile: c.getPath(logsDirectory, name+".log"), Accounts: make(map[string]string, len(hosted)),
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
	ports, err := c.choosePorts(portsPerRelay * len(plans))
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
	for index := range plans {
		relay, peerPort, apiPort := &c.descriptor.Relays[index], ports[portsPerRelay*index], ports[portsPerRelay*index+1]
		relay.Endpoint, relay.APIURL = joinHostPort(host, peerPort), "http://"+joinHostPort(loopbackHost, apiPort)
		plans[index].settings = config.Settings{
			Listen: joinHostPort(listenHost, peerPort), Advertise: relay.Endpoint, APIListen: joinHostPort(loopbackHost, apiPort),
			Bootstrap: bootstrap, DataDirectory: relay.DataDirectory, CacheDirectory: c.getPath(cacheDirectory), Limits: limits,
		}
		if c.options.PrivateCache && index == len(plans)-1 {
			plans[index].settings.CacheDirectory = c.getPath(privateCacheDirectory)
		}
		if err := plans[index].settings.Validate(); err != nil {
			return err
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
	keys := written.KeysDirectory
	if err := keys.Create(p.settings, network); err != nil {
		return err
	}
	written.AdminToken, err = keys.ReadAdminToken()
	return errors.Join(err, relay.InitializeAccounts(keys, p.accounts), keys.WriteConditions(conditions))
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}
