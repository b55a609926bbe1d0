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
	links     link.Links
	list      PeerList
	isListed  map[identity.RelayID]bool
	nextIndex int // in list
	advanceAt clock.Instant
}

// NewWarmLinks returns WarmLinks with an empty list.
func NewWarmLinks(links link.Links) *WarmLinks {
	return &WarmLinks{links: links, advanceAt: clock.Never}
}

// SetList replaces the peers. It starts a pass unless one runs.
func (w *WarmLinks) SetList(now clock.Instant, list PeerList) {
	w.list, w.isListed = list, make(map[identity.RelayID]bool, len(list))
	for _, listed := range list {
		w.isListed[listed.relay] = true
	}
	for peer := range w.links.Peers() {
		w.HandlePeerUp(now, peer)
	}
	if w.nextIndex == 0 {
		w.advanceAt = now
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
		w.nextIndex, w.advanceAt = 0, now.Add(warmPassInterval).RoundUp(time.Second)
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
