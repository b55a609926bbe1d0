package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

func (e *Engine) newReceiver(dependencies core.Dependencies) *receive.Receiver {
	limits := &e.Limits
	return receive.New(receive.Config{
		State: e.State, Log: e.Log, ReadPage: e.TryReadPage,
		Host: receiverHost{e}, Epochs: &e.Epochs, Shortcuts: e.Shortcuts, Network: dependencies.Sender,
		Sealer: e.sealer, Keyring: e.keyring, Load: e.Load, Wall: e.Wall, Counters: dependencies.Counters,
		Malformed: e.Counters.Malformed, Unauthentic: e.Counters.Unauthentic, EphemeralDropped: e.Counters.EphemeralDropped,
		Limits: receive.Limits{
			MessageTimeout: limits.MessageTimeout.Duration, Retention: limits.Retention.Duration, AutoRetryPeriod: limits.AutoRetryPeriod.Duration,
			Pairs: limits.Pairs, StrangerMessages: limits.StrangerMessages, EarlyBytes: limits.EarlyBytes, UnopenedBytes: limits.UnopenedBytes,
		},
	})
}

// receiverHost implements receive.Host.
type receiverHost struct{ engine *Engine }

func (h receiverHost) AppendRecord(now clock.Instant, appended *record.Record) {
	h.engine.events.AppendRecord(now, appended, true)
}

func (h receiverHost) AppendMessage(now clock.Instant, recipient *state.Account, event *record.Event) *dedup.Pair {
	owner := core.ToAccount(recipient)
	event.Stamp = h.engine.events.AllocateSequence(owner)
	_, effect := h.engine.events.AppendEvent(now, owner, event, 0)
	return effect.Pair
}

func (h receiverHost) RestorePair(now clock.Instant, recipient *state.Account, sender identity.AccountID) error {
	return h.engine.events.RestorePair(now, recipient, sender, h.engine.TryReadPage)
}

func (h receiverHost) RequestLoad(load func(), done func(now clock.Instant)) {
	h.engine.Loader.RequestLoad(load, done)
}

func (h receiverHost) GetUrgentEnd() store.Position { return h.engine.events.Commits.UrgentEnd }

func (h receiverHost) IsMailboxFull(recipient *state.Account, pair *dedup.Pair, size int) bool {
	return h.engine.isMailboxFull(recipient, pair, size)
}

func (h receiverHost) ReclaimSpace(now clock.Instant) { h.engine.reclaimSpace(now) }

func (h receiverHost) FindListedKey(recipient *state.Account, held *epoch.Epoch) *identity.PrivateKey {
	return core.ToAccount(recipient).Locate(held).Key
}

func (h receiverHost) HandleLocalAnswer(now clock.Instant, local any, watermark protocol.Sequence, answer protocol.Answer) {
	h.engine.sender.HandleLocalAnswer(now, local, watermark, answer)
}

func (h receiverHost) ShowEphemeral(now clock.Instant, recipient *state.Account, received *protocol.Ephemeral, arrival message.Event) {
	h.engine.ShowEphemeral(now, core.ToAccount(recipient), received, arrival)
}

func (h receiverHost) ReceiveTransfer(now clock.Instant, from receive.Source, transfer *protocol.Transfer) {
	h.engine.Moves.ReceiveTransfer(now, &from, transfer)
}

// moveHost implements hosting.Host.
type moveHost struct{ engine *Engine }

func (h moveHost) FindServedAccount(id identity.AccountID) (*core.Account, error) {
	return h.engine.findServedAccount(id)
}

func (h moveHost) CheckImportSpace(now clock.Instant, owner *core.Account, pieceSize, transcriptSize int) error {
	var refusal error
	switch log := &h.engine.events.Transcripts; {
	case !h.engine.Log.HasFreeSpace():
		refusal = h.engine.selectSpaceRefusal()
	case !h.engine.fitsImport(owner, pieceSize-transcriptSize):
		refusal = errImportTooLarge
	case int64(transcriptSize) > max(0, log.GetFreeBytes(), log.GetFreeReserve(owner)):
		refusal = errHistoryTooLarge
	default:
		return nil
	}
	h.engine.reclaimSpace(now)
	return refusal
}
