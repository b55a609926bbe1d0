package channel

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// This file has the inputs that a router gets from the links.

// HandlePeerUp implements link.Handler.
func (r *router) HandlePeerUp(now clock.Instant, peer link.Peer) {
	l, info := &processLink{peer: peer}, r.transport.Info(peer)
	*dense.Locate(&r.links, peer) = l
	l.publishInfo(info)
	for _, port := range r.ports {
		if port.slot != firstSlot {
			r.transport.QueueFrame(now, peer, transport.FrameControl, nil, port.announcementFrame)
		}
	}
	r.addShard(now, l, announcement{slot: firstSlot, id: info.Process, features: info.Features})
}

// HandlePeerSilent implements link.Handler.
func (r *router) HandlePeerSilent(_ clock.Instant, peer link.Peer, isSilent bool) {
	r.HandleChange(peer)
	kind := recordResponsive
	if isSilent {
		kind = recordSilent
	}
	for _, shard := range r.links[peer].shards {
		for _, c := range shard.channels {
			c.port.pushInput(c, kind, nil)
		}
	}
}

// HandlePeerDown implements link.Handler.
func (r *router) HandlePeerDown(now clock.Instant, peer link.Peer) {
	r.HandleChange(peer)
	l := r.links[peer]
	for l.unannounced = 0; len(l.shards) > 0; {
		r.removeShard(now, l.shards[0])
	}
	r.links[peer], l.peer = nil, link.NoPeer
}

// HandleChange implements transport.Multiplexer.
func (r *router) HandleChange(peer link.Peer) {
	l := r.links[peer]
	l.publishInfo(r.transport.Info(peer))
	for id, backlog := range [streamCount]int{r.transport.Backlog(peer), r.transport.BulkBacklog(peer)} {
		if change := int32(backlog) - l.countedBacklogs[id]; change != 0 {
			l.backlogs[id].Add(change)
			l.countedBacklogs[id] += change
		}
	}
}

// HandleFrame implements link.Handler.
func (r *router) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	l := r.links[peer]
	if link.Protocol(frame[0]) != link.ProtocolChannel {
		r.deliverFrame(l, firstSlot, firstSlot, frame)
		return
	}
	reader := wire.NewReader(frame[1:])
	switch kind, sender := reader.Uint8(), readSlot(&reader); kind {
	case kindData:
		if receiver := readSlot(&reader); reader.Err() == nil {
			r.deliverFrame(l, sender, receiver, reader.Rest())
		}
	case kindAnnouncement:
		r.handleAnnouncement(now, l, sender, &reader)
	case kindWithdrawal:
		if sender != firstSlot {
			r.withdrawShard(now, l, sender)
		}
	default: // a later release may add kinds
		return
	}
	if reader.Err() != nil {
		r.counters.malformed.Increment()
		r.transport.Close(now, peer, 0)
	}
}

// handleAnnouncement fails reader if the announcement is invalid, or exceeds a limit.
func (r *router) handleAnnouncement(now clock.Instant, l *processLink, sender slot, reader *wire.Reader) {
	const announcementsPerSecond = 4 // each costs a signature check
	if l.announcementBudget == nil {
		l.announcementBudget = new(ratelimit.NewBucket(announcementsPerSecond, 2*MaxPortCount))
	}
	isFull := len(l.shards) == MaxPortCount || l.info.Load().Inbound && len(r.shards) >= 2*r.owner.limits.MaxLinks
	if isFull || sender == firstSlot || l.findShard(sender) != nil || !l.announcementBudget.Take(now, 1) {
		reader.Fail()
	} else if announced := readAnnouncement(reader, sender, l.getProcess()); reader.Err() == nil {
		r.addShard(now, l, announced)
	}
}

// deliverFrame drops a frame from a shard that is superseded, or for one that is withdrawn.
func (r *router) deliverFrame(l *processLink, sender, receiver slot, frame []byte) {
	var c *channel
	if shard := l.findShard(sender); shard != nil {
		c = r.findChannel(shard, receiver)
	}
	switch {
	case c == nil:
		r.counters.unknownShard.Increment()
	case len(frame) > 0:
		c.port.pushInput(c, recordFrame, frame)
	}
}
