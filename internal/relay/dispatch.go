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
		return r.distribution.HandleDatagram(datagram.Payload) || datagram.Endpoint == link.SiblingEndpoint || r.machine.takeDatagram(datagram)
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

// groupInstance is the transport.Instance.Index of a group's node. Its host has 0.
const groupInstance = 1

// takeDatagram reports whether datagram is not for the host. m may be nil.
func (m *groupMachine) takeDatagram(datagram udp.Datagram) bool {
	if m == nil {
		return false
	}
	index, leading := transport.SelectInstance(datagram.Payload, m.host.shardIDs), m.leading.Load()
	if leading != nil && index != 0 {
		leading.primary.inbox.push(datagram.Endpoint, datagram.Payload)
	}
	return index == groupInstance && (leading != nil || transport.IsInitiation(datagram.Payload)) // the host reports a session as unknown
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
