// Package overlay joins the mesh, and maintains a relay's links and its route table in each epoch.
//
// Delivery rests on one invariant: every hosted account has an entry for the nearest live account
// on each side. Far ring entries, follow entries and advertised entries only shorten routes. An entry
// always comes from the relay that hosts the account; what third parties say is a contact, which is
// dialled and asked first. docs/design/overlay.md describes the protocol.
//
// The parts form four layers, and each calls upward only through the functions that it is given:
//
//	Overlay                      passes each input to its part, and divides the work budget
//	viewSet and frame handlers   greeter, greetingQueue, advertiser, linkResponder, claimArbiter
//	view, one for each epoch     joiner, rejoiner, relinker, exchanger, repairer, nearestLinker, farLinker,
//	                             prober and sweeper, on the epochState with its entryTable and memberSet
//	services                     peerSet, hostSet, inheritance, announcer, dialer, discovery, formerPeers,
//	                             failureDetector, linkHolder, taskRunner, claimChecker and signatureWorker
package overlay

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Config holds the inputs and dependencies of an Overlay.
type Config struct {
	Self       identity.RelayID
	Relay      identity.RelayID   // of which Self is a shard; zero for a node alone
	Accounts   []identity.Account // may repeat an ID with another key
	Advertise  netip.AddrPort     // if set, left out of Bootstrap and Remembered
	Bootstrap  []netip.AddrPort   // may include this relay, and may be empty on a bootstrap relay
	Remembered []netip.AddrPort   // an earlier run's ListRememberedEndpoints
	// RememberedIPv6 are other endpoints of the peers in Remembered. They are dialled once those have not answered.
	RememberedIPv6 []netip.AddrPort
	FormerPeers    PeerList // an earlier run's ListPeers
	Links          link.Links
	Sender         forward.Sender
	Limits         Limits // must pass Validate
	Phase          clock.Phase
	Random         *rand.ChaCha8
	Counters       *counter.Set
	Logger         *slog.Logger

	// The remaining fields may be nil.

	// FormerRoutes is an earlier run's SnapshotRoutes.
	FormerRoutes *RouteSnapshot
	// ShardStatement is that of Self, unless that is the relay's own ID.
	ShardStatement *ShardStatement
	// Offload runs work on another thread, and then done as an input. Without it, Advance checks signatures itself.
	Offload func(work func(), done func(now clock.Instant))
	// GetActivationTime returns when a held epoch becomes active. Relinking is spread over the time until then.
	GetActivationTime func(now clock.Instant, held *epoch.Epoch) clock.Instant
	// GetQueueDelay returns the mean queueing delay of all links, which shrinks task windows and extends timeouts.
	GetQueueDelay func(clock.Instant) time.Duration
	// IsConnectAnswered reports whether the relay at an endpoint has answered a handshake that is still running.
	IsConnectAnswered func(netip.AddrPort) bool
	// AllowDormancy keeps a link open through a long silence. It is called for each link with a bulk relay at one end.
	AllowDormancy func(link.Peer)
	// HandleAccountMoved reports that another relay proved, with key, a higher move counter for a hosted
	// account. The Overlay has removed the account.
	HandleAccountMoved func(now clock.Instant, account identity.AccountID, key identity.PublicKey, home identity.RelayID, moveCounter uint32)
	// ReportHosting reports that a hosted account has entered or left the route table of an epoch,
	// other than by the epoch's removal.
	ReportHosting func(held *epoch.Epoch, account graph.Index, isHosted bool)
}

const (
	// After an Advance that used its budget, the overlay leaves the node to messages for urgentPause
	// while a ring is incomplete, and otherwise for backgroundPause.
	urgentPause     = time.Millisecond
	backgroundPause = 4 * time.Millisecond

	// Work on nearest entries gets another workPerAdvance for each accountsPerBudget hosted accounts, up to
	// maxBudgetFactor in all. A busy driver calls Advance late, so urgent work also gets 1/ringLatenessDivisor
	// of that lateness, and the far entries of an exchange 1/backgroundLatenessDivisor.
	accountsPerBudget         = 16384
	maxBudgetFactor           = 8
	ringLatenessDivisor       = 2
	backgroundLatenessDivisor = 8
	maxLateness               = 64 * time.Millisecond
	// maxPublishingTime covers about 100,000 members.
	maxPublishingTime = 250 * time.Millisecond
)

// Overlay is the state machine that maintains links and route tables. It implements link.Handler,
// forward.Handler, forward.Topology and epoch.Observer.
type Overlay struct {
	*services
	views      *viewSet
	greeter    *greeter
	greetings  *greetingQueue
	advertiser *advertiser
	responder  *linkResponder
	arbiter    *claimArbiter

	pausedUntil clock.Instant
	replyBuffer []byte
}

// Deadline returns when Advance is next needed.
func (o *Overlay) Deadline() clock.Instant { return max(o.deadline, o.pausedUntil) }

// computeBudgets returns the work units of an Advance at now. Only work for which messages wait takes a
// share of a busy node's time, without bound until the active ring is built.
func (o *Overlay) computeBudgets(now clock.Instant) (ringBudget, backgroundBudget int) {
	lateness := int(min(now.Sub(min(o.Deadline(), now)), maxLateness) / workUnit)
	ringBudget, backgroundBudget = min(1+o.accounts.countAccounts()/accountsPerBudget, maxBudgetFactor)*workPerAdvance, workPerAdvance
	switch active := o.views.active; {
	case o.views.hasUnloadedInheritance(): // messages wait only for the members to be published, and fail meanwhile
		ringBudget = int(maxPublishingTime / workUnit)
	case active != nil && active.wasBuilt && !active.isBuilt && o.greetings.waiting.Len() == 0: // the inherited entries carry them
		ringBudget = max(workPerAdvance, lateness/backgroundLatenessDivisor)
	case active == nil || !active.isBuilt:
		ringBudget += lateness / ringLatenessDivisor
	case o.views.hasUrgentWork():
		ringBudget = min(ringBudget+lateness/ringLatenessDivisor, maxBudgetFactor*workPerAdvance)
	case active.exchanger.matcher.farLists.Len() > 0: // routes are long until these are entries
		backgroundBudget = max(backgroundBudget, lateness/backgroundLatenessDivisor)
	}
	return ringBudget, backgroundBudget
}

// Advance runs due timers and a bounded amount of queued work, most urgent first.
func (o *Overlay) Advance(now clock.Instant) {
	ringBudget, backgroundBudget := o.computeBudgets(now)
	o.now, o.deadline, o.budget = now, clock.Never, ringBudget
	o.detector.advance()
	o.dialer.advance()
	o.claims.advance()
	o.worker.advance()
	o.discovery.advance()
	o.formerPeers.advance()
	o.announcer.advance()
	o.tasks.advance()
	o.greetings.advance(o.views.pollGreeting)
	o.views.advanceRings()
	isExhausted := !o.hasBudget()

	// Delivery does not depend on the rest, of which a large relay can have a minute's worth.
	o.budget = min(max(o.budget, backgroundBudget/8), backgroundBudget)
	isRebalanced, hasExpired := o.holder.advance(), o.hosts.expireHosts()
	if isRebalanced || hasExpired {
		o.views.scheduleSweeps()
	}
	o.advertiser.advance()
	o.views.advanceBackground()
	if isExhausted || !o.hasBudget() {
		o.deadline, o.pausedUntil = now, now.Add(backgroundPause)
		if o.views.hasUrgentWork() {
			o.pausedUntil = now.Add(urgentPause)
		}
	}
}

// AddAccount starts to host account in every epoch that has its ID with its public key.
// Other keys of the same ID stay, for the epochs that list them.
func (o *Overlay) AddAccount(now clock.Instant, account identity.Account) {
	o.beginInput(now)
	if o.accounts.countAccounts() == 0 {
		o.announcer.updateAllPeers()
	}
	o.accounts.putAccount(account)
	o.announcer.invalidateHello()
	for _, v := range o.views.views {
		v.members.unresolved = append(v.members.unresolved, account.ID)
		v.follows.reviewMember(len(v.members.accounts))
	}
	o.views.follows.endBackOff(2 * followSelectionDelay)
}

// RemoveAccount stops hosting an account under any key, and withdraws it from every peer.
func (o *Overlay) RemoveAccount(now clock.Instant, id identity.AccountID) {
	if !o.accounts.removeAccount(id) {
		return
	}
	o.beginInput(now)
	o.announcer.announceWithdrawal(id)
	o.inheritance.recordWithdrawal(id)
	for _, v := range o.views.views {
		if account, exists := v.epoch.Snapshot.FindID(id); exists {
			v.removeMember(account)
		}
	}
}

// AddEpoch implements epoch.Observer.
func (o *Overlay) AddEpoch(now clock.Instant, added *epoch.Epoch) {
	o.beginInput(now)
	o.views.addView(added)
}

// ActivateEpoch implements epoch.Observer.
func (o *Overlay) ActivateEpoch(now clock.Instant, active *epoch.Epoch) {
	o.beginInput(now)
	o.views.activateView(o.views.findView(active.Tag))
}

// RemoveEpoch implements epoch.Observer.
func (o *Overlay) RemoveEpoch(now clock.Instant, removed *epoch.Epoch) {
	o.beginInput(now)
	o.views.removeView(o.views.findView(removed.Tag))
}

// SetBootstrap replaces Config.Bootstrap, for example after its names were resolved again.
func (o *Overlay) SetBootstrap(now clock.Instant, endpoints []netip.AddrPort) {
	o.beginInput(now)
	o.discovery.setBootstrap(endpoints)
}

// IsBootstrap reports whether endpoint is one of the bootstrap endpoints.
func (o *Overlay) IsBootstrap(endpoint netip.AddrPort) bool {
	return slices.Contains(o.dialer.bootstrap, endpoint)
}

// IsEndpointAllowed reports whether this relay may dial an endpoint that a peer named. It keeps
// peers from directing handshakes into the relay's host or private network.
func (o *Overlay) IsEndpointAllowed(endpoint netip.AddrPort) bool {
	return o.dialer.isAllowed(endpoint)
}

// ListRememberedEndpoints returns a few endpoints for Config.Remembered of the relay's next run.
// The result rarely changes while the links do not.
func (o *Overlay) ListRememberedEndpoints() []netip.AddrPort {
	return o.discovery.listRememberedEndpoints()
}
