package sim

import (
	"bytes"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// accountStore implements accounts.Store in memory. Like those of accountstore.Store, its changes are atomic and durable.
type accountStore map[identity.AccountID]accountstore.Record

func (s accountStore) Get(id identity.AccountID) (accountstore.Record, error) {
	record, found := s[id]
	if !found {
		return record, accountstore.ErrNotFound
	}
	record.Keys = slices.Clone(record.Keys)
	return record, nil
}

func (s accountStore) listRecords() []accountstore.Record {
	return slices.SortedFunc(maps.Values(s), func(a, b accountstore.Record) int { return bytes.Compare(a.ID[:], b.ID[:]) })
}

func (s accountStore) List() ([]accountstore.Record, error) { return s.listRecords(), nil }

func (s accountStore) ListIDs() []identity.AccountID { return slices.Collect(maps.Keys(s)) }

func (s accountStore) FindHandle(handle string) ([]accountstore.Record, error) {
	return slices.DeleteFunc(s.listRecords(), func(record accountstore.Record) bool { return record.Handle != handle }), nil
}

func (s accountStore) Put(record accountstore.Record) error {
	s[record.ID] = record
	return nil
}

func (s accountStore) Delete(id identity.AccountID) error {
	delete(s, id)
	return nil
}

// addKey adds key to the record of the account with handle, whose token is that handle.
func (s accountStore) addKey(handle string, key identity.Account) {
	s[key.ID] = accountstore.Record{
		ID: key.ID, Handle: handle, Keys: append(s[key.ID].Keys, key.Key), Lineage: key.Lineage, Tokens: []message.TokenHash{message.HashToken(handle)},
	}
}
