package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

var _ forward.DirectHandler = (*Engine)(nil)

// findDirectRoute returns the route on which sent needs no sealing, if any. A retry is always
// sealed, so that it can take any path.
func (e *Engine) findDirectRoute(now clock.Instant, sent *outgoing, held *epoch.Epoch) (direct forward.DirectRoute, found bool) {
	if held == nil || sent.attempts > 0 {
		return direct, false
	}
	own := sent.sender.locate(held)
	if recipient, isListed := held.Snapshot.FindID(sent.recipient); isListed && own.key != nil {
		direct, found = e.direct.FindDirectRoute(now, held, own.index, recipient)
	}
	direct.Token = sent.conversation.token
	return direct, found
}

// FindPrivateKey implements forward.DirectHandler.
func (e *Engine) FindPrivateKey(held *epoch.Epoch, index graph.Index) *identity.PrivateKey {
	if owner := e.accounts.byID[held.Snapshot.ID(index)]; e.isRecovered() && owner.isServed() {
		return owner.locate(held).key
	}
	return nil
}

// HandleDirectRequest implements forward.DirectHandler.
func (e *Engine) HandleDirectRequest(now clock.Instant, direct forward.DirectRoute, payload []byte) {
	held := direct.Epoch
	if e.FindPrivateKey(held, direct.Local) == nil {
		e.counters.notHosted.Increment()
		return
	}
	e.receiveRequest(now, &source{
		recipient: e.accounts.byID[held.Snapshot.ID(direct.Local)], epochNumber: held.Number, hops: 1,
		sender: held.Snapshot.ID(direct.Remote), senderHandle: held.Snapshot.Handle(direct.Remote),
		route: replyRoute{direct: direct, binding: sealing.Binding{Epoch: held.Tag, Sender: direct.Remote, Recipient: direct.Local}},
	}, payload)
}

// HandleDirectReply implements forward.DirectHandler.
func (e *Engine) HandleDirectReply(now clock.Instant, direct forward.DirectRoute, payload []byte) {
	switch c, snapshot := e.scheduler.findByToken(direct.Token), direct.Epoch.Snapshot; {
	case c == nil:
		e.counters.lateReplies.Increment()
	case c.sender.id != snapshot.ID(direct.Local) || c.destination.id != snapshot.ID(direct.Remote):
		e.counters.unauthentic.Increment()
	default:
		e.receiveReply(now, c, payload)
	}
}
