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
	if err := c.shards.getFirst().commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		n.Delivery.OperatorBlocks.SetBlocked(now, sender, isBlocked, done)
	}); err != nil {
		return err
	}
	for _, s := range c.shards.running[1:] {
		ids, err := c.shards.getFirst().listOperatorBlocks() // again for each, because a concurrent change may have been copied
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

// copyOperatorBlocks gives the first shard's list to each recovered shard that has another. It waits for no commit.
func (set *shardSet) copyOperatorBlocks() {
	expected, err := set.getFirst().listOperatorBlocks()
	for _, s := range set.running[1:] {
		if actual, shardError := s.listOperatorBlocks(); err == nil && shardError == nil && !slices.Equal(actual, expected) {
			s.runStep(func(now clock.Instant, n *node.Node) {
				n.Delivery.OperatorBlocks.Replace(now, expected, func(error) {})
			})
		}
	}
}

func (s *shard) listOperatorBlocks() (ids []identity.AccountID, err error) {
	s.driver.ReadNode(func(n *node.Node) { ids, err = n.Delivery.OperatorBlocks.ListIDs() })
	return ids, err
}
