package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// lostKeysID is the ID of the history entry that stands for an account's lost idempotency keys. Like them, the
// entry survives restarts and moves, and expires after Limits.Retention.
var lostKeysID = message.ID([]byte("hm-lost-keys-v1\x00"))

// recordLostKeys records that sender may have used idempotency keys that this log lacks.
func (o *outbox) recordLostKeys(now clock.Instant, sender *account) {
	entry := history.Entry{ID: lostKeysID, Deadline: o.wall(now).UnixMicro(), Account: sender.index, Attempts: history.StatusDropped}
	stored := record.Record{Kind: record.KindHistory, History: []record.HistoryEntry{{Sender: sender.id, Entry: entry}}}
	o.history.Add(now, entry, o.events.appendRecord(now, &stored, true))
	o.uncommittedSendsUntil = now.Add(o.limits.Retention.Duration)
}

// hasLostKeys reports whether a key that recordLostKeys refers to may not have expired yet. The entry alone does not
// decide that, because the history of a quiet relay keeps it for longer.
func (o *outbox) hasLostKeys(now clock.Instant, sender *account) bool {
	if now >= o.uncommittedSendsUntil {
		return false
	}
	_, isFound, err := o.history.Find(sender.index, lostKeysID)
	return isFound || err != nil
}
