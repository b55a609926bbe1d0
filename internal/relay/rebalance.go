package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// moveBatchSize accounts move at once. Each is unavailable for about five commits, and has at most one
// piece of its export in flight.
const moveBatchSize = 128

const (
	// A batch takes no further account once it has moveBatchBytes.
	moveBatchBytes = 16 << 20
	// defaultMaxRebalancedAccountBytes adds 8 commits to a move, which then takes about a second at a round trip of 80 ms.
	defaultMaxRebalancedAccountBytes = 2 << 20
	// maxFailedBatches consecutive failures end a rebalance.
	maxFailedBatches = 10
)

var errNoTargetRoom = errors.New("no other shard has room for a copy of an account; free disk space, or raise replica.max_log_bytes")

var errOnlyLargeAccounts = errors.New("the fullest shard has only accounts above process.max_rebalanced_account_bytes; raise it if they may be unavailable for longer")

// shardMove takes an account from one shard of this relay to another. It is an ordinary export and
// import, so the source's log records it, and it is finished after any crash or restore.
// The target is never the first shard, whose ID an operator's export names to cancel a move.
type shardMove struct {
	id             identity.AccountID
	source, target uint8
}

// Rebalance implements api.Administration.
func (a *administration) Rebalance(context.Context) error {
	if len(a.relay.listShards()) == 1 {
		return message.Refuse(message.CodeConflict, "the relay has one shard; limits.process sets accounts_per_shard and max_shards")
	}
	a.rebalanceError.Store(nil)
	a.isRebalancing.Store(true)
	a.relay.requestMaintenance()
	return nil
}

// describeBalance returns a sentence for the operator, or "" unless one shard has far more than its share.
func (a *administration) describeBalance() []problem.Problem {
	counts := a.relay.placement.listAccountCounts(len(a.relay.listShards()))
	largest, total := slices.Max(counts), a.relay.placement.countAccounts()
	switch isRebalancing, failure := a.isRebalancing.Load(), a.rebalanceError.Load(); {
	case isRebalancing:
		return []problem.Problem{problem.New(problem.RebalanceRunning, "Accounts are being moved between shards.")}
	case failure != nil:
		return []problem.Problem{problem.New(problem.RebalanceFailed, "The rebalance has stopped: %v. Then run \"hypermesh rebalance\" again.", *failure)}
	case largest > 2*a.relay.limits.Process.AccountsPerShard && 2*largest*len(counts) > 3*total && canImproveBalance(counts):
		return []problem.Problem{problem.New(problem.ShardsUnbalanced, "Shard %d has %d of %d accounts, and uses one core at most; run \"hypermesh rebalance\".", slices.Index(counts, largest), largest, total)}
	}
	return nil
}

// canImproveBalance reports whether a shardMove could reduce the largest of two or more account counts.
func canImproveBalance(counts []int) bool { return slices.Max(counts)-slices.Min(counts[1:]) >= 2 }

// findInterruptedMoves records the moves that source had begun when it last ran.
func (a *administration) findInterruptedMoves(source *shard) {
	var exports map[identity.AccountID]identity.RelayTag
	source.query(func(n *node.Node) { exports = n.Delivery.ListExports() })
	for id, destination := range exports {
		target := slices.IndexFunc(a.relay.shardIDs, func(relay identity.RelayID) bool { return relay.Tag() == destination })
		if target > 0 && target != source.index {
			a.relay.placement.addMove(shardMove{id, uint8(source.index), uint8(target)})
			a.relay.reportUsedShard(target)
		}
	}
}

// moveAccounts does one batch of moves, and reports whether there may be more.
func (a *administration) moveAccounts(ctx context.Context) (hasMore bool, err error) {
	placement := &a.relay.placement
	if !placement.isSettled() || len(placement.listMoves()) == 0 && !a.isRebalancing.Load() {
		return false, nil
	}
	a.changeMutex.Lock()
	defer a.changeMutex.Unlock()
	if slices.ContainsFunc(a.relay.listShards(), func(s *shard) bool { return !s.isRegistered.Load() }) {
		return false, nil // no account may precede its shard's entry in the registry
	}
	hasMore, err = a.moveBatch(ctx)
	if err == nil {
		a.failedBatchCount = 0
	} else if a.failedBatchCount++; (a.failedBatchCount >= maxFailedBatches || errors.Is(err, errOnlyLargeAccounts)) && a.isRebalancing.Load() {
		a.failedBatchCount = 0
		a.rebalanceError.Store(new(err))
		a.isRebalancing.Store(false)
	}
	return hasMore, err
}

// moveBatch finishes the listed moves, or else plans and does new ones. The caller holds changeMutex.
func (a *administration) moveBatch(ctx context.Context) (hasMore bool, err error) {
	placement := &a.relay.placement
	if len(placement.listMoves()) == 0 {
		moves, err := a.planMoves()
		if err == nil {
			err = a.checkMoveShards(ctx, moves)
		}
		if err != nil {
			return false, err
		}
		if len(moves) == 0 {
			a.isRebalancing.Store(false)
			a.relay.logger.Info("finished moving accounts between shards")
			return false, nil
		}
		for _, move := range moves {
			placement.addMove(move)
		}
	}
	moves := placement.listMoves()
	ids := make([]identity.AccountID, len(moves))
	for index, move := range moves {
		ids[index] = move.id
	}
	return true, a.runTransfer(func() error { return a.runMoves(ctx, moves) }, ids...)
}

func (a *administration) runMoves(ctx context.Context, moves []shardMove) error {
	var group errgroup.Group
	group.SetLimit(moveBatchSize)
	for _, move := range moves {
		group.Go(func() error {
			if err := a.moveAccount(ctx, move); err != nil {
				return fmt.Errorf("move account %s to shard %d: %w", move.id, move.target, err)
			}
			a.relay.placement.removeMove(move.id)
			return nil
		})
	}
	return group.Wait()
}

// checkMoveShards returns an error unless every shard of moves can commit.
func (a *administration) checkMoveShards(ctx context.Context, moves []shardMove) error {
	var group errgroup.Group
	for _, s := range a.relay.listShards() {
		if slices.ContainsFunc(moves, func(move shardMove) bool { return int(move.source) == s.index || int(move.target) == s.index }) {
			group.Go(func() error { return a.relay.checkCommits(ctx, s) })
		}
	}
	return group.Wait()
}

// planMoves returns moves from the shard with the most accounts to those with the fewest. The shards share a disk,
// so each target must have room for the batch so far.
func (a *administration) planMoves() (moves []shardMove, err error) {
	shards := a.relay.listShards()
	counts := a.relay.placement.listAccountCounts(len(shards))
	source := slices.Index(counts, slices.Max(counts))
	candidates, hasLargeAccount := a.listMovableAccounts(shards[source])
	if len(candidates) == 0 && hasLargeAccount && canImproveBalance(counts) {
		return nil, errOnlyLargeAccounts
	}
	var batchBytes int64
	for _, id := range candidates {
		target := 1 + slices.Index(counts[1:], slices.Min(counts[1:]))
		if counts[source]-counts[target] < 2 || len(moves) == moveBatchSize || batchBytes >= moveBatchBytes {
			break
		}
		var storedBytes, roomBytes int64
		shards[source].query(func(n *node.Node) { storedBytes = n.Delivery.GetStoredBytes(id) })
		shards[target].query(func(n *node.Node) { roomBytes = n.Delivery.GetImportRoom() })
		if batchBytes+storedBytes > roomBytes {
			err = errNoTargetRoom
			shards[target].run(shards[target].node.Delivery.ReclaimImportRoom)
			continue
		}
		counts[source]--
		counts[target]++
		moves, batchBytes = append(moves, shardMove{id, uint8(source), uint8(target)}), batchBytes+storedBytes
	}
	if len(moves) == 0 {
		return nil, err
	}
	return moves, nil
}

// listMovableAccounts returns the candidates for one batch, and whether it skipped an account for its size.
// The caller holds changeMutex.
func (a *administration) listMovableAccounts(source *shard) (candidates []identity.AccountID, hasLargeAccount bool) {
	for sampleSize := 4 * moveBatchSize; ; sampleSize *= 2 {
		candidates = a.relay.placement.sampleAccounts(uint8(source.index), sampleSize)
		isWholeShard := len(candidates) < sampleSize
		source.query(func(n *node.Node) {
			candidates = slices.DeleteFunc(candidates, func(id identity.AccountID) bool {
				if n.Delivery.IsRetired(id) || a.transfers[id] != nil {
					return true
				}
				isLarge := n.Delivery.GetStoredBytes(id) > a.relay.limits.Process.MaxRebalancedAccountBytes
				hasLargeAccount = hasLargeAccount || isLarge
				return isLarge
			})
		})
		if isWholeShard || len(candidates) >= moveBatchSize {
			return candidates, hasLargeAccount
		}
	}
}

// moveAccount can be repeated after a failure at any step. The source keeps the account's data until
// the target has committed all of it, with the keys.
func (a *administration) moveAccount(ctx context.Context, move shardMove) error {
	shards := a.relay.listShards()
	if int(move.target) >= len(shards) {
		return errors.New("the shard has not started")
	}
	source, target := shards[move.source], shards[move.target]
	discardExport := func(now clock.Instant, _ message.Service, done func(error)) {
		source.node.Delivery.DiscardExport(now, move.id, done)
	}
	hosting, isRetired := source.getHosting(move.id)
	if isRetired && len(hosting.Keys) == 0 { // only the commit of the last step is outstanding
		return api.AwaitCommit(ctx, source, discardExport)
	}
	if isRetired { // an earlier attempt may have been imported by a shard that has lost it
		a.relay.shareLossEnd()
	}
	export, err := api.AwaitResult(ctx, source, func(now clock.Instant, _ message.Service, done func(message.Export, error)) {
		source.node.Delivery.BeginExport(now, move.id, message.Move{Destination: target.relayID.Tag(), IsLocal: true}, done)
		source.node.WithdrawIfRetired(now, move.id)
	})
	if message.HasCode(err, message.CodeConflict) { // the operator has exported it elsewhere
		return nil
	} else if err != nil {
		return err
	}
	record := accountstore.Record{ID: move.id, Handle: hosting.Handle, Keys: hosting.Keys, Lineage: export.Lineage, MoveCounter: export.MoveCounter}
	if err := copyAccount(ctx, source, target, record); message.HasCode(err, message.CodeConflict) {
		a.relay.logger.Warn("the target shard has another state of the account, so the source shard keeps its exported copy",
			"account", move.id, "source", move.source, "target", move.target, "error", err)
		return nil
	} else if err != nil {
		if ctx.Err() == nil {
			a.abandonMove(source, target, move.id, export)
		}
		return err
	}
	if err := a.storeHosting(target, move.id); err != nil {
		return err
	}
	return api.AwaitCommit(ctx, source, discardExport)
}

// abandonMove serves an account from source again, unless target may have activated it.
func (a *administration) abandonMove(source, target *shard, id identity.AccountID, export message.Export) {
	var mayHaveImported bool
	target.query(func(n *node.Node) { mayHaveImported = !n.IsRecovered() || n.Delivery.MayHaveImported(id, export) })
	if mayHaveImported {
		return
	}
	target.abortImport(id)
	source.run(func(now clock.Instant) {
		source.node.Delivery.AbandonExport(now, id)
		source.node.AnnounceAccount(now, id)
	})
	a.relay.placement.removeMove(id)
}

// checkNotMoving refuses a command for an account whose shard the account store may not name. The caller holds changeMutex,
// so a listed move is one that has failed, or that a start has found.
func (a *administration) checkNotMoving(id identity.AccountID) error {
	index, isPlaced := a.relay.placement.findByID(id)
	stored, err := a.relay.accounts.Get(id)
	if isPlaced && err == nil && stored.Shard != index || slices.ContainsFunc(a.relay.placement.listMoves(), func(move shardMove) bool { return move.id == id }) {
		return message.RefuseTemporarily(message.CodeNotReady, "account %s has not finished its move between shards; if this lasts, the relay's log says why", id)
	}
	return nil
}

// findStationaryRecord is findRecord and checkNotMoving.
func (a *administration) findStationaryRecord(name string) (accountstore.Record, error) {
	record, err := a.findRecord(name)
	if err != nil {
		return record, err
	}
	return record, a.checkNotMoving(record.ID)
}

// copyAccount returns nil once target has committed the import of an account that source has exported.
func copyAccount(ctx context.Context, source, target *shard, record accountstore.Record) (err error) {
	target.run(func(now clock.Instant) {
		err = target.node.Delivery.BeginLocalImport(now, record.ID, message.Export{Lineage: record.Lineage, MoveCounter: record.MoveCounter})
	})
	addKeys := func(now clock.Instant) {
		for _, key := range appendAccountKeys(nil, record) {
			target.node.AddAccount(now, key)
		}
	}
	if message.HasCode(err, message.CodeConflict) {
		hosting, isRetired := target.getHosting(record.ID)
		if isRetired || hosting.Lineage != record.Lineage || hosting.MoveCounter != record.MoveCounter {
			return err
		}
		// An earlier attempt finished the import.
		return api.AwaitCommit(ctx, target, func(now clock.Instant, _ message.Service, done func(error)) {
			addKeys(now)
			target.node.Delivery.AwaitCommit(now, done)
		})
	}
	for offset := uint64(0); err == nil; {
		var piece []byte
		piece, offset, err = source.readExport(record.ID, offset)
		if len(piece) == 0 {
			break
		}
		err = api.AwaitCommit(ctx, target, func(now clock.Instant, _ message.Service, done func(error)) {
			target.node.Delivery.ImportPiece(now, record.ID, piece, done)
		})
	}
	if err != nil {
		return err
	}
	return api.AwaitCommit(ctx, target, func(now clock.Instant, _ message.Service, done func(error)) {
		addKeys(now)
		target.node.Delivery.FinishImport(now, record.ID, done)
		target.node.AnnounceAccount(now, record.ID)
	})
}
