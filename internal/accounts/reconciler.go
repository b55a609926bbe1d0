package accounts

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// maxListedConflicts bounds the accounts that the status describes as conflicting.
const maxListedConflicts = 10

// reconciler makes the Placement and the Store agree with the newest state in all logs.
type reconciler struct {
	shards             *shardSet
	placement          *Placement
	index              *accountIndex
	operations         operationTable
	logger             *slog.Logger
	requestMaintenance func()

	conflicts map[identity.AccountID]string // results of describeConflict
}

func compareIDs(a, b identity.AccountID) int { return bytes.Compare(a[:], b[:]) }

// enqueueAccounts takes accounts for which the log of s may differ from the Store.
func (r *reconciler) enqueueAccounts(s *shard, ids ...identity.AccountID) {
	s.outdatedAccounts = append(s.outdatedAccounts, ids...)
	r.requestMaintenance()
}

// enqueueAfterCommit is enqueueAccounts once the log of home has committed its present records. A command
// that fails calls it, because a change that it has appended still takes effect.
func (r *reconciler) enqueueAfterCommit(home *shard, id identity.AccountID) {
	home.scheduler.StartTask(func(t *Task) {
		for home.checkCommits(t) != nil {
			t.sleep(maintenanceRetryInterval)
		}
		r.enqueueAccounts(home, id)
	})
}

// enqueueIfRemoved calls enqueueAfterCommit if the log of home has dropped the keys of id.
func (r *reconciler) enqueueIfRemoved(home *shard, id identity.AccountID) {
	if hosting, isRetired := home.getHosting(id); isRetired && len(hosting.Keys) == 0 {
		r.enqueueAfterCommit(home, id)
	}
}

// placeRestoredAccounts routes clients to those of ids that home serves and that are newer than the
// Store, so that they need not wait for the other shards.
func (r *reconciler) placeRestoredAccounts(t *Task, home *shard, ids []identity.AccountID) {
	for _, id := range ids {
		stored, err := r.index.getRecord(t, id)
		hosting, isRetired := home.getHosting(id)
		isNewer := errors.Is(err, accountstore.ErrNotFound) || stored.Lineage == hosting.Lineage && stored.MoveCounter < hosting.MoveCounter
		if isNewer && len(hosting.Keys) > 0 && !isRetired {
			r.placement.setShard(id, uint8(home.index))
		}
	}
}

// inspectDiscardedAccounts finds the shards that s has moved accounts to, which a log without a registry
// does not name otherwise. It enqueues the accounts that have left the relay from s, and those with pending transfers.
func (r *reconciler) inspectDiscardedAccounts(s *shard) {
	var departed []identity.AccountID
	transferring := readValue(s, func(n *node.Node) []identity.AccountID { return n.Delivery.Accounts.ListTransferringAccounts() })
	for id, destination := range readValue(s, func(n *node.Node) map[identity.AccountID]identity.RelayTag {
		return n.Delivery.Accounts.ListDiscardedAccounts()
	}) {
		target := r.shards.findIndex(destination)
		if target > 0 {
			r.placement.addKnownShard(target)
		}
		if target <= 0 && s.index > 0 || target >= 0 && slices.Contains(transferring, id) {
			departed = append(departed, id)
		}
	}
	slices.SortFunc(departed, compareIDs)
	r.enqueueAccounts(s, departed...)
}

// reconcileOutdatedAccounts does nothing until every shard's log has been read, and can be repeated after an error.
func (r *reconciler) reconcileOutdatedAccounts(t *Task) error {
	replayed := r.placement.replayed.Load()
	if replayed != r.placement.known.Load() {
		return nil
	}
	for _, s := range r.shards.running {
		ids := s.outdatedAccounts
		for _, id := range ids {
			if err := r.reconcileAccount(t, id); err != nil {
				return fmt.Errorf("reconcile account %s: %w", id, err)
			}
		}
		if len(ids) > 0 {
			s.outdatedAccounts = slices.Clone(s.outdatedAccounts[len(ids):])
			r.logger.Info("updated the keys directory from the log", "account_count", len(ids))
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(r.conflicts), compareIDs) {
		if err := r.reconcileAccount(t, id); err != nil {
			return err
		}
	}
	r.placement.reconciled.Store(replayed)
	return nil
}

func (r *reconciler) reconcileAccount(t *Task, id identity.AccountID) error {
	if err := r.operations.begin(t, id, operationReconciling); err != nil {
		return err
	}
	defer r.operations.end(id)
	return r.reconcileCopies(t, id)
}

// reconcileCopies is reconcileAccount for a caller that has the account's operation.
func (r *reconciler) reconcileCopies(t *Task, id identity.AccountID) error {
	r.shards.supersedeOutdatedCopies(id)
	r.shards.discardSupersededCopies(id)
	copies := r.shards.listCopies(id)
	forwardLateChanges(id, copies)
	delete(r.conflicts, id)
	if conflict := r.shards.describeConflict(id, copies); conflict != "" {
		r.conflicts[id] = conflict
	}
	switch newest := copies[0]; {
	case newest.rank == rankRebalanced: // the Store may have the last copy of its keys
		return nil
	case len(newest.Keys) == 0:
		return r.index.deleteRecord(t, id, newest.shard.index)
	default:
		r.placement.setShard(id, uint8(newest.shard.index))
		return r.index.storeHosting(t, newest.shard, id)
	}
}

func (r *reconciler) listConflicts() (problems []problem.Problem) {
	for _, conflict := range slices.Sorted(maps.Values(r.conflicts))[:min(len(r.conflicts), maxListedConflicts)] {
		problems = append(problems, problem.Problem{Code: problem.AccountConflict, Message: conflict})
	}
	return problems
}
