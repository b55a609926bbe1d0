package accounts

import (
	"slices"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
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
		for _, entry := range readValue(s, func(n *node.Node) []hosting.Quarantined { return slices.Collect(n.Delivery.Salvage.ListQuarantine()) }) {
			if home, changes := c.shards.readSiblingChanges(s, entry.Account); changes != nil {
				home.driver.ReadNode(func(n *node.Node) { entry = n.Delivery.Salvage.DescribeSiblingChanges(entry, changes) })
			}
			listed = append(listed, entry)
		}
	}
	return hosting.CountAcrossShards(listed), nil
}

// ApplyQuarantine makes the quarantined changes of account.
func (c *Coordinator) ApplyQuarantine(t *Task, account string) error {
	return c.resolveQuarantine(t, account, func(s *shard, id identity.AccountID) error {
		if isBlocked := readValue(s, func(n *node.Node) *bool { return n.Delivery.Salvage.FindOperatorBlock(id) }); isBlocked != nil {
			if err := c.shards.changeOperatorBlocks(t, func(now clock.Instant, n *node.Node, done func(error)) {
				n.Delivery.OperatorBlocks.SetIDBlocked(now, id, *isBlocked, done)
			}); err != nil || !s.hasQuarantine(id) {
				return err
			}
		}
		home, changes := c.shards.readSiblingChanges(s, id)
		if changes == nil {
			if err := c.shards.checkLateRebalance(s, id); err != nil {
				return err
			}
			return s.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) { n.ApplyQuarantine(now, id, done) })
		}
		if err := home.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) { n.ApplySiblingChanges(now, id, changes, done) }); err != nil {
			return err
		}
		return s.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
			n.Delivery.Salvage.ResolveSiblingChanges(now, id, changes, done)
		})
	})
}

// checkLateRebalance refuses a quarantined move from source to a sibling whose own lost records are absent. No shard would serve the account.
func (set *shardSet) checkLateRebalance(source *shard, id identity.AccountID) error {
	index := set.findIndex(readValue(source, func(n *node.Node) identity.RelayTag { return n.Delivery.Salvage.FindLateDestination(id) }))
	if index < 0 || index < len(set.running) && readValue(set.running[index], func(n *node.Node) bool { return n.Delivery.Salvage.HasAnyHome(id) }) {
		return nil
	}
	return message.Refuse(message.CodeConflict, "lost records move account %s to shard %d, whose own have not returned; repeat this once they have, or discard the change", id, index)
}

func (s *shard) hasQuarantine(id identity.AccountID) bool {
	return readValue(s, func(n *node.Node) bool { return n.Delivery.Salvage.HasQuarantine(id) })
}

// readSiblingChanges returns the quarantined changes of source and the shard whose copy of the account they apply to. changes
// is nil if that is source.
func (set *shardSet) readSiblingChanges(source *shard, id identity.AccountID) (home *shard, changes *hosting.SiblingChanges) {
	newest := set.listCopies(id)[0]
	if len(newest.Keys) == 0 {
		return nil, nil
	}
	changes = readValue(source, func(n *node.Node) *hosting.SiblingChanges {
		return n.Delivery.Salvage.ReadSiblingChanges(id, newest.Lineage)
	})
	isSuperseded := readValue(newest.shard, func(n *node.Node) bool { return n.Delivery.Accounts.IsSuperseded(id) })
	if changes == nil || newest.IsRetired && !changes.IsOtherCreation() && (!changes.HasKeys() || !isSuperseded || set.findIndex(newest.Destination) < 0) {
		return nil, nil
	}
	return newest.shard, changes
}

// forwardLateChanges gives the newest of copies the lost keys that its siblings have found, and the lost recreations that they have
// queued. No transfer has a route while the epoch lists a key that this copy lacks.
func forwardLateChanges(id identity.AccountID, copies []accountCopy) {
	newest := copies[0]
	for _, source := range copies[1:] {
		var keys []*identity.PrivateKey
		var replacements []record.Replacement
		source.shard.driver.ReadNode(func(n *node.Node) {
			if n.IsRecovered() {
				keys, replacements = n.Delivery.Salvage.ListLateKeys(id, newest.Lineage), n.Delivery.Salvage.ListNextReplacements(id)
			}
		})
		if len(keys)+len(replacements) > 0 && len(newest.Keys) > 0 {
			newest.shard.runStep(func(now clock.Instant, n *node.Node) {
				n.Delivery.Salvage.MergeSiblingKeys(now, id, newest.Lineage, keys)
				n.Delivery.Salvage.ApplySiblingReplacements(now, id, replacements)
			})
		}
	}
}

// recordRestrictionChoice tells each shard besides home to which a late tail can return.
func (set *shardSet) recordRestrictionChoice(t *Task, home *shard, id identity.AccountID, restriction message.Restriction, fields []message.PolicyField) error {
	for _, s := range set.running {
		if s == home || !s.hasDataLoss() {
			continue
		}
		if err := s.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
			n.Delivery.Salvage.RecordRestrictionChoice(now, id, restriction, fields, done)
		}); err != nil {
			return err
		}
	}
	return nil
}

// DiscardQuarantine deletes the quarantined changes of account.
func (c *Coordinator) DiscardQuarantine(t *Task, account string) error {
	return c.resolveQuarantine(t, account, func(s *shard, id identity.AccountID) error {
		return s.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
			n.Delivery.Salvage.DiscardQuarantine(now, id, done)
		})
	})
}

// resolveQuarantine calls resolve on each shard that has quarantined changes of account, which the Store may lack. The shard with
// the newest copy is the last, because another's changes can revert its move.
func (c *Coordinator) resolveQuarantine(t *Task, account string, resolve func(*shard, identity.AccountID) error) error {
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
	for _, current := range slices.Backward(c.shards.listCopies(id)) {
		if !current.shard.hasQuarantine(id) {
			continue
		}
		if err := resolve(current.shard, id); err != nil {
			return err
		}
		isResolved = true
	}
	if !isResolved {
		return message.Refuse(message.CodeNotFound, "the quarantine has no change of account %.80q", account)
	}
	return c.reconciler.reconcileCopies(t, id)
}
