package accounts

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// ConfirmFirstStart is that of replica.Replicator, for every shard that waits for it.
func (c *Coordinator) ConfirmFirstStart(t *Task) error {
	if err := c.shards.waitUntilVerified(t); err != nil {
		return err
	}
	c.registry.applyEntries() // for the shards that have started since the last maintenance
	return c.shards.applyOverride((*replica.Replicator).ConfirmFirstStart)
}

// AcceptDataLoss is that of replica.Replicator, for every shard that waits for it.
func (c *Coordinator) AcceptDataLoss(t *Task) error {
	if err := c.shards.waitUntilVerified(t); err != nil {
		return err
	}
	return c.shards.applyOverride((*replica.Replicator).AcceptDataLoss)
}

func (set *shardSet) waitUntilVerified(t *Task) error {
	for index := 0; index < len(set.running); index++ { //nolint:intrange // shards may be added meanwhile
		if err := set.running[index].waitUntilVerified(t); err != nil {
			return err
		}
	}
	return nil
}

// applyOverride succeeds if any shard was waiting for override. The others refuse it, and are unchanged.
func (set *shardSet) applyOverride(override func(*replica.Replicator, clock.Instant) error) error {
	var results []error
	for _, s := range set.running {
		s.runStep(func(now clock.Instant, n *node.Node) { results = append(results, override(n.Replicator, now)) })
	}
	if !slices.Contains(results, nil) {
		return message.Refuse(message.CodeConflict, "%v", results[0])
	}
	return nil
}
