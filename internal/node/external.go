package node

import (
	"iter"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// ExternalLinks returns the node's links without those to its siblings. A sibling shares the node's
// disk, clock and connection, so it can neither store its log nor confirm its epochs.
func (n *Node) ExternalLinks() link.Links { return externalLinks{n.Transport} }

type externalLinks struct{ link.Links }

// Peers implements link.Links.
func (l externalLinks) Peers() iter.Seq[link.Peer] {
	return func(yield func(link.Peer) bool) {
		for peer := range l.Links.Peers() {
			if !l.Info(peer).Sibling && !yield(peer) {
				return
			}
		}
	}
}

// externalHandler keeps the events of siblings from a protocol that uses ExternalLinks. Siblings send it no frames.
type externalHandler struct {
	link.Handler
	links link.Links
}

// HandlePeerUp implements link.Handler.
func (h externalHandler) HandlePeerUp(now clock.Instant, peer link.Peer) {
	if !h.links.Info(peer).Sibling {
		h.Handler.HandlePeerUp(now, peer)
	}
}

// HandlePeerSilent implements link.Handler.
func (h externalHandler) HandlePeerSilent(now clock.Instant, peer link.Peer, silent bool) {
	if !h.links.Info(peer).Sibling {
		h.Handler.HandlePeerSilent(now, peer, silent)
	}
}

// HandlePeerDown implements link.Handler.
func (h externalHandler) HandlePeerDown(now clock.Instant, peer link.Peer) {
	if !h.links.Info(peer).Sibling {
		h.Handler.HandlePeerDown(now, peer)
	}
}
