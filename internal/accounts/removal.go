package accounts

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// pendingSendsTimeout is how long a deletion waits for the account's sends to be delivered.
const pendingSendsTimeout = 5 * time.Second

// removal deletes an account from an Engine, or refuses to.
type removal func(engine *delivery.Engine, now clock.Instant, id identity.AccountID, done func(error))

func discardExport(engine *delivery.Engine, now clock.Instant, id identity.AccountID, done func(error)) {
	engine.Moves.DiscardExport(now, id, done)
}

func deleteAccount(engine *delivery.Engine, now clock.Instant, id identity.AccountID, done func(error)) {
	engine.Moves.DeleteAccount(now, id, done)
}

// findRemovableRecord is findRecord once the accounts are reconciled.
func (c *Coordinator) findRemovableRecord(t *Task, account string) (accountstore.Record, error) {
	if err := c.waitUntilReconciled(t); err != nil {
		return accountstore.Record{}, err
	}
	return c.index.findRecord(t, account)
}

// DiscardAccount deletes an exported account once its new home has answered, or at once if isForced.
func (c *Coordinator) DiscardAccount(t *Task, account string, isForced bool) error {
	record, err := c.findRemovableRecord(t, account)
	if err != nil {
		return err
	}
	if holder := c.shards.findKeptCopy(record.ID); holder != nil {
		return holder.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
			discardExport(n.Delivery, now, record.ID, done)
		})
	}
	if isForced {
		return c.removeAccount(t, record.ID, discardExport)
	}
	probed, wasRetired := c.shards.getHome(record).getHosting(record.ID)
	if wasRetired {
		if err := c.confirmNewHome(t, record); err != nil {
			return err
		}
	}
	return c.removeCheckedAccount(t, record.ID, discardExport, func(current accountstore.Record) error {
		if current.MoveCounter != record.MoveCounter {
			return message.Refuse(message.CodeConflict, "account %.80q has been imported here again", account)
		}
		// The probe is evidence only for the export that existed before it.
		if hosting, isRetired := c.shards.getHome(current).getHosting(current.ID); isRetired != wasRetired || hosting.Lineage != probed.Lineage || hosting.MoveCounter != probed.MoveCounter {
			return message.RefuseTemporarily(message.CodeConflict, "the export state of account %.80q changed during this request; repeat it once the latest export is imported", account)
		}
		return nil
	})
}

// confirmNewHome returns nil once a later home has answered, and otherwise says why none has.
func (c *Coordinator) confirmNewHome(t *Task, record accountstore.Record) error {
	switch hasAnswered, canProbe := c.shards.getHome(record).probeNewHome(t, record.ID); {
	case hasAnswered:
		return nil
	case canProbe:
		return message.RefuseTemporarily(message.CodeConflict, "no other relay answers for account %.80q yet, so this may be the only copy of its data; "+
			"check that its export is imported and that the new home is ready, which is found within seconds (force discards it regardless)", c.shards.describeAccount(record).Account)
	}
	return message.Refuse(message.CodeConflict, "this may be the only copy of the keys and data of account %.80q, and no home can prove their import, "+
		"because the active epoch lists none of its keys; once its export is imported, use force", c.shards.describeAccount(record).Account)
}

// DeleteAccount gives the account's sends pendingSendsTimeout to be delivered, and is refused if any remains.
func (c *Coordinator) DeleteAccount(t *Task, account string) error {
	record, err := c.findRemovableRecord(t, account)
	if err != nil {
		return err
	}
	c.shards.getHome(record).waitUntil(t, pendingSendsTimeout, func(n *node.Node) bool { return n.Delivery.Accounts.CountPendingSends(record.ID) == 0 })
	return c.removeAccount(t, record.ID, func(engine *delivery.Engine, now clock.Instant, id identity.AccountID, done func(error)) {
		if pendingCount := engine.Accounts.CountPendingSends(id); pendingCount > 0 {
			done(message.Refuse(message.CodeConflict, "account %.80q has %d saved messages that are not delivered yet, and would get no failure notice; "+
				"suspend it and repeat this once they have an outcome, discard it if it has moved, or use force to drop them", account, pendingCount))
			return
		}
		if transferCount := engine.Accounts.CountPendingTransfers(id); transferCount > 0 {
			done(message.Refuse(message.CodeConflict, "account %.80q has %d records that its present home has not taken yet; use force to drop them", account, transferCount))
			return
		}
		deleteAccount(engine, now, id, done)
	})
}

// ForceDeleteAccount deletes account with whatever it still has to deliver. Given an ID, it also deletes what remains
// of an account that has left, or that is partly imported.
func (c *Coordinator) ForceDeleteAccount(t *Task, account string) error {
	record, err := c.findRemovableRecord(t, account)
	if err == nil {
		err = c.removeAccount(t, record.ID, deleteAccount)
	}
	id, isID := identity.ParseAccountID(account)
	if !isID || !message.HasCode(err, message.CodeNotFound) {
		return err
	}
	holder := c.shards.findShard(func(n *node.Node) bool {
		return n.Delivery.Accounts.IsRetired(id) && (n.Delivery.Accounts.CountPendingTransfers(id) > 0 || n.Delivery.GetStoredBytes(id) > 0)
	})
	if holder == nil {
		return err
	}
	return holder.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) { n.Delivery.Moves.DeleteAccount(now, id, done) })
}

func (c *Coordinator) removeAccount(t *Task, id identity.AccountID, remove removal) error {
	return c.removeCheckedAccount(t, id, remove, func(accountstore.Record) error { return nil })
}

// removeCheckedAccount calls check within the account's operation. It deletes the account's record once remove is
// committed. After a crash between the two, the next start does.
func (c *Coordinator) removeCheckedAccount(t *Task, id identity.AccountID, remove removal, check func(current accountstore.Record) error) error {
	if err := c.operations.begin(t, id, operationRemoving); err != nil {
		return err
	}
	defer c.operations.end(id)
	record, err := c.index.findStationaryRecord(t, id)
	if err == nil {
		err = check(record)
	}
	if err != nil {
		return err
	}
	home := c.shards.getHome(record)
	err = home.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		remove(n.Delivery, now, id, done)
		n.WithdrawIfRetired(now, id)
	})
	var hasOtherCopy bool
	if err == nil {
		hasOtherCopy, err = c.shards.propagateRemoval(t, home, id)
	}
	switch {
	case err != nil:
		c.reconciler.enqueueIfRemoved(home, id)
		return err
	case hasOtherCopy:
		return c.reconciler.reconcileCopies(t, id)
	}
	return c.index.deleteRecord(t, id, home.index)
}
