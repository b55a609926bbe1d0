package send

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
)

// transmitter seals a conversation's requests and opens its replies, or hands the requests to a local recipient.
type transmitter struct {
	*core.Environment
	outbox    *outbox
	events    *core.EventLog
	scheduler *scheduler
	network   forward.Sender
	sealer    *sealing.Sealer
	keyring   *sealing.Keyring
	local     *receive.Receiver // of this log

	sentContents sentContents

	// The arguments of local are kept here, so that they are not allocated.
	source  receive.Source
	attempt protocol.Message
	packer  protocol.RecipientPacker
}

// channel is how a conversation reaches its recipient in one epoch.
type channel struct {
	binding sealing.Binding
	key     sealing.Key   // zero if the recipient is local
	local   *core.Account // the recipient if this relay hosts it, in which case nothing is sealed
}

// sendResult is the result of trying to send a request.
type sendResult uint8

const (
	sendStarted  sendResult = iota
	sendRejected            // the forward.Sender has no usable first hop
	sendAwaited             // the conversation is served again after a key agreement or a commit
	sendBlocked             // the epoch, a key or the record is unavailable: see conversation.reason
)

// openChannel sets c.channel for an epoch.
func (t *transmitter) openChannel(now clock.Instant, c *conversation, held *epoch.Epoch) sendResult {
	if held == nil {
		c.reason = record.ReasonEpochUnavailable
		return sendBlocked
	}
	if c.channel.binding.Epoch == held.Tag && (!c.channel.key.IsZero() || c.channel.local.IsServed()) {
		return sendStarted
	}
	own := c.sender.Locate(held)
	recipient, found := held.Snapshot.FindID(c.destination.id)
	if own.Key == nil || !found {
		if c.reason = record.ReasonKeyUnusable; c.sender.AwaitsEnrolment(held) {
			c.reason = record.ReasonAwaitingEnrolment
		}
		return sendBlocked
	}
	binding := sealing.Binding{Epoch: held.Tag, Sender: own.Index, Recipient: recipient}
	pair := sealing.Pair{Local: own.Key, Remote: held.Snapshot.PublicKey(recipient)}
	if local := t.FindAccount(c.destination.id); local.IsServed() && local.FindKey(pair.Remote) != nil {
		c.channel = channel{binding: binding, local: local}
		return sendStarted
	}
	key, ready := t.keyring.GetKey(now, pair)
	switch {
	case !ready:
		t.awaitChannel(c, binding, pair)
		return sendAwaited
	case key.IsZero():
		c.reason = record.ReasonKeyUnusable
		return sendBlocked
	}
	c.channel = channel{binding: binding, key: key}
	return sendStarted
}

func (t *transmitter) awaitChannel(c *conversation, binding sealing.Binding, pair sealing.Pair) {
	if c.awaitsWorker {
		return
	}
	c.awaitsWorker = true
	t.keyring.AwaitKey(pair, func(_ clock.Instant, key sealing.Key) {
		c.awaitsWorker, c.channel = false, channel{binding: binding, key: key}
		t.scheduler.markReady(c)
	})
}

// transmitMessage makes one attempt to deliver the pending message at index.
func (t *transmitter) transmitMessage(now clock.Instant, c *conversation, index int) sendResult {
	sent := c.queue.At(index)
	if !sent.mayLeave(t.Log.Committed()) {
		return sendAwaited
	}
	pinned := t.chooseEpoch(sent)
	if result := t.openChannel(now, c, pinned); result != sendStarted {
		return result
	}
	if c.channel.local == nil && !sent.isCommitted(t.Log.Committed()) { // its recipient has just left this log
		sent.sharesCommit = false
		return sendAwaited
	}
	if sent.keyBinding == keyUnbound || sent.keyBinding == keyBoundInAdvance && sent.Descriptor().RecipientKey != c.findRecipientKey(pinned) {
		return t.requestKeyBinding(now, c, index, pinned)
	}
	if t.startLoad(c, sent) {
		return sendAwaited
	}
	stored, err := t.events.ReadEvent(sent.Position())
	if err != nil {
		c.reason = record.ReasonStorageError
		return sendBlocked
	}
	if !sent.hasPingAnswer {
		sent.attempts++
	}
	sent.hasPingAnswer = false
	sent.firstSentAt, sent.sentAt = cmp.Or(sent.firstSentAt, now), now
	t.attempt = protocol.Message{
		Descriptor: sent.describe(), Previous: c.findPrevious(index), Floor: c.computeFloor(t.Log.Committed()),
		Forgery: c.forgery, Attempt: sent.attempts + t.getAttemptOffset(sent), Home: t.Shortcuts.DescribeHome(false), Content: stored.Content,
		KeyRetention: min(t.Limits.Retention.Duration, protocol.MaxKeyRetention), FollowsKeyExpiry: sent.followsKeyExpiry,
	}
	if c.cutoff != nil && t.attempt.Floor.Less(c.cutoff.oldestPending) {
		t.attempt.OldestPending = c.cutoff.oldestPending
	}
	if c.channel.local != nil {
		t.source = receive.NewLocalSource(&c.channel.local.Account, c.sender.ID(), pinned.Snapshot.Handle(c.channel.binding.Sender), pinned.Number, c)
		t.local.ReceiveMessage(now, &t.source, &t.attempt)
	} else if !t.sendAttempt(now, c, pinned, sent) {
		return sendRejected
	}
	sent.mayHaveArrived, sent.keyBinding = true, keyFinal
	if sent.attempts == 1 {
		t.Counters.FirstAttempts.Increment()
	} else {
		t.Counters.Retransmissions.Increment()
	}
	return sendStarted
}

// sendAttempt seals and sends t.attempt. A retry always carries the content, so delivery never depends on another recipient.
func (t *transmitter) sendAttempt(now clock.Instant, c *conversation, pinned *epoch.Epoch, sent *outgoing) bool {
	t.choosePath(now, c, sent, sent.attempts > 1)
	attempt, id := &t.attempt, t.attempt.GetMessageID()
	switch {
	case sent.FanOut().IsShared() && sent.attempts == 1 && t.sentContents.hasContent(now, id, sent.home):
		attempt.Content, attempt.OmitsContent = nil, true
	case sent.FanOut().HasLongList():
		t.packer.PackRecipients(attempt, pinned)
	}
	t.Buffers.Plaintext = attempt.Append(t.Buffers.Plaintext[:0])
	isSent := t.sendPacket(now, c, pinned, sent, t.sealRequest(c))
	// A home may not open a request for a recipient that has stopped answering.
	if isSent && sent.FanOut().IsShared() && !attempt.OmitsContent && c.destination.isOpen() {
		t.sentContents.addContent(now, id, sent.home)
	}
	return isSent
}

// chooseEpoch returns the epoch of a message's next attempt, or nil if the relay does not hold it. One that was saved before
// its sender's enrolment has never been routed in its own.
func (t *transmitter) chooseEpoch(sent *outgoing) *epoch.Epoch {
	pinned, active := t.Epochs.FindByNumber(sent.Epoch()), t.Epochs.Active
	if !sent.HasAutoRetry() || active == nil || active.Number <= sent.Epoch() {
		return pinned
	}
	// A restart would undo a notice that is not committed, and the message would have changed its epoch without one.
	if sent.IsOverdue() && sent.failureEnd <= t.Log.Committed() || pinned != nil && sent.sender.AwaitsEnrolment(pinned) {
		return active
	}
	return pinned
}

// startLoad makes c wait if the record of sent is not in memory, or the archived pair of a recipient in this log, and reports whether it did.
func (t *transmitter) startLoad(c *conversation, sent *outgoing) bool {
	var load func()
	if sent.FanOut().IsShared() {
		load = t.events.FindEventLoad(sent.Position())
	} else {
		load = t.Log.FindLoad(sent.Position())
	}
	if recipient := c.channel.local; recipient != nil {
		if position, mayExist := t.State.PairArchive().LocateArchivedPair(&recipient.Account, c.sender.ID()); mayExist {
			load = core.JoinLoads(load, t.Log.FindLoad(position))
		}
	}
	if load == nil || sent.loadCount == core.MaxEventLoads { // a load may have failed, and the read reports why
		sent.loadCount = 0
		return false
	}
	c.awaitsWorker = true
	sent.loadCount++
	t.Loader.RequestLoad(load, func(clock.Instant) {
		c.awaitsWorker = false
		t.scheduler.markReady(c)
	})
	return true
}

// sendRequest seals and sends buffers.plaintext, which is about subject.
func (t *transmitter) sendRequest(now clock.Instant, c *conversation, held *epoch.Epoch, subject *outgoing, isRetry bool) bool {
	t.choosePath(now, c, subject, isRetry)
	return t.sendPacket(now, c, held, subject, t.sealRequest(c))
}

func (t *transmitter) sealRequest(c *conversation) []byte {
	return t.sealer.SealRequest(c.channel.key, c.channel.binding, t.Buffers.Plaintext)
}

// sendPacket follows choosePath.
func (t *transmitter) sendPacket(now clock.Instant, c *conversation, held *epoch.Epoch, subject *outgoing, packet []byte) bool {
	request := newRequest(held, c.channel.binding.Recipient, subject.home, subject.variation)
	request.RequestID, request.Payload = c.flow.CorrelationID(), packet
	request.Unreliable = c.destination.flow.IsDeflectionDue(now) // nearly all such probes only confirm an absence
	return t.network.Send(now, request)
}

// openReply returns the content of a sealed reply for c, which may be nil, or nil if it is not authentic.
// The result is valid until the next call.
func (t *transmitter) openReply(now clock.Instant, c *conversation, payload []byte) *protocol.Reply {
	tag, sealed, err := sealing.ParseReply(payload)
	if err != nil {
		t.Counters.Malformed.Increment()
		return nil
	}
	held := t.Epochs.FindByTag(tag)
	if c == nil || held == nil || t.openChannel(now, c, held) != sendStarted || c.channel.key.IsZero() {
		t.Counters.LateReplies.Increment()
		return nil
	}
	plaintext, err := t.sealer.OpenReply(c.channel.key, c.channel.binding, sealed)
	if err != nil {
		t.Counters.Unauthentic.Increment()
		return nil
	}
	reply := &t.Buffers.Reply
	if reply.Decode(plaintext) != nil {
		t.Counters.Malformed.Increment()
		return nil
	}
	return reply
}

// chooseCancelEpoch returns the active epoch if it lists usable keys of both ends of c, and otherwise the
// latest earlier one that does. It returns the active epoch, which may be nil, if there is none.
func (t *transmitter) chooseCancelEpoch(c *conversation) *epoch.Epoch {
	active := t.Epochs.Active
	isUsable := func(held *epoch.Epoch) bool {
		recipient, isListed := held.Snapshot.FindID(c.destination.id)
		return isListed && !held.Snapshot.PublicKey(recipient).IsZero() && c.sender.Locate(held).Key != nil
	}
	if active == nil || isUsable(active) {
		return active
	}
	var latest *epoch.Epoch
	for _, held := range t.Epochs.Held {
		if held.Number < active.Number && (latest == nil || latest.Number < held.Number) && isUsable(held) {
			latest = held
		}
	}
	return cmp.Or(latest, active)
}

// transmitCancels sends one request of kind, about the first protocol.MaxCancels of unsettled. The recipient bars them, so it
// stops at a failure that is not committed: after a restart that message would be pending again.
func (t *transmitter) transmitCancels(now clock.Instant, c *conversation, kind protocol.Kind, unsettled []*outgoing) sendResult {
	unsettled = unsettled[:min(len(unsettled), protocol.MaxCancels)]
	if index := slices.IndexFunc(unsettled, func(failed *outgoing) bool { return failed.failureEnd > t.Log.Committed() }); index == 0 {
		return sendAwaited
	} else if index > 0 {
		unsettled = unsettled[:index]
	}
	chosen := t.chooseCancelEpoch(c)
	if result := t.openChannel(now, c, chosen); result != sendStarted {
		return result
	}
	cancels := make([]protocol.Descriptor, len(unsettled))
	for index := range cancels {
		// A restart can activate an older epoch for a while, in which the recipient rejects the request.
		cancels[index] = unsettled[index].describe()
		if cancels[index].SavedAt.Epoch > chosen.Number {
			return sendBlocked
		}
	}
	t.Counters.Cancels.Increment()
	if c.channel.local != nil {
		t.source = receive.NewLocalSource(&c.channel.local.Account, c.sender.ID(), "", chosen.Number, c)
		t.local.ReceiveCancels(now, &t.source, kind, cancels)
		return sendStarted
	}
	t.Buffers.Plaintext = protocol.AppendCancels(t.Buffers.Plaintext[:0], kind, cancels)
	if !t.sendRequest(now, c, chosen, unsettled[0], c.settlement.requestCount > 0) {
		return sendRejected
	}
	return sendStarted
}

// getAttemptOffset returns what requests add to sent.attempts. A recipient takes attempt 1 for the only copy, and the
// attempts before a restart, a move or a data loss are not counted.
func (t *transmitter) getAttemptOffset(sent *outgoing) uint32 {
	if sent.Sequence().Incarnation != t.events.GetIncarnation(sent.sender) || sent.Descriptor().MayRepeatLostSend {
		return 1
	}
	return 0
}
