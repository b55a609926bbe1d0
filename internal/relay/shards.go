package relay

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/hostmemory"
	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/webpush"
)

// listShards returns the running shards by index. The slice is immutable, and a later one extends it.
func (r *Relay) listShards() []*shard { return *r.shards.Load() }

// openAccounts starts the account coordinator, and every shard of which the keys directory, the data directory or an account has a trace.
func (r *Relay) openAccounts() error {
	store, records, err := accountstore.Open(r.directory)
	if err != nil {
		return err
	}
	r.closeLater(store)
	storedCount, err := countStoredShards(string(r.directory), r.getDataDirectory())
	if err != nil {
		return err
	}
	if err := r.search.prepareSearch(); err != nil {
		return err
	}
	hostmemory.ReserveHugeHeap(len(records))
	if r.machine != nil && len(records) > 0 && !r.network.Test {
		return fmt.Errorf("%s has both %s and accounts, such as %q, expected only one of them", r.directory, config.GroupFile, records[0].Handle)
	} else if r.machine != nil {
		r.machine.initialAccounts, records = records, nil
	}
	r.createCoordinator(accounts.Config{RelayIDs: r.shardIDs, Store: store})
	hosted, err := r.accounts.coordinator.PlaceRecords(records, storedCount)
	if err != nil {
		return err
	}
	if r.platform.OwnsProcess { // only now, since reading many accounts needs several processors
		r.processors.start()
		go func() { r.logger.Debug("mapped the code with huge pages", "bytes", mmap.CollapseCode()) }()
	}
	if err := r.startShards(hosted); err != nil {
		return err
	}
	r.maintenance.Go(func() { r.accounts.runUntilStopped(r.running, r.systemClock.readClock) })
	return nil
}

// createCoordinator takes the fields that differ between a relay and a term.
func (r *Relay) createCoordinator(config accounts.Config) {
	seed := r.key.Seed()
	config.Network, config.Limits, config.Process, config.Destinations = r.network.ID(), r.limits.Process.Limits, shardProcess{r}, r.destinations
	config.PoolSecret, config.Random, config.Wall, config.Logger = seed[:], rand.Reader, func(clock.Instant) time.Time { return time.Now() }, r.logger
	config.PushSigner = webpush.DeriveSigner(seed[:])
	r.accounts = newAccountDriver(config)
	r.cleanups, r.placement = append(r.cleanups, r.accounts.coordinator.Close), r.accounts.coordinator.GetPlacement()
}

// startShards adds one shard for each list of accounts. The caller excludes other calls, and close.
func (r *Relay) startShards(hosted [][]node.Account) error {
	endpoints := r.getKnownEndpoints()
	existing, added := r.listShards(), make([]*shard, len(hosted))
	if len(existing)+len(added) > 1 || r.machine != nil && len(r.machine.shards) > 1 {
		r.processors.useAll()
	}
	if len(existing)+len(added) > 1 || r.machine != nil {
		if err := r.separateLinks(); err != nil {
			return err
		}
	}
	for offset := range added {
		added[offset] = r.primary
		if index := len(existing) + offset; index > 0 {
			added[offset] = r.newShard(index)
		}
		added[offset].mutex.Lock() // no completion may run before all of them exist
	}
	failures, drivers := make([]error, len(added)), make([]accounts.Shard, len(added))
	var openers sync.WaitGroup
	for offset, s := range added {
		drivers[offset] = s
		openers.Go(func() {
			failures[offset] = r.openShard(s, hosted[offset], endpoints)
		})
	}
	openers.Wait()
	err, all := errors.Join(failures...), slices.Concat(existing, added)
	if err == nil {
		r.accounts.coordinator.AddShards(len(existing), drivers...)
		r.shards.Store(&all)
	}
	for _, s := range added {
		s.stopped = err != nil
		s.mutex.Unlock()
		if err != nil {
			s.close()
		}
	}
	if err == nil && len(all) > 1 {
		r.linkShards(all)
	}
	return err
}

func (r *Relay) linkShards(all []*shard) {
	if r.sharedKeys == nil {
		r.sharedKeys = sealing.NewSharedKeys()
	}
	for _, s := range all {
		s.postCompletion(func(clock.Instant) {
			s.awaitInput()
			s.node.SetShardCount(len(all))
			s.node.Delivery.ShareKeys(r.sharedKeys)
		})
	}
}

// shardProcess implements accounts.Process. The relay waits for its goroutines before it closes the shards.
type shardProcess struct{ relay *Relay }

func (p shardProcess) CountStoredShards() (int, error) {
	return countStoredShards(string(p.relay.directory))
}

func (p shardProcess) InitializeShard(index int, done func(error)) {
	r := p.relay
	r.maintenance.Go(func() { done(initializeShard(string(r.directory), index, r.platform.OpenDirectory)) })
}

func (p shardProcess) StartShards(shardCount int, done func(error)) {
	r := p.relay
	r.maintenance.Go(func() { done(r.startShards(make([][]node.Account, shardCount-len(r.listShards())))) })
}

func (p shardProcess) CompleteRegistry(done func(error)) {
	r := p.relay
	r.background.Go(func() {
		r.search.completeRegistry(r.running)
		done(r.running.Err())
	})
}

func (p shardProcess) MeasureUsage() accounts.Usage {
	usage := accounts.Usage{CPUTime: readCPUTime()}
	for _, s := range p.relay.listShards() {
		s.ReadNode(func(*node.Node) { usage.BusyTimes = append(usage.BusyTimes, s.busyTime) })
	}
	return usage
}

func (p shardProcess) Fail(cause error) { p.relay.fail(cause) }
