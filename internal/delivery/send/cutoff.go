package send

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// The messages behind one that a full mailbox refuses have not arrived, but delayed copies of them still can. So they
// are unbound only after the recipient has committed a cutoff, which bars every copy that is transmitted before the
// refused message has a committed outcome.

// minCutoffDeferrals is the number of consecutive deferrals, about a second's, before a cutoff is worth its commits.
const minCutoffDeferrals = 5

// cutoffState is what a conversation knows of its pair's cutoff.
type cutoffState struct {
	handled       protocol.Sequence // no message behind it remains to be unbound
	oldestPending protocol.Sequence // see protocol.Message.OldestPending
}

func (c *conversation) getCutoff() *cutoffState {
	if c.cutoff == nil {
		c.cutoff = &cutoffState{}
	}
	return c.cutoff
}

// listMessagesBehindCutoff returns the bound messages that a cutoff at the oldest one proves not to have arrived.
func (c *conversation) listMessagesBehindCutoff() (messages []*outgoing) {
	key := c.queue.Front().Descriptor().RecipientKey
	for index := 1; index < c.queue.Len() && key != 0; index++ {
		queued := c.queue.At(index)
		isBound := queued.IsPending() && queued.HasAutoRetry() && queued.keyBinding == keyFinal && queued.Descriptor().RecipientKey == key
		if isBound && !queued.IsRetry() && !queued.Descriptor().MayRepeatLostSend && !c.sender.MayLackBinding(queued.Sequence()) {
			messages = append(messages, queued)
		}
	}
	return messages
}

// requestCutoff follows each refusal of the oldest message. So it has no timeout, which would count against a recipient
// of an earlier version.
func (t *transmitter) requestCutoff(now clock.Instant, c *conversation) {
	oldest := c.queue.Front()
	if c.deferralCount < minCutoffDeferrals || c.getCutoff().handled == oldest.Sequence() || c.outcomeEnd > t.Log.Committed() {
		return
	}
	switch pinned := t.chooseEpoch(oldest); {
	case len(c.listMessagesBehindCutoff()) == 0:
		c.cutoff.handled = oldest.Sequence()
	case t.openChannel(now, c, pinned) != sendStarted:
	case c.channel.local != nil:
		t.source = receive.NewLocalSource(&c.channel.local.Account, c.sender.ID(), "", pinned.Number, c)
		t.local.ReceiveCutoff(now, &t.source, new(oldest.describe()))
	default:
		t.Buffers.Plaintext = protocol.AppendCancels(t.Buffers.Plaintext[:0], protocol.KindCutoff, []protocol.Descriptor{oldest.describe()})
		t.sendRequest(now, c, pinned, oldest, false)
	}
}

// unbindBehindCutoff handles the confirmation of a cutoff at refused.
func (t *transmitter) unbindBehindCutoff(now clock.Instant, c *conversation, refused *outgoing) {
	if refused == c.queue.Front() && c.sendsOnlyOldest() && c.sentCount <= 1 && t.Log.HasFreeSpace() {
		t.appendUnbindings(now, c, c.listMessagesBehindCutoff())
		t.unbindMessages(now, c)
		c.getCutoff().handled = refused.Sequence()
	}
}

// passCutoff makes the next attempts of c name its oldest pending message, once no restart can revive an earlier one.
// The floor alone may never pass the cutoff, since a retry at the end of the queue can hold it.
func (d *dispatcher) passCutoff(now clock.Instant, c *conversation) {
	if c.outcomeEnd <= d.Log.Committed() {
		c.getCutoff().oldestPending = c.queue.Front().Sequence()
	} else {
		d.Log.ScheduleCommit(now)
	}
	d.scheduler.applyDeferral(now, c, record.ReasonMailboxFull)
}
