package forward

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// makePresenceRequestID names an epoch and an account, so a presence check needs no state.
func makePresenceRequestID(held *epoch.Epoch, target graph.Index) uint64 {
	return uint64(held.Tag)<<32&^hintRequestIDBit | uint64(target)
}

// CheckPresence implements Sender. The check is a hint to the target about itself, which relays of every version acknowledge.
// Its hops are acknowledged, because a dead relay on its path may have had no other traffic.
func (f *Forwarder) CheckPresence(now clock.Instant, held *epoch.Epoch, target graph.Index) {
	f.Send(now, Request{Service: ServiceHint, Epoch: held, Target: target, RequestID: makePresenceRequestID(held, target), Payload: encodeHint(target)})
}

// handlePresenceReply treats the acknowledgement of a presence check as a return hint.
func (f *Forwarder) handlePresenceReply(now clock.Instant, requestID uint64) {
	target := graph.Index(requestID)
	for _, held := range f.epochs {
		if requestID == makePresenceRequestID(held, target) && isAccount(held, target) && f.config.HandleRouteChange != nil {
			f.config.HandleRouteChange(now, held, target)
		}
	}
}
