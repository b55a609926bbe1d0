package node

import (
	"iter"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// ExternalLinks returns the node's links without those to its siblings. A sibling shares the node's
// disk, clock and connection, so it can neither store its log nor confirm its epochs.
func (n *Node) ExternalLinks() link.Links { return externalLinks{n.Links, 0} }

// externalLinks omits the siblings, and the peers that lack any of features.
type externalLinks struct {
	link.Links
	features link.Features
}

func (l externalLinks) includesPeer(peer link.Peer) bool {
	info := l.Info(peer)
	return !info.Sibling && info.Features&l.features == l.features
}

// Peers implements link.Links.
func (l externalLinks) Peers() iter.Seq[link.Peer] {
	return func(yield func(link.Peer) bool) {
		for peer := range l.Links.Peers() {
			if l.includesPeer(peer) && !yield(peer) {
				return
			}
		}
	}
}

// externalHandler keeps the events of the peers that links omits from a protocol. Those peers send it no frames.
type externalHandler struct {
	link.Handler
	links externalLinks
}

// HandlePeerUp implements link.Handler.
func (h externalHandler) HandlePeerUp(now clock.Instant, peer link.Peer) {
	if h.links.includesPeer(peer) {
		h.Handler.HandlePeerUp(now, peer)
	}
}

// HandlePeerSilent implements link.Handler.
func (h externalHandler) HandlePeerSilent(now clock.Instant, peer link.Peer, silent bool) {
	if h.links.includesPeer(peer) {
		h.Handler.HandlePeerSilent(now, peer, silent)
	}
}

// HandlePeerDown implements link.Handler.
func (h externalHandler) HandlePeerDown(now clock.Instant, peer link.Peer) {
	if h.links.includesPeer(peer) {
		h.Handler.HandlePeerDown(now, peer)
	}
}
