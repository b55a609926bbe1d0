package relay

import (
	"errors"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/node"
)

// restoreAccounts makes the account store agree with the log of home, which has a later state of ids.
// The shard already serves those accounts, and the next start repeats what a failure leaves undone.
func (a *administration) restoreAccounts(home *shard, ids []identity.AccountID) {
	for _, id := range ids { // first, because clients need no record
		if hosting, isRetired := home.getHosting(id); len(hosting.Keys) > 0 && !isRetired {
			a.relay.placement.setShard(id, uint8(home.index))
		}
	}
	for _, id := range ids {
		if err := a.restoreRecord(home, id); err != nil {
			a.relay.logger.Warn("cannot update the keys directory from the log", "account", id, "error", err)
			return
		}
	}
	a.relay.logger.Info("updated the keys directory from the log", "account_count", len(ids))
}

func (s *shard) getHosting(id identity.AccountID) (hosting delivery.Hosting, isRetired bool) {
	s.query(func(n *node.Node) { hosting, isRetired = n.Delivery.GetHosting(id), n.Delivery.IsRetired(id) })
	return hosting, isRetired
}

func (a *administration) restoreRecord(home *shard, id identity.AccountID) error {
	a.changeMutex.Lock()
	defer a.changeMutex.Unlock()
	hosting, isRetired := home.getHosting(id)
	stored, err := a.relay.accounts.Get(id)
	switch {
	case errors.Is(err, accountstore.ErrNotFound):
		stored.Handle = id.String() // the log has no handles, and an epoch that lists the account supplies it
	case err != nil:
		return err
	case int(stored.Shard) != home.index && (isRetired || len(hosting.Keys) == 0):
		return nil
	}
	if len(hosting.Keys) == 0 {
		return a.deleteRecord(id)
	}
	a.relay.placement.setShard(id, uint8(home.index))
	return a.relay.accounts.Put(accountstore.Record{
		ID: id, Handle: stored.Handle, Keys: hosting.Keys, Lineage: hosting.Lineage,
		MoveCounter: hosting.MoveCounter, Shard: uint8(home.index), Tokens: hosting.Tokens,
	})
}

func (a *administration) deleteRecord(id identity.AccountID) error {
	a.relay.placement.removeAccount(id)
	return a.relay.accounts.Delete(id)
}
