package relay

import (
	"net/netip"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/udp"
)

// handleDatagrams takes a batch from the socket. A relay with one shard processes it on this
// goroutine. Otherwise each datagram is copied to an inbox, so that no shard delays another.
func (r *Relay) handleDatagrams(batch []udp.Datagram, hasMore bool) {
	batch = slices.DeleteFunc(batch, func(datagram udp.Datagram) bool {
		return r.distribution.HandleDatagram(datagram.Payload) || datagram.Endpoint == link.SiblingEndpoint
	})
	shards := r.listShards()
	for _, datagram := range batch {
		index := transport.SelectInstance(datagram.Payload, r.shardIDs)
		if index >= len(shards) && transport.IsInitiation(datagram.Payload) {
			r.accounts.coordinator.ReportUsedShard(index) // its tag is derived from the relay's key, and secret until it has run
		} else if len(shards) > 1 {
			pushDatagram(shards, index, datagram.Endpoint, datagram.Payload)
		}
	}
	r.hasSocketBacklog.Store(hasMore)
	if len(shards) == 1 {
		r.primary.postCompletion(func(now clock.Instant) {
			for _, datagram := range batch {
				r.primary.handleDatagram(now, datagram.Endpoint, datagram.Payload)
			}
		})
	}
}

// sendToSibling passes a datagram from one shard to another in memory.
func (r *Relay) sendToSibling(payload []byte) {
	pushDatagram(r.listShards(), transport.SelectInstance(payload, r.shardIDs), link.SiblingEndpoint, payload)
}

// pushDatagram takes a result of transport.SelectInstance as index.
func pushDatagram(shards []*shard, index int, source netip.AddrPort, payload []byte) {
	switch {
	case index == transport.AllInstances:
		for _, s := range shards {
			s.inbox.push(source, payload)
		}
	case index < len(shards):
		shards[index].inbox.push(source, payload)
	default:
		shards[0].inbox.push(source, payload) // which tells the peer that the session is unknown
	}
}
