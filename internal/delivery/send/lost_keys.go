package send

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/message"
)

// lostKeysID is the ID of the history entry that stands for an account's lost idempotency keys. Like them, the
// entry survives restarts and moves, and expires after Limits.Retention.
var lostKeysID = message.ID([]byte("hm-lost-keys-v1\x00"))

// RecordLostKeys records that sender may have used idempotency keys that this log lacks.
func (s *Sender) RecordLostKeys(now clock.Instant, sender *core.Account) {
	entry := history.Entry{ID: lostKeysID, Deadline: s.Wall(now).UnixMicro(), Account: sender.Index(), Attempts: history.StatusDropped}
	s.outbox.appendHistoryEntry(now, sender, entry, true)
	s.outbox.uncommittedSendsUntil = now.Add(s.Limits.Retention.Duration)
}

// hasLostKeys reports whether a key that RecordLostKeys refers to may not have expired yet. The entry alone does not
// decide that, because the history of a quiet relay keeps it for longer.
func (o *outbox) hasLostKeys(now clock.Instant, sender *core.Account) bool {
	if now >= o.uncommittedSendsUntil {
		return false
	}
	_, isFound, err := o.State.History().Find(&sender.Account, lostKeysID, o.TryReadPage)
	return isFound || err != nil
}
