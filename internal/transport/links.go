package transport

import (
	"iter"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// getLink returns the open or closing link of peer, or nil.
func (t *Transport) getLink(peer link.Peer) *session {
	if uint64(peer) >= uint64(len(t.peers)) {
		return nil
	}
	return t.peers[peer]
}

func (t *Transport) getOpenLink(peer link.Peer) *session {
	if s := t.getLink(peer); s != nil && s.state == stateOpen {
		return s
	}
	return nil
}

// Close implements link.Links. HandlePeerDown follows in the next Advance.
func (t *Transport) Close(now clock.Instant, peer link.Peer, ban time.Duration) {
	if s := t.getLink(peer); s != nil {
		t.CloseRelay(now, s.relay, ban)
	}
}

// CloseRelay is Close for a relay that may have no link.
func (t *Transport) CloseRelay(now clock.Instant, relay identity.RelayID, ban time.Duration) {
	if ban > 0 {
		t.banRelay(relay, now.Add(ban))
	}
	if s := t.findLink(relay); s != nil {
		t.closeLink(s, t.counters.closedLocally)
	}
}

// Hold implements link.Links. Keepalives are rounded up to whole seconds of Config.Phase.
func (t *Transport) Hold(_ clock.Instant, peer link.Peer, holder link.Protocol, keepalive time.Duration) {
	if s := t.getOpenLink(peer); s != nil {
		s.holders.Set(holder, true)
		s.keepalives[holder] = keepalive
		t.scheduleLink(s)
	}
}

// Release implements link.Links.
func (t *Transport) Release(now clock.Instant, peer link.Peer, holder link.Protocol) {
	if s := t.getOpenLink(peer); s != nil && s.holders.Contains(holder) {
		s.holders.Set(holder, false)
		s.keepalives[holder] = 0
		s.lastUsed, s.isHeldByPeer = now, false // the peer may have released it without sending a packet
		t.scheduleLink(s)
	}
}

// Send implements link.Links.
func (t *Transport) Send(now clock.Instant, peer link.Peer, frame []byte) bool {
	return t.sendFrame(now, peer, FrameControl, frame)
}

// SendAwaitingReply implements link.Links.
func (t *Transport) SendAwaitingReply(now clock.Instant, peer link.Peer, frame []byte) bool {
	return t.sendFrame(now, peer, FrameAwaitingReply, frame)
}

// SendBulk implements link.Links.
func (t *Transport) SendBulk(now clock.Instant, peer link.Peer, frame []byte) bool {
	return t.sendFrame(now, peer, FrameBulk, frame)
}

// SendUnreliable implements link.Links.
func (t *Transport) SendUnreliable(now clock.Instant, peer link.Peer, frame []byte) {
	t.sendFrame(now, peer, FrameUnreliable, frame)
}

func (t *Transport) sendFrame(now clock.Instant, peer link.Peer, class FrameClass, frame []byte) bool {
	s := t.getOpenLink(peer)
	isAdmitted := t.gate.AdmitFrame(&t.limits, s != nil, class, len(frame), Backlog{s.getBacklog(class.getStream()), t.sendBytes})
	if isAdmitted {
		t.QueueFrame(now, peer, class, nil, frame)
	}
	return isAdmitted
}

// QueueFrame sends header and frame as one frame, unless the link is closing. It applies no limit: the caller has its own FrameGate.
func (t *Transport) QueueFrame(now clock.Instant, peer link.Peer, class FrameClass, header, frame []byte) {
	s := t.getOpenLink(peer)
	if s == nil {
		return
	}
	wasQuiet, w := s.sender == nil && s.waitingSince == 0, t.acquireSender(s)
	queue := &w.unreliable
	if class != FrameUnreliable {
		queue, w.awaitsReply = &w.queues[class.getStream()].frames, class == FrameAwaitingReply && wasQuiet
	}
	t.queueFrame(now, s, queue, header, frame)
}

// getBacklog includes a size prefix of 1 to 3 bytes per frame. s may be nil.
func (s *session) getBacklog(id streamID) int {
	if s == nil || s.sender == nil {
		return 0
	}
	return s.sender.queues[id].frames.getSize()
}

// Backlog implements link.Links.
func (t *Transport) Backlog(peer link.Peer) int { return t.getLink(peer).getBacklog(streamControl) }

// BulkBacklog implements link.Links.
func (t *Transport) BulkBacklog(peer link.Peer) int { return t.getLink(peer).getBacklog(streamBulk) }

// Unacknowledged implements link.Links.
func (t *Transport) Unacknowledged(peer link.Peer) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		s := t.getLink(peer)
		if s == nil || s.sender == nil {
			return
		}
		frames := &s.sender.queues[streamControl].frames
		for position, start, end := s.streams[streamControl].ackedFrameCount+1, 0, frames.getSize(); start < end; position++ {
			frame, rest := splitFrame(frames.getBytes()[start:end]) // a Send can move the buffer
			if !yield(position, frame) {
				return
			}
			start = end - len(rest)
		}
	}
}

// Info implements link.Links. It returns the zero Info for a handle that is not in use.
func (t *Transport) Info(peer link.Peer) link.Info {
	s := t.getLink(peer)
	if s == nil {
		return link.Info{}
	}
	return link.Info{
		Relay: s.relay, Process: s.relay, Endpoint: s.endpoint, Advertised: s.advertised, Alternative: t.findAlternative(s), Server: t.findServer(s),
		RoundTrip: s.roundTrip.Smoothed(), Indirect: s.gatewayCounts.received > 0 && !s.hasFreshDirectPath(s.lastHeard),
		HasGateway: s.advertisement.kind == advertisesGateway, Features: s.features, SendWindow: s.congestion.Window(),
		LastHeard: s.lastHeard, Inbound: s.isInbound, Silent: s.isSilent, Dormant: s.isDormant, Held: s.holders != 0 || s.isHeldByPeer,
	}
}

// FindByTag implements link.Links.
func (t *Transport) FindByTag(tag identity.RelayTag) link.Peer { return t.byTag[tag] }

// FindByEndpoint implements link.Links.
func (t *Transport) FindByEndpoint(endpoint netip.AddrPort) link.Peer {
	if s := t.byEndpoint[wire.UnmapEndpoint(endpoint)]; s != nil {
		return s.peer
	}
	return link.NoPeer
}

// Peers implements link.Links.
func (t *Transport) Peers() iter.Seq[link.Peer] {
	return func(yield func(link.Peer) bool) {
		for _, s := range t.peers {
			if s != nil && s.state == stateOpen && !yield(s.peer) {
				return
			}
		}
	}
}

// PeerCount returns the number of established links.
func (t *Transport) PeerCount() int { return len(t.byTag) }

// listLinksFromRandom yields every open link, starting at a random one.
func (t *Transport) listLinksFromRandom() iter.Seq[*session] {
	return func(yield func(*session) bool) {
		start := int(t.random.Uint64() % uint64(len(t.peers)))
		for offset := range t.peers {
			if s := t.peers[(start+offset)%len(t.peers)]; s != nil && s.state == stateOpen && !yield(s) {
				return
			}
		}
	}
}
