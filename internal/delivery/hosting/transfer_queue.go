package hosting

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// A record is a pending transfer if this log has it and the account's present home does not: it turned up in a late tail
// after a move, or was written while another home had a higher move counter. It stays until that home has committed it.

// maxTransferKeys is the number of an account's latest keys for which a discard keeps a record.TransferKey.
const maxTransferKeys = 4

// transferState is the volatile state of an account's pending transfers.
type transferState struct {
	notice   protocol.Sequence // the stamp of the data_loss event that precedes the queued events
	transfer transferRequest
}

// transferQueue stores the pending transfers of all accounts.
type transferQueue struct {
	*core.Environment
	events *core.EventLog

	dueAt clock.Instant // see transferAgent
}

func (q *transferQueue) appendTransfer(now clock.Instant, owner *core.Account, appended record.PendingTransfer) {
	q.events.AppendSetting(now, owner, &record.Record{Kind: record.KindPendingTransfer, PendingTransfer: appended}, true)
}

// queueRecord queues a record for the account's present home.
func (q *transferQueue) queueRecord(now clock.Instant, owner *core.Account, transferred *record.Record) {
	transferred.Account = owner.ID()
	queued := &getMoveState(owner).transfers
	if transferred.Kind == record.KindEvent && !isCancellation(&transferred.Event) {
		// The event comes out of order, so a data_loss event precedes it, unless the account took this one with it.
		if moveState := owner.MoveState(); queued.notice.IsZero() {
			if queued.notice = moveState.Loss.Stamp; queued.notice.IsZero() || moveState.NotifiedGeneration < q.Log.DataLossGeneration() {
				queued.notice = q.events.AllocateSequence(owner)
			}
		}
		notice := record.Event{Type: record.TypeDataLoss, Stamp: queued.notice}
		if transferred.Event.Reason == reasonInherited {
			notice.Reason = reasonInherited
		}
		q.queueOnce(now, owner, notice.Append(nil, owner.ID()))
	}
	q.queueOnce(now, owner, transferred.Append(nil))
}

func (q *transferQueue) queueOnce(now clock.Instant, owner *core.Account, encoded []byte) {
	if owner.CountPendingTransfers() == 0 {
		q.dueAt = 0
	}
	if !owner.HasPendingTransfer(encoded) {
		q.appendTransfer(now, owner, record.PendingTransfer{Index: owner.NextTransferIndex(), Record: encoded})
	}
}

// releaseTransfers deletes the account's pending transfers below endIndex.
func (q *transferQueue) releaseTransfers(now clock.Instant, owner *core.Account, endIndex uint64) {
	if owner.CountPendingTransfers() > 0 {
		q.appendTransfer(now, owner, record.PendingTransfer{Index: endIndex})
	}
	if owner.CountPendingTransfers() == 0 {
		getMoveState(owner).transfers.notice = protocol.Sequence{}
	}
}

// keepTransferKeys lets records be forwarded after keys are deleted. A transfer key opens none of the
// account's conversations, but can add to its mailbox, so a log that expects no late tail keeps none.
func (q *transferQueue) keepTransferKeys(now clock.Instant, owner *core.Account, keys []*identity.PrivateKey) {
	if q.Log.DataLossGeneration() == 0 && owner.CountPendingTransfers() == 0 {
		return
	}
	for _, key := range keys[max(0, len(keys)-maxTransferKeys):] {
		kept := record.TransferKey{PublicKey: key.Public(), PairKey: deriveTransferKey(key)}
		if !slices.Contains(owner.TransferKeys(), kept) {
			q.events.AppendSetting(now, owner, &record.Record{Kind: record.KindTransferKey, TransferKey: kept}, true)
		}
	}
}

func deriveTransferKey(key *identity.PrivateKey) sealing.Key {
	return sealing.Pair{Local: key, Remote: key.Public()}.DeriveKey()
}

// ListTransferringAccounts returns the accounts that have pending transfers.
func (h *AccountManager) ListTransferringAccounts() []identity.AccountID {
	return h.ListAccountIDs(state.SubsetTransferring)
}

// CountPendingTransfers returns the number of an account's records that its present home has yet to commit.
func (h *AccountManager) CountPendingTransfers(id identity.AccountID) int {
	if owner := h.FindAccount(id); owner != nil {
		return owner.CountPendingTransfers()
	}
	return 0
}
