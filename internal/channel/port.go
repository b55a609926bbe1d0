package channel

import (
	"encoding/binary"
	"iter"
	"net/netip"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Port is the link.Links of one shard. Its driver serialises all calls, passes it input with ReadInput, and has the
// Switch advance while it HasOutput. A link's health, backlog, holds and bans are shared by all channels on it.
type Port struct {
	announcement
	owner         *Switch
	signalInput   func()
	input, output queue

	// Of the Switch.
	index             int
	announcementFrame []byte
	siblings          []*channel
	successor         *remoteShard // see router.postponeShard

	handlers      link.Dispatcher
	channels      []*channel // by link.Peer; nil where free
	freePeers     []link.Peer
	byTag         map[identity.RelayTag]link.Peer
	siblingCount  int
	turns         deque.Deque[*channel] // those with deferred records
	inputDelay    time.Duration         // of the deferred records
	deferredCount *counter.Counter
	readAt        clock.Instant // of the latest ReadInput
	gate          transport.FrameGate

	summary        transport.Summary
	summaryVersion uint64
	buffer         []byte
}

var _ link.Links = (*Port)(nil)

func newPort(owner *Switch, attachment Attachment) *Port {
	return &Port{
		announcement: announcement{
			id: identity.RelayID(attachment.Key.Public()), term: attachment.Term, features: link.SupportedFeatures &^ attachment.WithheldFeatures,
		},
		owner: owner, signalInput: attachment.SignalInput, handlers: link.NewDispatcher(attachment.Counters.Register("link_frames_skipped")),
		channels: []*channel{link.NoPeer: nil}, byTag: map[identity.RelayTag]link.Peer{},
		deferredCount: attachment.Counters.Register("channel_frames_deferred"), gate: transport.NewFrameGate(attachment.Counters),
	}
}

// connectSiblings opens the channel between two Ports of process. It has no link, and its frames go straight to the other Port.
func connectSiblings(process identity.RelayID, first, second *Port) {
	makeEnd := func(local, remote *Port) *channel {
		l := new(processLink)
		l.publishInfo(link.Info{Process: process, Features: link.SupportedFeatures, Sibling: true, Held: true})
		return &channel{port: local, shard: &remoteShard{announcement: remote.announcement, link: l}}
	}
	ends := [...]*channel{makeEnd(first, second), makeEnd(second, first)}
	ends[0].twin, ends[1].twin = ends[1], ends[0]
	for _, end := range ends { // first has no driver yet, so nothing that it sends can precede this
		end.port.siblings = append(end.port.siblings, end)
		end.port.pushInput(end, recordUp, nil)
	}
}

// Register sets the handler of a protocol.
func (p *Port) Register(protocol link.Protocol, handler link.Handler) {
	p.handlers.Register(protocol, handler)
}

// HasOutput reports whether the Switch has yet to execute calls of this Port. It may be called on any goroutine.
func (p *Port) HasOutput() bool { return !p.output.isEmpty() }

// addChannel first ends any earlier channel to the same shard, whose last records may be deferred.
func (p *Port) addChannel(now clock.Instant, c *channel) {
	if earlier := p.channels[p.byTag[c.shard.getTag()]]; earlier != nil {
		p.removeChannel(now, earlier)
	}
	if last := len(p.freePeers) - 1; last >= 0 {
		c.peer, p.freePeers = p.freePeers[last], p.freePeers[:last]
	} else {
		c.peer, p.channels = link.Peer(len(p.channels)), append(p.channels, nil)
	}
	p.channels[c.peer], p.byTag[c.shard.getTag()] = c, c.peer
	if c.twin != nil {
		p.siblingCount++
	}
	p.handlers.HandlePeerUp(now, c.peer)
}

func (p *Port) removeChannel(now clock.Instant, c *channel) {
	c.isClosing = true
	delete(p.byTag, c.shard.getTag())
	if c.twin != nil {
		p.siblingCount--
	}
	p.handlers.HandlePeerDown(now, c.peer)
	p.channels[c.peer], p.freePeers, c.peer = nil, append(p.freePeers, c.peer), link.NoPeer
}

// getChannel returns the open or closing channel of peer, or nil.
func (p *Port) getChannel(peer link.Peer) *channel {
	if uint64(peer) >= uint64(len(p.channels)) {
		return nil
	}
	return p.channels[peer]
}

func (p *Port) getOpenChannel(peer link.Peer) *channel {
	if c := p.getChannel(peer); c != nil && !c.isClosing {
		return c
	}
	return nil
}

// getRemoteChannel returns nil for a sibling too, whose channel is neither held nor closed.
func (p *Port) getRemoteChannel(peer link.Peer) *channel {
	if c := p.getOpenChannel(peer); c != nil && c.twin == nil {
		return c
	}
	return nil
}

// Connect implements link.Links. It needs no handshake if a linked process serves expected.
func (p *Port) Connect(_ clock.Instant, endpoint netip.AddrPort, expected identity.RelayID) {
	if c := p.getOpenChannel(p.byTag[expected.Tag()]); c == nil || c.isSilent {
		p.buffer = wire.AppendEndpoint(append(p.buffer[:0], expected[:]...), endpoint)
		p.output.push(nil, recordConnect, p.buffer)
	}
}

// Close implements link.Links. It closes the whole link, and bans the process.
func (p *Port) Close(_ clock.Instant, peer link.Peer, ban time.Duration) {
	if c := p.getChannel(peer); c != nil && c.twin == nil {
		c.isClosing = true
		p.buffer = binary.LittleEndian.AppendUint64(p.buffer[:0], uint64(ban))
		p.output.push(c, recordClose, p.buffer)
	}
}

// Hold implements link.Links.
func (p *Port) Hold(_ clock.Instant, peer link.Peer, holder link.Protocol, keepalive time.Duration) {
	if c := p.getRemoteChannel(peer); c != nil {
		c.portHolders.Set(holder, true)
		p.buffer = binary.LittleEndian.AppendUint64(append(p.buffer[:0], byte(holder)), uint64(keepalive))
		p.output.push(c, recordHold, p.buffer)
	}
}

// Release implements link.Links.
func (p *Port) Release(_ clock.Instant, peer link.Peer, holder link.Protocol) {
	if c := p.getRemoteChannel(peer); c != nil && c.portHolders.Contains(holder) {
		c.portHolders.Set(holder, false)
		p.output.push(c, recordRelease, []byte{byte(holder)})
	}
}

// AllowDormancy is that of the Transport, for the whole link.
func (p *Port) AllowDormancy(peer link.Peer) {
	if c := p.getRemoteChannel(peer); c != nil {
		p.output.push(c, recordAllowDormancy, nil)
	}
}

// Send implements link.Links.
func (p *Port) Send(_ clock.Instant, peer link.Peer, frame []byte) bool {
	return p.sendFrame(peer, recordSend, frame)
}

// SendAwaitingReply implements link.Links.
func (p *Port) SendAwaitingReply(_ clock.Instant, peer link.Peer, frame []byte) bool {
	return p.sendFrame(peer, recordSendAwaitingReply, frame)
}

// SendBulk implements link.Links.
func (p *Port) SendBulk(_ clock.Instant, peer link.Peer, frame []byte) bool {
	return p.sendFrame(peer, recordSendBulk, frame)
}

// SendUnreliable implements link.Links.
func (p *Port) SendUnreliable(_ clock.Instant, peer link.Peer, frame []byte) {
	p.sendFrame(peer, recordSendUnreliable, frame)
}

func (p *Port) sendFrame(peer link.Peer, kind recordKind, frame []byte) bool {
	c, summary := p.getOpenChannel(peer), p.getSummary()
	backlog := transport.Backlog{Stream: c.getBacklog(kind.getStream()), Total: summary.SendBytes + int(p.output.size.Load())}
	switch {
	case !p.gate.AdmitFrame(&summary.Limits, c != nil, frameClasses[kind], len(frame), backlog):
		return false
	case c.twin != nil:
		c.twin.port.pushInput(c.twin, recordFrame, frame)
		return true
	case kind != recordSendUnreliable:
		c.shard.link.backlogs[kind.getStream()].Add(int32(len(frame)))
	}
	p.output.push(c, kind, frame)
	return true
}

// getBacklog returns for a sibling what that has had no time for. c may be nil.
func (c *channel) getBacklog(id stream) int {
	switch {
	case c == nil:
		return 0
	case c.twin != nil && c.twin.port.isInputFull():
		return maxInputBytes
	case c.twin != nil:
		return int(c.twin.shard.link.deferredBytes.Load())
	}
	return int(c.shard.link.backlogs[id].Load())
}

// Backlog implements link.Links.
func (p *Port) Backlog(peer link.Peer) int { return p.getChannel(peer).getBacklog(streamControl) }

// BulkBacklog implements link.Links.
func (p *Port) BulkBacklog(peer link.Peer) int { return p.getChannel(peer).getBacklog(streamBulk) }

// Unacknowledged implements link.Links. It holds the Switch's mutex, so the caller may do no more than send meanwhile.
func (p *Port) Unacknowledged(peer link.Peer) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		c := p.getChannel(peer)
		if c == nil || c.twin != nil {
			return
		}
		p.owner.mutex.Lock()
		defer p.owner.mutex.Unlock()
		if !c.isEnded {
			p.owner.router.listUnacknowledged(c)(yield)
			return
		}
		for _, unacknowledged := range c.unacknowledged {
			if !yield(unacknowledged.position, unacknowledged.frame) {
				return
			}
		}
	}
}

// Info implements link.Links. It returns the zero Info for a handle that is not in use.
func (p *Port) Info(peer link.Peer) link.Info {
	c := p.getChannel(peer)
	if c == nil {
		return link.Info{}
	}
	info := c.shard.link.readInfo()
	info.Relay, info.Silent, info.Held = c.shard.id, c.isSilent, info.Held || c.portHolders != 0
	info.Features &= p.features & c.shard.features
	info.Term, info.Withdrawn = c.shard.term, c.isDown && c.isWithdrawn
	if c.twin != nil {
		info.Advertised, info.LastHeard = p.GetOwnEndpoint(), p.readAt
	}
	return info
}

// FindByTag implements link.Links.
func (p *Port) FindByTag(tag identity.RelayTag) link.Peer {
	if c := p.getOpenChannel(p.byTag[tag]); c != nil {
		return c.peer
	}
	return link.NoPeer
}

// FindByEndpoint implements link.Links. It returns the channel to the first shard of that process.
func (p *Port) FindByEndpoint(endpoint netip.AddrPort) link.Peer {
	var process identity.RelayID
	p.owner.UseTransport(func(t *transport.Transport) { process = t.Info(t.FindByEndpoint(endpoint)).Process })
	return p.FindByTag(process.Tag())
}

// FindProcess returns the linked process that serves shard, whether or not this Port has a channel to it.
func (p *Port) FindProcess(shard identity.RelayID) (process identity.RelayID, isKnown bool) {
	if peer := p.FindByTag(shard.Tag()); peer != link.NoPeer {
		return p.Info(peer).Process, true
	}
	p.owner.mutex.Lock()
	defer p.owner.mutex.Unlock()
	if served := p.owner.router.shards[shard.Tag()]; served != nil {
		return served.link.getProcess(), true
	}
	return shard, false
}

// Peers implements link.Links.
func (p *Port) Peers() iter.Seq[link.Peer] {
	return func(yield func(link.Peer) bool) {
		for _, c := range p.channels {
			if c != nil && !c.isClosing && !yield(c.peer) {
				return
			}
		}
	}
}

// CountRemotePeers returns the number of channels to other processes.
func (p *Port) CountRemotePeers() int { return len(p.byTag) - p.siblingCount }

// GetOwnEndpoint implements link.Links.
func (p *Port) GetOwnEndpoint() netip.AddrPort { return p.getSummary().OwnEndpoint }

// GetCongestion is that of the Transport, or else that of this Port's own input, which no round trip shows.
func (p *Port) GetCongestion(now clock.Instant) ratelimit.Congestion {
	return max(p.getSummary().GetCongestion(now), ratelimit.Congestion(p.inputDelay)/ratelimit.Congestion(ratelimit.CongestedDelay))
}

// GetQueueDelay returns GetCongestion as a delay.
func (p *Port) GetQueueDelay(now clock.Instant) time.Duration { return p.GetCongestion(now).AsDelay() }

// DetectResume returns the results of the Transport's DetectResume and IsStarved.
func (p *Port) DetectResume(now clock.Instant) (isResuming, isStarved bool) {
	if p.getSummary().MayBeResuming(now) {
		p.owner.UseTransport(func(t *transport.Transport) { isResuming, isStarved = t.DetectResume(now), t.IsStarved() })
	}
	return isResuming, isStarved
}

// IsConnectAnswered is that of the Transport.
func (p *Port) IsConnectAnswered(endpoint netip.AddrPort) (isAnswered bool) {
	p.owner.UseTransport(func(t *transport.Transport) { isAnswered = t.IsConnectAnswered(endpoint) })
	return isAnswered
}

// RaiseLimits replaces the limits of the Switch, if these allow more links.
func (p *Port) RaiseLimits(limits transport.Limits) {
	if limits.MaxLinks <= p.getSummary().Limits.MaxLinks {
		return
	}
	p.owner.mutex.Lock()
	defer p.owner.mutex.Unlock()
	if limits.MaxLinks > p.owner.limits.MaxLinks {
		p.owner.limits = limits
		p.owner.applyLimits()
	}
}
