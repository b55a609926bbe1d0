package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// placeRestoredAccounts routes clients to those of ids that home serves and that are newer than the account
// store, so that they need not wait for the other shards.
func (a *administration) placeRestoredAccounts(home *shard, ids []identity.AccountID) {
	for _, id := range ids {
		hosting, isRetired := home.getHosting(id)
		stored, err := a.relay.accounts.Get(id)
		isNewer := errors.Is(err, accountstore.ErrNotFound) || stored.Lineage == hosting.Lineage && stored.MoveCounter < hosting.MoveCounter
		if isNewer && len(hosting.Keys) > 0 && !isRetired {
			a.relay.placement.setShard(id, uint8(home.index))
		}
	}
}

// reconcileAccounts makes the placement and the account store agree with the newest state in all logs.
// It does nothing until every shard's log has been read, and can be repeated after an error.
func (a *administration) reconcileAccounts(ctx context.Context) error {
	placement := &a.relay.placement
	replayed := placement.replayedShards.Load()
	if replayed != placement.knownShards.Load() {
		return nil
	}
	for _, s := range a.relay.listShards() {
		var ids []identity.AccountID
		s.query(func(*node.Node) { ids = s.outdatedAccounts })
		for _, id := range ids {
			if err := cmp.Or(a.reconcileAccount(id), ctx.Err()); err != nil {
				return fmt.Errorf("reconcile account %s: %w", id, err)
			}
		}
		if len(ids) > 0 {
			s.query(func(*node.Node) { s.outdatedAccounts = slices.Clone(s.outdatedAccounts[len(ids):]) })
			a.relay.logger.Info("updated the keys directory from the log", "account_count", len(ids))
		}
	}
	for key := range a.conflicts.Range {
		id, _ := key.(identity.AccountID)
		if err := a.reconcileAccount(id); err != nil {
			return err
		}
	}
	placement.settledShards.Store(replayed)
	return nil
}

// reconcileAfterCommit queues id for reconcileAccounts once the log of home has committed its present records. A command
// that fails calls it, because a change that it has appended still takes effect.
func (r *Relay) reconcileAfterCommit(home *shard, id identity.AccountID) {
	r.background.Go(func() {
		for r.running.Err() == nil {
			err := api.AwaitCommit(r.running, home, func(now clock.Instant, _ message.Service, done func(error)) { home.node.CommitBarrier(now, done) })
			if err == nil {
				home.query(func(*node.Node) { home.outdatedAccounts = append(home.outdatedAccounts, id) })
				r.requestMaintenance()
				return
			}
			clock.Sleep(r.running, time.Second)
		}
	})
}

// reconcileIfRemoved calls reconcileAfterCommit if the log of home has dropped the keys of id.
func (r *Relay) reconcileIfRemoved(home *shard, id identity.AccountID) {
	if hosting, isRetired := home.getHosting(id); isRetired && len(hosting.Keys) == 0 {
		r.reconcileAfterCommit(home, id)
	}
}

func (s *shard) getHosting(id identity.AccountID) (hosting delivery.Hosting, isRetired bool) {
	s.query(func(n *node.Node) { hosting, isRetired = n.Delivery.GetHosting(id), n.Delivery.IsRetired(id) })
	return hosting, isRetired
}

func (a *administration) reconcileAccount(id identity.AccountID) error {
	if err := a.lockAccount(a.relay.running, id); err != nil {
		return err
	}
	defer a.changeMutex.Unlock()
	return a.reconcileCopies(id)
}

// reconcileCopies is reconcileAccount for a caller that holds changeMutex.
func (a *administration) reconcileCopies(id identity.AccountID) error {
	a.relay.supersedeOutdatedCopies(id)
	a.relay.discardSupersededCopies(id)
	copies := a.relay.listAccountCopies(id)
	if problem := a.relay.describeConflict(id, copies); problem != "" {
		a.conflicts.Store(id, problem)
	} else {
		a.conflicts.Delete(id)
	}
	switch newest := copies[0]; {
	case newest.rank == rankRebalanced: // the account store may have the last copy of its keys
		return nil
	case len(newest.Keys) == 0:
		a.relay.placement.removeAccount(id, uint8(newest.shard.index))
		return a.relay.accounts.Delete(id)
	default:
		a.relay.placement.setShard(id, uint8(newest.shard.index))
		return a.storeHosting(newest.shard, id)
	}
}

// storeHosting makes the placement and the account store say what the log of home does, unless the
// account has left it for another shard. The caller holds changeMutex, or runs the transfer of id.
func (a *administration) storeHosting(home *shard, id identity.AccountID) error {
	hosting, isRetired := home.getHosting(id)
	if index, found := a.relay.placement.findByID(id); found && int(index) != home.index && (isRetired || len(hosting.Keys) == 0) {
		return nil
	}
	stored, err := a.relay.accounts.Get(id)
	switch {
	case errors.Is(err, accountstore.ErrNotFound):
		stored.Handle = id.String() // an earlier version's log has no handles, and an epoch that lists the account supplies it
	case err != nil:
		return err
	}
	if len(hosting.Keys) == 0 {
		return a.deleteRecord(id)
	}
	a.relay.placement.setShard(id, uint8(home.index))
	handle := cmp.Or(hosting.Handle, stored.Handle)
	if stored.Handle == handle && int(stored.Shard) == home.index && stored.Lineage == hosting.Lineage && stored.MoveCounter == hosting.MoveCounter && slices.Equal(stored.Tokens, hosting.Tokens) &&
		slices.EqualFunc(stored.Keys, hosting.Keys, func(a, b *identity.PrivateKey) bool { return a.Public() == b.Public() }) {
		return nil
	}
	return a.relay.accounts.Put(accountstore.Record{
		ID: id, Handle: handle, Keys: hosting.Keys, Lineage: hosting.Lineage,
		MoveCounter: hosting.MoveCounter, Shard: uint8(home.index), Tokens: hosting.Tokens,
	})
}

func (a *administration) deleteRecord(id identity.AccountID) error {
	lastIndex, _ := a.relay.placement.findByID(id)
	a.relay.placement.removeAccount(id, lastIndex)
	return a.relay.accounts.Delete(id)
}
