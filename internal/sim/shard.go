package sim

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// handoffLatency is how long input takes to reach a shard that runs on a thread of its own.
const handoffLatency = 20 * time.Microsecond

// shard is one node that a relay can run, with its parts of the keys and data directories.
type shard struct {
	relay      *relay
	index      int
	key        *identity.PrivateKey
	keys, data *disk.Memory

	node     *node.Node // nil unless the shard runs
	counters *counter.Set
	inputAt  clock.Instant // when it reads what its Port has
}

func newShard(r *relay, index int) *shard {
	random := r.world.network.Random
	s := &shard{relay: r, index: index, key: drawKey(random)}
	for _, directory := range []**disk.Memory{&s.keys, &s.data} {
		*directory = disk.NewMemory(random.Uint64(), r.scheduleInput)
		(*directory).Latency = cmp.Or(getProfile(r.world.plan.Relays, r.Index).DiskLatency, time.Millisecond)
	}
	return s
}

func drawKey(random *rand.Rand) *identity.PrivateKey {
	var seed identity.Seed
	binary.LittleEndian.PutUint64(seed[:], random.Uint64())
	return identity.NewPrivateKey(seed)
}

func (r *relay) listBootstrap() []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(r.world.bootstrap), func(endpoint netip.AddrPort) bool { return r.world.network.FindHost(endpoint) == r.Host })
}

func (s *shard) openNode(hosted []node.Account) (err error) {
	r, w := s.relay, s.relay.world
	s.counters = new(counter.Set)
	config := node.Config{
		Key: s.key, Network: w.publisher.Network, Accounts: hosted, Limits: w.plan.Limits, Remembered: r.files.remembered, FormerPeers: r.files.peerLists[s.index],
		Bootstrap: r.listBootstrap(), FormerRoutes: r.files.routes[s.index],
		Links: r.links.Attach(r.Now(), channel.Attachment{Key: s.key, Counters: s.counters, SignalInput: s.scheduleInput}),
		Keys:  s.keys, Data: s.data, Loader: &r.loader, ListRenamed: r.loader.ListRenamed, Offload: r.Offload,
		EpochState: r.files.epochState,
		Wall:       r.Wall, Random: r.NewRandom(), Counters: s.counters, Logger: r.logger,
	}
	r.coordinator.ConnectNode(s.index, &config)
	if r.machine != nil {
		config.IsOwnMachine = r.machine.group.isOwnMachine
	}
	if len(r.shards) > 1 {
		config.ShardIndex, config.ShardIDs, config.Hosting = s.index, r.shardIDs, r.hosting
	}
	if s.index == 0 {
		config.SaveEpochState = func(state []byte) { r.files.epochState = state }
	} else {
		config.Logger, config.MayHaveRunElsewhere = r.logger.With("shard", s.index), !r.coordinator.GetPlacement().WasAddedEmpty(s.index)
	}
	if s.node, err = node.New(r.Now(), config); err != nil {
		return err
	}
	s.node.SetBoot(clock.Boot{ID: uint32(r.bootID<<16) | uint32(r.Index)})
	return nil
}

func (s *shard) scheduleInput() {
	if s.inputAt = s.relay.Now(); len(s.relay.running) > 1 {
		s.inputAt = s.inputAt.Add(handoffLatency)
	}
}

// RunStep implements accounts.Shard.
func (s *shard) RunStep(input func(now clock.Instant, n *node.Node)) {
	s.relay.hasInput = true
	input(s.relay.Now(), s.node)
}

// ReadNode implements accounts.Shard.
func (s *shard) ReadNode(read func(n *node.Node)) { read(s.node) }

// startShards adds one shard for each list of accounts, and creates its directories.
func (r *relay) startShards(hosted [][]node.Account) error {
	firstIndex := len(r.running)
	var added []accounts.Shard
	for offset, s := range r.shards[firstIndex : firstIndex+len(hosted)] {
		if s.index >= r.keyFiles.shardCount {
			s.keys.Erase() // an interrupted InitializeShard leaves no trace
		}
		if err := s.openNode(hosted[offset]); err != nil {
			return err
		}
		r.running, added = append(r.running, s), append(added, s)
	}
	r.keyFiles.shardCount, r.files.shardCount = max(r.keyFiles.shardCount, len(r.running)), max(r.files.shardCount, len(r.running))
	r.coordinator.AddShards(firstIndex, added...)
	for _, s := range r.running {
		if len(r.running) > 1 {
			s.node.SetShardCount(len(r.running))
		}
	}
	return nil
}

// CountStoredShards implements accounts.Process.
func (r *relay) CountStoredShards() (int, error) { return r.keyFiles.shardCount, nil }

// InitializeShard implements accounts.Process.
func (r *relay) InitializeShard(index int, done func(error)) {
	r.shards[index].keys.Erase()
	replica.InitializeKeys(r.shards[index].keys, func(_ clock.Instant, err error) {
		if err == nil {
			r.keyFiles.shardCount = index + 1
		}
		done(err)
	})
}

// StartShards implements accounts.Process.
func (r *relay) StartShards(shardCount int, done func(error)) {
	r.scheduleInput(0, func(clock.Instant) { done(r.startShards(make([][]node.Account, shardCount-len(r.running)))) })
}

// CompleteRegistry implements accounts.Process. No simulated log is older than the registry.
func (r *relay) CompleteRegistry(done func(error)) { done(nil) }

// MeasureUsage implements accounts.Process. A simulated step takes no time.
func (r *relay) MeasureUsage() accounts.Usage { return accounts.Usage{} }

// Fail implements accounts.Process.
func (r *relay) Fail(cause error) { r.scheduleInput(0, func(clock.Instant) { r.handleExit(cause) }) }

// openLinks builds the Switch of a process that starts.
func (r *relay) openLinks() {
	w := r.world
	r.linkCounters = new(counter.Set)
	config := transport.Config{
		Key: r.shards[0].key, NetworkID: w.publisher.Network.ID(), LocalEndpoints: r.ListLocalEndpoints(), Output: r.Host, Streams: r.Streams(),
		Offload: r.Offload, Random: r.NewRandom(), Counters: r.linkCounters, Logger: r.logger,
	}
	if len(w.relays) >= largeRelayCount {
		config.KeyAgreement = simnet.NewConstantAgreement()
	}
	r.links = node.NewSwitch(w.plan.Limits, channel.Config{Transport: config, HandleUnknownShard: func(tag identity.RelayTag) {
		if index := slices.IndexFunc(r.shardIDs, func(id identity.RelayID) bool { return id.Tag() == tag }); index >= 0 {
			r.coordinator.ReportUsedShard(index)
		}
	}})
}

// findNode returns the shard to which the API gives the requests for the account with handle.
func (r *relay) findNode(handle string) *node.Node {
	var indexes [1]int
	if len(r.running) > 1 {
		r.coordinator.GetPlacement().FindByNames([]string{handle}, indexes[:])
	}
	return r.running[indexes[0]].node
}
