package receive

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/message"
)

// ReceiveEphemeral shows an authenticated ephemeral message, or drops it. Its sender cannot tell which. A request is
// dropped, because only stored messages count against message.MaxRequestMessages.
func (r *Receiver) ReceiveEphemeral(now clock.Instant, from *Source, received *protocol.Ephemeral) {
	if received.IsUnsupported || !r.load.HasSpareCapacity(now) || r.refusesSender(from) || r.isRequest(from) {
		r.counters.ephemeralDropped.Increment()
		return
	}
	r.host.ShowEphemeral(now, from.recipient, received, message.Event{PeerID: from.sender, Epoch: from.epochNumber, Hops: from.hops, IsStranger: r.isStranger(from)})
}
