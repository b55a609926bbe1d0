package send

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// A refused delivery is kept like any other failure, for the status of its message and for a retry. It may fit no share, so
// the refused deliveries of a sender have a limit of their own. A restart or a move counts them towards the first share.

// fitsRefusal reports whether sender may save a message with a refused delivery.
func (s *submitter) fitsRefusal(sender *core.Account) bool {
	return s.outbox.refusedBytes[sender]+EstimateQueuedCharge(sender) < s.storage.GetRefusalLimit()
}

// failRefused fails a delivery that has just been started. The first of a message is charged for its content.
func (o *outbox) failRefused(now clock.Instant, started *outgoing, isFirst bool) {
	if o.abortMessage(now, started, cmp.Or(started.conversation.getReason(), record.ReasonNoAnswer)); !started.IsRetained() {
		return
	}
	if started.refusedCharge = int32(started.GetQuotaCharge()); isFirst {
		started.refusedCharge = int32(started.getChargeWithContent())
	}
	o.refusedBytes[started.sender] += int64(started.refusedCharge)
}

// releaseRefused must follow the removal of a message.
func (o *outbox) releaseRefused(released *outgoing) {
	if released.refusedCharge == 0 {
		return
	}
	if o.refusedBytes[released.sender] -= int64(released.refusedCharge); o.refusedBytes[released.sender] == 0 {
		delete(o.refusedBytes, released.sender)
	}
}
