package accounts

import (
	"errors"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	// maintenanceRetryInterval separates the rounds of runMaintenance while shards recover, or the disk is full.
	maintenanceRetryInterval = time.Second
	// registryPollInterval bounds the delay until a registry entry from a late tail is applied.
	registryPollInterval = 10 * time.Second
)

func (c *Coordinator) requestMaintenance() { c.isMaintenanceDue = true }

// runMaintenance is the task that reconciles the accounts, adds shards, and moves accounts between them.
func (c *Coordinator) runMaintenance(t *Task) {
	t.waitUntil(noTimeout, func() bool { return len(c.shards.running) > 0 })
	for {
		c.isMaintenanceDue = false
		c.load.recordUsage(c.now, c.config.Process.MeasureUsage())
		c.registry.applyEntries()
		storeError := c.reconciler.reconcileOutdatedAccounts(t)
		hasAllShards, growthError := c.registry.addMissingShards(t)
		c.shards.copyOperatorBlocks(t)
		hasMoves, moveError := c.rebalancer.moveAccounts(t)
		switch err := errors.Join(storeError, growthError, moveError); {
		case err != nil:
			c.config.Logger.Warn("cannot update the keys directory, add a shard or move an account", "error", err)
			t.sleep(maintenanceRetryInterval)
		case hasMoves:
		case hasAllShards && c.placement.isReconciled() && len(c.reconciler.conflicts) == 0:
			t.waitUntil(registryPollInterval, func() bool { return c.isMaintenanceDue })
		default:
			t.waitUntil(maintenanceRetryInterval, func() bool { return c.isMaintenanceDue })
		}
	}
}

// handleOutdatedAccounts is node.Config.HandleOutdatedAccounts, whose first call says that the log of s is replayed.
func (c *Coordinator) handleOutdatedAccounts(s *shard, ids []identity.AccountID) {
	if _, isLog := c.config.Store.(logStore); isLog {
		c.placeLoggedAccounts(s, ids)
		return
	}
	c.reconciler.enqueueAccounts(s, ids...)
	if s.isReplayed {
		return
	}
	s.isReplayed = true
	c.StartTask(func(t *Task) {
		c.reconciler.placeRestoredAccounts(t, s, ids)
		c.rebalancer.findInterruptedMoves(s)
		c.reconciler.inspectDiscardedAccounts(s)
		c.requestMaintenance() // both may have found another shard
		c.registry.maintainEntry(t, s)
	})
}
