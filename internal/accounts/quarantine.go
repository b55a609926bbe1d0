package accounts

import (
	"slices"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// ListQuarantine returns the quarantined changes of all shards.
func (c *Coordinator) ListQuarantine(t *Task) (listed []hosting.Quarantined, err error) {
	if err := c.waitUntilReconciled(t); err != nil {
		return nil, err
	}
	for _, s := range c.shards.running {
		s.driver.ReadNode(func(n *node.Node) { listed = slices.AppendSeq(listed, n.Delivery.Salvage.ListQuarantine()) })
	}
	return listed, nil
}

// ApplyQuarantine makes the quarantined changes of account.
func (c *Coordinator) ApplyQuarantine(t *Task, account string) error {
	return c.resolveQuarantine(t, account, (*node.Node).ApplyQuarantine)
}

// DiscardQuarantine deletes the quarantined changes of account.
func (c *Coordinator) DiscardQuarantine(t *Task, account string) error {
	return c.resolveQuarantine(t, account, func(n *node.Node, now clock.Instant, id identity.AccountID, done func(error)) {
		n.Delivery.Salvage.DiscardQuarantine(now, id, done)
	})
}

// resolveQuarantine calls resolve on each shard that has quarantined changes of account, which the Store may lack.
func (c *Coordinator) resolveQuarantine(t *Task, account string, resolve func(*node.Node, clock.Instant, identity.AccountID, func(error))) error {
	if err := c.waitUntilReconciled(t); err != nil {
		return err
	}
	id, isID := identity.ParseAccountID(account)
	if !isID {
		if err := c.shards.waitUntilResolvable(t, account); err != nil {
			return err
		}
		var isListed bool
		if id, isListed = c.shards.findListedID(account, (*graph.Snapshot).FindName); !isListed {
			id = identity.DeriveAccountID(norm.NFC.String(account))
		}
	}
	if err := c.operations.begin(t, id, operationResolvingQuarantine); err != nil {
		return err
	}
	defer c.operations.end(id)
	if err := c.index.checkNotMoving(t, id); err != nil {
		return err
	}
	var isResolved bool
	for _, s := range c.shards.running {
		if !readValue(s, func(n *node.Node) bool { return n.Delivery.Salvage.HasQuarantine(id) }) {
			continue
		}
		if err := s.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) { resolve(n, now, id, done) }); err != nil {
			return err
		}
		isResolved = true
	}
	if !isResolved {
		return message.Refuse(message.CodeNotFound, "the quarantine has no change of account %.80q", account)
	}
	return c.reconciler.reconcileCopies(t, id)
}
