package accounts

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/problem"
)

const (
	// moveBatchSize accounts move at once. Each is unavailable for about five commits, and has at most one
	// piece of its export in flight.
	moveBatchSize = 128
	// A batch takes no further account once it has moveBatchBytes.
	moveBatchBytes = 16 << 20
	// maxFailedBatches consecutive failures end a rebalance.
	maxFailedBatches = 10
)

var (
	errNoTargetSpace     = errors.New("no other shard has room for a copy of an account; free disk space, or raise replica.max_log_bytes")
	errOnlyLargeAccounts = errors.New("the fullest shard has only accounts above process.max_rebalanced_account_bytes; raise it if they may be unavailable for longer")
)

// rebalancer moves accounts between shards: those of an operator's rebalance, and those that an earlier run had begun to move.
type rebalancer struct {
	shards     *shardSet
	placement  *Placement
	index      *accountIndex
	operations operationTable
	load       *loadMonitor
	limits     Limits
	logger     *slog.Logger

	running *rebalance // nil unless the operator has asked for one
	failure error      // that ended the last rebalance
}

// rebalance is the state of one operator's rebalance.
type rebalance struct {
	failedBatchCount int // consecutive ones
	// candidates has, by shard index, the accounts that have not been moved or passed over, ordered by ID.
	candidates map[int][]identity.AccountID
}

// StartRebalance moves accounts in the background until the shards have about equally many.
func (c *Coordinator) StartRebalance() error {
	if c.shards.isHashed {
		return message.Refuse(message.CodeConflict, "a group spreads its accounts by a hash, and moves none between its shards")
	}
	if len(c.shards.running) == 1 {
		return message.Refuse(message.CodeConflict, "the relay has one shard; limits.process sets accounts_per_shard and max_shards")
	}
	if c.rebalancer.running == nil {
		c.rebalancer.running, c.rebalancer.failure = &rebalance{candidates: map[int][]identity.AccountID{}}, nil
	}
	c.requestMaintenance()
	return nil
}

// describeBalance returns nothing unless a rebalance runs or has failed, or one shard has far more than its share.
func (r *rebalancer) describeBalance() []problem.Problem {
	counts := r.placement.listAccountCounts(max(1, len(r.shards.running)))
	largest, total := slices.Max(counts), r.placement.countAccounts()
	isLoaded := largest > 2*r.limits.AccountsPerShard || r.load.isHighlyUtilized(slices.Index(counts, largest))
	switch {
	case r.running != nil:
		return []problem.Problem{problem.New(problem.RebalanceRunning, "Accounts are being moved between shards.")}
	case r.failure != nil:
		return []problem.Problem{problem.New(problem.RebalanceFailed, "The rebalance has stopped: %v. Then run \"hypermesh rebalance\" again.", r.failure)}
	case isLoaded && !r.shards.isHashed && 2*largest*len(counts) > 3*total && canImproveBalance(counts):
		return []problem.Problem{problem.New(problem.ShardsUnbalanced, "Shard %d has %d of %d accounts, and uses one core at most; run \"hypermesh rebalance\".", slices.Index(counts, largest), largest, total)}
	}
	return nil
}

// canImproveBalance reports whether a shardMove could reduce the largest of two or more account counts.
func canImproveBalance(counts []int) bool { return slices.Max(counts)-slices.Min(counts[1:]) >= 2 }

// findInterruptedMoves records the moves that source had begun when it last ran.
func (r *rebalancer) findInterruptedMoves(source *shard) {
	exports := readValue(source, func(n *node.Node) map[identity.AccountID]identity.RelayTag { return n.Delivery.Accounts.ListExports() })
	for _, id := range slices.SortedFunc(maps.Keys(exports), compareIDs) {
		if target := r.shards.findIndex(exports[id]); target > 0 && target != source.index {
			r.placement.addMove(shardMove{id, uint8(source.index), uint8(target)})
			r.placement.addKnownShard(target)
		}
	}
}

// moveAccounts does one batch of moves, and reports whether there may be more.
func (r *rebalancer) moveAccounts(t *Task) (hasMore bool, err error) {
	unfinished := r.placement.listMoves()
	switch {
	case !r.placement.isReconciled() || len(unfinished) == 0 && r.running == nil:
		return false, nil
	case slices.ContainsFunc(r.shards.running, func(s *shard) bool { return !r.placement.isRegistered(s.index) }):
		return false, nil // no account may precede its shard's entry in the registry
	case len(unfinished) > 0:
		hasMore, err = true, r.runBatch(t, unfinished, false)
	default:
		hasMore, err = r.runNextBatch(t)
	}
	switch {
	case r.running == nil:
	case err == nil:
		r.running.failedBatchCount = 0
	case r.running.failedBatchCount+1 >= maxFailedBatches || errors.Is(err, errOnlyLargeAccounts):
		r.running, r.failure = nil, err
	default:
		r.running.failedBatchCount++
	}
	return hasMore, err
}

func (r *rebalancer) runNextBatch(t *Task) (hasMore bool, err error) {
	moves, err := r.planMoves()
	if err != nil {
		return false, err
	}
	if len(moves) == 0 {
		r.running = nil
		r.logger.Info("finished moving accounts between shards")
		return false, nil
	}
	return true, r.runBatch(t, moves, true)
}

// runBatch begins new moves only if all of their shards can commit. A move stays in the Placement until it has finished.
// This is the only task that has several operations at once, so its waits for them cannot deadlock.
func (r *rebalancer) runBatch(t *Task, moves []shardMove, isNew bool) error {
	for _, move := range moves {
		if r.operations[move.id] == operationRebalancing { // two shards have an export of it
			continue
		}
		if err := r.operations.begin(t, move.id, operationRebalancing); err != nil {
			return err
		}
		defer r.operations.end(move.id)
	}
	if isNew {
		if err := r.checkShardsCommit(t, moves); err != nil {
			return err
		}
		for _, move := range moves {
			r.placement.addMove(move)
		}
	}
	return runEach(t, moves, func(t *Task, _ int, move shardMove) error {
		if err := r.moveAccount(t, move); err != nil {
			return fmt.Errorf("move account %s to shard %d: %w", move.id, move.target, err)
		}
		r.placement.removeMove(move.id)
		return nil
	})
}

func (r *rebalancer) checkShardsCommit(t *Task, moves []shardMove) error {
	return runEach(t, r.shards.running, func(t *Task, index int, s *shard) error {
		if !slices.ContainsFunc(moves, func(move shardMove) bool { return int(move.source) == index || int(move.target) == index }) {
			return nil
		}
		return s.checkCommits(t)
	})
}

// planMoves returns moves from the shard with the most accounts to those with the fewest. The shards share a disk,
// so each target must have space for the batch so far.
func (r *rebalancer) planMoves() (moves []shardMove, err error) {
	shards := r.shards.running
	counts := r.placement.listAccountCounts(len(shards))
	source := slices.Index(counts, slices.Max(counts))
	candidates, hasLargeAccount := r.listMovableAccounts(shards[source])
	if len(candidates) == 0 && hasLargeAccount && canImproveBalance(counts) {
		return nil, errOnlyLargeAccounts
	}
	var batchBytes int64
	for _, id := range candidates {
		target := 1 + slices.Index(counts[1:], slices.Min(counts[1:]))
		if counts[source]-counts[target] < 2 || len(moves) == moveBatchSize || batchBytes >= moveBatchBytes {
			break
		}
		storedBytes := readValue(shards[source], func(n *node.Node) int64 { return n.Delivery.GetStoredBytes(id) })
		hasHistory := readValue(shards[source], func(n *node.Node) bool { return n.Delivery.HasHistory(id) })
		if batchBytes+storedBytes > readValue(shards[target], func(n *node.Node) int64 { return n.Delivery.GetImportBudget(hasHistory) }) {
			err = errNoTargetSpace
			shards[target].runStep(func(now clock.Instant, n *node.Node) { n.Delivery.ReclaimImportSpace(now) })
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

// listMovableAccounts returns the candidates for one batch, and whether it passed over an account for its size.
// It lists the shard's accounts again only when none is left, so that a batch does not cost a sort of all of them.
func (r *rebalancer) listMovableAccounts(source *shard) (movable []identity.AccountID, hasLargeAccount bool) {
	const maxCandidateCount = 4 * moveBatchSize // some may not fit their target
	remaining := r.running.candidates[source.index]
	for isListed := false; len(movable) < maxCandidateCount; remaining = remaining[1:] {
		if len(remaining) == 0 && len(movable) == 0 && !isListed {
			remaining, isListed = r.placement.listAccounts(uint8(source.index)), true
			slices.SortFunc(remaining, compareIDs)
		}
		if len(remaining) == 0 {
			break
		}
		id := remaining[0]
		if index, isPlaced := r.placement.FindByID(id); !isPlaced || int(index) != source.index || r.operations[id] != operationNone {
			continue
		}
		source.driver.ReadNode(func(n *node.Node) {
			switch {
			case n.Delivery.Accounts.IsRetired(id), n.Delivery.Salvage.HasQuarantine(id): // which no export takes
			case n.Delivery.GetStoredBytes(id) > r.limits.MaxRebalancedAccountBytes:
				hasLargeAccount = true
			default:
				movable = append(movable, id)
			}
		})
	}
	r.running.candidates[source.index] = slices.Concat(movable, remaining)
	return movable, hasLargeAccount
}
