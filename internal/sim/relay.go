package sim

import (
	"errors"
	"hash/crc32"
	"log/slog"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	sdk "mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// restartDelay is how long a service manager waits before it restarts a relay that exited.
const restartDelay = time.Second

// relay is one machine. Its disks and clients outlive its process, which is a simnet.Process.
type relay struct {
	*simnet.Host
	world    *world
	logger   *slog.Logger
	shards   []*shard // all that it can run
	shardIDs []identity.RelayID
	clients  []*client
	created  []sdk.HostedAccount // by confirmed commands
	machine  *machine            // nil unless the relay is one of a group

	keyFiles  keyFiles
	loader    epochtest.Loader
	files     driverFiles
	backup    backup
	isDamaged bool          // bits were flipped, so the process may exit with store.ErrDamaged
	bootID    uint64        // at the latest start
	bootedAt  time.Duration // offset of the first start after the latest reboot; 0 without one

	// These are nil while the process is down.
	running      []*shard   // a prefix of shards
	node         *node.Node // of the first shard
	links        *channel.Switch
	linkCounters *counter.Set
	coordinator  *accounts.Coordinator
	hosting      *node.HostingIndex
	commands     []*command // that it has not answered

	pastCounts   map[string]uint64 // of earlier processes
	hasInput     bool              // a driver calls Advance after every batch of inputs
	isServing    bool              // the clients have been told to connect
	hasBeenReady bool

	isolatedSince  clock.Instant // 0 unless it is alone on its side of a partition
	pausedAt       clock.Instant // the start of the latest pause
	killedReplicas []*relay
	fingerprint    uint32 // of every datagram received, and its time
}

// keyFiles is what a real driver stores in the keys directory, beside each shard's replication state.
type keyFiles struct {
	accounts   accountStore
	shardCount int // that have a directory
}

func (f keyFiles) cloneFiles() keyFiles { return keyFiles{maps.Clone(f.accounts), f.shardCount} }

// driverFiles is what a real driver stores in the data directory, beside the logs.
type driverFiles struct {
	epochState []byte
	remembered []netip.AddrPort
	peerLists  map[int]overlay.PeerList       // by shard index; replaced and never modified, because backups share it
	routes     map[int]*overlay.RouteSnapshot // likewise
	shardCount int                            // that have a directory
}

func newRelay(w *world) *relay {
	r := &relay{Host: w.network.AddHost(), world: w, keyFiles: keyFiles{accountStore{}, 1}, pastCounts: map[string]uint64{}}
	r.logger = w.newLogger(r.Now).With("relay", r.Index)
	profile := getProfile(w.plan.Relays, r.Index)
	r.ClockSkew, r.Uplink = profile.ClockSkew, profile.Uplink
	r.SetAccess(profile.Access)
	for index := range max(1, profile.ShardCount) {
		added := newShard(r, index)
		r.shards, r.shardIDs = append(r.shards, added), append(r.shardIDs, identity.RelayID(added.key.Public()))
	}
	r.loader = epochtest.Loader{Publisher: w.publisher, Schedule: r.scheduleInput, IsReachable: r.canDownloadFrom, FetchDelay: 500 * time.Millisecond}
	return r
}

// deriveAccounts gives the relay every key that its accounts have in any epoch.
func (r *relay) deriveAccounts(hosted []workload.Account) {
	for _, account := range hosted {
		handle := r.world.plan.Workload.Handles[account]
		var previous identity.PublicKey
		for _, content := range r.world.plan.Epochs {
			if index, found := content.Snapshot.FindHandle(handle); found && content.Snapshot.PublicKey(index) != previous {
				previous = content.Snapshot.PublicKey(index)
				r.keyFiles.accounts.addKey(handle, epochtest.Account(content, index))
			}
		}
	}
}

func (r *relay) canDownloadFrom(source epoch.Source) bool {
	if !source.Endpoint.IsValid() {
		return slices.ContainsFunc(r.running, func(s *shard) bool {
			peer := s.node.Links.FindByTag(source.Relay.Tag())
			return peer != link.NoPeer && !s.node.Links.Info(peer).Silent
		})
	}
	return r.CanDial(source.Endpoint) && r.canExchangeWith(r.world.network.FindHost(source.Endpoint))
}

func (r *relay) canExchangeWith(host *simnet.Host) bool {
	network := r.world.network
	return host != nil && host.WasRunning() && network.IsReachable(r.Host, host) && network.IsReachable(host, r.Host)
}

// scheduleInput runs action inside the current process after delay.
func (r *relay) scheduleInput(delay time.Duration, action func(now clock.Instant)) {
	r.After(delay, func() {
		r.hasInput = true
		for _, s := range r.running {
			s.node.DetectResume(r.Now()) // as package relay does before it serves clients
		}
		for m := range r.machine.listMembers() {
			if m.term.isServing() {
				m.term.node.DetectResume(r.Now())
			}
		}
		action(r.Now())
	})
}

func (r *relay) initializeAndStart() {
	replica.InitializeKeys(r.shards[0].keys, func(_ clock.Instant, err error) {
		if err != nil {
			r.handleExit(err)
			return
		}
		r.startProcess()
	})
}

func (r *relay) startProcess() {
	w := r.world
	if bootID := r.shards[0].data.BootID(); bootID != r.bootID {
		if r.bootID != 0 {
			r.bootedAt = w.getOffset(r.Now())
		}
		r.bootID = bootID
	}
	r.hosting, r.coordinator = new(node.HostingIndex), accounts.New(accounts.Config{
		Network: w.publisher.Network.ID(), RelayIDs: r.shardIDs, Store: r.keyFiles.accounts, Process: r, PoolSecret: r.shardIDs[0][:],
		Limits:  accounts.Limits{AccountsPerShard: 1, MaxShards: len(r.shards), MaxRebalancedAccountBytes: math.MaxInt64, SignUpPool: signUpPoolSize},
		Post:    func(input func()) { r.After(0, func() { r.hasInput = true; input() }) },
		Offload: func(work func(), done func()) { r.Offload(work, func(clock.Instant) { r.hasInput = true; done() }) },
		Random:  r.NewRandom(), Wall: r.Wall, Logger: r.logger,
	})
	r.openLinks()
	hosted, err := r.coordinator.PlaceRecords(r.keyFiles.accounts.listRecords(), max(r.keyFiles.shardCount, r.files.shardCount))
	if err == nil {
		err = r.startShards(hosted)
	}
	if err == nil && r.machine != nil {
		err = r.machine.start()
	}
	if err != nil {
		r.handleExit(err)
		return
	}
	r.node = r.running[0].node
	r.hasInput = true
	r.Start(r)
}

// readCounters returns the sums over the running shards.
func (r *relay) readCounters() map[string]uint64 {
	counts := map[string]uint64{}
	if r.links != nil {
		history.AddCounts(counts, r.linkCounters.Values())
	}
	for _, s := range r.running {
		history.AddCounts(counts, s.counters.Values())
	}
	return counts
}

// stopProcess kills the process, if there is one.
func (r *relay) stopProcess() {
	r.checkReplay()
	r.savePeerLists()
	r.machine.stop()
	if r.coordinator != nil {
		r.coordinator.Close()
	}
	r.Kill()
	history.AddCounts(r.pastCounts, r.readCounters())
	for _, s := range r.shards {
		s.keys.Crash()
		s.data.Crash()
		s.node = nil
	}
	wasRunning := r.node != nil
	r.running, r.node, r.links, r.coordinator, r.hosting, r.isServing, r.hasBeenReady = nil, nil, nil, nil, nil, false, false
	if !wasRunning || r.machine != nil {
		return
	}
	r.repeatCommands()
	r.recordAvailability()
	for _, c := range r.clients {
		c.handleDisconnect()
	}
}

func (r *relay) savePeerLists() {
	lists := map[int]overlay.PeerList{}
	maps.Copy(lists, r.files.peerLists)
	routes := map[int]*overlay.RouteSnapshot{}
	maps.Copy(routes, r.files.routes)
	for _, s := range r.running {
		if list := s.node.Overlay.ListPeers(); len(list) > 0 {
			lists[s.index] = list
		}
		if snapshot, _ := s.node.Overlay.SnapshotChangedRoutes(overlay.RouteRevision{}); snapshot != nil {
			routes[s.index] = snapshot
		}
	}
	r.files.peerLists, r.files.routes = lists, routes
}

// handleExit restarts a process that stopped itself, which only a disk fault justifies.
func (r *relay) handleExit(err error) {
	r.logger.Warn("process exited", "error", err)
	isJustified := errors.Is(err, errInjectedWrite) || r.isDamaged && errors.Is(err, store.ErrDamaged)
	r.stopProcess()
	if !isJustified {
		r.reportViolation("P7: relay %d exited: %v", r.Index, err)
		return
	}
	r.After(restartDelay, r.startProcess)
}

func (r *relay) HandleDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	r.hasInput = true
	r.fingerprint = crc32.Update(r.fingerprint^uint32(now), fingerprintTable, datagram)
	r.links.HandleDatagram(now, from, datagram)
}

func (r *relay) HandleStreamDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	r.hasInput = true
	r.links.UseTransport(func(t *transport.Transport) { t.HandleStreamDatagram(now, from, datagram) })
}

var fingerprintTable = crc32.MakeTable(crc32.Castagnoli)

func (r *relay) Deadline() clock.Instant {
	if r.hasInput {
		return 0
	}
	deadline := min(r.coordinator.Deadline(), r.links.Deadline())
	for m := range r.machine.listMembers() {
		deadline = min(deadline, m.getDeadline())
	}
	for _, s := range r.running {
		if s.node.Links.HasInput() {
			deadline = min(deadline, s.inputAt)
		}
		deadline = min(deadline, s.node.Deadline())
	}
	return deadline
}

func (r *relay) Advance(now clock.Instant) {
	r.coordinator.Advance(now)
	r.hasInput = false
	for _, s := range r.running {
		if s.inputAt <= now {
			s.node.Links.ReadAllInput(now)
		}
		s.node.Advance(now)
		if err := s.node.Err(); err != nil {
			r.handleExit(err)
			return
		}
	}
	for m := range r.machine.listMembers() {
		if err := m.advance(now); err != nil {
			r.handleExit(err)
			return
		}
	}
	r.links.Advance(now)
	if !r.isServing && r.node.IsRecovered() && r.machine == nil {
		r.isServing = true
		for _, c := range r.clients {
			r.scheduleInput(0, c.openSession)
		}
	}
	if !r.hasBeenReady && r.checkReady(now) == nil {
		r.logger.Info("ready")
		r.hasBeenReady = true
		r.recordAvailability()
	}
}

// checkReady is the readiness of package relay.
func (r *relay) checkReady(now clock.Instant) error {
	placement := r.coordinator.GetPlacement()
	for _, s := range r.running {
		if placement.IsSpare(s.index) {
			continue
		}
		if err := s.node.CheckReady(now); err != nil {
			return err
		}
	}
	return placement.CheckServable()
}

func (r *relay) recordAvailability() {
	if r.machine != nil {
		r.machine.recordAvailability()
	} else {
		r.recordState(r.Index, r.hasBeenReady && r.IsRunning())
	}
}

// recordState records the availability of the workload's relay at index.
func (r *relay) recordState(index int, isUp bool) {
	w := r.world
	if w.traceStart == 0 {
		return
	}
	r.recordObservation(func(offset time.Duration) {
		if isUp {
			w.recorder.RecordRelayUp(offset, index)
		} else {
			w.recorder.RecordRelayDown(offset, index)
		}
	})
}

// recordObservation passes the current offset to record, which may use the recorder and checker.
func (r *relay) recordObservation(record func(offset time.Duration)) {
	offset := r.world.getOffset(r.Now())
	r.RunShared(func() { record(offset) })
}

func (r *relay) reportViolation(format string, arguments ...any) {
	r.recordObservation(func(offset time.Duration) {
		r.world.checker.addViolation(format+" (at %v)", append(arguments, offset)...)
	})
}
