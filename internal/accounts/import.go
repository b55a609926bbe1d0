package accounts

import (
	"errors"
	"io"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts/exportfile"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/exportframe"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// ImportAccount can be repeated after a crash at any step. The pieces durably mark the account as
// incomplete before its keys are stored, and the keys are stored before the account is activated.
func (c *Coordinator) ImportAccount(t *Task, export io.Reader) (client.HostedAccount, error) {
	header, err := c.readHeader(t, export)
	if err != nil {
		return client.HostedAccount{}, err
	}
	if err := c.waitUntilReconciled(t); err != nil {
		return client.HostedAccount{}, err
	}
	if err := c.operations.begin(t, header.ID, operationImporting); err != nil {
		return client.HostedAccount{}, err
	}
	defer c.operations.end(header.ID)
	if err := c.checkImportable(t, header); err != nil {
		return client.HostedAccount{}, err
	}
	c.shards.shareLossEnd()
	home := c.shards.chooseShard(header.ID)
	var record accountstore.Record
	switch holdsExport := readValue(home, func(n *node.Node) bool {
		return n.Delivery.Moves.HoldsExport(header.ID, header.GetExport(), header.Destination)
	}); {
	case holdsExport && header.IsCancellation:
		record, err = c.cancelMove(t, home, header.ID, export)
	case holdsExport: // an earlier version's cancellation cannot be told from another home's export
		err = message.Refuse(message.CodeConflict, "account %.80q is exported to this relay itself, and the file is from an earlier version or another relay; "+
			"if this relay wrote it, repeat that export and import the new file, and otherwise first discard the account here with force", header.Handle)
	default:
		record, err = c.importExport(t, home, header, export)
	}
	if err != nil {
		return client.HostedAccount{}, err
	}
	return c.shards.describeAccount(record), nil
}

func (c *Coordinator) readHeader(t *Task, export io.Reader) (header exportfile.Header, err error) {
	if err := t.offload(func() (err error) { header, err = exportfile.ReadHeader(export); return err }); err != nil {
		return header, message.Refuse(message.CodeInvalid, "%v", err)
	}
	if header.Network != c.config.Network {
		return header, message.Refuse(message.CodeInvalid, "the export of account %q is from another network", header.Handle)
	}
	if self := c.shards.getFirst().tag; header.Destination != self {
		return header, message.Refuse(message.CodeConflict, "account %q was exported to relay %s, and this is relay %s", header.Handle, header.Destination, self)
	}
	return header, c.checkOwnAccount(header.ID)
}

// checkImportable refuses an export that any shard has seen superseded, or that its old home may have replaced.
func (c *Coordinator) checkImportable(t *Task, header exportfile.Header) error {
	home := c.shards.chooseShard(header.ID) // which makes its own check
	for _, s := range c.shards.running {
		if s != home && readValue(s, func(n *node.Node) bool {
			return n.IsRecovered() && n.Delivery.Accounts.HasAccountLeft(header.ID, header.Lineage, header.MoveCounter)
		}) {
			return message.Refuse(message.CodeConflict,
				"account %s has already reached the export's move counter, %d, on shard %d of this relay", header.ID, header.MoveCounter, s.index)
		}
	}
	if readValue(c.shards.getFirst(), func(n *node.Node) bool {
		return n.Delivery.Accounts.HasCancelledImport(header.ID, header.GetExport(), header.CancellationRequestCount)
	}) {
		return message.Refuse(message.CodeConflict, "the old home of account %s has redirected this export, or tried to; export the account there again", header.ID)
	}
	return c.index.checkNotMoving(t, header.ID)
}

func (c *Coordinator) importExport(t *Task, home *shard, header exportfile.Header, export io.Reader) (accountstore.Record, error) {
	if err := c.checkReplacedKeys(home, header); err != nil {
		return accountstore.Record{}, err
	}
	defer c.reconciler.enqueueIfRemoved(home, header.ID) // a failed import has replaced any earlier copy
	err := importPieces(t, home, header, export)
	lacksOnlyKeys := errors.Is(err, message.ErrKeysMissing)
	if err != nil && !lacksOnlyKeys {
		return accountstore.Record{}, err
	}
	defer home.abortImport(header.ID)
	record, err := c.storeImportedKeys(t, home, header)
	if err != nil {
		return record, err
	}
	c.hostAccount(record) // the log gets the keys before the activation
	if lacksOnlyKeys {
		return record, nil
	}
	return record, home.finishImport(t, header.ID)
}

// checkReplacedKeys refuses an import over an account that was created or given a new key independently of the export.
// The export's tokens would otherwise read what is sent to that key, and the account's own would be lost.
func (c *Coordinator) checkReplacedKeys(home *shard, header exportfile.Header) error {
	hosting, isRetired := home.getHosting(header.ID)
	local, exported := accountstore.Record{Keys: hosting.Keys}, accountstore.Record{Keys: header.DeriveKeys()}
	if len(local.Keys) == 0 || exported.HasKey(local.GetLatestKey().Public()) {
		return nil
	}
	// Whatever the active epoch lists, a later one may list the key of a served account.
	if !isRetired || hosting.Lineage != header.Lineage && !exported.HasKey(c.shards.findListedKey(header.ID)) {
		return message.Refuse(message.CodeConflict, "this relay has account %.80q under a key that the export lacks, and an import would replace its tokens and settings; "+
			"if the export is the later state, delete the account here first", header.Handle)
	}
	return nil
}

// importPieces deletes the pieces again unless it commits all of them.
func importPieces(t *Task, home *shard, header exportfile.Header, export io.Reader) (err error) {
	home.runStep(func(now clock.Instant, n *node.Node) {
		err = n.Delivery.Moves.BeginImport(now, header.ID, header.GetExport())
		n.WithdrawIfRetired(now, header.ID)
	})
	if err != nil {
		return err
	}
	for pieceCount := 0; err == nil; pieceCount++ {
		var piece []byte
		switch readError := t.offload(func() (err error) { piece, err = exportfile.ReadPiece(export); return err }); {
		case readError != nil:
			err = message.Refuse(message.CodeInvalid, "piece %d: %v", pieceCount, readError)
		case len(piece) == 0 && pieceCount > 0:
			return nil
		default:
			err = home.importPiece(t, header.ID, piece)
		}
	}
	home.abortImport(header.ID)
	return err
}

func (c *Coordinator) storeImportedKeys(t *Task, home *shard, header exportfile.Header) (accountstore.Record, error) {
	earlier, err := c.index.getRecord(t, header.ID)
	if err != nil && !errors.Is(err, accountstore.ErrNotFound) {
		return earlier, err
	}
	record := accountstore.Record{
		ID: header.ID, Handle: header.Handle, Keys: header.DeriveKeys(), Lineage: header.Lineage, MoveCounter: header.MoveCounter, Shard: uint8(home.index),
	}
	if earlier.Lineage == header.Lineage { // holding a key claims to know every message that arrived under it
		record.AddEarlierKeys(earlier.Keys)
	}
	return record, c.index.putRecord(t, record)
}

// cancelMove serves an account again from the data that home still holds. It only validates export,
// so that a damaged file or a crash cannot destroy that data.
func (c *Coordinator) cancelMove(t *Task, home *shard, id identity.AccountID, export io.Reader) (accountstore.Record, error) {
	if err := t.offload(func() error { return exportframe.SkipFrames(export) }); err != nil {
		return accountstore.Record{}, message.Refuse(message.CodeInvalid, "%v", err)
	}
	err := home.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		n.Delivery.Moves.FinishCancellation(now, id, done)
		n.AnnounceAccount(now, id)
	})
	if err == nil { // after a crash, the next start updates the Store from the log
		err = c.index.storeHosting(t, home, id)
	}
	if err != nil {
		c.reconciler.enqueueAfterCommit(home, id)
		return accountstore.Record{}, err
	}
	return c.index.getRecord(t, id)
}
