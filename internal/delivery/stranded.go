package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// A record is stranded if this log has it and the account's present home does not: it turned up in a late tail
// after a move, or was written while another home had a higher move counter. It stays until that home has committed it.

// maxForwardingKeys is the number of an account's latest keys for which a discard keeps a record.ForwardingKey.
const maxForwardingKeys = 4

// strandedState is the volatile state of an account's stranded records.
type strandedState struct {
	notice   protocol.Sequence // the stamp of the data_loss event that precedes the queued events
	transfer strandedTransfer
}

// strandedQueue stores the stranded records of all accounts.
type strandedQueue struct {
	*environment
	events *eventLog

	dueAt clock.Instant // see forwarder
}

func (a *account) getStranded() *strandedState {
	volatile := a.getVolatile()
	if volatile.stranded == nil {
		volatile.stranded = &strandedState{}
	}
	return volatile.stranded
}

func (q *strandedQueue) appendStranded(now clock.Instant, owner *account, appended record.Stranded) {
	q.events.appendSetting(now, owner, &record.Record{Kind: record.KindStranded, Stranded: appended}, true)
}

// strandRecord queues an event or a token's revocation for the account's present home.
func (q *strandedQueue) strandRecord(now clock.Instant, owner *account, stranded *record.Record) {
	stranded.Account = owner.ID()
	queued := owner.getStranded()
	if stranded.Kind == record.KindEvent && !isCancellation(&stranded.Event) {
		// The event comes out of order, so a data_loss event precedes it, unless the account took this one with it.
		if moveState := owner.MoveState(); queued.notice.IsZero() {
			if queued.notice = moveState.Loss.Stamp; queued.notice.IsZero() || moveState.NotifiedGeneration < q.log.DataLossGeneration() {
				queued.notice = q.events.allocateSequence(owner)
			}
		}
		notice := record.Event{Type: record.TypeDataLoss, Stamp: queued.notice}
		if stranded.Event.Reason == reasonInherited {
			notice.Reason = reasonInherited
		}
		q.queueOnce(now, owner, notice.Append(nil, owner.ID()))
	}
	q.queueOnce(now, owner, stranded.Append(nil))
}

func (q *strandedQueue) queueOnce(now clock.Instant, owner *account, encoded []byte) {
	if owner.CountStranded() == 0 {
		q.dueAt = 0
	}
	if !owner.IsStranded(encoded) {
		q.appendStranded(now, owner, record.Stranded{Index: owner.NextStrandedIndex(), Record: encoded})
	}
}

// releaseStranded deletes the account's stranded records below endIndex.
func (q *strandedQueue) releaseStranded(now clock.Instant, owner *account, endIndex uint64) {
	if owner.CountStranded() > 0 {
		q.appendStranded(now, owner, record.Stranded{Index: endIndex})
	}
	if owner.CountStranded() == 0 {
		owner.getStranded().notice = protocol.Sequence{}
	}
}

// keepForwardingKeys lets records be forwarded after keys are deleted. A forwarding key opens none of the
// account's conversations, but can add to its mailbox, so a log that expects no late tail keeps none.
func (q *strandedQueue) keepForwardingKeys(now clock.Instant, owner *account, keys []*identity.PrivateKey) {
	if q.log.DataLossGeneration() == 0 && owner.CountStranded() == 0 {
		return
	}
	for _, key := range keys[max(0, len(keys)-maxForwardingKeys):] {
		kept := record.ForwardingKey{PublicKey: key.Public(), PairKey: deriveForwardingKey(key)}
		if !slices.Contains(owner.ForwardingKeys(), kept) {
			q.events.appendSetting(now, owner, &record.Record{Kind: record.KindForwardingKey, ForwardingKey: kept}, true)
		}
	}
}

func deriveForwardingKey(key *identity.PrivateKey) sealing.Key {
	return sealing.Pair{Local: key, Remote: key.Public()}.DeriveKey()
}

// ListStrandedAccounts returns the accounts that have stranded records.
func (h *AccountManager) ListStrandedAccounts() []identity.AccountID {
	return h.listAccountIDs(state.SubsetStranded)
}

// CountStrandedRecords returns the number of an account's records that its present home has yet to commit.
func (h *AccountManager) CountStrandedRecords(id identity.AccountID) int {
	if owner := h.findAccount(id); owner != nil {
		return owner.CountStranded()
	}
	return 0
}
