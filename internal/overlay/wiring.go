package overlay

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// New returns an Overlay that starts to join at its first Advance.
func New(config Config) *Overlay {
	env := &environment{
		scheduler: scheduler{phase: config.Phase, random: rand.New(config.Random), readQueueDelay: config.GetQueueDelay},
		self:      config.Self, links: config.Links, limits: config.Limits, counters: registerCounters(config.Counters), logger: config.Logger,
	}
	if config.GetQueueDelay == nil {
		env.readQueueDelay = func(clock.Instant) time.Duration { return 0 }
	}
	config.setDefaultCallbacks(env)
	shared := newServices(env, config)
	views := &viewSet{
		services: shared, getActivationTime: config.GetActivationTime,
		audits: auditTimer{environment: env, auditAt: clock.Never}, follows: followFiller{services: shared}, verifier: ringVerifier{services: shared},
	}
	o := &Overlay{
		services: shared, views: views,
		greeter:    &greeter{services: shared, views: views, allowDormancy: config.AllowDormancy},
		greetings:  &greetingQueue{services: shared},
		advertiser: &advertiser{services: shared, views: views},
		responder:  &linkResponder{services: shared, views: views},
		arbiter:    &claimArbiter{services: shared, views: views},
	}
	o.connectCallbacks(config)
	return o
}

func (c *Config) setDefaultCallbacks(env *environment) {
	if c.Offload == nil {
		c.Offload = func(work func(), done func(clock.Instant)) {
			work()
			done(env.now)
		}
	}
	if c.GetActivationTime == nil {
		c.GetActivationTime = func(now clock.Instant, _ *epoch.Epoch) clock.Instant { return now }
	}
	if c.IsConnectAnswered == nil {
		c.IsConnectAnswered = func(netip.AddrPort) bool { return false }
	}
	if c.AllowDormancy == nil {
		c.AllowDormancy = func(link.Peer) {}
	}
	if c.HandleAccountMoved == nil {
		c.HandleAccountMoved = func(clock.Instant, identity.AccountID, identity.PublicKey, identity.RelayID, uint32) {}
	}
	if c.ReportHosting == nil {
		c.ReportHosting = func(*epoch.Epoch, graph.Index, bool) {}
	}
}

func newServices(env *environment, config Config) *services {
	s := &services{environment: env, accounts: newAccountSet(config.Accounts), peers: &peerSet{environment: env}, reportHosting: config.ReportHosting}
	s.hosts = newHostSet(env, s.accounts)
	s.announcer = &announcer{environment: env, peers: s.peers, statement: config.ShardStatement, helloVersion: 1}
	s.dialer = &dialer{environment: env, peers: s.peers}
	s.discovery = &discovery{
		environment: env, peers: s.peers, hosts: s.hosts, announcer: s.announcer, dialer: s.dialer,
		advertise: config.Advertise, fallbacks: config.Remembered, isConnectAnswered: config.IsConnectAnswered,
	}
	s.discovery.remembered = s.discovery.shuffleEndpoints(config.Remembered)
	s.discovery.rememberedIPv6 = s.discovery.shuffleEndpoints(config.RememberedIPv6)
	s.discovery.setBootstrap(config.Bootstrap)
	s.detector = &failureDetector{environment: env, peers: s.peers, accounts: s.accounts, announcer: s.announcer}
	s.holder = &linkHolder{environment: env, peers: s.peers, hosts: s.hosts, accounts: s.accounts, announcer: s.announcer, rebalanceAt: clock.Never}
	s.tasks = &taskRunner{
		environment: env, sender: config.Sender, accounts: s.accounts, peers: s.peers,
		announcer: s.announcer, dialer: s.dialer, discovery: s.discovery, holder: s.holder,
	}
	s.formerPeers = &formerPeers{environment: env, peers: s.peers, tasks: s.tasks}
	firstRevision := 1 + env.random.Uint64N(1<<62)
	s.announcer.revisions, s.inheritance = revisionRange{firstRevision, firstRevision}, &inheritance{environment: env, accounts: s.accounts}
	if config.FormerRoutes != nil {
		if peers := s.adoptSnapshot(config.FormerRoutes); len(config.FormerPeers) == 0 { // the former run had not joined
			config.FormerPeers = peers
		}
	}
	s.formerPeers.setList(config.FormerPeers)
	s.worker = &signatureWorker{environment: env, offload: config.Offload}
	s.claims = &claimChecker{
		environment: env, peers: s.peers, announcer: s.announcer, worker: s.worker,
		firstUseBudget: ratelimit.NewBucket(firstUseChecksPerSecond, firstUseCheckBurst),
		retryBudget:    ratelimit.NewBucket(retryChecksPerSecond, retryCheckBurst),
		checking:       map[claimKey]struct{}{},
	}
	return s
}

// connectCallbacks sets every function by which a part calls a higher layer.
func (o *Overlay) connectCallbacks(config Config) {
	o.announcer.makeHello, o.announcer.prepareGreeting = o.greeter.makeHello, o.greeter.prepareGreeting
	o.discovery.holdsActiveEpoch, o.discovery.probeThrough = o.views.holdsActiveEpoch, o.views.probeThrough
	o.holder.getActiveCounts = o.views.getActiveCounts
	o.views.handleNewMembers = o.advertiser.queueAllPeers
	o.claims.handleValidClaim = o.arbiter.acceptClaim
	o.claims.handleTrustChange = o.views.handleTrustChange
	o.detector.handleSuspicion = func(peer *peerState) {
		o.discovery.removeAnchor(peer)
		o.views.handleLivenessChange(peer)
		o.tasks.resumeTasks(o.links.Info(peer.handle).Relay)
	}
	o.arbiter.surrenderAccount = func(key accountKey, proof homeProof) {
		o.RemoveAccount(o.now, key.id)
		config.HandleAccountMoved(o.now, key.id, key.key, proof.resolveHome(config.Relay), proof.claim.MoveCounter)
	}
}
