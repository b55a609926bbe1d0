package relay

import (
	"context"
	"errors"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/node"
)

// restoreAccounts makes the account store agree with the log of home, which has a later state of ids.
// The shard already serves those accounts, and the next start repeats what a failure leaves undone.
func (a *administration) restoreAccounts(ctx context.Context, home *shard, ids []identity.AccountID) {
	for _, id := range ids { // first, because clients need no record
		if hosting, isRetired := home.getHosting(id); len(hosting.Keys) > 0 && !isRetired {
			a.relay.placement.setShard(id, uint8(home.index))
		}
	}
	a.findInterruptedMoves(home)
	a.relay.placement.unsettledShardCount.Add(-1)
	a.relay.requestMaintenance()
	if len(ids) == 0 {
		return
	}
	for !a.relay.placement.isSettled() { // an account that this log has lost may be in another
		if !clock.Sleep(ctx, drainPollInterval) {
			return
		}
	}
	for _, id := range ids {
		if ctx.Err() != nil {
			return
		}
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
	return a.storeHosting(home, id)
}

// storeHosting makes the placement and the account store say what the log of home does, unless the
// account has left it for another shard. The caller holds changeMutex.
func (a *administration) storeHosting(home *shard, id identity.AccountID) error {
	hosting, isRetired := home.getHosting(id)
	if index, found := a.relay.placement.findByID(id); found && int(index) != home.index && (isRetired || len(hosting.Keys) == 0) {
		return nil
	}
	stored, err := a.relay.accounts.Get(id)
	switch {
	case errors.Is(err, accountstore.ErrNotFound):
		stored.Handle = id.String() // the log has no handles, and an epoch that lists the account supplies it
	case err != nil:
		return err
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
