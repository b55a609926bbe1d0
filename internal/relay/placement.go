package relay

import (
	"slices"
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// placement finds the shard of a hosted account. It mirrors accountstore.Record.Shard, and is safe
// for concurrent use.
type placement struct {
	version atomic.Uint64 // rises, under the mutex, whenever a result of findByNames may change
	// These have a bit for each shard that is known to exist, whose log has been read, and whose accounts
	// have been reconciled. A log may know better than an old backup.
	knownShards, replayedShards, settledShards atomic.Uint32
	// emptyAddedShards has a bit for each shard that this run has added, or that the registry shows never to have had an account.
	emptyAddedShards atomic.Uint32

	mutex         sync.RWMutex
	shards        flatmap.Map[identity.AccountID, uint8]
	formerShards  flatmap.Map[identity.AccountID, uint8] // the last shard of each account that has left
	accountCounts [api.MaxShards]int
	moves         []shardMove // that have not finished
	// active is the newest epoch that a shard has activated. That shard holds it until it activates a later one.
	active *epoch.Epoch
}

func (p *placement) setShard(id identity.AccountID, index uint8) {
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
func (p *placement) removeAccount(id identity.AccountID, lastIndex uint8) {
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
func (p *placement) findRoute(id identity.AccountID) (index uint8, found bool) {
	if index, found = p.shards.Find(id); found {
		return index, true
	}
	return p.formerShards.Find(id)
}

func (p *placement) findByID(id identity.AccountID) (index uint8, found bool) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	index, found = p.shards.Find(id)
	return index, found
}

// findByNames takes at most message.PrefetchCount handles or hexadecimal IDs. It yields 0 for an account
// that was never hosted. Each level of the lookup has its own loop, so that the cache misses overlap.
func (p *placement) findByNames(names []string, shardIndexes []int) {
	var accounts [message.PrefetchCount]graph.Index
	var ids [message.PrefetchCount]identity.AccountID
	var isListed [message.PrefetchCount]bool
	p.mutex.RLock()
	defer p.mutex.RUnlock()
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
		p.shards.Prefetch(ids[index])
	}
	for index, id := range ids[:len(names)] {
		home, _ := p.findRoute(id)
		shardIndexes[index] = int(home)
	}
}

// listAccountCounts returns the number of accounts on each of the first shardCount shards.
func (p *placement) listAccountCounts(shardCount int) []int {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.Clone(p.accountCounts[:shardCount])
}

func (p *placement) countAccounts() int {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.shards.Len()
}

// isSettled reports whether the placement and the account store agree with the logs of all shards.
func (p *placement) isSettled() bool { return p.settledShards.Load() == p.knownShards.Load()|1 }

// isServable is isSettled without the added shards, whose start takes nothing from the accounts that the relay serves.
func (p *placement) isServable() bool {
	known := p.knownShards.Load() | 1 // first, because a shard is added before it is known
	return known&^p.emptyAddedShards.Load()&^p.settledShards.Load() == 0
}

func (p *placement) wasAddedEmpty(index int) bool { return p.emptyAddedShards.Load()&(1<<index) != 0 }

// mayBeElsewhere reports whether a shard other than the one at index hosts an account, or may be about to.
func (p *placement) mayBeElsewhere(id identity.AccountID, index uint8) bool {
	isSettled := p.isSettled() // first, because a shard settles after its changes
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	home, found := p.findRoute(id)
	return !isSettled || found && home != index || slices.ContainsFunc(p.moves, func(move shardMove) bool { return move.id == id })
}

// sampleAccounts returns up to limit accounts of the shard at index.
func (p *placement) sampleAccounts(index uint8, limit int) (ids []identity.AccountID) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for id, home := range p.shards.All {
		if len(ids) == limit {
			break
		}
		if home == index {
			ids = append(ids, id)
		}
	}
	return ids
}

func (p *placement) addMove(move shardMove) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.moves = append(p.moves, move)
}

func (p *placement) removeMove(id identity.AccountID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.moves = slices.DeleteFunc(p.moves, func(move shardMove) bool { return move.id == id })
}

func (p *placement) listMoves() []shardMove {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.Clone(p.moves)
}

// AddEpoch implements epoch.Observer.
func (p *placement) AddEpoch(clock.Instant, *epoch.Epoch) {}

// ActivateEpoch implements epoch.Observer.
func (p *placement) ActivateEpoch(_ clock.Instant, active *epoch.Epoch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.active == nil || p.active.Number < active.Number {
		p.active = active
		p.version.Add(1)
	}
}

// RemoveEpoch implements epoch.Observer.
func (p *placement) RemoveEpoch(clock.Instant, *epoch.Epoch) {}
