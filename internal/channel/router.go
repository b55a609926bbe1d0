package channel

import (
	"iter"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// portSet has one bit for each Port.index. A later Port may inherit one, which opens a needless channel.
type portSet uint32

// router is the part of a Switch that opens and ends channels. It is the transport.Multiplexer.
type router struct {
	owner              *Switch
	transport          *transport.Transport
	handleUnknownShard func(identity.RelayTag)
	counters           counters
	header             []byte

	ports  []*Port
	links  []*processLink                     // by the Transport's link.Peer
	shards map[identity.RelayTag]*remoteShard // those of all links
	// awaitedShards has the Ports that have dialled a shard, or have lost a channel to it. They get one when it is announced.
	awaitedShards    flatmap.Generations[identity.RelayTag, portSet]
	awaitedEndpoints map[netip.AddrPort]portSet // likewise, for any relay there
}

func (r *router) addPort(now clock.Instant, port *Port, peers []identity.RelayID) {
	var used portSet
	for _, other := range r.ports {
		used |= 1 << other.index
	}
	port.index = bits.TrailingZeros32(uint32(^used))
	r.ports = append(r.ports, port)
	if shard := r.shards[port.id.Tag()]; shard != nil {
		r.removeShard(now, shard)
		r.postponeShard(port, shard.link, shard.announcement)
	}
	for _, id := range peers {
		if shard := r.shards[id.Tag()]; shard != nil && shard.id == id && shard.findChannel(port) == nil {
			shard.link.unannounced |= 1 << port.index
			r.addChannel(port, shard)
		}
	}
	r.transport.MulticastFrame(now, r.listAnnouncedLinks(port), port.announcementFrame) // there is no link yet if it has the first slot
}

// listAnnouncedLinks yields the links on which the announcement of port does not wait for a frame.
func (r *router) listAnnouncedLinks(port *Port) iter.Seq[link.Peer] {
	return func(yield func(link.Peer) bool) {
		for peer := range r.transport.Peers() {
			if r.links[peer].unannounced&(1<<port.index) == 0 && !yield(peer) {
				return
			}
		}
	}
}

// queueFrame sends frame on c, after the announcement of its Port if that has waited. An empty frame opens the channel.
func (r *router) queueFrame(now clock.Instant, c *channel, class transport.FrameClass, frame []byte) {
	r.flushAnnouncement(now, c)
	r.header = c.appendHeader(r.header[:0])
	r.transport.QueueFrame(now, c.shard.link.peer, class, r.header, frame)
}

func (r *router) flushAnnouncement(now clock.Instant, c *channel) {
	if l := c.shard.link; l.unannounced&(1<<c.port.index) != 0 {
		l.unannounced &^= 1 << c.port.index
		r.transport.QueueFrame(now, l.peer, transport.FrameControl, nil, c.port.announcementFrame)
	}
}

func (r *router) removePort(now clock.Instant, port *Port) {
	r.ports = slices.DeleteFunc(r.ports, func(other *Port) bool { return other == port })
	r.transport.MulticastFrame(now, r.listAnnouncedLinks(port), beginFrame(nil, kindWithdrawal, port.slot))
	for peer := range r.transport.Peers() {
		r.links[peer].unannounced &^= 1 << port.index
		for _, shard := range r.links[peer].shards {
			if c := shard.findChannel(port); c != nil {
				shard.channels = slices.DeleteFunc(shard.channels, func(other *channel) bool { return other == c })
				r.endChannel(now, c)
			}
		}
	}
	for _, sibling := range r.ports {
		if sibling.slot != firstSlot {
			r.awaitShard(port.id.Tag(), 1<<sibling.index)
		}
	}
	if successor := port.successor; successor != nil && successor.link.peer != link.NoPeer {
		r.addShard(now, successor.link, successor.announcement)
	}
}

// postponeShard keeps the announcement of a process that has taken over from port, until port is detached.
// No process repeats one on a link, and the other Ports would never reach that shard. As in addShard, the later of two equal terms wins.
func (r *router) postponeShard(port *Port, l *processLink, announced announcement) {
	if announced.id == port.id && announced.term > port.term && (port.successor == nil || announced.term >= port.successor.term) {
		port.successor = &remoteShard{announcement: announced, link: l}
	}
}

// withdrawShard applies the withdrawal of the shard at a slot of l.
func (r *router) withdrawShard(now clock.Instant, l *processLink, withdrawn slot) {
	if shard := l.findShard(withdrawn); shard != nil {
		for _, c := range shard.channels {
			c.isWithdrawn = true
		}
		r.removeShard(now, shard)
	}
	for _, port := range r.ports {
		if successor := port.successor; successor != nil && successor.link == l && successor.slot == withdrawn {
			port.successor = nil
		}
	}
}

func (r *router) findPort(tag identity.RelayTag) *Port {
	for _, port := range r.ports {
		if port.id.Tag() == tag {
			return port
		}
	}
	return nil
}

// connectPort implements link.Links.Connect. The Transport decides whether a link that exists needs a handshake.
func (r *router) connectPort(now clock.Instant, port *Port, endpoint netip.AddrPort, expected identity.RelayID) {
	switch shard := r.shards[expected.Tag()]; {
	case expected == identity.RelayID{}:
		r.awaitEndpoint(now, port, endpoint)
	case r.findPort(expected.Tag()) != nil:
		return
	case shard == nil || shard.id != expected:
		r.awaitShard(expected.Tag(), 1<<port.index)
	default:
		r.openChannels(now, shard, 1<<port.index)
		if !r.transport.Info(shard.link.peer).Silent { // or the shard may have moved to another process
			return
		}
	}
	r.transport.Connect(now, endpoint, expected)
}

func (r *router) awaitShard(tag identity.RelayTag, ports portSet) {
	earlier, _ := r.awaitedShards.Find(tag)
	r.awaitedShards.Put(tag, earlier|ports, r.owner.limits.MaxLinks)
}

func (r *router) awaitEndpoint(now clock.Instant, port *Port, endpoint netip.AddrPort) {
	if peer := r.transport.FindByEndpoint(endpoint); peer != link.NoPeer {
		r.openOrAwait(now, r.transport.Info(peer).Relay, 1<<port.index)
		return
	}
	if len(r.awaitedEndpoints) >= r.owner.limits.MaxQueuedConnects {
		clear(r.awaitedEndpoints)
	}
	r.awaitedEndpoints[endpoint] |= 1 << port.index
}

func (r *router) openOrAwait(now clock.Instant, process identity.RelayID, ports portSet) {
	if shard := r.shards[process.Tag()]; shard != nil {
		r.openChannels(now, shard, ports)
	} else {
		r.awaitShard(process.Tag(), ports)
	}
}

// HandleHelloAnswer implements transport.Multiplexer.
func (r *router) HandleHelloAnswer(now clock.Instant, endpoint netip.AddrPort, process identity.RelayID) {
	r.openOrAwait(now, process, r.awaitedEndpoints[endpoint])
	delete(r.awaitedEndpoints, endpoint)
}

// FindProcess implements transport.Multiplexer.
func (r *router) FindProcess(tag identity.RelayTag) identity.RelayTag {
	switch shard := r.shards[tag]; {
	case r.findPort(tag) != nil:
		return r.owner.self.Tag()
	case shard != nil:
		return shard.link.getProcess().Tag()
	case r.handleUnknownShard != nil:
		r.handleUnknownShard(tag)
	}
	return tag
}

// addShard makes l the link to a shard, unless another process serves it with a higher term.
func (r *router) addShard(now clock.Instant, l *processLink, announced announcement) {
	tag := announced.id.Tag()
	rival := r.shards[tag]
	if port := r.findPort(tag); port != nil {
		r.counters.superseded.Increment()
		r.postponeShard(port, l, announced)
		return
	} else if rival != nil && (rival.id != announced.id || rival.term > announced.term) {
		r.counters.superseded.Increment()
		return
	}
	if rival != nil {
		r.counters.superseded.Increment()
		r.removeShard(now, rival)
		if rival.term == announced.term && rival.link != l { // nothing else would tell that process, which may outlast this one
			r.transport.Close(now, rival.link.peer, 0)
		}
	}
	shard := &remoteShard{announcement: announced, link: l}
	l.shards, r.shards[tag] = append(l.shards, shard), shard
	ports, _ := r.awaitedShards.Find(tag)
	r.awaitedShards.Delete(tag)
	if announced.slot == firstSlot {
		r.findChannel(shard, firstSlot)
	}
	r.openChannels(now, shard, ports)
}

// removeShard ends the channels to a shard. They reopen when it is announced again, on any link.
func (r *router) removeShard(now clock.Instant, shard *remoteShard) {
	delete(r.shards, shard.getTag())
	shard.link.shards = slices.DeleteFunc(shard.link.shards, func(other *remoteShard) bool { return other == shard })
	for _, c := range shard.channels {
		if c.port.slot != firstSlot || shard.slot != firstSlot {
			r.awaitShard(shard.getTag(), 1<<c.port.index)
		}
		for position, frame := range r.listUnacknowledged(c) {
			c.unacknowledged = append(c.unacknowledged, positionedFrame{position, slices.Clone(frame)})
		}
		r.flushAnnouncement(now, c) // no frame may follow
		r.endChannel(now, c)
		c.port.pushInput(c, recordDown, nil)
	}
	shard.channels = nil
}

// openChannels opens the missing channels from ports to shard, at both ends.
func (r *router) openChannels(now clock.Instant, shard *remoteShard, ports portSet) {
	for _, port := range r.ports {
		if ports&(1<<port.index) != 0 && shard.findChannel(port) == nil {
			r.queueFrame(now, r.addChannel(port, shard), transport.FrameControl, nil)
		}
	}
}

// findChannel returns the channel between shard and the Port at local, and opens it at this end if necessary. It returns nil if there is no such Port.
func (r *router) findChannel(shard *remoteShard, local slot) *channel {
	for _, c := range shard.channels {
		if c.port.slot == local {
			return c
		}
	}
	for _, port := range r.ports {
		if port.slot == local {
			return r.addChannel(port, shard)
		}
	}
	return nil
}

func (r *router) addChannel(port *Port, shard *remoteShard) *channel {
	r.counters.opened.Increment()
	c := &channel{port: port, shard: shard}
	shard.channels = append(shard.channels, c)
	port.pushInput(c, recordUp, nil)
	if r.transport.Info(shard.link.peer).Silent {
		port.pushInput(c, recordSilent, nil)
	}
	return c
}

// endChannel takes a channel that its link no longer lists.
func (r *router) endChannel(now clock.Instant, c *channel) {
	c.isEnded = true
	for holder := range link.ProtocolLimit {
		if c.holders.Contains(holder) {
			r.setHold(now, c, holder, false, 0)
		}
	}
}

// setHold makes holder hold the link of c for as long as it holds any channel on it, with the shortest keepalive.
func (r *router) setHold(now clock.Instant, changed *channel, holder link.Protocol, isHeld bool, keepalive time.Duration) {
	changed.holders.Set(holder, isHeld)
	if keepalive > 0 && changed.keepalives == nil {
		changed.keepalives = new([link.ProtocolLimit]time.Duration)
	}
	if changed.keepalives != nil {
		changed.keepalives[holder] = keepalive
	}
	l := changed.shard.link
	for _, shard := range l.shards {
		for _, c := range shard.channels {
			isHeld = isHeld || c.holders.Contains(holder)
			if c.keepalives != nil && c.keepalives[holder] > 0 && (keepalive == 0 || c.keepalives[holder] < keepalive) {
				keepalive = c.keepalives[holder]
			}
		}
	}
	if isHeld {
		r.transport.Hold(now, l.peer, holder, keepalive)
	} else {
		r.transport.Release(now, l.peer, holder)
	}
	r.HandleChange(l.peer)
}
