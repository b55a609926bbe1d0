package delivery

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// lostKeysID is the ID of the history entry that stands for an account's lost idempotency keys. Like them, the
// entry survives restarts and moves, and expires after Limits.Retention.
var lostKeysID = message.ID([]byte("hm-lost-keys-v1\x00"))

// recordLostKeys records that sender may have used idempotency keys that this log lacks.
func (o *outbox) recordLostKeys(now clock.Instant, sender *account) {
	entry := history.Entry{ID: lostKeysID, Deadline: o.wall(now).UnixMicro(), Account: sender.Index(), Attempts: history.StatusDropped}
	stored := record.Record{Kind: record.KindHistory, History: []record.HistoryEntry{{Sender: sender.ID(), Entry: entry}}}
	o.events.appendRecord(now, &stored, true)
	o.uncommittedSendsUntil = now.Add(o.limits.Retention.Duration)
}

// hasLostKeys reports whether a key that recordLostKeys refers to may not have expired yet. The entry alone does not
// decide that, because the history of a quiet relay keeps it for longer.
func (o *outbox) hasLostKeys(now clock.Instant, sender *account) bool {
	if now >= o.uncommittedSendsUntil {
		return false
	}
	_, isFound, err := o.state.History().Find(sender.Index(), lostKeysID)
	return isFound || err != nil
}

// GetLossEnd returns the first epoch that follows all lost records of this log, or 0 if it has lost none.
func (m *Mover) GetLossEnd() uint64 {
	if m.state.Pairs().Gaps.IsOpen || m.log.DataLossGeneration() > m.state.NotifiedGeneration() {
		return math.MaxUint64
	}
	return m.state.Pairs().Gaps.CompleteFrom
}

// SetRelayLossEnd takes the highest GetLossEnd and GetVoidEnd of the relay's shards, any of which may have lost an import.
func (m *Mover) SetRelayLossEnd(lossEnd, voidEnd uint64) {
	m.relayLossEnd, m.relayVoidEnd = lossEnd, voidEnd
}

// mayHaveLostImportedKeys reports whether lost records may hold the idempotency keys of an earlier import of an export. The export follows the loss
// if it names a later epoch, or if it was written in this run, and the run has outlasted the lost keys.
func (m *Mover) mayHaveLostImportedKeys(now clock.Instant, exportedAt protocol.Timestamp) bool {
	uptime := now.Sub(m.promotedAt)
	return exportedAt.Epoch < max(m.GetLossEnd(), m.relayLossEnd) &&
		(uptime < m.limits.Retention.Duration || m.wall(now).Sub(time.UnixMicro(exportedAt.UnixMicro)) > uptime)
}

// findLatestEpoch returns the highest number of an epoch that stored names, or 0.
func findLatestEpoch(stored *record.Record) uint64 {
	latest := max(stored.Event.Epoch, stored.Pair.Newest.Epoch, stored.Gaps.Horizon.Epoch)
	for _, entry := range stored.History {
		latest = max(latest, entry.Epoch)
	}
	return latest
}
