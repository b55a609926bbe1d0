package send

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// This file frees a pair from what a replaced key has left behind, at either end.

// queryFormerKey asks in the active epoch whether the recipient still holds the key that the epoch of
// waiting lists, if that has been replaced. Without it, waiting would only block the pair until its deadline.
// It asks likewise about that epoch itself, which the other side of a long partition has dropped.
func (d *dispatcher) queryFormerKey(now clock.Instant, c *conversation, waiting *outgoing) {
	t, active := d.transmitter, d.Epochs.Active
	pinned := t.chooseEpoch(waiting)
	if active == nil || pinned == nil || active.Number <= pinned.Number {
		return
	}
	formerIndex, wasListed := pinned.Snapshot.FindID(waiting.Recipient())
	index, isListed := active.Snapshot.FindID(waiting.Recipient())
	if !wasListed || !isListed {
		return
	}
	query := protocol.KeyQuery{ID: waiting.ID(), Sequence: waiting.Sequence(), Key: pinned.Snapshot.PublicKey(formerIndex)}
	isKeyReplaced := query.Key != active.Snapshot.PublicKey(index)
	mayBeDropped := d.Epochs.MayBeDropped(now, pinned.Number)
	if !isKeyReplaced && !mayBeDropped || t.openChannel(now, c, active) != sendStarted {
		return
	}
	if c.channel.local != nil {
		if c.channel.local.FindKey(query.Key) == nil {
			d.expireForLostKey(now, c, waiting, protocol.VerdictKeyLost)
		}
		return
	}
	if mayBeDropped {
		query.Epoch = pinned.Number
	}
	d.Buffers.Plaintext = query.Append(d.Buffers.Plaintext[:0])
	t.sendRequest(now, c, active, waiting, true)
}

// expireForLostKey brings the deadline forward for the messages of c that are pinned to the epoch of subject.
// Those with auto-retry thereby move to the active epoch.
func (d *dispatcher) expireForLostKey(now clock.Instant, c *conversation, subject *outgoing, verdict protocol.Verdict) {
	for index := min(c.seekNextNotice(), c.seekWithoutAutoRetry()); index < c.queue.Len() && c.queue.At(index).Epoch() <= subject.Epoch(); index++ {
		queued := c.queue.At(index)
		if !queued.IsPending() || queued.Epoch() != subject.Epoch() || queued.isRetriedAutomatically() {
			continue
		}
		if queued.expiresAt = min(queued.expiresAt, now); !queued.HasAutoRetry() {
			queued.attemptsEndAt = queued.expiresAt
		}
	}
	c.reason = record.ReasonKeyUnusable
	if verdict == protocol.VerdictEpochDropped {
		c.reason = record.ReasonEpochUnavailable
		d.scheduler.applyReturnHint(now, c.destination.id)
	}
	d.scheduler.expiries.scheduleExpiry(c)
}

// isForged reports whether a recipient has rejected a message because of a watermark that the sender has never
// issued. A former home has then used an earlier key, or lost records had a higher move counter. An account with only one
// key and no such loss may be a former home itself.
func (d *dispatcher) isForged(sender *core.Account, verdict protocol.Verdict, watermark protocol.Sequence) bool {
	isRejected := verdict == protocol.VerdictBarred || verdict == protocol.VerdictForgotten || verdict == protocol.VerdictLost
	latest := protocol.Sequence{Incarnation: d.events.GetIncarnation(sender), Counter: sender.GetVolatile().Counter}
	return isRejected && (len(sender.Keys()) > 1 || !sender.MoveState().Loss.Stamp.IsZero()) && latest.Less(watermark)
}

// disownWatermark makes the next attempts of c ask the recipient to rewind the pair.
func (d *dispatcher) disownWatermark(now clock.Instant, c *conversation, watermark protocol.Sequence) {
	seenAt := c.queue.Back().describe().SavedAt
	seenAt.RaiseTo(protocol.Timestamp{Epoch: c.queue.Back().Epoch(), UnixMicro: d.Wall(now).UnixMicro()})
	c.forgery = &protocol.Forgery{Watermark: watermark, SeenAt: seenAt}
}

// expireForDroppedEpoch ends the attempts of blocked if it is overdue and the network has dropped its epoch, as after
// a night without power. It can never arrive, and would delay the pair's new messages for a whole message_timeout.
func (d *dispatcher) expireForDroppedEpoch(now clock.Instant, c *conversation, blocked *outgoing) {
	if blocked.hasProvisionalNotice() && blocked.Epoch() < d.Epochs.GetOldestNumber() && d.Epochs.MayBeDropped(now, blocked.Epoch()) {
		d.expireForLostKey(now, c, blocked, protocol.VerdictEpochDropped)
	}
}
