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
	"mosaiccommons.example/hypermesh/internal/dial"
	"mosaiccommons.example/hypermesh/internal/epoch/distribution"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/linkconn"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/tcpcarrier"
	"mosaiccommons.example/hypermesh/internal/webpush"
)

const (
	drainTimeout      = 5 * time.Second
	drainPollInterval = 20 * time.Millisecond
)

// process is what a relay shares with the terms of its group.
type process struct {
	platform     Platform
	systemClock  *systemClock
	logger       *slog.Logger
	names        *nameTable
	socket       Socket
	links        *linkDriver
	streams      *tcpcarrier.Carrier
	conditions   atomic.Pointer[conditions]
	distribution *distribution.Service
	epochs       *sharedEpochs
	linkListener *linkconn.Listener

	processors    processorScaler
	exchangeCount atomic.Int64 // see api.Config
}

func newProcess(platform Platform, logger *slog.Logger) *process {
	p := &process{platform: platform, systemClock: newSystemClock(platform.Clock), logger: logger, linkListener: linkconn.NewListener()}
	p.conditions.Store(&conditions{})
	p.links = &linkDriver{systemClock: p.systemClock}
	return p
}

// Relay is a running relay: one or more shards behind one socket and one API.
type Relay struct {
	configuration
	*process
	running      context.Context         // ends when the relay stops
	fail         context.CancelCauseFunc // stops the relay
	accounts     *accountDriver
	destinations *destinations
	pusher       *webpush.Pusher
	apiListener  net.Listener
	background   sync.WaitGroup
	cleanups     []func() // run in reverse order

	machine        *groupMachine           // nil unless the relay is the host of one
	stopServing    context.CancelCauseFunc // ends the API, and then the relay
	entryMutex     commitMutex             // held while the relay creates or joins a group
	isRestarting   bool                    // it has done so; a write needs both mutexes
	groupFileMutex sync.Mutex              // follows entryMutex, which a join holds while it waits for the group

	primary     *shard // the first shard, which has the relay's own key
	shards      atomic.Pointer[[]*shard]
	shardKeys   []*identity.PrivateKey // of api.MaxShards shards, running or not
	saveNewKey  func() error           // nil unless this process has generated the key; see openKey
	shardIDs    []identity.RelayID     // likewise
	placement   *accounts.Placement
	search      *shardSearch
	hosting     node.HostingIndex
	sharedKeys  *sealing.SharedKeys // nil while there is one shard
	maintenance sync.WaitGroup      // of the goroutines that may start or use shards

	reachability reachabilityReport // guarded by the mutex of primary
}

// Run runs the relay whose keys are in directory. When ctx ends it drains the relay and returns
// nil. It returns early with an error if the relay cannot continue safely.
func Run(ctx context.Context, platform Platform, directory config.Directory, logger *slog.Logger) error {
	for err := error(nil); ; {
		err = runGeneration(ctx, platform, directory, logger, errors.Is(err, errGroupCreated))
		isCause := func(cause error) bool { return errors.Is(err, cause) }
		if !slices.ContainsFunc([]error{replica.ErrGenerationTooLow, errGroupCreated, errGroupJoined, errGroupLeft}, isCause) || ctx.Err() != nil {
			return err
		}
		logger.Warn("relay is restarting", "reason", err)
	}
}

// runGeneration is Run, but also returns if the relay needs a higher generation, or has entered or left a group.
func runGeneration(ctx context.Context, platform Platform, directory config.Directory, logger *slog.Logger, createsGroup bool) error {
	loaded, err := loadConfiguration(directory)
	if err != nil {
		return err
	}
	running, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	relay := newRelay(running, fail, loaded, newProcess(platform, logger))
	defer relay.close()
	if err := relay.open(running); err != nil {
		return err
	}
	handler, err := relay.openAPI(createsGroup)
	if err != nil {
		return err
	}
	logger.Info("relay started", "id", relay.key.Public(), "listen", loaded.settings.Listen, "api", loaded.settings.APIListen,
		"shard_count", len(relay.listShards()))
	relay.notifyStarted()
	relay.maintenance.Go(relay.feedWatchdog)
	relay.background.Go(func() { fail(relay.socket.Receive(relay.handleDatagrams)) })
	relay.background.Go(func() { relay.maintainEndpoints(running) })
	relay.maintenance.Go(func() { relay.maintainPeerLists(running) })
	relay.background.Go(func() { relay.followNames(running) })

	serving, stopServing := context.WithCancelCause(running)
	relay.stopServing = stopServing
	defer stopServing(nil)
	if relay.machine != nil {
		relay.maintenance.Go(relay.machine.eraseSecretsAfterDeparture)
	}
	defer context.AfterFunc(ctx, func() {
		relay.drain(running)
		stopServing(nil)
	})()
	err = handler.Serve(serving, relay.apiListener)
	relay.pollUntil(running, func(_ clock.Instant, n *node.Node) bool { return n.Replication.Shutdown() })
	if cause := context.Cause(serving); !errors.Is(cause, context.Canceled) {
		return errors.Join(cause, err)
	}
	return errors.Join(context.Cause(running), err)
}

// openAPI also starts the relay's part in its group, whose terms share the API's handler.
func (r *Relay) openAPI(createsGroup bool) (*api.Handler, error) {
	m := r.machine
	if m == nil {
		return api.NewHandler(r.configureAPI(r.key))
	}
	configured := r.configureAPI(m.shardKeys[0])
	configured.Group, configured.ShardMap = groupRoutes{m}, shardMap{r.placement, len(m.shards)}
	configured.Backend, configured.Administration = machineBackend{r, m}, machineAdministration{administration{r.accounts, r}, m}
	configured.CountReservedDescriptors = m.countReservedDescriptors
	handler, err := api.NewHandler(configured)
	if err == nil {
		err = m.open(handler, createsGroup)
	}
	return handler, err
}

// configureAPI takes the key from which tickets are derived.
func (r *Relay) configureAPI(key *identity.PrivateKey) api.Config {
	seed, admin := key.Seed(), administration{r.accounts, r}
	return api.Config{
		Backend: r, Administration: admin, Pool: signUpPool{r.accounts}, GroupAdministration: groupAdministration{r}, GetHome: r.getHome, ListMachineURLs: r.listMachineURLs, PushKey: r.pusher.PublicKey(),
		ReadClock: func() time.Time {
			return r.systemClock.readCalendar().Add(r.conditions.Load().ClockOffset.Duration)
		},
		ExchangeCount: &r.exchangeCount, CountReservedDescriptors: countReservedDescriptors,
		CheckNotImported: admin.checkNotImported, FindAdopter: admin.findAdopter, PushSigner: webpush.DeriveSigner(seed[:]), Dial: dial.Select(r.running, &net.Dialer{Timeout: adopterDialTimeout}),
		AdminToken: r.adminToken, TicketSecret: seed[:], Logger: r.logger, Settings: r.settings.API.ResolvePaths(r.directory.Resolve),
	}
}

func newRelay(running context.Context, fail context.CancelCauseFunc, loaded configuration, shared *process) *Relay {
	r := &Relay{configuration: loaded, process: shared, running: running, fail: fail}
	r.destinations, r.search = newDestinations(r), &shardSearch{relay: r}
	r.shards.Store(new([]*shard))
	r.primary = r.newShard(0)
	return r
}

// drain refuses new sends and gives the messages in flight time to finish. Any that remain are
// in the log, and resume on the next start.
func (r *Relay) drain(ctx context.Context) {
	r.logger.Info("relay is draining")
	if r.notifyStopping(); r.machine != nil {
		r.machine.drain(ctx)
	}
	r.drainShards(ctx)
}

func (r *Relay) drainShards(ctx context.Context) {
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
	r.pollEvery(ctx, drainPollInterval, isFinished)
}

func (r *Relay) pollEvery(ctx context.Context, interval time.Duration, isFinished func(clock.Instant, *node.Node) bool) {
	for {
		hasFinished := true
		r.postToAll(func(now clock.Instant, n *node.Node) { hasFinished = isFinished(now, n) && hasFinished })
		if hasFinished || !clock.Sleep(ctx, interval) {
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
	if r.ownsLinks() {
		r.links.close()
	}
	for _, s := range r.listShards() {
		s.close()
	}
	for _, cleanup := range slices.Backward(r.cleanups) {
		cleanup()
	}
	r.background.Wait()
}
