// Package overlay joins the mesh, and maintains a relay's links and its route table in each epoch.
//
// Delivery rests on one invariant: every hosted account has an entry for the nearest live account
// on each side (nearest.go). Far ring entries, follow entries and advertised entries only shorten
// routes. An entry always comes from the relay that hosts the account; what third parties say is
// a contact, which is dialled and verified first. docs/overlay.md describes the protocol.
package overlay

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Config holds the inputs and dependencies of an Overlay.
type Config struct {
	Self       identity.RelayID
	Accounts   []identity.Account // may repeat an ID with another key
	Advertise  netip.AddrPort     // at which others should dial this relay; if zero, where its datagrams come from
	Bootstrap  []netip.AddrPort   // may include this relay, and may be empty on a bootstrap relay
	Remembered []netip.AddrPort   // an earlier run's ListRememberedEndpoints
	Links      link.Links
	Sender     forward.Sender
	Limits     Limits // must pass Validate
	Random     *rand.ChaCha8
	Counters   *counter.Set
	Logger     *slog.Logger
	// GetActivationTime, if set, returns when a held epoch becomes active. Relinking is spread over
	// the time until then.
	GetActivationTime func(now clock.Instant, held *epoch.Epoch) clock.Instant
	// GetQueueDelay, if set, returns the mean queueing delay of all links, to which background work yields.
	GetQueueDelay func(clock.Instant) time.Duration
	// HandleAccountMoved, if set, reports that another relay proved a higher move counter for a
	// hosted account. The Overlay has removed the account.
	HandleAccountMoved func(now clock.Instant, account identity.AccountID, moveCounter uint32)
}

// Queued work is metered in units of about 100 ns, so that one Advance takes about 1 ms.
const (
	workPerAdvance = 10_000
	entryCost      = 8
	frameCost      = 200
	signatureCost  = 400 // made here and verified by the peer

	joinPause       = time.Millisecond // after an Advance that used its budget while the active ring is incomplete
	backgroundPause = 4 * time.Millisecond

	// A driver that batches calls Advance late. Work on nearest entries then gets the budget of the
	// calls that it missed.
	latenessPerAdvance = 2 * time.Millisecond
	maxMissedAdvances  = 8
)

// Overlay is the state machine that maintains links and route tables. It implements link.Handler,
// forward.Handler, forward.Topology and epoch.Observer.
type Overlay struct {
	config   Config
	links    link.Links
	limits   Limits
	random   *rand.Rand
	counters counters

	now         clock.Instant // of the current call
	deadline    clock.Instant
	pausedUntil clock.Instant
	budget      int // work units left in this Advance

	accounts accountSet
	views    []*view // in order of priority: active, upcoming, superseded
	active   *view
	isJoined bool

	peers     peerSet
	announcer announcer
	discovery discovery
	detector  failureDetector
	claims    claimState
	follows   followFiller
	prober    prober
	tasks     []*task
	throttle  throttle

	frameBuffer []byte
}

// New returns an Overlay that starts to join at its first Advance.
func New(config Config) *Overlay {
	o := &Overlay{
		config: config, links: config.Links, limits: config.Limits,
		random: rand.New(config.Random), counters: registerCounters(config.Counters),
		accounts: newAccountSet(config.Accounts), detector: newFailureDetector(),
		claims: newClaimState(), prober: newProber(), announcer: announcer{helloVersion: 1, trimAt: clock.Never},
	}
	o.discovery.remembered, o.discovery.ownEndpoint = o.shuffleEndpoints(config.Remembered), normalizeEndpoint(config.Advertise)
	o.discovery.bootstrap = o.shuffleEndpoints(config.Bootstrap)
	return o
}

// Deadline returns when Advance is next needed.
func (o *Overlay) Deadline() clock.Instant { return max(o.deadline, o.pausedUntil) }

// Advance runs due timers and a bounded amount of queued work, most urgent first.
func (o *Overlay) Advance(now clock.Instant) {
	missedCount := int(min(now.Sub(min(o.Deadline(), now))/latenessPerAdvance, maxMissedAdvances))
	o.now, o.deadline, o.budget = now, clock.Never, (1+missedCount)*workPerAdvance*min(1+len(o.accounts.ids)/16384, 4)
	o.advanceFailureDetector()
	o.advanceClaims()
	o.advanceDiscovery()
	o.advanceTasks()
	o.advanceAudit()
	for _, v := range o.views {
		o.advanceView(v)
	}
	// Delivery does not depend on the rest, of which a large relay can have a minute's worth.
	o.budget = min(o.budget, workPerAdvance)
	o.advanceAnnouncer()
	for _, v := range o.views {
		o.advanceFarPass(v)
	}
	o.advanceFollows()
	for _, running := range o.tasks {
		o.wakeAt(running.deadline)
	}
	if o.budget <= 0 {
		o.deadline, o.pausedUntil = now, now.Add(backgroundPause)
		if o.active != nil && !o.active.isSettled() {
			o.pausedUntil = now.Add(joinPause)
		}
	}
}

// beginInput starts a call that can create work for Advance.
func (o *Overlay) beginInput(now clock.Instant) {
	o.now = now
	o.wakeAt(now)
}

func (o *Overlay) wakeAt(deadline clock.Instant) { o.deadline = min(o.deadline, deadline) }

// isDue reports whether deadline has passed, and otherwise requests an Advance for it. Every
// running timer is polled in every Advance, so a cancelled one leaves no wake-up behind.
func (o *Overlay) isDue(deadline clock.Instant) bool {
	if deadline > o.now {
		o.wakeAt(deadline)
	}
	return deadline <= o.now
}

// startTimer requests an Advance after delay and returns its instant. Delays of a second or more
// end on whole seconds, so that slow timers share wake-ups.
func (o *Overlay) startTimer(delay time.Duration) clock.Instant {
	deadline := o.now.Add(delay)
	if delay >= time.Second {
		deadline = deadline.RoundUp(time.Second)
	}
	o.wakeAt(deadline)
	return deadline
}

// addJitter returns a random duration within 25% of delay.
func (o *Overlay) addJitter(delay time.Duration) time.Duration {
	return delay*3/4 + time.Duration(o.random.Int64N(int64(delay/2)+1))
}

// doubleDelay returns the next delay of an exponential back-off.
func doubleDelay(delay, minDelay, maxDelay time.Duration) time.Duration {
	return min(max(2*delay, minDelay), maxDelay)
}
