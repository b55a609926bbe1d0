package relay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/linkconn"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

// shard is one node of a relay, with its own identity, accounts, log and route tables.
// Shards share the relay's links and epochs.
type shard struct {
	driver
	index       int
	listedIndex int // what the status shows: in a group, index is always 0
	relayID     identity.RelayID
	connections *linkconn.Multiplexer
	counters    counter.Set // guarded by the driver's mutex
	cleanups    []func()    // run in reverse order
}

// knownEndpoints is what a node needs to join the mesh. See node.Config.
type knownEndpoints struct {
	advertised netip.AddrPort
	bootstrap  []netip.AddrPort
	remembered rememberedEndpoints
}

// newShard returns a shard without a node, which drops its inputs until it is started.
func (r *Relay) newShard(index int) *shard {
	s := &shard{index: index, listedIndex: index}
	s.systemClock, s.fail, s.stopped = r.systemClock, r.fail, true
	s.links, s.conditions, s.inputArrived, s.deferredInputDone = r.links, &r.conditions, make(chan struct{}, 1), make(chan struct{}, 1)
	s.workers = parallel.NewSpawner(r.limits.Delivery.AgreementWorkers, r.running.Done())
	s.batcher = batcher{fullInterval: r.limits.Process.BatchInterval.Duration, countExchanges: r.countExchangesPerShard}
	s.processors = &r.processors
	s.stepDurations = s.counters.RegisterHistogram("shard_step_duration")
	return s
}

// openShard builds the node of a shard whose mutex is held.
func (r *Relay) openShard(s *shard, hosted []node.Account, endpoints knownEndpoints) error {
	keys, keysError := s.openDirectory(r.platform.OpenDirectory, getShardPath(string(r.directory), s.index))
	data, dataError := s.openDirectory(r.platform.OpenDirectory, getShardPath(r.getDataDirectory(), s.index))
	if err := errors.Join(keysError, dataError, r.openDriver(s)); err != nil {
		return err
	}
	s.logDirectory, _ = data.(*disk.OS)
	config := r.configureNode(s, hosted, endpoints)
	config.Keys, config.Data, config.Machine, config.MayHaveRunElsewhere = keys, data, r.identifyMachine(data), r.mayHaveRunElsewhere(s.index)
	config.Links, config.FormerPeers = r.attachShard(s, channel.Attachment{}), readPeerList(r.getShardFilePath(s.index, peerListFile))
	config.FormerRoutes = readRouteSnapshot(r.getShardFilePath(s.index, routeSnapshotFile))
	config.Loader, config.EpochState = r.epochs.newLoader(s.postCompletion), r.distribution.State()
	if r.machine != nil {
		config.IsOwnMachine, r.machine.bootID = r.machine.isOwnMachine, data.BootID()
	}
	if s.index == 0 {
		config.SaveEpochState, config.SaveNewKey = r.distribution.SaveState, r.saveNewKey
	} else {
		config.Logger = r.logger.With("shard", s.index)
	}
	opened, err := node.New(s.beginStep(), config)
	if err != nil {
		return err
	}
	opened.SetBoot(r.systemClock.describeBoot(data.BootID()))
	r.connectNode(s, opened)
	return nil
}

// openDriver gives a shard its ID and its timer.
func (r *Relay) openDriver(s *shard) (err error) {
	s.relayID = r.shardIDs[s.index]
	if s.timer, err = r.platform.Clock.NewTimer(s.handleTimer); err == nil {
		s.cleanups = append(s.cleanups, s.timer.Close)
	}
	return err
}

// configureNode returns what a node needs besides its Port, its log and its epochs.
func (r *Relay) configureNode(s *shard, hosted []node.Account, endpoints knownEndpoints) node.Config {
	config := node.Config{
		Key: r.shardKeys[s.index], Network: r.network, Accounts: hosted, Limits: r.limits.Limits,
		Advertise: endpoints.advertised, Bootstrap: endpoints.bootstrap, Remembered: endpoints.remembered.Endpoints, RememberedIPv6: endpoints.remembered.IPv6Endpoints,
		ShardIndex: s.index, ShardIDs: r.shardIDs, Hosting: &r.hosting,
		Offload: s.offload, ListRenamed: r.distribution.NewRenameLister(s.postCompletion),
		WakeDevice: r.pusher.Wake, Wall: s.readWallClock, Random: &s.random, Counters: &s.counters, Logger: r.logger,
	}
	r.accounts.coordinator.ConnectNode(s.index, &config)
	// Each worker that has no processor of its own delays every step of a commit by a time slice.
	config.Limits.Delivery.AgreementWorkers = min(config.Limits.Delivery.AgreementWorkers, runtime.NumCPU())
	return config
}

// connectNode adds the protocols that need the process, and schedules the node's first step.
func (r *Relay) connectNode(s *shard, opened *node.Node) {
	s.node, s.connections = opened, linkconn.New(r.running, opened.Links, s.postCompletion, r.linkListener)
	opened.Links.Register(link.ProtocolConnection, s.connections)
	opened.Links.Register(link.ProtocolImportCancellation, r.destinations.service.NewHandler(s.relayID, opened.ExternalLinks(), opened.Overlay.IsEndpointAllowed))
	s.timer.Reset(0)
}

// dialOverLink uses the first shard that has a link to relay.
func (r *Relay) dialOverLink(relay identity.RelayID) (net.Conn, error) {
	for _, s := range r.listShards() {
		if connection, err := s.connections.Dial(relay); err == nil {
			return connection, nil
		}
	}
	return nil, linkconn.ErrNoLink
}

func (s *shard) openDirectory(open disk.Opener, path string) (disk.Directory, error) {
	directory, release, err := open(path, s.postCompletion)
	if err == nil {
		s.cleanups = append(s.cleanups, release)
	}
	return directory, err
}

// awaitInput makes the shard read its Port whenever that signals input, from now on. The caller holds the mutex.
func (s *shard) awaitInput() {
	if s.hasSiblings {
		return
	}
	s.hasSiblings = true
	ctx, cancel := context.WithCancel(context.Background())
	s.cleanups = append(s.cleanups, cancel)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-s.inputArrived:
				s.postCompletion(func(clock.Instant) {})
			}
		}
	}()
}

// RunStep implements accounts.Shard.
func (s *shard) RunStep(input func(now clock.Instant, n *node.Node)) {
	s.runInput(func(now clock.Instant) { input(now, s.node) })
}

func (s *shard) checkReady() (err error) {
	s.ReadNode(func(n *node.Node) { err = n.CheckReady(s.readClock()) })
	return err
}

// close releases the shard's resources. It accepts a shard that failed to open.
func (s *shard) close() {
	s.mutex.Lock()
	s.stop()
	if s.node != nil {
		s.runDeferredInput(s.beginStep())
		s.node.Replication.Close()
	}
	s.mutex.Unlock()
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
}
