package forward

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	maxWatches       = 1 << 16           // every relay may be waiting for one popular account
	watchLifetime    = 150 * time.Second // above the interval at which an origin probes an absent target
	minWatchInterval = 100 * time.Millisecond
)

// watchList remembers the deliveries that ended here because no linked account is nearer to their
// target. This relay is then the target's ring neighbour, and so the first to learn of its return.
// It tells the origins, which need not poll meanwhile (journal/offline-recipients.md).
type watchList struct {
	keys      []watchKey // in order of insertion
	watches   map[watchKey]watch
	checkedAt clock.Instant
	revision  uint64 // Topology.GetRingRevision at checkedAt
	isStale   bool   // a silent peer has answered since checkedAt
}

type watchKey struct {
	origin   identity.RelayTag
	epochTag epoch.Tag
	target   graph.Index
}

type watch struct {
	path      ReturnPath
	expiresAt clock.Instant
}

// hasRoute reports whether a responsive peer hosts an account nearer in angle to target than any hosted here.
func (f *Forwarder) hasRoute(held *epoch.Epoch, target graph.Index) bool {
	_, _, found := f.topology.Table(held).NextHop(held.Addresses.Address(target), route.Start(route.Recovery), func(peer link.Peer) bool {
		return f.isUsable(peer, &requestPacket{})
	})
	return found
}

// watchTarget registers a delivery that found no next hop. It returns false if only the request's
// own path was in the way, or if the list is full.
func (f *Forwarder) watchTarget(now clock.Instant, held *epoch.Epoch, packet *requestPacket) bool {
	if packet.service != ServiceDelivery || f.hasRoute(held, packet.target) {
		return false
	}
	list, key := &f.watchList, watchKey{f.selfTag, packet.epochTag, packet.target}
	if len(packet.path) > 0 {
		key.origin = packet.path[:tagSize].last()
	}
	if now.Sub(list.checkedAt) > watchLifetime/8 {
		f.checkWatches(now)
	}
	if _, exists := list.watches[key]; !exists {
		if len(list.keys) == maxWatches {
			return false
		}
		list.keys = append(list.keys, key)
	}
	if list.watches == nil {
		list.watches = map[watchKey]watch{}
	}
	list.watches[key] = watch{f.makeReturnPath(packet), now.Add(watchLifetime)}
	return true
}

func (f *Forwarder) getWatchDeadline() clock.Instant {
	if list := &f.watchList; len(list.keys) > 0 && (list.isStale || list.revision != f.topology.GetRingRevision()) {
		return list.checkedAt.Add(minWatchInterval)
	}
	return clock.Never
}

// checkWatches notifies the origins whose target has a route again, and drops expired watches.
func (f *Forwarder) checkWatches(now clock.Instant) {
	list := &f.watchList
	list.checkedAt, list.revision, list.isStale = now, f.topology.GetRingRevision(), false
	var absent watchKey // the last target found to have no route
	list.keys = slices.DeleteFunc(list.keys, func(key watchKey) bool {
		if current, held := list.watches[key], f.findEpoch(key.epochTag); held != nil && now < current.expiresAt {
			if key.epochTag == absent.epochTag && key.target == absent.target || !f.hasRoute(held, key.target) {
				absent = key
				return false
			}
			f.counters.failures[FailureRouteChanged].Increment()
			f.respond(now, current.path, FailureRouteChanged, nil)
		}
		delete(list.watches, key)
		return true
	})
	if len(list.keys) == 0 {
		list.keys, list.watches = nil, nil
	}
}
