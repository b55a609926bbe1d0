package accounts

import (
	"cmp"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// Each shard has a log of its own, and nothing orders the records of two logs. So an account can have a copy in
// several: during a move between shards, and after one log has lost records. The functions here find the newest.

// copyRank orders what the logs of different shards say about one account.
type copyRank uint8

const (
	rankAbsent     copyRank = iota
	rankRebalanced          // discarded after a move to another shard, which therefore has a later state
	rankRetired             // discarded, deleted, or partly imported
	rankKeyless             // only the log of an earlier version can lack the keys of an account
	rankSuperseded          // has keys, but another shard has the same lineage with a higher move counter
	rankHosted
	rankListed // has the key that the active epoch lists
)

// accountCopy is the state of an account in the log of one shard.
type accountCopy struct {
	hosting.HomeState
	shard *shard
	rank  copyRank
}

// getServedMoveCounter returns -1 for an unfinished import, whose shard cannot tell clients the account's destination.
func (c accountCopy) getServedMoveCounter() int64 {
	if c.IsImporting {
		return -1
	}
	return int64(c.MoveCounter)
}

func (set *shardSet) readCopy(s *shard, id identity.AccountID) accountCopy {
	result := accountCopy{shard: s}
	s.driver.ReadNode(func(n *node.Node) {
		if n.IsRecovered() {
			result.HomeState = n.Delivery.Accounts.GetHomeState(id)
		}
	})
	switch record := (accountstore.Record{Keys: result.Keys}); {
	case len(result.Keys) > 0 && record.HasKey(set.findListedKey(id)):
		result.rank = rankListed
	case len(result.Keys) > 0:
		result.rank = rankHosted
	case result.LacksKeys:
		result.rank = rankKeyless
	case set.findIndex(result.Destination) > 0:
		result.rank = rankRebalanced
	case result.IsRetired:
		result.rank = rankRetired
	}
	return result
}

// listCopies returns an account's state on every shard, the newest first. Among equals, that is the
// shard where it is placed, so that no restart changes the choice.
func (set *shardSet) listCopies(id identity.AccountID) (copies []accountCopy) {
	placedIndex, _ := set.placement.FindByID(id)
	for _, s := range set.running {
		copies = append(copies, set.readCopy(s, id))
	}
	for index, current := range copies {
		if slices.ContainsFunc(copies, func(other accountCopy) bool {
			return len(other.Keys) > 0 && other.Lineage == current.Lineage && other.MoveCounter > current.MoveCounter
		}) {
			copies[index].rank = min(current.rank, rankSuperseded)
		}
	}
	copies[0], copies[placedIndex] = copies[placedIndex], copies[0]
	slices.SortStableFunc(copies, func(a, b accountCopy) int {
		if a.rank == b.rank && len(a.Keys) == 0 {
			return cmp.Compare(b.getServedMoveCounter(), a.getServedMoveCounter())
		}
		return cmp.Compare(b.rank, a.rank)
	})
	return copies
}

// supersedeOutdatedCopies stops each shard from serving an account that a later state on another shard has taken
// over, as after a loss of its log. It would confirm its neighbours' messages into a mailbox that nobody reads.
func (set *shardSet) supersedeOutdatedCopies(id identity.AccountID) {
	copies := set.listCopies(id)
	for _, outdated := range copies {
		if outdated.IsRetired || len(outdated.Keys) == 0 {
			continue
		}
		next := message.Export{Lineage: outdated.Lineage, MoveCounter: outdated.MoveCounter + 1}
		for _, other := range copies {
			if other.shard == outdated.shard || !readValue(other.shard, func(n *node.Node) bool {
				return n.Delivery.Accounts.HasAccountLeft(id, outdated.Lineage, outdated.MoveCounter) || other.Lineage == outdated.Lineage && n.Delivery.Accounts.MayHaveImported(id, next)
			}) {
				continue
			}
			laterHome := other.shard.tag
			if other.IsRetired {
				laterHome = other.Destination
			}
			outdated.shard.runStep(func(now clock.Instant, n *node.Node) {
				n.Delivery.Moves.SupersedeAccount(now, id, laterHome)
				n.WithdrawIfRetired(now, id)
			})
		}
	}
}

// discardSupersededCopies hands the messages of superseded copies to the shard that serves the account, if one does.
func (set *shardSet) discardSupersededCopies(id identity.AccountID) {
	copies := set.listCopies(id)
	for _, outdated := range copies[1:] {
		if newest := copies[0]; !newest.IsRetired && len(newest.Keys) > 0 && outdated.rank == rankSuperseded {
			hasLoss := newest.shard.hasDataLoss()
			outdated.shard.runStep(func(now clock.Instant, n *node.Node) { n.Delivery.Moves.HandOverToSibling(now, id, hasLoss) })
		}
	}
}

// findKeptCopy returns a shard whose superseded copy discardSupersededCopies has kept for its history, or nil.
func (set *shardSet) findKeptCopy(id identity.AccountID) *shard {
	if newest := set.listCopies(id)[0]; newest.IsRetired || len(newest.Keys) == 0 {
		return nil
	}
	return set.findShard(func(n *node.Node) bool { return n.Delivery.Accounts.IsSuperseded(id) })
}

// propagateRemoval commits to the other shards' logs that an account has left the relay from home, since nothing
// else orders the lineages of different logs. It reports whether another shard was serving a copy.
func (set *shardSet) propagateRemoval(t *Task, home *shard, id identity.AccountID) (hasOtherCopy bool, err error) {
	destination := set.readCopy(home, id).Destination
	if set.findIndex(destination) >= 0 {
		return false, nil
	}
	for _, other := range set.running {
		if other == home || !readValue(other, (*node.Node).IsRecovered) {
			continue
		}
		current := set.readCopy(other, id)
		hasOtherCopy = hasOtherCopy || len(current.Keys) > 0 && !current.IsRetired
		hasEarlierDestination := current.IsRetired && current.Destination != destination && set.findIndex(current.Destination) < 0
		err = cmp.Or(err, other.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
			if !n.Delivery.Moves.RecordRemoval(now, id, destination, hasEarlierDestination) {
				done(nil)
				return
			}
			n.WithdrawIfRetired(now, id)
			n.Delivery.AwaitCommit(now, done)
		}))
	}
	return hasOtherCopy, err
}

// describeConflict takes a result of listCopies, and returns "" unless the logs contradict each other.
func (set *shardSet) describeConflict(id identity.AccountID, copies []accountCopy) string {
	newest := copies[0]
	if _, isPlaced := set.placement.FindByID(id); isPlaced && newest.rank == rankRebalanced {
		return fmt.Sprintf("Account %s was moved to shard %d, whose log has lost it. Its keys are kept in case a replica returns; "+
			`"account delete" gives it up.`, id, set.findIndex(newest.Destination))
	}
	if len(newest.Keys) == 0 {
		return ""
	}
	for _, other := range copies[1:] {
		if isMoveSource := other.IsRetired && set.findIndex(other.Destination) > 0; len(other.Keys) > 0 && !isMoveSource {
			return fmt.Sprintf("Account %s exists on shards %d and %d, and only the first copy is served. Both are kept; "+
				`"account delete" removes the first, and the other is then served.`, id, newest.shard.index, other.shard.index)
		}
	}
	return ""
}
