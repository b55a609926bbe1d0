package relay

import (
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
)

// listPeerSources returns the source addresses of all shards' peers.
func (r *Relay) listPeerSources() map[netip.Prefix]bool {
	sources := map[netip.Prefix]bool{}
	for _, s := range r.listShards() {
		s.ReadNode(func(n *node.Node) {
			links := n.ExternalLinks()
			for peer := range links.Peers() {
				sources[link.GetSource(links.Info(peer).Endpoint)] = true
			}
		})
	}
	return sources
}
