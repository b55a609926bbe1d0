package receive

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// Earlier releases send a tentative attempt while they still commit its message, and log those that they receive.

// discardAttempt has the sender repeat an attempt that has left no trace, once its message is committed.
func (r *Receiver) discardAttempt(now clock.Instant, from *Source, attempt *protocol.Message) {
	r.replier.queueAnswer(now, from, protocol.Sequence{}, protocol.Answer{ID: attempt.ID, Sequence: attempt.Sequence, Attempt: attempt.Attempt, Verdict: protocol.VerdictDiscarded})
}

// ConfirmTentativeMessage accepts a message that an earlier release has logged, after a restore. A start passes those of a mailbox in order.
//
// A client may have read it. The sender's disk has it, unless that has failed; so its ID is flagged, and a later incarnation that
// lacks the idempotency key adds no copy.
func (r *Receiver) ConfirmTentativeMessage(now clock.Instant, recipient *state.Account, event *record.Event) {
	descriptor, confirmation := event.Descriptor, record.Record{Kind: record.KindConfirmation, Account: recipient.ID(), Peer: event.Peer, Stamp: event.Stamp}
	descriptor.MayRepeatLostSend = true
	confirmation.Pair = state.DescribeAcceptance(&descriptor, event.Floor, &r.accepted)
	r.host.AppendRecord(now, &confirmation)
	r.recordAcceptance(now, r.state.Pairs().FindPair(now, dedup.Key{Sender: confirmation.Peer, Recipient: recipient.Index()}), descriptor.Sequence, 0)
}
