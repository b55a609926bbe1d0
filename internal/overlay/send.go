package overlay

import (
	"mosaiccommons.example/hypermesh/internal/link"
)

const minLossyPeerCount = 16

// sendFrame sends message after the announcements that peer has not had, on which it may depend.
func (o *Overlay) sendFrame(peer *peerState, message frame) bool {
	return o.flushAnnouncements(peer) && o.transmitFrame(peer, message)
}

// sendLossyFrame is sendFrame for a message whose loss costs only an optional entry or a retry.
func (o *Overlay) sendLossyFrame(peer *peerState, message frame) bool {
	return o.flushAnnouncements(peer) && o.transmitLossyFrame(peer, message)
}

// transmitLossyFrame saves the acknowledgement, unless the link needs one anyway. So message never
// overtakes a reliable frame. A relay with few peers depends on each, and sends reliably.
func (o *Overlay) transmitLossyFrame(peer *peerState, message frame) bool {
	if o.links.Backlog(peer.handle) == 0 && !peer.isAnchor && o.peers.count > minLossyPeerCount {
		if o.frameBuffer = encodeFrame(o.frameBuffer[:0], message); len(o.frameBuffer) <= link.MaxUnreliableFrameSize {
			o.budget -= frameCost
			o.links.SendUnreliable(o.now, peer.handle, o.frameBuffer)
			return true
		}
	}
	return o.transmitFrame(peer, message)
}

func (o *Overlay) transmitFrame(peer *peerState, message frame) bool {
	o.budget -= frameCost
	o.frameBuffer = encodeFrame(o.frameBuffer[:0], message)
	return o.links.Send(o.now, peer.handle, o.frameBuffer)
}
