package accounts

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// Store is the accounts' index and backup on disk, as accountstore.Store implements it. Its methods may block.
type Store interface {
	Get(id identity.AccountID) (accountstore.Record, error)
	List() ([]accountstore.Record, error)
	ListIDs() []identity.AccountID // in no order
	FindHandle(handle string) ([]accountstore.Record, error)
	Put(record accountstore.Record) error
	Delete(id identity.AccountID) error
}

// accountIndex finds accounts in the Store, and updates it and the Placement from a log.
type accountIndex struct {
	store     Store
	shards    *shardSet
	placement *Placement
}

func (x *accountIndex) getRecord(t *Task, id identity.AccountID) (record accountstore.Record, err error) {
	err = t.offload(func() (err error) { record, err = x.store.Get(id); return err })
	return record, err
}

func (x *accountIndex) putRecord(t *Task, record accountstore.Record) error {
	return t.offload(func() error { return x.store.Put(record) })
}

// deleteRecord leaves the account's requests to the shard at lastIndex, which knows its destination.
func (x *accountIndex) deleteRecord(t *Task, id identity.AccountID, lastIndex int) error {
	x.placement.removeAccount(id, uint8(lastIndex))
	return t.offload(func() error { return x.store.Delete(id) })
}

// findRecord resolves a hexadecimal ID, a handle of the active epoch, or else the handle at creation
// of an account that the active epoch does not list. A former handle names no account.
func (x *accountIndex) findRecord(t *Task, name string) (accountstore.Record, error) {
	if err := x.shards.waitUntilResolvable(t, name); err != nil {
		return accountstore.Record{}, err
	}
	readinessError := x.placement.checkReconciled() // before the search, during which a restore can finish
	id, isListed := x.shards.findListedID(name, (*graph.Snapshot).FindName)
	candidates := []identity.AccountID{id}
	if parsed, isID := identity.ParseAccountID(name); isID { // also of an account that no epoch lists
		candidates = []identity.AccountID{parsed, id}
	}
	for _, candidate := range candidates {
		if record, err := x.getRecord(t, candidate); !errors.Is(err, accountstore.ErrNotFound) {
			return record, err
		}
	}
	var records []accountstore.Record
	var err error
	if !isListed {
		records, err = x.findUnlistedRecords(t, norm.NFC.String(name))
	}
	switch {
	case err != nil:
		return accountstore.Record{}, err
	case len(records) == 0 && readinessError != nil:
		return accountstore.Record{}, readinessError
	case len(records) == 0:
		return accountstore.Record{}, message.Refuse(message.CodeNotFound, "this relay holds no key of account %.80q", name)
	case len(records) > 1:
		return accountstore.Record{}, message.Refuse(message.CodeConflict, "%d accounts were created as %q; name one by its ID", len(records), name)
	}
	return records[0], nil
}

// findUnlistedRecords returns the accounts that were created as handle, and that no epoch has given another.
func (x *accountIndex) findUnlistedRecords(t *Task, handle string) (records []accountstore.Record, err error) {
	err = t.offload(func() (err error) {
		if records, err = x.store.FindHandle(handle); err == nil && len(records) == 0 {
			records, err = x.store.FindHandle(identity.DeriveAccountID(handle).String()) // see storeHosting
		}
		return err
	})
	return slices.DeleteFunc(records, func(record accountstore.Record) bool {
		return x.shards.describeAccount(record).Account != record.Handle
	}), err
}

// checkNotMoving refuses a command for an account whose shard the Store may not name. The caller has the account's
// operation, so a listed move is one that has failed, or that a start has found.
func (x *accountIndex) checkNotMoving(t *Task, id identity.AccountID) error {
	stored, err := x.getRecord(t, id)
	if index, isPlaced := x.placement.FindByID(id); isPlaced && err == nil && stored.Shard != index || x.placement.isMoving(id) {
		return message.RefuseTemporarily(message.CodeNotReady, "account %s has not finished its move between shards; if this lasts, the relay's log says why", id)
	}
	return nil
}

// findStationaryRecord is findRecord and checkNotMoving.
func (x *accountIndex) findStationaryRecord(t *Task, id identity.AccountID) (accountstore.Record, error) {
	record, err := x.findRecord(t, id.String())
	if err != nil {
		return record, err
	}
	return record, x.checkNotMoving(t, record.ID)
}

// storeHosting makes the Placement and the Store say what the log of home does, unless the
// account has left it for another shard. The caller has the account's operation.
func (x *accountIndex) storeHosting(t *Task, home *shard, id identity.AccountID) error {
	hosting, isRetired := home.getHosting(id)
	placedIndex, isPlaced := x.placement.FindByID(id)
	switch {
	case isPlaced && int(placedIndex) != home.index && (isRetired || len(hosting.Keys) == 0):
		return nil
	case len(hosting.Keys) == 0:
		return x.deleteRecord(t, id, int(placedIndex))
	}
	stored, err := x.getRecord(t, id)
	if err != nil && !errors.Is(err, accountstore.ErrNotFound) {
		return err
	}
	x.placement.setShard(id, uint8(home.index))
	logged := accountstore.Record{
		ID: id, Keys: hosting.Keys, Lineage: hosting.Lineage, MoveCounter: hosting.MoveCounter, Shard: uint8(home.index), Tokens: hosting.Tokens,
		Handle: cmp.Or(hosting.Handle, stored.Handle, id.String()), // an earlier version's log has no handles
	}
	if isSameRecord(stored, logged) {
		return nil
	}
	return x.putRecord(t, logged)
}

func isSameRecord(a, b accountstore.Record) bool {
	return a.Handle == b.Handle && a.Shard == b.Shard && a.Lineage == b.Lineage && a.MoveCounter == b.MoveCounter && slices.Equal(a.Tokens, b.Tokens) &&
		slices.EqualFunc(a.Keys, b.Keys, func(a, b *identity.PrivateKey) bool { return a.Public() == b.Public() })
}

// appendAccountKeys appends one item for each key of record.
func appendAccountKeys(accounts []node.Account, record accountstore.Record) []node.Account {
	if id, isID := identity.ParseAccountID(record.Handle); isID && id == record.ID { // see storeHosting
		record.Handle = ""
	}
	for _, key := range record.Keys {
		account := identity.Account{ID: record.ID, Key: key, Lineage: record.Lineage, MoveCounter: record.MoveCounter, Handle: record.Handle}
		accounts = append(accounts, node.Account{Account: account, Tokens: record.Tokens})
	}
	return accounts
}
