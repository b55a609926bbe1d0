package relay

import (
	"slices"
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// placement finds the shard of a hosted account. It mirrors accountstore.Record.Shard, and is safe
// for concurrent use.
type placement struct {
	version atomic.Uint64 // rises, under the mutex, whenever a result of findByName may change

	mutex         sync.RWMutex
	shards        map[identity.AccountID]uint8
	accountCounts [api.MaxShards]int
	// active is the newest epoch that a shard has activated. That shard holds it until it activates a later one.
	active *epoch.Epoch
}

func (p *placement) setShard(id identity.AccountID, index uint8) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous, found := p.shards[id]; found {
		p.accountCounts[previous]--
	}
	p.shards[id] = index
	p.version.Add(1)
	p.accountCounts[index]++
}

func (p *placement) removeAccount(id identity.AccountID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index, found := p.shards[id]; found {
		p.accountCounts[index]--
		delete(p.shards, id)
		p.version.Add(1)
	}
}

func (p *placement) findByID(id identity.AccountID) (index uint8, found bool) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	index, found = p.shards[id]
	return index, found
}

// findByName takes a handle or a hexadecimal ID. It returns 0 for an account that is not hosted.
func (p *placement) findByName(name string) uint8 {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.active != nil {
		if account, found := p.active.Snapshot.FindHandle(name); found {
			return p.shards[p.active.Snapshot.ID(account)]
		}
	}
	var id identity.AccountID
	if id.UnmarshalText([]byte(name)) != nil {
		return 0
	}
	return p.shards[id]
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
	return len(p.shards)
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
