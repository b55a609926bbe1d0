package hosting

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// GetLossEnd returns the first epoch that follows all lost records of this log, or 0 if it has lost none.
func (m *Mover) GetLossEnd() uint64 {
	if m.State.RelayGaps().IsOpen || m.Log.DataLossGeneration() > m.State.NotifiedGeneration() {
		return math.MaxUint64
	}
	return m.State.RelayGaps().CompleteFrom
}

// SetRelayLossEnd takes the highest GetLossEnd and GetVoidEnd of the relay's shards, any of which may have lost an import.
func (m *Mover) SetRelayLossEnd(lossEnd, voidEnd uint64) {
	m.relayLossEnd, m.relayVoidEnd = lossEnd, voidEnd
}

// mayHaveLostImportedKeys reports whether lost records may hold the idempotency keys of an earlier import of an export. The export follows the loss
// if it names a later epoch, or if it was written in this run, and the run has outlasted the lost keys.
func (m *Mover) mayHaveLostImportedKeys(now clock.Instant, exportedAt protocol.Timestamp) bool {
	uptime := now.Sub(m.PromotedAt)
	return exportedAt.Epoch < max(m.GetLossEnd(), m.relayLossEnd) &&
		(uptime < m.Limits.Retention.Duration || m.Wall(now).Sub(time.UnixMicro(exportedAt.UnixMicro)) > uptime)
}

// findLatestEpoch returns the highest number of an epoch that stored names, or 0.
func findLatestEpoch(stored *record.Record) uint64 {
	latest := max(stored.Event.Epoch, stored.Pair.Newest.Epoch, stored.Gaps.Horizon.Epoch)
	for _, entry := range stored.History {
		latest = max(latest, entry.Epoch)
	}
	return latest
}

func (m *Mover) recordExportEpoch(now clock.Instant, owner *core.Account) {
	changed := owner.MoveState()
	if changed.ExportEpoch = 0; m.Epochs.Active != nil {
		changed.ExportEpoch = m.Epochs.Active.Number
	}
	m.accounts.setMoveState(now, owner, changed)
}

// GetExportEpoch returns record.MoveState.ExportEpoch of an account, or 0.
func (m *Mover) GetExportEpoch(id identity.AccountID) uint64 {
	if owner := m.FindAccount(id); owner != nil {
		return owner.MoveState().ExportEpoch
	}
	return 0
}

// MayHaveLostImport reports whether the relay's lost records may hold an import of an export whose
// record.MoveState.ExportEpoch is exportEpoch, and so a revocation of any of its tokens. It relies on no clock.
func (m *Mover) MayHaveLostImport(exportEpoch uint64) bool {
	return exportEpoch < max(m.GetVoidEnd(), m.relayVoidEnd)
}

// GetVoidEnd is GetLossEnd, or 0 if no loss of this log has voided its tokens.
func (m *Mover) GetVoidEnd() uint64 {
	if m.Log.VoidGeneration() == 0 && m.State.VoidGeneration() == 0 {
		return 0
	}
	return m.GetLossEnd()
}
