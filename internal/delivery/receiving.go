package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

func (e *Engine) newReceiver(dependencies Dependencies) *receive.Receiver {
	limits := &e.limits
	return receive.New(receive.Config{
		State: e.state, Log: e.log, Host: receiverHost{e}, Epochs: &e.epochs, Shortcuts: e.shortcuts, Network: dependencies.Sender,
		Sealer: e.sealer, Keyring: e.keyring, Wall: e.wall, Counters: dependencies.Counters,
		Malformed: e.counters.malformed, Unauthentic: e.counters.unauthentic,
		Limits: receive.Limits{
			MessageTimeout: limits.MessageTimeout.Duration, Retention: limits.Retention.Duration, AutoRetryPeriod: limits.AutoRetryPeriod.Duration,
			Pairs: limits.Pairs, StrangerMessages: limits.StrangerMessages, EarlyBytes: limits.EarlyBytes, UnopenedBytes: limits.UnopenedBytes,
		},
	})
}

// receiverHost implements receive.Host.
type receiverHost struct{ engine *Engine }

func (h receiverHost) AppendRecord(now clock.Instant, appended *record.Record) {
	h.engine.events.appendRecord(now, appended, true)
}

func (h receiverHost) AppendMessage(now clock.Instant, recipient *state.Account, event *record.Event) *dedup.Pair {
	owner := toAccount(recipient)
	event.Stamp = h.engine.events.allocateSequence(owner)
	_, effect := h.engine.events.appendEvent(now, owner, event, nil)
	return effect.Pair
}

func (h receiverHost) GetUrgentEnd() store.Position { return h.engine.events.commits.urgentEnd }

func (h receiverHost) IsMailboxFull(recipient *state.Account, pair *dedup.Pair, size int) bool {
	return h.engine.isMailboxFull(recipient, pair, size)
}

func (h receiverHost) ReclaimSpace(now clock.Instant) { h.engine.reclaimSpace(now) }

func (h receiverHost) FindListedKey(recipient *state.Account, held *epoch.Epoch) *identity.PrivateKey {
	return toAccount(recipient).locate(held).key
}

func (h receiverHost) HandleLocalAnswer(now clock.Instant, local any, watermark protocol.Sequence, answer protocol.Answer) {
	h.engine.dispatcher.applyAnswer(now, local.(*conversation), watermark, &answer)
}

func (h receiverHost) ReceiveTransfer(now clock.Instant, from *receive.Source, transfer *protocol.Transfer) {
	h.engine.transferAgent.receiveTransfer(now, from, transfer)
}
