package accounts

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/accounts/importcancel"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// shardSet answers the questions that need the logs of all running shards.
type shardSet struct {
	running   []*shard           // by index; it only grows
	relayIDs  []identity.RelayID // see Config.RelayIDs
	placement *Placement
	isHashed  bool // it is one shard of a group; see HashToShard
}

// getFirst returns the shard with the relay's own key. Its log has the shard registry and the import cancellations of all shards.
func (set *shardSet) getFirst() *shard { return set.running[0] }

func (set *shardSet) getHome(record accountstore.Record) *shard { return set.running[record.Shard] }

// findIndex returns the index of the shard whose ID has tag, whether or not it runs, or -1.
func (set *shardSet) findIndex(tag identity.RelayTag) int {
	return slices.IndexFunc(set.relayIDs, func(id identity.RelayID) bool { return id.Tag() == tag })
}

// findShard returns the first shard for which condition holds, or nil.
func (set *shardSet) findShard(condition func(*node.Node) bool) *shard {
	for _, s := range set.running {
		if readValue(s, condition) {
			return s
		}
	}
	return nil
}

// chooseShard returns the shard with the newest state of an account, or else the registered one with the fewest accounts.
func (set *shardSet) chooseShard(id identity.AccountID) *shard {
	if index, found := set.placement.FindByID(id); found || len(set.running) == 1 {
		return set.running[index]
	}
	if newest := set.listCopies(id)[0]; newest.rank > rankAbsent {
		return newest.shard
	}
	accountCounts, chosen := set.placement.listAccountCounts(len(set.running)), set.getFirst()
	for _, s := range set.running {
		accountCounts[s.index] += s.pendingCreationCount
		if set.placement.isRegistered(s.index) && accountCounts[s.index] < accountCounts[chosen.index] {
			chosen = s
		}
	}
	return chosen
}

// findListedID returns the ID of the account that find returns for name in the active epoch, or zero.
func (set *shardSet) findListedID(name string, find func(*graph.Snapshot, string) (graph.Index, bool)) (id identity.AccountID, isListed bool) {
	set.getFirst().driver.ReadNode(func(n *node.Node) {
		if active := n.Epochs.Active(); active != nil {
			if index, found := find(active.Snapshot, name); found {
				id, isListed = active.Snapshot.ID(index), true
			}
		}
	})
	return id, isListed
}

func (set *shardSet) findListedKey(id identity.AccountID) identity.PublicKey {
	return readValue(set.getFirst(), func(n *node.Node) identity.PublicKey { return n.FindListedKey(id) })
}

// mayHaveImported is false only if no shard has served the export. The accounts must be reconciled.
func (set *shardSet) mayHaveImported(subject importcancel.Subject) bool {
	return set.findShard(func(n *node.Node) bool { return n.Delivery.Accounts.MayHaveImported(subject.Account, subject.Export) }) != nil
}

// shareLossEnd tells each shard of the others' data losses, because an import that was lost leaves no trace of its shard.
func (set *shardSet) shareLossEnd() {
	var lossEnd, voidEnd uint64
	for _, s := range set.running {
		s.driver.ReadNode(func(n *node.Node) {
			if n.IsRecovered() {
				lossEnd, voidEnd = max(lossEnd, n.Delivery.Moves.GetLossEnd()), max(voidEnd, n.Delivery.Moves.GetVoidEnd())
			}
		})
	}
	for _, s := range set.running {
		s.runStep(func(_ clock.Instant, n *node.Node) { n.Delivery.Moves.SetRelayLossEnd(lossEnd, voidEnd) })
	}
}

// checkTokenUnused refuses a token that opens an account other than id, as when a script reuses one secret.
func (set *shardSet) checkTokenUnused(id identity.AccountID, hash message.TokenHash) error {
	if set.findShard(func(n *node.Node) bool {
		session, _, refusal := n.Delivery.IdentifyToken(hash)
		return refusal == nil && session.Account != id
	}) != nil {
		return message.Refuse(message.CodeConflict, "token %s opens another account; generate one for each", hash.FormatID())
	}
	return nil
}
