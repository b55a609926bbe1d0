package accounts

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/node"
)

// The log of the first shard decides which senders the operator blocks. Every other log has a copy, so that it applies
// from the first message after a start. A change returns once all have it, and maintenance completes one that was interrupted.

// ListOperatorBlocks returns the committed list, by handle.
func (c *Coordinator) ListOperatorBlocks(t *Task) (names []string, err error) {
	first := c.shards.getFirst()
	ids, err := first.listOperatorBlocks()
	if err == nil {
		names, err = readValue(first, func(n *node.Node) []string { return n.Delivery.OperatorBlocks.ListNames(ids) }), first.awaitCommit(t)
	}
	return names, err
}

// SetOperatorBlock returns once every shard refuses the messages of sender, or none does. After an error it must be repeated.
func (c *Coordinator) SetOperatorBlock(t *Task, sender string, isBlocked bool) error {
	return c.shards.changeOperatorBlocks(t, func(now clock.Instant, n *node.Node, done func(error)) {
		n.Delivery.OperatorBlocks.SetBlocked(now, sender, isBlocked, done)
	})
}

// changeOperatorBlocks commits change on the first shard, and then the resulting list on the others.
func (set *shardSet) changeOperatorBlocks(t *Task, change func(now clock.Instant, n *node.Node, done func(error))) error {
	if err := set.getFirst().commitChange(t, change); err != nil {
		return err
	}
	for _, s := range set.running[1:] {
		if err := set.keepLostBlocks(t, s); err != nil {
			return err
		}
		ids, err := set.getFirst().listOperatorBlocks() // again for each, because a concurrent change may have been copied
		if err == nil {
			err = s.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
				n.Delivery.OperatorBlocks.Replace(now, ids, done)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keepLostBlocks must precede a change of the list of s. If the first shard has had a data loss, it commits the blocks that only
// s has to the quarantine.
func (set *shardSet) keepLostBlocks(t *Task, s *shard) error {
	if !set.getFirst().hasDataLoss() {
		return nil
	}
	copied, err := s.listOperatorBlocks()
	if err != nil {
		return err
	}
	isIntact := !s.hasDataLoss()
	return set.getFirst().commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		n.Delivery.Salvage.QuarantineCopiedBlocks(now, copied, isIntact)
		n.Delivery.AwaitCommit(now, done)
	})
}

// copyOperatorBlocks gives the first shard's list to each recovered shard that has another. It does not wait for their commits.
func (set *shardSet) copyOperatorBlocks(t *Task) {
	for _, s := range set.running[1:] {
		expected, err := set.getFirst().listOperatorBlocks()
		if actual, shardError := s.listOperatorBlocks(); err != nil || shardError != nil || slices.Equal(actual, expected) || set.keepLostBlocks(t, s) != nil {
			continue
		}
		if expected, err = set.getFirst().listOperatorBlocks(); err == nil { // it may have changed during that commit
			s.runStep(func(now clock.Instant, n *node.Node) {
				n.Delivery.OperatorBlocks.Replace(now, expected, func(error) {})
			})
		}
	}
}

func (s *shard) hasDataLoss() bool {
	return readValue(s, func(n *node.Node) bool { return n.IsRecovered() && n.Log.DataLossGeneration() > 0 })
}

func (s *shard) listOperatorBlocks() (ids []identity.AccountID, err error) {
	s.driver.ReadNode(func(n *node.Node) { ids, err = n.Delivery.OperatorBlocks.ListIDs() })
	return ids, err
}
