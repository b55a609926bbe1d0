package shortcut

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// holdState says when a conversation last used a link.
type holdState uint8

const (
	notHeld holdState = iota
	usedInPreviousGeneration
	usedInCurrentGeneration
)

// linkKeeper opens links for conversations within the Limits, and holds those that they use.
// A held link costs memory and no packet.
type linkKeeper struct {
	links     link.Links
	maxPeers  int
	budget    ratelimit.Bucket
	dialled   flatmap.Generations[identity.RelayTag, struct{}] // and not yet linked: an unreachable relay is dialled once a generation
	holds     []holdState                                      // indexed by link.Peer
	heldCount int
	peerCount int

	offers, dials, refusedBudget, refusedEndpoint *counter.Counter
}

func newLinkKeeper(config Config) linkKeeper {
	rate := float64(config.Limits.LinksPerSecond)
	return linkKeeper{
		links: config.Links, maxPeers: config.Limits.MaxPeers, budget: ratelimit.NewBucket(rate, rate),
		offers:          config.Counters.Register("shortcut_links_offered"),
		dials:           config.Counters.Register("shortcut_links_dialled"),
		refusedBudget:   config.Counters.RegisterCause("shortcut_links_refused", "budget"),
		refusedEndpoint: config.Counters.RegisterCause("shortcut_links_refused", "endpoint"),
	}
}

// reserveLink takes one link from the budget. Both ends do, so neither a popular recipient nor a
// busy sender gets more links than it allows.
func (k *linkKeeper) reserveLink(now clock.Instant) bool {
	isReserved := k.peerCount < k.maxPeers && k.budget.Take(now, 1)
	if !isReserved {
		k.refusedBudget.Increment()
	}
	return isReserved
}

func (k *linkKeeper) reserveOffer(now clock.Instant) bool {
	isReserved := k.links.GetOwnEndpoint().IsValid() && k.reserveLink(now)
	if isReserved {
		k.offers.Increment()
	}
	return isReserved
}

// dialRelay accepts an offer, unless its endpoint is more local than this relay's own: a correspondent
// must not direct handshakes into this relay's host or private network.
func (k *linkKeeper) dialRelay(now clock.Instant, offer Home) {
	ownScope := link.GetScope(k.links.GetOwnEndpoint())
	if ownScope == link.ScopeNone || link.GetScope(offer.Endpoint) < ownScope {
		k.refusedEndpoint.Increment()
		return
	}
	if _, isPending := k.dialled.Current.Find(offer.Tag); isPending || !k.reserveLink(now) {
		return
	}
	k.dials.Increment()
	k.dialled.Current.Put(offer.Tag, struct{}{})
	k.links.Connect(now, offer.Endpoint, offer.Relay)
}

func (k *linkKeeper) addLink(now clock.Instant, peer link.Peer) {
	k.peerCount++
	tag := k.links.Info(peer).Relay.Tag()
	if _, wasDialled := k.dialled.Find(tag); wasDialled {
		k.dialled.Current.Delete(tag)
		k.holdLink(now, peer)
	}
}

func (k *linkKeeper) removeLink(peer link.Peer) {
	k.peerCount--
	if int(peer) < len(k.holds) && k.holds[peer] != notHeld {
		k.holds[peer] = notHeld
		k.heldCount--
	}
}

func (k *linkKeeper) holdLink(now clock.Instant, peer link.Peer) {
	state := dense.Locate(&k.holds, peer)
	if *state == notHeld {
		k.links.Hold(now, peer, link.ProtocolShortcut, 0)
		k.heldCount++
	}
	*state = usedInCurrentGeneration
}

// releaseUnusedLinks ends a generation.
func (k *linkKeeper) releaseUnusedLinks(now clock.Instant) {
	k.dialled.Rotate()
	for peer, state := range k.holds {
		switch state {
		case usedInCurrentGeneration:
			k.holds[peer] = usedInPreviousGeneration
		case usedInPreviousGeneration:
			k.holds[peer] = notHeld
			k.heldCount--
			k.links.Release(now, link.Peer(peer), link.ProtocolShortcut)
		}
	}
}
