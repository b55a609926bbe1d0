package graph

import (
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// HandleTable maps the handles of a revised snapshot to IDs without the snapshot's layers.
type HandleTable struct {
	base         *Snapshot
	accountCount int
	// These hold only what the revisions have changed.
	ids     map[Index]identity.AccountID
	handles map[Index]string // empty for a removed account
	holders map[string]Index // the last account that was given each handle
}

// NewHandleTable returns the table of base, which must stay open.
func NewHandleTable(base *Snapshot) *HandleTable {
	return &HandleTable{base, base.AccountCount(), map[Index]identity.AccountID{}, map[Index]string{}, map[string]Index{}}
}

// AddRevision applies the next revision, and does not retain it.
func (t *HandleTable) AddRevision(revision *Revision) {
	t.accountCount = revision.AccountCount()
	for account, id := range revision.readColumn(columnIDs).iterate() {
		t.ids[Index(account)] = identity.AccountID(id)
	}
	for account, value := range revision.readColumn(columnHandles).iterate() {
		handle := string(value)
		t.handles[Index(account)], t.holders[handle] = handle, Index(account)
	}
}

func (t *HandleTable) getID(account Index) identity.AccountID {
	if int(account) < t.base.AccountCount() {
		return t.base.ID(account)
	}
	return t.ids[account]
}

func (t *HandleTable) getHandle(account Index) string {
	if handle, isRevised := t.handles[account]; isRevised || int(account) >= t.base.AccountCount() {
		return handle
	}
	return t.base.viewHandle(account)
}

func (t *HandleTable) hasHandle(id identity.AccountID, handle string) bool {
	account, found := t.holders[handle]
	if !found {
		account, found = t.base.findExactHandle(handle)
	}
	return found && t.getHandle(account) == handle && t.getID(account) == id
}

// ListRenamed returns the accounts of t that are removed or have another handle in later, in ascending order.
func (t *HandleTable) ListRenamed(later *HandleTable) (accounts []Index) {
	for _, account := range t.listCandidates(later) {
		if handle := t.getHandle(account); handle != "" && !later.hasHandle(t.getID(account), handle) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// listCandidates returns, in ascending order, the accounts of t whose handles may differ in later.
// On a common base, those are only the ones that a revision has changed.
func (t *HandleTable) listCandidates(later *HandleTable) (accounts []Index) {
	if t.base.Hash() != later.base.Hash() {
		for account := range Index(t.accountCount) {
			accounts = append(accounts, account)
		}
		return accounts
	}
	accounts = slices.AppendSeq(slices.Collect(maps.Keys(t.handles)), maps.Keys(later.handles))
	slices.Sort(accounts)
	return slices.Compact(accounts)
}
