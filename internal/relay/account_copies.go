package relay

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// maxListedConflicts bounds the accounts that the status describes as conflicting.
const maxListedConflicts = 10

// copyRank orders what the logs of different shards say about one account.
type copyRank uint8

const (
	rankAbsent     copyRank = iota
	rankRebalanced          // discarded after a move to another shard, which therefore has a later state
	rankRetired             // discarded, deleted, or partly imported
	rankKeyless
	rankSuperseded // has keys, but another shard has the same lineage with a higher move counter
	rankHosted
	rankListed // has the key that the active epoch lists
)

// accountCopy is the state of an account in the log of one shard.
type accountCopy struct {
	delivery.HomeState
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

func (r *Relay) readAccountCopy(s *shard, id identity.AccountID) accountCopy {
	result := accountCopy{shard: s}
	listedKey := r.findListedKey(id)
	s.query(func(n *node.Node) {
		if n.IsRecovered() {
			result.HomeState = n.Delivery.GetHomeState(id)
		}
	})
	switch {
	case slices.ContainsFunc(result.Keys, func(key *identity.PrivateKey) bool { return key.Public() == listedKey }):
		result.rank = rankListed
	case len(result.Keys) > 0:
		result.rank = rankHosted
	case result.LacksKeys:
		result.rank = rankKeyless
	case r.findShardIndex(result.Destination) > 0:
		result.rank = rankRebalanced
	case result.IsRetired:
		result.rank = rankRetired
	}
	return result
}

// listAccountCopies returns an account's state on every shard, the newest first. Among equals, that is the
// shard where it is placed, so that no restart changes the choice.
func (r *Relay) listAccountCopies(id identity.AccountID) (copies []accountCopy) {
	placedIndex, _ := r.placement.findByID(id)
	for _, s := range r.listShards() {
		copies = append(copies, r.readAccountCopy(s, id))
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

// findDepartureShard returns a shard that discarded an account at or after lineage and moveCounter, or nil.
func (r *Relay) findDepartureShard(id identity.AccountID, lineage identity.Lineage, moveCounter uint32) (found *shard) {
	for _, s := range r.listShards() {
		s.query(func(n *node.Node) {
			if n.IsRecovered() && n.Delivery.HasAccountLeft(id, lineage, moveCounter) {
				found = s
			}
		})
	}
	return found
}

// supersedeOutdatedCopies stops each shard from serving an account that a later state on another shard has taken
// over, as after a loss of its log. It would confirm its neighbours' messages into a mailbox that nobody reads.
func (r *Relay) supersedeOutdatedCopies(id identity.AccountID) {
	copies := r.listAccountCopies(id)
	for _, outdated := range copies {
		for _, other := range copies {
			var isLater bool
			other.shard.query(func(n *node.Node) {
				isLater = n.Delivery.HasAccountLeft(id, outdated.Lineage, outdated.MoveCounter) ||
					other.Lineage == outdated.Lineage && n.Delivery.MayHaveImported(id, message.Export{Lineage: outdated.Lineage, MoveCounter: outdated.MoveCounter + 1})
			})
			if !isLater || other.shard == outdated.shard || outdated.IsRetired || len(outdated.Keys) == 0 {
				continue
			}
			n := outdated.shard.node
			outdated.shard.run(func(now clock.Instant) {
				if other.IsRetired {
					n.Delivery.SupersedeAccount(now, id, other.Destination)
				} else {
					n.Delivery.SupersedeAccount(now, id, other.shard.relayID.Tag())
				}
				n.WithdrawIfRetired(now, id)
			})
		}
	}
}

// discardSupersededCopies hands the messages of superseded copies to the shard that serves the account, if one does.
func (r *Relay) discardSupersededCopies(id identity.AccountID) {
	copies := r.listAccountCopies(id)
	for _, outdated := range copies[1:] {
		if newest := copies[0]; !newest.IsRetired && len(newest.Keys) > 0 && outdated.rank == rankSuperseded {
			outdated.shard.run(func(now clock.Instant) {
				if engine := outdated.shard.node.Delivery; engine.IsSuperseded(id) {
					engine.DiscardExport(now, id, func(error) {}) // the next start repeats it
				}
			})
		}
	}
}

// propagateRemoval commits to the other shards' logs that an account has left the relay from home, since nothing
// else orders the lineages of different logs. It reports whether another shard was serving a copy.
func (r *Relay) propagateRemoval(ctx context.Context, home *shard, id identity.AccountID) (hasOtherCopy bool, err error) {
	destination := r.readAccountCopy(home, id).Destination
	if r.findShardIndex(destination) >= 0 {
		return false, nil
	}
	for _, other := range r.listShards() {
		if other == home || !other.isRecovered() {
			continue
		}
		current := r.readAccountCopy(other, id)
		hasOtherCopy = hasOtherCopy || len(current.Keys) > 0 && !current.IsRetired
		hasEarlierDestination := current.IsRetired && current.Destination != destination && r.findShardIndex(current.Destination) < 0
		err = cmp.Or(err, api.AwaitCommit(ctx, other, func(now clock.Instant, _ message.Service, done func(error)) {
			if !other.node.Delivery.RecordRemoval(now, id, destination, hasEarlierDestination) {
				done(nil)
				return
			}
			other.node.WithdrawIfRetired(now, id)
			other.node.Delivery.AwaitCommit(now, done)
		}))
	}
	return hasOtherCopy, err
}

// describeConflict takes a result of listAccountCopies, and returns "" unless the logs contradict each other.
func (r *Relay) describeConflict(id identity.AccountID, copies []accountCopy) string {
	newest := copies[0]
	if _, isPlaced := r.placement.findByID(id); isPlaced && newest.rank == rankRebalanced {
		return fmt.Sprintf("Account %s was moved to shard %d, whose log has lost it. Its keys are kept in case a replica returns; "+
			`"account delete" gives it up.`, id, r.findShardIndex(newest.Destination))
	}
	if len(newest.Keys) == 0 {
		return ""
	}
	for _, other := range copies[1:] {
		if isMoveSource := other.IsRetired && r.findShardIndex(other.Destination) > 0; len(other.Keys) > 0 && !isMoveSource {
			return fmt.Sprintf("Account %s exists on shards %d and %d, and only the first copy is served. Both are kept; "+
				`"account delete" removes the first, and the other is then served.`, id, newest.shard.index, other.shard.index)
		}
	}
	return ""
}

func (a *administration) listConflicts() (problems []string) {
	for _, problem := range a.conflicts.Range {
		problems = append(problems, fmt.Sprint(problem))
	}
	slices.Sort(problems)
	return problems[:min(len(problems), maxListedConflicts)]
}
