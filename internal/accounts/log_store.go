package accounts

import (
	"cmp"
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// logStore is the Store of a group's shard, whose machines have no file of accounts. It reads the log, so it is never
// outdated. It ignores writes, because the command that makes one also appends the change.
type logStore struct{ shards *shardSet }

func (s logStore) Get(id identity.AccountID) (accountstore.Record, error) {
	hosting, _ := s.shards.getFirst().getHosting(id)
	if len(hosting.Keys) == 0 {
		return accountstore.Record{}, accountstore.ErrNotFound
	}
	return accountstore.Record{
		ID: id, Handle: cmp.Or(hosting.Handle, id.String()), Keys: hosting.Keys, Lineage: hosting.Lineage,
		MoveCounter: hosting.MoveCounter, Tokens: hosting.Tokens,
	}, nil
}

func (s logStore) ListIDs() []identity.AccountID { return s.shards.placement.listAccounts(0) }

func (s logStore) List() ([]accountstore.Record, error) { return getRecords(s, s.ListIDs()) }

func (s logStore) FindHandle(handle string) ([]accountstore.Record, error) {
	records, err := s.List()
	return slices.DeleteFunc(records, func(record accountstore.Record) bool { return record.Handle != handle }), err
}

func (logStore) Put(accountstore.Record) error { return nil }

func (logStore) Delete(identity.AccountID) error { return nil }

// HashToShard returns the shard of an account in a group. It is part of the stored format: accounts never move between those shards.
func HashToShard(id identity.AccountID, shardCount int) uint8 {
	return uint8(binary.LittleEndian.Uint32(id[:]) % uint32(shardCount)) // an ID is a hash
}

// checkOwnAccount keeps an account off every shard of a group but its own. A request gets there if two machines use different epochs.
func (c *Coordinator) checkOwnAccount(id identity.AccountID) error {
	if c.config.IsOwnAccount != nil && !c.config.IsOwnAccount(id) {
		return message.RefuseTemporarily(message.CodeNotReady, "the machines of the group resolve account %s differently, as during a change of epoch", id)
	}
	return nil
}

// placeLoggedAccounts is handleOutdatedAccounts for a logStore, which needs no reconciliation.
func (c *Coordinator) placeLoggedAccounts(s *shard, ids []identity.AccountID) {
	for _, id := range ids {
		c.placement.setShard(id, uint8(s.index))
	}
	s.isReplayed = true
	c.registry.markRegistered(s)
}
