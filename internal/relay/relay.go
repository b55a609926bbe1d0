// Package relay runs one or more nodes as a process: it owns the sockets, files, goroutines and clock, and
// is the backend of the HTTP API.
package relay

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/epoch/distribution"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/linkconn"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/webpush"
)

const (
	drainTimeout      = 5 * time.Second
	drainPollInterval = 20 * time.Millisecond
)

// Relay is a running relay: one or more shards behind one socket and one API.
type Relay struct {
	configuration
	platform     Platform
	systemClock  *systemClock
	running      context.Context         // ends when the relay stops
	fail         context.CancelCauseFunc // stops the relay
	logger       *slog.Logger
	names        *nameTable
	socket       Socket
	conditions   atomic.Pointer[conditions]
	accounts     *accountDriver
	destinations *destinations
	distribution *distribution.Service
	epochs       *sharedEpochs
	pusher       *webpush.Pusher
	linkListener *linkconn.Listener
	apiListener  net.Listener
	background   sync.WaitGroup
	cleanups     []func() // run in reverse order

	primary          *shard // the first shard, which has the relay's own key
	shards           atomic.Pointer[[]*shard]
	shardKeys        []*identity.PrivateKey // of api.MaxShards shards, running or not
	saveNewKey       func() error           // nil unless this process has generated the key; see openKey
	shardIDs         []identity.RelayID     // likewise
	placement        *accounts.Placement
	search           *shardSearch
	hosting          node.HostingIndex
	sharedKeys       *sealing.SharedKeys // nil while there is one shard
	maintenance      sync.WaitGroup      // of the goroutines that may start or use shards
	exchangeCount    atomic.Int64        // see api.Config
	hasSocketBacklog atomic.Bool         // see driver

	reachability reachabilityReport // guarded by the mutex of primary
}

// Run runs the relay whose keys are in directory. When ctx ends it drains the relay and returns
// nil. It returns early with an error if the relay cannot continue safely.
func Run(ctx context.Context, platform Platform, directory config.Directory, logger *slog.Logger) error {
	for {
		err := runGeneration(ctx, platform, directory, logger)
		if !errors.Is(err, replica.ErrGenerationTooLow) || ctx.Err() != nil {
			return err
		}
		logger.Warn("relay is restarting", "reason", err)
	}
}

// runGeneration is Run, but also returns if the relay needs a higher generation.
func runGeneration(ctx context.Context, platform Platform, directory config.Directory, logger *slog.Logger) error {
	loaded, err := loadConfiguration(directory)
	if err != nil {
		return err
	}
	running, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	relay := newRelay(running, fail, platform, loaded, logger)
	defer relay.close()
	if err := relay.open(running); err != nil {
		return err
	}
	logger.Info("relay started", "id", relay.key.Public(), "listen", loaded.settings.Listen, "api", loaded.settings.APIListen,
		"shard_count", len(relay.listShards()))
	relay.notifyStarted()
	relay.background.Go(func() { fail(relay.socket.Receive(relay.handleDatagrams)) })
	relay.background.Go(func() { relay.maintainEndpoints(running) })
	relay.maintenance.Go(func() { relay.maintainPeerLists(running) })
	relay.background.Go(func() { relay.followNames(running) })

	serving, stopServing := context.WithCancel(running)
	defer stopServing()
	defer context.AfterFunc(ctx, func() {
		relay.drain(running)
		stopServing()
	})()
	seed, admin := relay.key.Seed(), administration{relay.accounts, relay}
	err = api.Serve(serving, relay.apiListener, api.Config{
		Backend: relay, Administration: admin, PushKey: relay.pusher.PublicKey(),
		ReadClock: func() time.Time {
			return relay.systemClock.readCalendar().Add(relay.conditions.Load().ClockOffset.Duration)
		},
		ExchangeCount: &relay.exchangeCount, CountReservedDescriptors: countReservedDescriptors,
		CheckNotImported: admin.checkNotImported,
		AdminToken:       loaded.adminToken, TicketSecret: seed[:], Logger: logger, Settings: loaded.settings.API.ResolvePaths(directory.Resolve),
	})
	relay.pollUntil(running, func(_ clock.Instant, n *node.Node) bool { return n.Replication.Shutdown() })
	return errors.Join(context.Cause(running), err)
}

func newRelay(running context.Context, fail context.CancelCauseFunc, platform Platform, loaded configuration, logger *slog.Logger) *Relay {
	r := &Relay{
		configuration: loaded, platform: platform, systemClock: newSystemClock(platform.Clock), running: running, fail: fail, logger: logger,
		linkListener: linkconn.NewListener(),
	}
	r.destinations, r.search = newDestinations(r), &shardSearch{relay: r}
	r.conditions.Store(&conditions{})
	r.shards.Store(new([]*shard))
	r.primary = r.newShard(0)
	return r
}

// drain refuses new sends and gives the messages in flight time to finish. Any that remain are
// in the log, and resume on the next start.
func (r *Relay) drain(ctx context.Context) {
	r.logger.Info("relay is draining")
	r.notifyStopping()
	r.pollUntil(ctx, func(_ clock.Instant, n *node.Node) bool {
		n.StartDraining()
		return !n.Delivery.HasMessagesInFlight()
	})
	r.pollUntil(ctx, func(now clock.Instant, n *node.Node) bool { return n.Delivery.UnbindForShutdown(now) })
}

// pollUntil calls isFinished for every shard until it returns true for all, ctx ends or drainTimeout passes.
func (r *Relay) pollUntil(ctx context.Context, isFinished func(clock.Instant, *node.Node) bool) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for {
		hasFinished := true
		r.postToAll(func(now clock.Instant, n *node.Node) { hasFinished = isFinished(now, n) && hasFinished })
		if hasFinished || !clock.Sleep(ctx, drainPollInterval) {
			return
		}
	}
}

// postToAll gives input to one shard after another.
func (r *Relay) postToAll(input func(now clock.Instant, n *node.Node)) {
	for _, s := range r.listShards() {
		s.postCompletion(func(now clock.Instant) { input(now, s.node) })
	}
}

func (r *Relay) close() {
	r.fail(nil)
	r.maintenance.Wait()
	for _, s := range r.listShards() {
		s.close()
	}
	for _, cleanup := range slices.Backward(r.cleanups) {
		cleanup()
	}
	r.background.Wait()
}
