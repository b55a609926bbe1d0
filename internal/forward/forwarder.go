package forward

import (
	"math/rand/v2"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/route"
)

// Topology is what a Forwarder needs from the overlay.
type Topology interface {
	// GetForwardingTable returns the route table of a held epoch, hosted accounts included. It is valid during one call of the Forwarder.
	GetForwardingTable(held *epoch.Epoch) *route.Table
	// IsHosted reports whether that table has account as a hosted one, without a search of it.
	IsHosted(held *epoch.Epoch, account graph.Index) bool
	// VerifyEntry reports the use of an entry whose hosting claim has not been checked. isRetry is
	// true if earlier attempts of the request were lost.
	VerifyEntry(now clock.Instant, held *epoch.Epoch, entry route.Entry, isRetry bool)
	// IsDisputed reports whether a peer has recently failed to prove that it hosts account.
	IsDisputed(account graph.Index) bool
	// IsEmptyPeer reports whether peer has said that it hosts no account.
	IsEmptyPeer(peer link.Peer) bool
	// ReportDeadEnd reports that a delivery to target found no next hop.
	ReportDeadEnd(now clock.Instant, held *epoch.Epoch, target graph.Index)
	// GetRingRevision returns a number that changes whenever a hosted account gets a new neighbour.
	GetRingRevision() uint64
}

// Shards finds an account among the shards of one relay.
type Shards interface {
	// FindSibling returns the link to the other shard that hosts account, or link.NoPeer.
	FindSibling(held *epoch.Epoch, account graph.Index) link.Peer
	// IsHosted reports whether this shard hosts account. If isKnown, that saves the Topology's lookup.
	IsHosted(held *epoch.Epoch, account graph.Index) (isHosted, isKnown bool)
}

// Config holds the dependencies of a Forwarder.
type Config struct {
	Self     identity.RelayID
	Links    link.Links
	Limits   Limits
	Phase    clock.Phase
	Random   *rand.ChaCha8
	Counters *counter.Set
	// GetCongestion, if set, tells whether silence probably means overload, which detours would add to.
	GetCongestion func(clock.Instant) ratelimit.Congestion
	// ParseSender returns the sender of a ServiceDelivery payload. Without it, no target is watched.
	ParseSender func(payload []byte) (graph.Index, error)
	// GetDeferralReply, if set, returns the reply that refuses a ServiceDelivery payload for now, or nil if a user waits for it.
	GetDeferralReply func(payload []byte) []byte
	// HandleRouteChange, if set, receives the untrusted hint that follows FailureTargetAbsent when
	// another attempt may succeed.
	HandleRouteChange func(now clock.Instant, held *epoch.Epoch, target graph.Index)
	// Shards, if set, knows the accounts of every shard of this relay.
	Shards Shards
	// ReportEpochMismatch, if set, is called when peer and this relay hold different epochs.
	ReportEpochMismatch func(now clock.Instant, peer link.Peer)
}

// Forwarder is the state machine that routes requests and responses.
//
// It keeps no record of a packet in flight. The header holds the return path, and the link's
// send buffer holds each request until the next hop acknowledges it.
type Forwarder struct {
	config   Config
	links    link.Links
	selfTag  identity.RelayTag
	topology Topology
	handlers [serviceLimit]Handler
	counters counters

	epochs        []*epoch.Epoch // oldest first
	peers         []peerState    // indexed by link.Peer
	seenAttempts  *attemptSet
	transitBudget ratelimit.Bucket
	watchList     watchList
	hints         hintSender
	loopback      loopbackQueue
	frameBuffer   []byte
	pathBuffer    []byte
}

type peerState struct {
	busyUntil       clock.Instant // the peer is routed around until then
	nextBusyNotice  clock.Instant // when this relay may ask the same of the peer again
	detouredThrough uint64        // position of the last unacknowledged frame already detoured
	isClosing       bool          // during HandlePeerDown, when the route tables may still name the peer
}

// New returns a Forwarder. SetTopology must be called before any other method.
func New(config Config) *Forwarder {
	if config.GetCongestion == nil {
		config.GetCongestion = func(clock.Instant) ratelimit.Congestion { return 0 }
	}
	f := &Forwarder{
		config: config, links: config.Links, selfTag: config.Self.Tag(),
		counters:      registerCounters(config.Counters),
		seenAttempts:  new(attemptSet),
		transitBudget: NewTransitBudget(config.Limits),
		watchList:     watchList{id: config.Random.Uint64() | 1},
	}
	f.hints.forwarder, f.handlers[ServiceHint] = f, &f.hints
	return f
}

// SetTopology completes construction. The overlay cannot be part of Config, because it sends
// its lookups through the Forwarder.
func (f *Forwarder) SetTopology(topology Topology) { f.topology = topology }

// Register sets the Handler of service. Requests for a service without one fail.
func (f *Forwarder) Register(service Service, handler Handler) { f.handlers[service] = handler }

// findHandler returns nil for a service that has no Handler.
func (f *Forwarder) findHandler(service Service) Handler {
	if service >= serviceLimit {
		return nil
	}
	return f.handlers[service]
}

// AddEpoch implements epoch.Observer.
func (f *Forwarder) AddEpoch(_ clock.Instant, added *epoch.Epoch) { f.epochs = append(f.epochs, added) }

// ActivateEpoch implements epoch.Observer. Requests are forwarded in every held epoch.
func (f *Forwarder) ActivateEpoch(clock.Instant, *epoch.Epoch) {}

// RemoveEpoch implements epoch.Observer.
func (f *Forwarder) RemoveEpoch(_ clock.Instant, removed *epoch.Epoch) {
	f.epochs = slices.DeleteFunc(f.epochs, func(held *epoch.Epoch) bool { return held == removed })
}

func (f *Forwarder) findEpoch(tag epoch.Tag) *epoch.Epoch {
	for _, held := range slices.Backward(f.epochs) {
		if held.Tag == tag {
			return held
		}
	}
	return nil
}

func (f *Forwarder) reportEpochMismatch(now clock.Instant, peer link.Peer) {
	if f.config.ReportEpochMismatch != nil && peer != link.NoPeer {
		f.config.ReportEpochMismatch(now, peer)
	}
}

// getPeerState does not wait for HandlePeerUp, which other protocols may receive first.
func (f *Forwarder) getPeerState(peer link.Peer) *peerState { return dense.Locate(&f.peers, peer) }

// HandlePeerUp implements link.Handler.
func (f *Forwarder) HandlePeerUp(clock.Instant, link.Peer) {}

// HandlePeerSilent implements link.Handler.
func (f *Forwarder) HandlePeerSilent(now clock.Instant, peer link.Peer, silent bool) {
	if silent {
		f.detourUnacknowledged(now, peer, false)
	} else {
		f.watchList.isStale = true
		f.markBusy(peer, now.Add(busyPeriodAfterSilence))
	}
}

// HandlePeerDown implements link.Handler.
func (f *Forwarder) HandlePeerDown(now clock.Instant, peer link.Peer) {
	f.getPeerState(peer).isClosing = true
	f.detourUnacknowledged(now, peer, true)
	*f.getPeerState(peer) = peerState{}
}

// HandleFrame implements link.Handler.
func (f *Forwarder) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	switch kind, body := splitFrame(frame); kind {
	case kindRequest:
		f.receiveRequest(now, peer, body)
	case kindResponse:
		f.receiveResponse(now, peer, body)
	case kindWatch, kindRelease:
		f.receiveWatch(now, kind, body)
	case kindBusy:
		f.markBusy(peer, now.Add(busyPeriod))
	case 0:
		f.counters.malformed.Increment()
	default: // a later release may add kinds
		f.counters.skippedFrames.Increment()
	}
}

// splitFrame returns kind 0 for a frame that is too short or belongs to another protocol.
func splitFrame(frame []byte) (frameKind, []byte) {
	if len(frame) < 2 || link.Protocol(frame[0]) != link.ProtocolForward {
		return 0, nil
	}
	return frameKind(frame[1]), frame[2:]
}
