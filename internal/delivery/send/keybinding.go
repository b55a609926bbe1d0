package send

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A recipient that was created again refuses a message that may have arrived under its lost key. So the content of
// a message with auto-retry leaves only after the holder of a key has answered, and a committed record has bound
// the message to that key. Until then it can take any key, also after a restart or a move.

// keyBindingState says whether the RecipientKey of a pending message can still change.
//
//	             bindMessages                    first transmission
//	keyUnbound <--------------> keyBoundInAdvance ----------------> keyFinal
//	     ^      another key, a stall or a stop                         |
//	     +-------------------------- a cutoff -------------------------+
type keyBindingState uint8

const (
	keyFinal          keyBindingState = iota // it has no auto-retry, or a copy may have left
	keyUnbound                               // the log may say that no copy has left, so none may leave
	keyBoundInAdvance                        // no copy has left, so another binding may replace this one
)

// minBindingLookahead is how many messages beyond a conversation's window are bound in advance, so that a
// backlog does not wait for each commit.
const minBindingLookahead = 256

// awaitsKeyBinding reports whether the message at index must wait for an answer to an earlier one.
func (c *conversation) awaitsKeyBinding(index int) bool {
	return index > 0 && c.queue.At(index).IsPending() && c.queue.At(index).keyBinding == keyUnbound
}

// sendsOnlyOldest reports whether an outage or a deferral limits the window to one message.
func (c *conversation) sendsOnlyOldest() bool { return !c.destination.isOpen() || c.deferralCount > 0 }

// findRecipientKey returns the recipient's key in held, or 0 if held is nil or does not list the recipient.
func (c *conversation) findRecipientKey(held *epoch.Epoch) protocol.KeyTag {
	if held == nil {
		return 0
	}
	index, isListed := c.channel.binding.Recipient, true
	if held.Tag != c.channel.binding.Epoch {
		index, isListed = held.Snapshot.FindID(c.destination.id)
	}
	if !isListed {
		return 0
	}
	return protocol.NewKeyTag(held.Snapshot.PublicKey(index))
}

// requestKeyBinding is the attempt of the message at index, which needs a binding. c.channel must be open for pinned.
func (t *transmitter) requestKeyBinding(now clock.Instant, c *conversation, index int, pinned *epoch.Epoch) sendResult {
	unbound := c.queue.At(index)
	unbound.keyBinding, c.boundCount = keyUnbound, min(c.boundCount, index)
	switch {
	case c.awaitsKeyBinding(index):
		return sendAwaited
	case t.Role == core.Draining:
		return sendBlocked
	case !t.hasBindingSpace():
		c.reason = record.ReasonStorageError
		return sendBlocked
	case c.channel.local != nil:
		t.bindMessages(now, c)
		return sendAwaited
	}
	unbound.attempts++
	unbound.sentAt, unbound.hasPingAnswer = now, false
	t.Buffers.Plaintext = protocol.AppendPing(t.Buffers.Plaintext[:0], unbound.Sequence(), unbound.attempts)
	if !t.sendRequest(now, c, pinned, unbound, unbound.attempts > 1) {
		return sendRejected
	}
	return sendStarted
}

// hasBindingSpace is true on a full disk too: a delivered message leaves the reserve for one of its notices
// unused, which exceeds its binding.
func (t *transmitter) hasBindingSpace() bool { return t.Log.GetSpareBytes() > 0 }

// applyPingAnswer binds the oldest message if the ping was for its sequence.
func (d *dispatcher) applyPingAnswer(now clock.Instant, c *conversation, sequence protocol.Sequence, attempt uint32) {
	if c.findPending(sequence) != 0 || c.queue.Front().keyBinding != keyUnbound {
		return
	}
	unbound := c.queue.Front()
	feedback := flow.Answer{SentAt: unbound.sentAt}
	if attempt == unbound.attempts {
		c.destination.path.recordAnswer(now, unbound.variation, feedback.SentAt, &d.Counters)
		unbound.hasPingAnswer, unbound.variation = true, shortestPath
	}
	d.scheduler.markResponsive(now, c, &unbound.ticket, feedback)
	d.transmitter.bindMessages(now, c)
}

// bindMessages binds the next messages of c to the key of c.channel, whose holder has just answered.
func (t *transmitter) bindMessages(now clock.Instant, c *conversation) {
	if t.Role == core.Draining {
		return
	}
	end := 2*c.sentCount + minBindingLookahead
	if c.sendsOnlyOldest() {
		end = 1
	}
	var binding record.KeyBinding
	var bound []*outgoing
	arrival, isInWindow := arrivalRestored, false
	for ; c.boundCount < min(end, c.queue.Len()) && len(binding.IDs) < record.MaxBindingIDs; c.boundCount++ {
		queued := c.queue.At(c.boundCount)
		if !queued.IsPending() || queued.keyBinding == keyFinal {
			continue
		}
		binding.Key = c.findRecipientKey(t.Epochs.FindByTag(c.channel.binding.Epoch))
		if binding.Key == 0 || binding.Key != c.findRecipientKey(t.chooseEpoch(queued)) || !t.hasBindingSpace() {
			break
		}
		queued.keyBinding, isInWindow = keyBoundInAdvance, isInWindow || c.boundCount < c.sentCount
		if c.sender.MayLackBinding(queued.Sequence()) {
			queued.keyBinding = keyFinal
			continue
		}
		if !queued.IsOverdue() && c.boundCount == 0 && !queued.class.IsWaiting() {
			arrival = arrivalNew
		}
		bound, binding.IDs = append(bound, queued), append(binding.IDs, queued.ID())
	}
	if isInWindow { // the window holds only committed messages
		c.rewindWindow()
		t.scheduler.flow.ReleaseAll(now, &c.flow)
	}
	if len(bound) == 0 {
		return
	}
	recordEnd := t.appendKeyBinding(now, c, binding) + 1
	for _, queued := range bound {
		queued.savedEnd = recordEnd
	}
	t.scheduler.uncommitted.PushBack(uncommittedMessage{end: recordEnd, correlationID: c.flow.CorrelationID(), arrival: arrival})
}

// unbindMessages undoes the bindings of the untransmitted messages that wait behind a stalled one.
func (t *transmitter) unbindMessages(now clock.Instant, c *conversation) {
	if c.boundCount <= 1 || !c.sendsOnlyOldest() || !t.Log.HasFreeSpace() {
		return
	}
	var untransmitted []*outgoing
	for index := 1; index < c.boundCount; index++ {
		if queued := c.queue.At(index); queued.isBoundInAdvance() {
			untransmitted = append(untransmitted, queued)
		}
	}
	c.boundCount = 1
	t.appendUnbindings(now, c, untransmitted)
}

func (m *outgoing) isBoundInAdvance() bool {
	return m.IsPending() && m.keyBinding == keyBoundInAdvance
}

// appendUnbindings unbinds messages of c, of which no copy has arrived or can arrive.
func (t *transmitter) appendUnbindings(now clock.Instant, c *conversation, messages []*outgoing) {
	for batch := range slices.Chunk(messages, record.MaxBindingIDs) {
		var binding record.KeyBinding
		for _, unbound := range batch {
			unbound.keyBinding, binding.IDs = keyUnbound, append(binding.IDs, unbound.ID())
		}
		t.appendKeyBinding(now, c, binding)
	}
}

func (t *transmitter) appendKeyBinding(now clock.Instant, c *conversation, binding record.KeyBinding) store.Position {
	position, _ := t.events.AppendRecord(now, &record.Record{Kind: record.KindKeyBinding, Account: c.sender.ID(), KeyBinding: binding}, true)
	return position
}
