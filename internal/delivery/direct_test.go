package delivery_test

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

// FindDirectRoute implements forward.DirectSender.
func (r *testRelay) FindDirectRoute(_ clock.Instant, held *epoch.Epoch, local, remote graph.Index) (forward.DirectRoute, bool) {
	return forward.DirectRoute{Epoch: held, Local: local, Remote: remote}, r.world.hasDirectRoutes
}

// SendDirect implements forward.DirectSender.
func (r *testRelay) SendDirect(_ clock.Instant, direct forward.DirectRoute, payload []byte) bool {
	r.world.lastDirectRoute = direct
	r.world.transmitDirect(direct, slices.Clone(payload), (*delivery.Engine).HandleDirectRequest)
	return true
}

// ReplyDirect implements forward.DirectSender.
func (r *testRelay) ReplyDirect(_ clock.Instant, direct forward.DirectRoute, payload []byte) {
	if !r.world.dropReplies {
		r.world.transmitDirect(direct, slices.Clone(payload), (*delivery.Engine).HandleDirectReply)
	}
}

func (w *world) transmitDirect(direct forward.DirectRoute, payload []byte, handle func(*delivery.Engine, clock.Instant, forward.DirectRoute, []byte)) {
	direct.Local, direct.Remote = direct.Remote, direct.Local
	index := slices.IndexFunc(w.users, func(u *user) bool { return u.account.ID == direct.Epoch.Snapshot.ID(direct.Local) })
	w.transmit(func() { handle(w.users[index].home.engine, w.now, direct, payload) })
}

func TestOnlyFirstAttemptsUseDirectRoutes(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.hasDirectRoutes = true
	first := sender.send(recipient, "first")
	w.runFor(2 * time.Second)
	expectEqual(t, "state", sender.getStatus(first.ID).State, message.StateDelivered)
	expectEqual(t, "key agreements", sender.home.getCount("key_agreements"), 0)

	w.dropReplies = true
	second := sender.send(recipient, "second")
	w.runFor(50 * time.Millisecond)
	w.dropReplies = false
	w.runFor(10 * time.Second)
	expectEqual(t, "state after a lost receipt", sender.getStatus(second.ID).State, message.StateDelivered)
	expectEqual(t, "sealed requests", w.requestCount, 1)
	recipient.expectBodies("first", "second")
}

func TestDirectReceiptMustComeFromTheRecipient(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.hasDirectRoutes = true
	recipient.home.engine.RemoveAccount(w.now, recipient.account.ID)
	saved := sender.send(recipient, "body")
	w.runFor(50 * time.Millisecond)
	expectEqual(t, "messages that the former home accepted", recipient.home.getCount("messages_received"), 0)

	sequence := protocol.Sequence{Incarnation: 1, Counter: 1}
	receipt := (&protocol.Answer{ID: saved.ID, Sequence: sequence, Attempt: 1, Verdict: protocol.VerdictDelivered}).Append(sequence.Append(nil))
	other := w.lastDirectRoute
	other.Remote, _ = other.Epoch.Snapshot.FindHandle(w.users[2].handle)
	sender.home.engine.HandleDirectReply(w.now, other, receipt)
	expectEqual(t, "state after another account's receipt", sender.getStatus(saved.ID).State, message.StatePending)
	sender.home.engine.HandleDirectReply(w.now, w.lastDirectRoute, receipt)
	expectEqual(t, "state after the recipient's", sender.getStatus(saved.ID).State, message.StateDelivered)
}
