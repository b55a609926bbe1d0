package delivery

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// A record is stranded if this log has it and the account's present home does not: it turned up in a late tail
// after a move, or was written while another home had a higher move counter. It stays until that home has committed it.

// maxForwardingKeys is the number of an account's latest keys for which a discard keeps a record.ForwardingKey.
const maxForwardingKeys = 4

// strandedState is what an account that has left still has in this log. It outlasts record.KindPurge.
type strandedState struct {
	records   []strandedRecord // by index
	contents  map[string]bool  // of records
	byteCount int64
	nextIndex uint64
	keys      []record.ForwardingKey
	notice    protocol.Sequence // the stamp of the data_loss event that precedes the queued events
	isListed  bool              // in strandedQueue.accounts
	transfer  strandedTransfer
}

type strandedRecord struct {
	index   uint64
	content string
}

// strandedQueue stores the stranded records of all accounts.
type strandedQueue struct {
	*environment
	events *eventLog

	accounts []*account    // that may have stranded records
	dueAt    clock.Instant // see forwarder
}

func (s *accountState) getStranded() *strandedState {
	if s.stranded == nil {
		s.stranded = &strandedState{contents: map[string]bool{}}
	}
	return s.stranded
}

func (a *account) countStranded() int {
	if a == nil || a.state == nil || a.state.stranded == nil {
		return 0
	}
	return len(a.state.stranded.records)
}

// applyStranded applies a record of KindStranded, which compaction may have repeated.
func (q *strandedQueue) applyStranded(owner *account, applied record.Stranded) {
	state := owner.getState().getStranded()
	offset, found := slices.BinarySearchFunc(state.records, applied.Index, func(stored strandedRecord, index uint64) int { return cmp.Compare(stored.index, index) })
	switch {
	case len(applied.Record) == 0:
		for _, removed := range state.records[:offset] {
			delete(state.contents, removed.content)
			state.byteCount -= int64(len(removed.content))
		}
		clear(state.records[:offset])
		state.records, state.nextIndex = state.records[offset:], max(state.nextIndex, applied.Index)
	case !found:
		added := strandedRecord{applied.Index, string(applied.Record)}
		state.records, state.contents[added.content] = slices.Insert(state.records, offset, added), true
		state.nextIndex, state.byteCount = max(state.nextIndex, added.index+1), state.byteCount+int64(len(added.content))
		if !state.isListed {
			state.isListed, q.accounts, q.dueAt = true, append(q.accounts, owner), 0
		}
	}
}

func (q *strandedQueue) appendStranded(now clock.Instant, owner *account, appended record.Stranded) {
	q.events.appendSetting(now, owner, &record.Record{Kind: record.KindStranded, Stranded: appended}, true)
	q.applyStranded(owner, appended)
}

// strandRecord queues an event or a token's revocation for the account's present home.
func (q *strandedQueue) strandRecord(now clock.Instant, owner *account, stranded *record.Record) {
	stranded.Account = owner.id
	state := owner.getState().getStranded()
	if stranded.Kind == record.KindEvent && !isCancellation(&stranded.Event) {
		// The event comes out of order, so a data_loss event precedes it, unless the account took this one with it.
		if moveState := owner.state.moveState; state.notice.IsZero() {
			if state.notice = moveState.Loss.Stamp; state.notice.IsZero() || moveState.NotifiedGeneration < q.log.DataLossGeneration() {
				state.notice = q.events.allocateSequence(owner)
			}
		}
		notice := record.Event{Type: record.TypeDataLoss, Stamp: state.notice}
		if stranded.Event.Reason == reasonInherited {
			notice.Reason = reasonInherited
		}
		q.queueOnce(now, owner, notice.Append(nil, owner.id))
	}
	q.queueOnce(now, owner, stranded.Append(nil))
}

func (q *strandedQueue) queueOnce(now clock.Instant, owner *account, encoded []byte) {
	if state := owner.state.stranded; !state.contents[string(encoded)] {
		q.appendStranded(now, owner, record.Stranded{Index: state.nextIndex, Record: encoded})
	}
}

// releaseStranded deletes the account's stranded records below endIndex.
func (q *strandedQueue) releaseStranded(now clock.Instant, owner *account, endIndex uint64) {
	if owner.countStranded() > 0 {
		q.appendStranded(now, owner, record.Stranded{Index: endIndex})
	}
	if owner.countStranded() == 0 {
		owner.state.stranded.notice = protocol.Sequence{}
	}
}

// keepForwardingKeys lets records be forwarded after keys are deleted. A forwarding key opens none of the
// account's conversations, but can add to its mailbox, so a log that expects no late tail keeps none.
func (q *strandedQueue) keepForwardingKeys(now clock.Instant, owner *account, keys []*identity.PrivateKey) {
	if q.log.DataLossGeneration() == 0 && owner.countStranded() == 0 {
		return
	}
	for _, key := range keys[max(0, len(keys)-maxForwardingKeys):] {
		kept := record.ForwardingKey{PublicKey: key.Public(), PairKey: deriveForwardingKey(key)}
		if owner.getState().getStranded().addKey(kept) {
			q.events.appendSetting(now, owner, &record.Record{Kind: record.KindForwardingKey, ForwardingKey: kept}, true)
		}
	}
}

func deriveForwardingKey(key *identity.PrivateKey) sealing.Key {
	return sealing.Pair{Local: key, Remote: key.Public()}.DeriveKey()
}

// addKey reports whether key is new.
func (s *strandedState) addKey(key record.ForwardingKey) bool {
	if slices.Contains(s.keys, key) {
		return false
	}
	s.keys = append(s.keys, key)
	return true
}

// emitStranded emits the stranded records and the forwarding keys.
func emitStranded(owner *account, emit emitRecord) {
	state := owner.state.stranded
	if state == nil {
		return
	}
	for _, key := range state.keys {
		emit(&record.Record{Kind: record.KindForwardingKey, Account: owner.id, ForwardingKey: key})
	}
	for _, stored := range state.records {
		emit(&record.Record{Kind: record.KindStranded, Account: owner.id, Stranded: record.Stranded{Index: stored.index, Record: []byte(stored.content)}})
	}
}

// measureStranded estimates the size of what emitStranded emits.
func measureStranded(state *strandedState) int64 {
	if state == nil {
		return 0
	}
	return state.byteCount + int64(len(state.records)+len(state.keys))*settingSize
}

// ListStrandedAccounts returns the accounts that have stranded records.
func (h *hosting) ListStrandedAccounts() (ids []identity.AccountID) {
	for _, owner := range h.stranded.accounts {
		if owner.countStranded() > 0 {
			ids = append(ids, owner.id)
		}
	}
	return ids
}

// CountStrandedRecords returns the number of an account's records that its present home has yet to commit.
func (h *hosting) CountStrandedRecords(id identity.AccountID) int {
	return h.accounts.byID.Get(id).countStranded()
}
