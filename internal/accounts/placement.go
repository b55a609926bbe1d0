package accounts

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// maxShardCount is the number of shards that the bit sets of shardStates can hold.
const maxShardCount = 32

// Placement finds the shard of a hosted account, and says which shards are ready. Only the Coordinator changes an
// account's shard, but the API reads it for every request, so it is safe for concurrent use.
type Placement struct {
	shardStates
	version atomic.Uint64 // see GetVersion; it rises under the mutex

	mutex         sync.RWMutex
	shards        flatmap.Map[identity.AccountID, uint8]
	formerShards  flatmap.Map[identity.AccountID, uint8] // the last shard of each account that has left
	accountCounts [maxShardCount]int
	moves         []shardMove // that have not finished
	// active is the newest epoch that a shard has activated. That shard holds it until it activates a later one.
	active *epoch.Epoch
}

func (p *Placement) setShard(id identity.AccountID, index uint8) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous, found := p.shards.Find(id); found {
		p.accountCounts[previous]--
	}
	p.shards.Put(id, index)
	p.formerShards.Delete(id)
	p.version.Add(1)
	p.accountCounts[index]++
}

// removeAccount leaves the requests for an account to the shard at lastIndex, which knows its destination.
func (p *Placement) removeAccount(id identity.AccountID, lastIndex uint8) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index, found := p.shards.Find(id); found {
		p.accountCounts[index]--
		p.shards.Delete(id)
	}
	p.formerShards.Put(id, lastIndex)
	p.version.Add(1)
}

// findRoute returns the shard that hosts an account, or last did. The caller holds the mutex.
func (p *Placement) findRoute(id identity.AccountID) (index uint8, found bool) {
	if index, found = p.shards.Find(id); found {
		return index, true
	}
	return p.formerShards.Find(id)
}

// GetVersion returns a number that rises whenever a result of FindByNames may change.
func (p *Placement) GetVersion() uint64 { return p.version.Load() }

// GetEpoch returns the number of the epoch in which names are resolved, or 0.
func (p *Placement) GetEpoch() uint64 {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.active == nil {
		return 0
	}
	return p.active.Number
}

// FindByID returns the index of the shard that hosts an account.
func (p *Placement) FindByID(id identity.AccountID) (index uint8, found bool) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	index, found = p.shards.Find(id)
	return index, found
}

// FindByNames takes at most message.PrefetchCount handles or hexadecimal IDs. It yields 0 for an account that was never hosted.
func (p *Placement) FindByNames(names []string, shardIndexes []int) {
	var ids [message.PrefetchCount]identity.AccountID
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	p.resolveNames(names, &ids)
	for _, id := range ids[:len(names)] {
		p.shards.Prefetch(id)
	}
	for index, id := range ids[:len(names)] {
		home, _ := p.findRoute(id)
		shardIndexes[index] = int(home)
	}
}

// ResolveNames sets the IDs of at most message.PrefetchCount names. That of a handle which the active epoch lacks is zero.
func (p *Placement) ResolveNames(names []string, ids *[message.PrefetchCount]identity.AccountID) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	p.resolveNames(names, ids)
}

// resolveNames has a loop for each level of the lookup, so that the cache misses overlap. The caller holds the mutex.
func (p *Placement) resolveNames(names []string, ids *[message.PrefetchCount]identity.AccountID) {
	var accounts [message.PrefetchCount]graph.Index
	var isListed [message.PrefetchCount]bool
	if p.active != nil {
		p.active.Snapshot.PrefetchHandles(names)
		for index, name := range names {
			accounts[index], isListed[index] = p.active.Snapshot.FindName(name)
		}
		p.active.Snapshot.PrefetchIDs(accounts[:len(names)])
	}
	for index, name := range names {
		if isListed[index] {
			ids[index] = p.active.Snapshot.ID(accounts[index])
		} else {
			ids[index], _ = identity.ParseAccountID(name) // any shard can refuse an invalid name
		}
	}
}

// PredictAccountID returns the ID that Coordinator.CreateAccount gives account, if that is valid and both use the same epoch.
func (p *Placement) PredictAccountID(account client.NewAccount) identity.AccountID {
	normalized, _ := normalizeNewAccount(account)
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.active != nil {
		for _, handle := range []string{norm.NFC.String(account.Account), normalized.Account} {
			if index, isListed := p.active.Snapshot.FindHandle(handle); isListed {
				return p.active.Snapshot.ID(index)
			}
		}
	}
	return deriveAccountID(normalized)
}

// listAccountCounts returns the number of accounts on each of the first shardCount shards.
func (p *Placement) listAccountCounts(shardCount int) []int {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.Clone(p.accountCounts[:shardCount])
}

func (p *Placement) countAccounts() int {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.shards.Len()
}

// mayBeElsewhere reports whether a shard other than the one at index hosts an account, or may be about to.
func (p *Placement) mayBeElsewhere(id identity.AccountID, index uint8) bool {
	isReconciled := p.isReconciled() // first, because a shard is reconciled after its changes
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	home, found := p.findRoute(id)
	return !isReconciled || found && home != index || p.hasMove(id)
}

// listAccounts returns the accounts of the shard at index, in no fixed order.
func (p *Placement) listAccounts(index uint8) []identity.AccountID {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	ids := make([]identity.AccountID, 0, p.accountCounts[index])
	for id, home := range p.shards.All {
		if home == index {
			ids = append(ids, id)
		}
	}
	return ids
}

func (p *Placement) isMoving(id identity.AccountID) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.hasMove(id)
}

// hasMove is isMoving for a caller that holds the mutex.
func (p *Placement) hasMove(id identity.AccountID) bool {
	return slices.ContainsFunc(p.moves, func(move shardMove) bool { return move.id == id })
}

func (p *Placement) addMove(move shardMove) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.moves = append(p.moves, move)
}

func (p *Placement) removeMove(id identity.AccountID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.moves = slices.DeleteFunc(p.moves, func(move shardMove) bool { return move.id == id })
}

func (p *Placement) listMoves() []shardMove {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.Clone(p.moves)
}

// AddEpoch implements epoch.Observer.
func (p *Placement) AddEpoch(clock.Instant, *epoch.Epoch) {}

// ActivateEpoch implements epoch.Observer.
func (p *Placement) ActivateEpoch(_ clock.Instant, active *epoch.Epoch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.active == nil || p.active.Number < active.Number {
		p.active = active
		p.version.Add(1)
	}
}

// RemoveEpoch implements epoch.Observer.
func (p *Placement) RemoveEpoch(clock.Instant, *epoch.Epoch) {}
