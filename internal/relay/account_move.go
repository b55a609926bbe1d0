package relay

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/exportframe"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/relay/exportfile"
	"mosaiccommons.example/hypermesh/internal/relay/renunciation"
)

const (
	newHomeProbeTimeout   = 5 * time.Second
	pendingSendsTimeout   = 5 * time.Second
	conditionPollInterval = 100 * time.Millisecond
)

// ExportAccount does not hold changeMutex while it writes, because an owner can call it and read slowly.
func (a *administration) ExportAccount(ctx context.Context, account string, requested client.Move, output io.Writer) error {
	record, err := a.findRecord(account)
	if err != nil {
		return err
	}
	_, isExporting := a.exporting.LoadOrStore(record.ID, nil)
	if isExporting {
		return message.Refuse(message.CodeConflict, "another export of account %.80q is still being written", account)
	}
	defer a.exporting.Delete(record.ID)
	move, replaced, err := a.validateMove(ctx, record, requested)
	if err != nil {
		return err
	}
	id, hasNoFile := record.ID, replaced.Destination == 0 || a.isExportUnfinished(replaced)
	record, export, err := a.beginExport(ctx, id, move, replaced)
	if hasNoFile { // also after an error, which may follow the retirement
		a.unfinishedExports.Store(id, a.relay.chooseShard(id).findExport(id))
	}
	if err != nil {
		return err
	}
	home := a.relay.getShard(record)
	var renunciationCount uint32
	home.query(func(n *node.Node) { renunciationCount = n.Delivery.CountRenunciationRequests(record.ID, export) })
	err = exportfile.WriteHeader(output, exportfile.Header{
		Network: a.relay.network.ID(), ID: record.ID, Handle: a.describeAccount(record).Account,
		Seeds: exportfile.ListSeeds(record.Keys), Lineage: export.Lineage, MoveCounter: export.MoveCounter, Destination: move.Destination,
		RenunciationCount: renunciationCount, IsCancellation: move.IsCancellation,
	})
	for offset, isLast := uint64(0), false; err == nil && !isLast; {
		var piece []byte
		piece, offset, err = home.readExport(record.ID, offset)
		isLast = len(piece) == 0
		if err == nil && isLast {
			a.unfinishedExports.Delete(id)
		}
		if err == nil {
			err = exportfile.WritePiece(output, piece)
		}
	}
	return err
}

// beginExport retires an account, and returns its keys as they are at that moment. A redirect replaces no export but replaced.
func (a *administration) beginExport(ctx context.Context, id identity.AccountID, move message.Move, replaced renunciation.Subject) (accountstore.Record, message.Export, error) {
	if err := a.lockAccount(ctx, id); err != nil {
		return accountstore.Record{}, message.Export{}, err
	}
	defer a.changeMutex.Unlock()
	record, err := a.findStationaryRecord(id.String())
	if err != nil {
		return record, message.Export{}, err
	}
	home := a.relay.getShard(record)
	switch current := home.findExport(id); {
	case !move.Redirect || current.Destination == 0 || current.Destination == move.Destination:
	case current != replaced:
		return record, message.Export{}, message.RefuseTemporarily(message.CodeConflict, "the export state of account %s changed during this request", id)
	case a.relay.findShardIndex(current.Destination) >= 0 && a.relay.mayHaveImported(current):
		return record, message.Export{}, message.Refuse(message.CodeConflict, "another shard of this relay has imported account %s", id)
	}
	export, err := api.AwaitResult(ctx, home, func(now clock.Instant, _ message.Service, done func(message.Export, error)) {
		home.node.Delivery.BeginExport(now, id, move, done)
		home.node.WithdrawIfRetired(now, id)
	})
	return record, export, err
}

// readExport is message.Mover.ReadExport, and waits for the disk outside the shard's mutex.
func (s *shard) readExport(id identity.AccountID, offset uint64) (piece []byte, next uint64, err error) {
	var load func()
	s.query(func(n *node.Node) { load = n.Delivery.FindExportLoad(id, offset) })
	load()
	s.run(func(now clock.Instant) { piece, next, err = s.node.Delivery.ReadExport(now, id, offset) })
	return piece, next, err
}

// validateMove also returns the earlier export, once a redirect may replace it.
func (a *administration) validateMove(ctx context.Context, record accountstore.Record, requested client.Move) (move message.Move, replaced renunciation.Subject, err error) {
	move.Redirect, move.IsForced = requested.Redirect, requested.Force
	if err := move.Destination.UnmarshalText([]byte(requested.To)); err != nil {
		return move, replaced, message.Refuse(message.CodeInvalid, "to: %v", err)
	}
	if move.Destination == 0 {
		return move, replaced, message.Refuse(message.CodeInvalid, "to is %s, expected the ID of a relay", move.Destination)
	}
	if requested.Force && !requested.Redirect {
		return move, replaced, message.Refuse(message.CodeInvalid, "force is valid only with redirect")
	}
	move.IsCancellation = move.Destination == a.relay.primary.relayID.Tag()
	home := a.relay.getShard(record)
	replaced = home.findExport(record.ID)
	if described := a.describeAccount(record); move.Redirect && described.State == client.AccountRetired && a.hasLaterHome(ctx, home, replaced, move.IsForced) {
		return move, replaced, message.Refuse(message.CodeConflict, "another relay already hosts account %q; export it from there", described.Account)
	}
	isReplacing := move.Redirect && replaced.Destination != 0 && replaced.Destination != move.Destination
	if isReplacing && !requested.Force && a.relay.findShardIndex(replaced.Destination) < 0 {
		err = a.relay.obtainRenunciation(ctx, home, replaced)
	}
	return move, replaced, err
}

// ImportAccount can be repeated after a crash at any step. The pieces durably mark the account as
// incomplete before its keys are stored, and the keys are stored before the account is activated.
func (a *administration) ImportAccount(ctx context.Context, export io.Reader) (client.HostedAccount, error) {
	header, err := a.readHeader(export)
	if err != nil {
		return client.HostedAccount{}, err
	}
	if err := a.lockAccount(ctx, header.ID); err != nil {
		return client.HostedAccount{}, err
	}
	defer a.changeMutex.Unlock()
	if err := cmp.Or(a.relay.checkNotRenounced(header), a.checkNotMoving(header.ID)); err != nil {
		return client.HostedAccount{}, err
	}
	home := a.relay.chooseShard(header.ID)
	var holdsExport bool
	home.query(func(n *node.Node) {
		holdsExport = n.Delivery.HoldsExport(header.ID, header.GetExport(), header.Destination)
	})
	switch {
	case holdsExport && header.IsCancellation:
		return a.cancelMove(ctx, home, header, export)
	case holdsExport: // an earlier version's cancellation cannot be told from another home's export
		return client.HostedAccount{}, message.Refuse(message.CodeConflict, "account %.80q is exported to this relay itself, and the file is from an earlier version or another relay; "+
			"if this relay wrote it, repeat that export and import the new file, and otherwise first discard the account here with force", header.Handle)
	}
	if err := a.relay.checkReplacedKeys(home, header); err != nil {
		return client.HostedAccount{}, err
	}
	defer a.relay.reconcileIfRemoved(home, header.ID) // a failed import has replaced any earlier copy
	err = a.runTransfer(func() error { return importPieces(ctx, home, header, export) }, header.ID)
	lacksOnlyKeys := errors.Is(err, message.ErrKeysMissing)
	if err != nil && !lacksOnlyKeys {
		return client.HostedAccount{}, err
	}
	defer home.abortImport(header.ID) // it has no effect once the account is activated
	record, err := a.storeImportedKeys(header, home)
	if err != nil {
		return client.HostedAccount{}, err
	}
	a.hostAccount(record) // the log gets the keys before the activation
	if !lacksOnlyKeys {
		err = api.AwaitCommit(ctx, home, func(now clock.Instant, _ message.Service, done func(error)) {
			home.node.Delivery.FinishImport(now, header.ID, done)
			home.node.AnnounceAccount(now, header.ID)
		})
	}
	return a.describeAccount(record), err
}

// checkReplacedKeys refuses an import over an account that was created or given a new key independently of the export.
// The export's tokens would otherwise read what is sent to that key, and the account's own would be lost.
func (r *Relay) checkReplacedKeys(home *shard, header exportfile.Header) error {
	hosting, isRetired := home.getHosting(header.ID)
	local, exported := accountstore.Record{Keys: hosting.Keys}, accountstore.Record{Keys: header.DeriveKeys()}
	if len(local.Keys) == 0 || exported.HasKey(local.GetLatestKey().Public()) {
		return nil
	}
	// Whatever the active epoch lists, a later one may list the key of a served account.
	if !isRetired || hosting.Lineage != header.Lineage && !exported.HasKey(r.findListedKey(header.ID)) {
		return message.Refuse(message.CodeConflict, "this relay has account %.80q under a key that the export lacks, and an import would replace its tokens and settings; "+
			"if the export is the later state, delete the account here first", header.Handle)
	}
	return nil
}

func (s *shard) abortImport(id identity.AccountID) {
	s.run(func(now clock.Instant) { s.node.Delivery.AbortImport(now, id) })
}

// cancelMove serves an account again from the data that home still holds. It only validates export,
// so that a damaged file or a crash cannot destroy that data.
func (a *administration) cancelMove(ctx context.Context, home *shard, header exportfile.Header, export io.Reader) (client.HostedAccount, error) {
	if err := a.runTransfer(func() error { return exportframe.SkipFrames(export) }, header.ID); err != nil {
		return client.HostedAccount{}, message.Refuse(message.CodeInvalid, "%v", err)
	}
	err := api.AwaitCommit(ctx, home, func(now clock.Instant, _ message.Service, done func(error)) {
		home.node.Delivery.FinishCancellation(now, header.ID, done)
		home.node.AnnounceAccount(now, header.ID)
	})
	if err == nil { // after a crash, the next start updates the account store from the log
		err = a.storeHosting(home, header.ID)
	}
	if err != nil {
		a.relay.reconcileAfterCommit(home, header.ID)
		return client.HostedAccount{}, err
	}
	record, err := a.relay.accounts.Get(header.ID)
	if err != nil {
		return client.HostedAccount{}, err
	}
	return a.describeAccount(record), nil
}

// waitUntil returns once condition holds or ctx ends.
func (s *shard) waitUntil(ctx context.Context, condition func(*node.Node) bool) {
	for ctx.Err() == nil {
		var holds bool
		s.query(func(n *node.Node) { holds = condition(n) })
		if holds {
			return
		}
		clock.Sleep(ctx, conditionPollInterval)
	}
}

func (a *administration) storeImportedKeys(header exportfile.Header, home *shard) (accountstore.Record, error) {
	record, err := a.relay.accounts.Get(header.ID)
	if err != nil && !errors.Is(err, accountstore.ErrNotFound) {
		return record, err
	}
	earlierKeys := record.Keys
	if record.Lineage != header.Lineage { // holding a key claims to know every message that arrived under it
		earlierKeys = nil
	}
	record = accountstore.Record{
		ID: header.ID, Handle: header.Handle, Keys: header.DeriveKeys(), Lineage: header.Lineage, MoveCounter: header.MoveCounter, Shard: uint8(home.index),
	}
	record.AddEarlierKeys(earlierKeys)
	return record, a.relay.accounts.Put(record)
}

func (a *administration) readHeader(export io.Reader) (exportfile.Header, error) {
	header, err := exportfile.ReadHeader(export)
	if err != nil {
		return header, message.Refuse(message.CodeInvalid, "%v", err)
	}
	if header.Network != a.relay.network.ID() {
		return header, message.Refuse(message.CodeInvalid, "the export of account %q is from another network", header.Handle)
	}
	if self := identity.RelayID(a.relay.key.Public()).Tag(); header.Destination != self {
		return header, message.Refuse(message.CodeConflict, "account %q was exported to relay %s, and this is relay %s", header.Handle, header.Destination, self)
	}
	return header, nil
}

func importPieces(ctx context.Context, home *shard, header exportfile.Header, export io.Reader) (err error) {
	mover := home.node.Delivery
	home.run(func(now clock.Instant) {
		err = mover.BeginImport(now, header.ID, header.GetExport())
		home.node.WithdrawIfRetired(now, header.ID)
	})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			home.abortImport(header.ID)
		}
	}()
	for pieceCount := 0; err == nil; pieceCount++ {
		piece, readError := exportfile.ReadPiece(export)
		switch {
		case readError != nil:
			return message.Refuse(message.CodeInvalid, "piece %d: %v", pieceCount, readError)
		case len(piece) == 0 && pieceCount > 0:
			return nil
		}
		err = api.AwaitCommit(ctx, home, func(now clock.Instant, _ message.Service, done func(error)) {
			mover.ImportPiece(now, header.ID, piece, done)
		})
	}
	return err
}

func (a *administration) DiscardAccount(ctx context.Context, account string, force bool) error {
	record, err := a.findRecord(account)
	if err != nil {
		return err
	}
	probed, wasRetired := a.relay.getShard(record).getHosting(record.ID)
	if !force && wasRetired {
		if refusal := a.confirmNewHome(ctx, record); refusal != nil {
			return refusal
		}
	}
	if err := a.lockAccount(ctx, record.ID); err != nil {
		return err
	}
	defer a.changeMutex.Unlock()
	current, err := a.findStationaryRecord(record.ID.String())
	if err != nil {
		return err
	}
	if !force && current.MoveCounter != record.MoveCounter {
		return message.Refuse(message.CodeConflict, "account %.80q has been imported here again", account)
	}
	// The probe is evidence only for the export that existed before it.
	hosting, isRetired := a.relay.getShard(current).getHosting(current.ID)
	if !force && (isRetired != wasRetired || hosting.Lineage != probed.Lineage || hosting.MoveCounter != probed.MoveCounter) {
		return message.RefuseTemporarily(message.CodeConflict, "the export state of account %.80q changed during this request; repeat it once the latest export is imported", account)
	}
	return a.removeAccount(ctx, current, (*delivery.Engine).DiscardExport)
}

// DeleteAccount gives the account's sends pendingSendsTimeout to be delivered, and is refused if any remains.
func (a *administration) DeleteAccount(ctx context.Context, account string) error {
	record, err := a.findRecord(account)
	if err != nil {
		return err
	}
	draining, cancel := context.WithTimeout(ctx, pendingSendsTimeout)
	defer cancel()
	a.relay.getShard(record).waitUntil(draining, func(n *node.Node) bool { return n.Delivery.CountPendingSends(record.ID) == 0 })
	return a.deleteAccount(ctx, record.ID.String(), func(engine *delivery.Engine, now clock.Instant, id identity.AccountID, done func(error)) {
		if pendingCount := engine.CountPendingSends(id); pendingCount > 0 {
			done(message.Refuse(message.CodeConflict, "account %.80q has %d saved messages that are not delivered yet, and would get no failure notice; "+
				"suspend it and repeat this once they have an outcome, discard it if it has moved, or use force to drop them", account, pendingCount))
			return
		}
		if strandedCount := engine.CountStrandedRecords(id); strandedCount > 0 {
			done(message.Refuse(message.CodeConflict, "account %.80q has %d records that its present home has not taken yet; use force to drop them", account, strandedCount))
			return
		}
		engine.DeleteAccount(now, id, done)
	})
}

func (a *administration) ForceDeleteAccount(ctx context.Context, account string) error {
	err := a.deleteAccount(ctx, account, (*delivery.Engine).DeleteAccount)
	if id, isID := identity.ParseAccountID(account); isID && message.HasCode(err, message.CodeNotFound) {
		for _, s := range a.relay.listShards() { // it may have left, except for stranded records, or be partly imported
			var hasRecords bool
			s.query(func(n *node.Node) {
				hasRecords = n.Delivery.IsRetired(id) && (n.Delivery.CountStrandedRecords(id) > 0 || n.Delivery.GetStoredBytes(id) > 0)
			})
			if hasRecords {
				return api.AwaitCommit(ctx, s, func(now clock.Instant, _ message.Service, done func(error)) {
					s.node.Delivery.DeleteAccount(now, id, done)
				})
			}
		}
	}
	return err
}

// removal deletes an account from an Engine, or refuses to.
type removal func(engine *delivery.Engine, now clock.Instant, id identity.AccountID, done func(error))

func (a *administration) deleteAccount(ctx context.Context, account string, remove removal) error {
	record, err := a.findRecord(account)
	if err != nil {
		return err
	}
	if err := a.lockAccount(ctx, record.ID); err != nil {
		return err
	}
	defer a.changeMutex.Unlock()
	record, err = a.findStationaryRecord(record.ID.String())
	if err != nil {
		return err
	}
	return a.removeAccount(ctx, record, remove)
}

// removeAccount deletes the record once remove is committed. After a crash between the two, the next start does.
func (a *administration) removeAccount(ctx context.Context, record accountstore.Record, remove removal) error {
	home := a.relay.getShard(record)
	err := api.AwaitCommit(ctx, home, func(now clock.Instant, _ message.Service, done func(error)) {
		remove(home.node.Delivery, now, record.ID, done)
		home.node.WithdrawIfRetired(now, record.ID)
	})
	var hasOtherCopy bool
	if err == nil {
		hasOtherCopy, err = a.relay.propagateRemoval(ctx, home, record.ID)
	}
	switch {
	case err != nil:
		a.relay.reconcileIfRemoved(home, record.ID)
		return err
	case hasOtherCopy:
		return a.reconcileCopies(record.ID)
	}
	return a.deleteRecord(record.ID)
}

// probeNewHome repeats delivery.Engine.ProbeNewHome for up to newHomeProbeTimeout. Only its answer proves an import:
// a trace also reaches an outdated home, and that of another lineage.
func (s *shard) probeNewHome(ctx context.Context, id identity.AccountID) (hasAnswered, canProbe bool) {
	ctx, cancel := context.WithTimeout(ctx, newHomeProbeTimeout)
	defer cancel()
	for {
		s.run(func(now clock.Instant) { hasAnswered, canProbe = s.node.Delivery.ProbeNewHome(now, id) })
		if hasAnswered || !canProbe || ctx.Err() != nil {
			return hasAnswered, canProbe
		}
		clock.Sleep(ctx, conditionPollInterval)
	}
}

// confirmNewHome returns nil once a later home has answered, and otherwise says why none has.
func (a *administration) confirmNewHome(ctx context.Context, record accountstore.Record) *message.Refusal {
	switch hasAnswered, canProbe := a.relay.getShard(record).probeNewHome(ctx, record.ID); {
	case hasAnswered:
		return nil
	case canProbe:
		return refuseOnlyCopy(a.describeAccount(record).Account)
	}
	return message.Refuse(message.CodeConflict, "this may be the only copy of the keys and data of account %.80q, and no home can prove their import, "+
		"because the active epoch lists none of its keys; once its export is imported, use force", a.describeAccount(record).Account)
}

// hasLaterHome reports whether another relay serves a later state of the account than the export replaced.
func (a *administration) hasLaterHome(ctx context.Context, home *shard, replaced renunciation.Subject, isForced bool) bool {
	tracing, cancel := context.WithTimeout(ctx, newHomeProbeTimeout)
	defer cancel()
	trace, err := a.relay.TraceRoute(tracing, replaced.Account.String()) // unlike a probe, it fails at once if there is no home
	if err != nil || !trace.Reached {
		return false
	}
	hasAnswered, canProbe := home.probeNewHome(ctx, replaced.Account)
	// An earlier version answers no probe, and a forced redirect asks for no renunciation.
	isAtDestination := len(trace.Hops) > 0 && strings.HasPrefix(trace.Hops[len(trace.Hops)-1].RelayID, replaced.Destination.String())
	return hasAnswered || canProbe && isForced && isAtDestination
}

func refuseOnlyCopy(handle string) *message.Refusal {
	return message.RefuseTemporarily(message.CodeConflict, "no other relay answers for account %.80q yet, so this may be the only copy of its data; "+
		"check that its export is imported and that the new home is ready, which is found within seconds (force discards it regardless)", handle)
}
