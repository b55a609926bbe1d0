package accounts

import (
	"errors"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// shardMove takes an account from one shard of this relay to another. It is an ordinary export and
// import, so the source's log records it, and it is finished after any crash or restore.
// The target is never the first shard, whose ID an operator's export names to cancel a move.
type shardMove struct {
	id             identity.AccountID
	source, target uint8
}

// moveAccount can be repeated after a failure at any step. The source keeps the account's data until
// the target has committed all of it, with the keys.
func (r *rebalancer) moveAccount(t *Task, move shardMove) error {
	if int(move.target) >= len(r.shards.running) {
		return errors.New("the shard has not started")
	}
	source, target := r.shards.running[move.source], r.shards.running[move.target]
	discardExport := func(now clock.Instant, n *node.Node, done func(error)) {
		n.Delivery.Moves.DiscardExport(now, move.id, done)
	}
	hosting, isRetired := source.getHosting(move.id)
	if isRetired && len(hosting.Keys) == 0 { // only the commit of the last step is outstanding
		return source.commitChange(t, discardExport)
	}
	if isRetired { // an earlier attempt may have been imported by a shard that has lost it
		r.shards.shareLossEnd()
	}
	export, err := source.beginExport(t, move.id, message.Move{Destination: target.tag, IsLocal: true})
	if message.HasCode(err, message.CodeConflict) { // the operator has exported it elsewhere
		return nil
	} else if err != nil {
		return err
	}
	record := accountstore.Record{ID: move.id, Handle: hosting.Handle, Keys: hosting.Keys, Lineage: export.Lineage, MoveCounter: export.MoveCounter}
	if err := copyAccount(t, source, target, record); message.HasCode(err, message.CodeConflict) {
		r.logger.Warn("the target shard has another state of the account, so the source shard keeps its exported copy",
			"account", move.id, "source", move.source, "target", move.target, "error", err)
		return nil
	} else if err != nil {
		r.abandonMove(source, target, move.id, export)
		return err
	}
	if err := r.index.storeHosting(t, target, move.id); err != nil {
		return err
	}
	return source.commitChange(t, discardExport)
}

// abandonMove serves an account from source again, unless target may have activated it.
func (r *rebalancer) abandonMove(source, target *shard, id identity.AccountID, export message.Export) {
	if readValue(target, func(n *node.Node) bool { return !n.IsRecovered() || n.Delivery.Accounts.MayHaveImported(id, export) }) {
		return
	}
	target.abortImport(id)
	source.runStep(func(now clock.Instant, n *node.Node) {
		n.Delivery.Moves.AbandonExport(now, id)
		n.AnnounceAccount(now, id)
	})
	r.placement.removeMove(id)
}

// copyAccount returns nil once target has committed the import of an account that source has exported.
func copyAccount(t *Task, source, target *shard, record accountstore.Record) (err error) {
	target.runStep(func(now clock.Instant, n *node.Node) {
		err = n.Delivery.Moves.BeginLocalImport(now, record.ID, message.Export{Lineage: record.Lineage, MoveCounter: record.MoveCounter})
	})
	if message.HasCode(err, message.CodeConflict) {
		hosting, isRetired := target.getHosting(record.ID)
		if isRetired || hosting.Lineage != record.Lineage || hosting.MoveCounter != record.MoveCounter {
			return err
		}
		target.addKeys(record) // an earlier attempt finished the import
		return target.awaitCommit(t)
	}
	for offset := uint64(0); err == nil; {
		var piece []byte
		if piece, offset, err = source.readExport(t, record.ID, offset); len(piece) == 0 {
			break
		}
		err = target.importPiece(t, record.ID, piece)
	}
	if err != nil {
		return err
	}
	return target.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		for _, key := range appendAccountKeys(nil, record) { // in the same step, so that one commit has both
			n.AddAccount(now, key)
		}
		n.Delivery.Moves.FinishImport(now, record.ID, done)
		n.AnnounceAccount(now, record.ID)
	})
}
