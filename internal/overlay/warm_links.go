package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// A pass over the list dials 640 peers a second, which leaves most of the handshake budget to others.
	warmDialsPerStep = 64
	warmStepInterval = 100 * time.Millisecond
	// warmPassInterval separates two passes, and so the dials of a peer that does not answer.
	warmPassInterval = 30 * time.Second
)

// WarmLinks keeps a process linked to the peers of a shard that another process serves, so that it can take that
// shard over without a handshake. The links have no keepalive: one that the peer has lost costs its handshake then.
// It is the link.Handler of link.ProtocolChannel.
type WarmLinks struct {
	Phase clock.Phase

	links       link.Links
	raiseLimits func(peerCount int)
	list        PeerList
	isListed    map[identity.RelayID]bool
	nextIndex   int // in list
	advanceAt   clock.Instant
}

// NewWarmLinks returns WarmLinks with an empty list. raiseLimits gets the number of peers of each list.
func NewWarmLinks(links link.Links, raiseLimits func(peerCount int)) *WarmLinks {
	return &WarmLinks{links: links, raiseLimits: raiseLimits, advanceAt: clock.Never}
}

// SetList replaces the peers. It starts a pass unless one runs.
func (w *WarmLinks) SetList(now clock.Instant, list PeerList) {
	former, wasListed := w.list, w.isListed
	w.list, w.isListed = list, make(map[identity.RelayID]bool, len(wasListed))
	for _, listed := range list {
		w.isListed[listed.relay] = true
	}
	w.raiseLimits(len(w.isListed))
	w.updateHolds(now, former, w.isListed)
	w.updateHolds(now, list, wasListed)
	if w.nextIndex == 0 {
		w.advanceAt = now
	}
}

// updateHolds handles the peers of list that the other list lacks. With churn a large shard's list changes every few seconds.
func (w *WarmLinks) updateHolds(now clock.Instant, list PeerList, isInOther map[identity.RelayID]bool) {
	for _, listed := range list {
		if isInOther[listed.relay] {
			continue
		}
		if peer := w.links.FindByTag(listed.relay.Tag()); peer != link.NoPeer {
			w.HandlePeerUp(now, peer)
		}
	}
}

// Deadline returns when Advance is next needed.
func (w *WarmLinks) Deadline() clock.Instant { return w.advanceAt }

// Advance dials some of the peers that have no link.
func (w *WarmLinks) Advance(now clock.Instant) {
	for dialCount := 0; w.nextIndex < len(w.list) && dialCount < warmDialsPerStep; w.nextIndex++ {
		if listed := w.list[w.nextIndex]; w.links.FindByTag(listed.relay.Tag()) == link.NoPeer {
			w.links.Connect(now, listed.endpoint, listed.relay)
			dialCount++
		}
	}
	if w.advanceAt = now.Add(warmStepInterval); w.nextIndex >= len(w.list) {
		w.nextIndex, w.advanceAt = 0, w.Phase.RoundUp(now.Add(warmPassInterval), time.Second)
	}
}

// HandlePeerUp implements link.Handler.
func (w *WarmLinks) HandlePeerUp(now clock.Instant, peer link.Peer) {
	if w.isListed[w.links.Info(peer).Relay] {
		w.links.Hold(now, peer, link.ProtocolChannel, 0)
	} else {
		w.links.Release(now, peer, link.ProtocolChannel)
	}
}

// HandlePeerSilent implements link.Handler.
func (*WarmLinks) HandlePeerSilent(clock.Instant, link.Peer, bool) {}

// HandlePeerDown implements link.Handler.
func (*WarmLinks) HandlePeerDown(clock.Instant, link.Peer) {}

// HandleFrame implements link.Handler.
func (*WarmLinks) HandleFrame(clock.Instant, link.Peer, []byte) {}
