package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/store"
)

// restartDelay is how long a service manager waits before it restarts a relay that exited.
const restartDelay = time.Second

// relay is one machine. Its disks and clients outlive its process, which is a simnet.Process.
type relay struct {
	*simnet.Host
	world    *world
	logger   *slog.Logger
	key      *identity.PrivateKey
	accounts []node.Account
	clients  []*client

	keys, data *disk.Memory
	loader     epochtest.Loader
	files      driverFiles
	backup     backup
	isDamaged  bool          // bits were flipped, so the process may exit with store.ErrDamaged
	bootID     uint64        // at the latest start
	bootedAt   time.Duration // offset of the first start after the latest reboot; 0 without one

	node         *node.Node // nil while the process is down
	counters     *counter.Set
	pastCounts   map[string]uint64 // of earlier processes
	hasInput     bool              // a driver calls Advance after every batch of inputs
	isServing    bool              // the clients have been told to connect
	hasBeenReady bool

	isolatedSince  clock.Instant // 0 unless it is alone on its side of a partition
	pausedAt       clock.Instant // the start of the latest pause
	killedReplicas []*relay
	fingerprint    uint32 // of every datagram received, and its time
}

// driverFiles is what a real driver stores in the data directory, beside the log.
type driverFiles struct {
	epochState []byte
	remembered []netip.AddrPort
}

func newRelay(w *world) *relay {
	r := &relay{Host: w.network.AddHost(), world: w, counters: new(counter.Set), pastCounts: map[string]uint64{}}
	r.logger = w.newLogger(r.Now).With("relay", r.Index)
	var seed identity.Seed
	binary.LittleEndian.PutUint64(seed[:], w.network.Random.Uint64())
	profile := getProfile(w.plan.Relays, r.Index)
	r.key, r.ClockSkew = identity.NewPrivateKey(seed), profile.ClockSkew
	r.Uplink = profile.Uplink
	r.SetAccess(profile.Access)
	for _, directory := range []**disk.Memory{&r.keys, &r.data} {
		*directory = disk.NewMemory(w.network.Random.Uint64(), r.scheduleInput)
		(*directory).Latency = cmp.Or(profile.DiskLatency, time.Millisecond)
	}
	r.loader = epochtest.Loader{Publisher: w.publisher, Schedule: r.scheduleInput, IsReachable: r.canDownloadFrom, FetchDelay: 500 * time.Millisecond}
	return r
}

// deriveAccounts gives the relay every key that its accounts have in any epoch. An account's
// token is its handle.
func (r *relay) deriveAccounts(hosted []workload.Account) {
	for _, account := range hosted {
		handle := r.world.plan.Workload.Handles[account]
		var previous identity.PublicKey
		for _, content := range r.world.plan.Epochs {
			if index, found := content.Snapshot.FindHandle(handle); found && content.Snapshot.PublicKey(index) != previous {
				previous = content.Snapshot.PublicKey(index)
				r.accounts = append(r.accounts, node.Account{Account: epochtest.Account(content, index), Tokens: []message.TokenHash{message.HashToken(handle)}})
			}
		}
	}
}

func (r *relay) canDownloadFrom(source epoch.Source) bool {
	if !source.Endpoint.IsValid() {
		peer := r.node.Transport.FindByTag(source.Relay.Tag())
		return peer != link.NoPeer && !r.node.Transport.Info(peer).Silent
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
		if r.node != nil {
			r.node.DetectResume(r.Now()) // as package relay does before it serves clients
		}
		action(r.Now())
	})
}

func (r *relay) initializeAndStart() {
	replica.InitializeKeys(r.keys, func(_ clock.Instant, err error) {
		if err != nil {
			r.handleExit(err)
			return
		}
		r.startProcess()
	})
}

func (r *relay) startProcess() {
	w := r.world
	r.counters = new(counter.Set)
	config := node.Config{
		Key: r.key, Network: w.publisher.Network, Accounts: r.accounts, Limits: w.plan.Limits, Remembered: r.files.remembered,
		Bootstrap: slices.DeleteFunc(slices.Clone(w.bootstrap), func(endpoint netip.AddrPort) bool { return w.network.FindHost(endpoint) == r.Host }),
		Output:    r.Host, Keys: r.keys, Data: r.data, Loader: &r.loader, ListRenamed: r.loader.ListRenamed, Offload: r.Offload,
		LocalEndpoints: r.ListLocalEndpoints(), Streams: r.Streams(),
		EpochState: r.files.epochState, SaveEpochState: func(state []byte) { r.files.epochState = state },
		Wall: r.Wall, Random: r.NewRandom(), Counters: r.counters, Logger: r.logger,
	}
	if len(w.relays) >= largeRelayCount {
		config.KeyAgreement = simnet.NewConstantAgreement()
	}
	var err error
	if r.node, err = node.New(r.Now(), config); err != nil {
		r.handleExit(err)
		return
	}
	if bootID := r.data.BootID(); bootID != r.bootID {
		if r.bootID != 0 {
			r.bootedAt = w.getOffset(r.Now())
		}
		r.bootID = bootID
	}
	r.node.SetBoot(clock.Boot{ID: uint32(r.data.BootID()<<16) | uint32(r.Index)})
	r.hasInput = true
	r.Start(r)
}

// stopProcess kills the process, if there is one.
func (r *relay) stopProcess() {
	r.checkReplay()
	r.Kill()
	r.keys.Crash()
	r.data.Crash()
	if r.node == nil {
		return
	}
	history.AddCounts(r.pastCounts, r.counters.Values())
	r.node, r.counters, r.isServing, r.hasBeenReady = nil, new(counter.Set), false, false
	r.recordAvailability()
	for _, c := range r.clients {
		c.handleDisconnect()
	}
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
	r.node.HandleDatagram(now, from, datagram)
}

func (r *relay) HandleStreamDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	r.hasInput = true
	r.node.Transport.HandleStreamDatagram(now, from, datagram)
}

var fingerprintTable = crc32.MakeTable(crc32.Castagnoli)

func (r *relay) Deadline() clock.Instant {
	if r.hasInput {
		return 0
	}
	return r.node.Deadline()
}

func (r *relay) Advance(now clock.Instant) {
	r.hasInput = false
	r.node.Advance(now)
	if err := r.node.Err(); err != nil {
		r.handleExit(err)
		return
	}
	if !r.isServing && r.node.IsRecovered() {
		r.isServing = true
		for _, c := range r.clients {
			r.scheduleInput(0, c.openSession)
		}
	}
	if !r.hasBeenReady && r.node.CheckReady(now) == nil {
		r.logger.Info("ready")
		r.hasBeenReady = true
		r.recordAvailability()
	}
}

func (r *relay) recordAvailability() {
	w, isUp := r.world, r.hasBeenReady && r.IsRunning()
	if w.traceStart == 0 {
		return
	}
	r.recordObservation(func(offset time.Duration) {
		if isUp {
			w.recorder.RecordRelayUp(offset, r.Index)
		} else {
			w.recorder.RecordRelayDown(offset, r.Index)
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
