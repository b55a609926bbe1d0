package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
)

// maintenanceRetryInterval separates attempts of maintainShards while shards recover, or the disk is full.
const maintenanceRetryInterval = time.Second

// listShards returns the running shards by index. The slice is immutable, and a later one extends it.
func (r *Relay) listShards() []*shard { return *r.shards.Load() }

func (r *Relay) getShard(record accountstore.Record) *shard { return r.listShards()[record.Shard] }

// openStoredShards starts every shard of which the keys directory, the data directory or an account has a trace.
func (r *Relay) openStoredShards(records []accountstore.Record) error {
	count, err := countStoredShards(string(r.directory), r.getDataDirectory())
	if err != nil {
		return err
	}
	if err := r.prepareShardSearch(); err != nil {
		return err
	}
	reserveHugeHeap(len(records))
	var keyCounts [api.MaxShards]int
	for _, record := range records {
		if int(record.Shard) >= api.MaxShards {
			return fmt.Errorf("account %q is on shard %d, and this program supports %d shards", record.Handle, record.Shard, api.MaxShards)
		}
		count = max(count, int(record.Shard)+1)
		keyCounts[record.Shard] += len(record.Keys)
	}
	accounts := make([][]node.Account, count)
	for index := range accounts {
		accounts[index] = make([]node.Account, 0, keyCounts[index])
	}
	for _, record := range records {
		accounts[record.Shard] = appendAccountKeys(accounts[record.Shard], record)
		r.placement.setShard(record.ID, record.Shard)
	}
	if r.platform.OwnsProcess { // only now, since reading many accounts needs several processors
		r.primary.query(func(*node.Node) { r.primary.processors = newProcessorScaler() })
	}
	return r.startShards(accounts)
}

// startShards adds one shard for each list of accounts. The caller excludes other calls, and close.
func (r *Relay) startShards(accounts [][]node.Account) error {
	endpoints := r.getKnownEndpoints()
	existing, added := r.listShards(), make([]*shard, len(accounts))
	if len(existing)+len(added) > 1 {
		r.primary.query(func(*node.Node) { r.primary.processors.useAll() })
	}
	for offset := range added {
		added[offset] = r.primary
		if index := len(existing) + offset; index > 0 {
			added[offset] = r.newShard(index)
		}
		added[offset].mutex.Lock() // no completion may run before all of them exist
	}
	failures := make([]error, len(added))
	var openers sync.WaitGroup
	for offset, s := range added {
		openers.Go(func() {
			if failures[offset] = r.openShard(s, accounts[offset], endpoints); failures[offset] == nil {
				s.node.Transport.Register(link.ProtocolRenunciation, r.renunciations.NewHandler(s.relayID, s.node.ExternalLinks(), s.node.Overlay.IsEndpointAllowed))
			}
		})
	}
	openers.Wait()
	err, all := errors.Join(failures...), slices.Concat(existing, added)
	if err == nil {
		r.placement.knownShards.Or(1<<len(all) - 1)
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
		s.post(func(now clock.Instant) {
			s.startInbox()
			s.node.SetShardCount(now, len(all))
			s.node.Delivery.ShareKeys(r.sharedKeys)
		})
	}
}

// requestMaintenance makes maintainShards look for work.
func (r *Relay) requestMaintenance() {
	select {
	case r.maintenanceRequests <- struct{}{}:
	default:
	}
}

// reportUsedShard records evidence that the shard at index has run, although it may have no directory.
func (r *Relay) reportUsedShard(index int) {
	r.placement.knownShards.Or(2<<index - 1)
	r.requestMaintenance()
}

// maintainShards adds shards, and moves accounts between them, until ctx ends.
func (r *Relay) maintainShards(ctx context.Context) {
	for ctx.Err() == nil {
		r.applyShardRegistry()
		storeError := r.administration.reconcileAccounts(ctx)
		hasAllShards, growthError := r.addMissingShards(ctx)
		hasMoves, moveError := r.administration.moveAccounts(ctx)
		err := errors.Join(storeError, growthError, moveError)
		switch {
		case err != nil && ctx.Err() == nil:
			r.logger.Warn("cannot update the keys directory, add a shard or move an account", "error", err)
			clock.Sleep(ctx, maintenanceRetryInterval)
		case hasMoves:
		case hasAllShards && r.placement.isSettled() && len(r.administration.listConflicts()) == 0:
			r.waitForMaintenanceRequest(ctx, time.After(registryPollInterval))
		default:
			r.waitForMaintenanceRequest(ctx, time.After(maintenanceRetryInterval))
		}
	}
}

func (r *Relay) waitForMaintenanceRequest(ctx context.Context, timeout <-chan time.Time) {
	select {
	case <-ctx.Done():
	case <-timeout:
	case <-r.maintenanceRequests:
	}
}

// addMissingShards starts the shards that have run before, and then creates those that the accounts need.
//
// A shard that has run must never be created again, because it would start with an empty log. So
// nothing is created before all logs are read, or before the shard registry has committed the new index.
func (r *Relay) addMissingShards(ctx context.Context) (isFinished bool, err error) {
	shards := r.listShards()
	isRecovered := r.placement.isSettled() && shards[len(shards)-1].isRegistered.Load()
	storedCount, err := countStoredShards(string(r.directory))
	if err != nil {
		return false, err
	}
	count := max(storedCount, bits.Len32(r.placement.knownShards.Load()))
	neededCount := r.limits.Process.chooseShardCount(r.placement.countAccounts())
	if count <= len(shards) && neededCount > len(shards) && isRecovered {
		r.placement.emptyAddedShards.Or(1 << len(shards))
		if err := r.registerShard(ctx, len(shards), nil); err != nil {
			return false, err
		}
		count = len(shards) + 1
		if !r.hasLostRegistry() { // otherwise it starts as after a restore, with a generation above any earlier one
			err = initializeShard(string(r.directory), len(shards), r.platform.OpenDirectory)
		}
	}
	if err != nil || count <= len(shards) {
		return err == nil && neededCount <= len(shards), err
	}
	if err := r.startShards(make([][]node.Account, count-len(shards))); err != nil {
		return false, err
	}
	r.logger.Info("added shards", "shard_count", count)
	return false, nil
}

// chooseShard returns the shard with the newest state of an account, or else the registered one with the fewest accounts.
func (r *Relay) chooseShard(id identity.AccountID) *shard {
	shards := r.listShards()
	if index, found := r.placement.findByID(id); found || len(shards) == 1 {
		return shards[index]
	}
	if newest := r.listAccountCopies(id)[0]; newest.rank > rankAbsent {
		return newest.shard
	}
	accountCounts, chosen := r.placement.listAccountCounts(len(shards)), r.primary
	for _, s := range shards {
		if s.isRegistered.Load() && accountCounts[s.index] < accountCounts[chosen.index] {
			chosen = s
		}
	}
	return chosen
}

// InitializeAccounts gives a test network's relay that has never run its key, its shards and records as its accounts.
// It sets the Shard of each record. The caller has exclusive access to directory.
func InitializeAccounts(directory config.Directory, records []accountstore.Record) error {
	loaded, err := loadConfiguration(directory)
	if err != nil {
		return err
	}
	err = pregenerateKey(directory)
	count := loaded.limits.Process.chooseShardCount(len(records))
	for index := 1; index < count; index++ {
		err = cmp.Or(err, initializeShard(string(directory), index, disk.OpenSystemDirectory))
	}
	if err != nil {
		return err
	}
	for offset := range records {
		records[offset].Shard = uint8(offset % count)
	}
	return accountstore.Write(directory, records)
}

// findSmallestShard returns the shard that has the fewest of records, up to the highest that has one.
func findSmallestShard(records []accountstore.Record) uint8 {
	counts := []int{0}
	for _, record := range records {
		*dense.Locate(&counts, record.Shard)++
	}
	return uint8(slices.Index(counts, slices.Min(counts)))
}
