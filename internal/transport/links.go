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
		if ban > 0 {
			t.banRelay(s.relay, now.Add(ban))
		}
		t.closeLink(s, t.counters.closedLocally)
	}
}

// Hold implements link.Links. Keepalives are rounded up to whole seconds of the clock.
func (t *Transport) Hold(_ clock.Instant, peer link.Peer, holder link.Protocol, keepalive time.Duration) {
	if s := t.getOpenLink(peer); s != nil {
		s.holders |= 1 << holder
		s.keepalives[holder] = keepalive
		t.scheduleLink(s)
	}
}

// Release implements link.Links.
func (t *Transport) Release(now clock.Instant, peer link.Peer, holder link.Protocol) {
	if s := t.getOpenLink(peer); s != nil && s.holders&(1<<holder) != 0 {
		s.holders &^= 1 << holder
		s.keepalives[holder] = 0
		s.lastUsed, s.isHeldByPeer = now, false // the peer may have released it without sending a packet
		t.scheduleLink(s)
	}
}

// Send implements link.Links.
func (t *Transport) Send(now clock.Instant, peer link.Peer, frame []byte) bool {
	return t.sendReliable(now, peer, streamControl, frame)
}

// SendAwaitingReply implements link.Links.
func (t *Transport) SendAwaitingReply(now clock.Instant, peer link.Peer, frame []byte) bool {
	s := t.getOpenLink(peer)
	wasQuiet := s != nil && s.sender == nil && s.waitingSince == 0
	isQueued := t.sendReliable(now, peer, streamControl, frame)
	if isQueued && wasQuiet {
		s.sender.awaitsReply = true
	}
	return isQueued
}

// SendBulk implements link.Links.
func (t *Transport) SendBulk(now clock.Instant, peer link.Peer, frame []byte) bool {
	return t.sendReliable(now, peer, streamBulk, frame)
}

func (t *Transport) sendReliable(now clock.Instant, peer link.Peer, id streamID, frame []byte) bool {
	s := t.admitFrame(peer, id, len(frame), link.MaxFrameSize)
	if s != nil {
		t.queueFrame(now, s, &t.acquireSender(s).queues[id].frames, frame)
		s.sender.awaitsReply = false
	}
	return s != nil
}

// SendUnreliable implements link.Links.
func (t *Transport) SendUnreliable(now clock.Instant, peer link.Peer, frame []byte) {
	if s := t.admitFrame(peer, streamControl, len(frame), link.MaxUnreliableFrameSize); s != nil {
		t.queueFrame(now, s, &t.acquireSender(s).unreliable, frame)
	}
}

// admitFrame returns the link of peer if it can queue size bytes, and otherwise counts the cause.
func (t *Transport) admitFrame(peer link.Peer, id streamID, size, maxSize int) *session {
	s := t.getOpenLink(peer)
	switch {
	case s == nil:
		t.counters.refusedNoLink.Increment()
	case size == 0 || size > maxSize:
		t.counters.refusedFrameSize.Increment()
	case !t.hasSendBuffer(id, s.getBacklog(id), size):
		t.counters.refusedSendBuffer.Increment()
	default:
		return s
	}
	return nil
}

// hasSendBuffer reports whether a stream with that backlog may queue size more bytes. Bulk streams
// stop at half of the total and other long queues at three quarters, so that a few slow peers cannot
// block all others.
func (t *Transport) hasSendBuffer(id streamID, backlog, size int) bool {
	totalLimit := t.limits.TotalSendBytes
	switch {
	case backlog <= link.MaxFrameSize:
	case id == streamBulk:
		totalLimit /= 2
	default:
		totalLimit = totalLimit / 4 * 3
	}
	return backlog+size <= t.limits.LinkSendBytes && t.sendBytes+size <= totalLimit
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
		Relay: s.relay, Endpoint: s.endpoint, Advertised: s.advertised, Alternative: t.findAlternative(s), Server: t.findServer(s),
		RoundTrip: s.roundTrip.Smoothed(), Indirect: s.gatewayCounts.received > 0 && !s.hasFreshDirectPath(s.lastHeard),
		HasGateway: s.advertisement.kind == advertisesGateway, Features: s.features &^ t.instance.WithheldFeatures,
		LastHeard: s.lastHeard, Sibling: s.isSibling, Inbound: s.isInbound, Silent: s.isSilent, Dormant: s.isDormant, Held: s.holders != 0 || s.isHeldByPeer,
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
