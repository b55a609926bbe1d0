package send

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

// ephemeralSender sends messages that have no record, conversation, answer or retry.
type ephemeralSender struct {
	*submitter
	transmitter *transmitter
}

// submitEphemeral drops a message that a stored one would wait for: while the relay is congested, or the epoch
// does not list the sender's key. It succeeds even then, so that no client repeats the request.
func (s ephemeralSender) submitEphemeral(now clock.Instant, sender *core.Account, request *message.Submission) error {
	if err := s.validateEphemeral(now, sender, request); err != nil {
		return err
	}
	budget, cost := &sender.GetEphemeralState().SendBudget, float64(max(core.MinEphemeralCost, len(s.deliveries)))
	if !budget.Take(now, cost) {
		refusal := message.Refuse(message.CodeOverloaded, "this account has exceeded its rate of ephemeral messages")
		refusal.RetryAfter = max(1, budget.ReadyAt(cost).Sub(now))
		return refusal
	}
	content := request.Content
	if len(request.Addressees) > 0 {
		content.Recipients = listRecipients(s.deliveries)
	}
	s.Buffers.Content = protocol.AppendContent(s.Buffers.Content[:0], &content)
	sent := protocol.Ephemeral{ID: s.drawRandomID(), SentAt: s.Wall(now).UnixMicro(), Content: s.Buffers.Content}
	for offset, recipient := range s.addressed {
		switch {
		case slices.Contains(s.addressed[:offset], recipient):
		case sender.Locate(s.Epochs.Active).Key != nil && s.Load.HasSpareCapacity(now):
			s.transmitEphemeral(now, sender, recipient, &sent)
		default:
			s.Counters.EphemeralDropped.Increment()
		}
	}
	return nil
}

func (s ephemeralSender) validateEphemeral(now clock.Instant, sender *core.Account, request *message.Submission) error {
	switch {
	case request.IdempotencyKey != "" || request.AutoRetry:
		return message.Refuse(message.CodeInvalid, "an ephemeral message is sent once, so it takes neither idempotency_key nor auto_retry")
	case len(request.Body) > message.MaxEphemeralBodySize:
		return message.Refuse(message.CodeTooLarge, "body has %d bytes, the limit of an ephemeral message is %d", len(request.Body), message.MaxEphemeralBodySize)
	}
	if err := validateSizes(request); err != nil {
		return err
	}
	if err := s.resolveRecipients(sender, request); err != nil {
		return err
	}
	if refusal := s.checkAddressees(now, request); refusal != nil {
		return refusal
	}
	return s.checkRestriction(now, sender, 1) // it uses none of the hourly limit, but does not pass one that is exhausted
}

func (s ephemeralSender) transmitEphemeral(now clock.Instant, sender *core.Account, recipient graph.Index, sent *protocol.Ephemeral) {
	s.Counters.EphemeralSent.Increment()
	active, t := s.Epochs.Active, s.transmitter
	own := sender.Locate(active)
	pair := sealing.Pair{Local: own.Key, Remote: active.Snapshot.PublicKey(recipient)}
	if local := s.FindAccount(active.Snapshot.ID(recipient)); local.IsServed() && local.FindKey(pair.Remote) != nil {
		t.source = receive.NewLocalSource(&local.Account, sender.ID(), "", active.Number, sent)
		t.local.ReceiveEphemeral(now, &t.source, sent)
		return
	}
	binding := sealing.Binding{Epoch: active.Tag, Sender: own.Index, Recipient: recipient}
	s.Buffers.Plaintext = sent.Append(s.Buffers.Plaintext[:0])
	if key, isReady := s.keyring.GetKey(now, pair); isReady {
		s.sealAndSend(now, key, binding, s.Buffers.Plaintext)
		return
	}
	plaintext := slices.Clone(s.Buffers.Plaintext) // a long queue of agreements is congestion, which bounds these copies
	s.keyring.AwaitKey(pair, func(now clock.Instant, key sealing.Key) { s.sealAndSend(now, key, binding, plaintext) })
}

// sealAndSend marks the request as deferrable, so that a congested recipient need not open it.
func (s ephemeralSender) sealAndSend(now clock.Instant, key sealing.Key, binding sealing.Binding, plaintext []byte) {
	held := s.Epochs.FindByTag(binding.Epoch)
	if held == nil || key.IsZero() {
		return
	}
	request := newRequest(held, binding.Recipient, s.Shortcuts.FindPeer(held.Snapshot.ID(binding.Recipient)), shortestPath)
	request.Payload, request.Unreliable = s.transmitter.sealer.SealRequest(key, binding, plaintext), true
	sealing.MarkDeferrable(request.Payload)
	s.transmitter.network.Send(now, request)
}
