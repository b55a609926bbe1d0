package accounts

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/node"
)

// registryUpdateInterval bounds the age of a registered membership. An older one still leads to the replicas.
const registryUpdateInterval = 3 * time.Second

// registry maintains the shard registry, and starts the shards that it names or that the accounts need.
//
// The shard registry is in the first shard's log, which any backup of the keys leads to. It has the
// membership of every other shard, and so serves as a recent backup of that shard's keys directory.
type registry struct {
	shards             *shardSet
	placement          *Placement
	process            Process
	load               *loadMonitor
	limits             Limits
	logger             *slog.Logger
	requestMaintenance func()
}

// maintainEntry runs from the replay of the log of s on. For any shard but the first it never returns.
func (r *registry) maintainEntry(t *Task, s *shard) {
	first := r.shards.getFirst()
	if s == first {
		r.applyEntries()
		if t.awaitCompletion(r.process.CompleteRegistry) == nil {
			r.markRegistered(s)
		}
		return
	}
	t.waitUntil(noTimeout, func() bool { return first.isReplayed })
	// Its first registration lets s host accounts, which must not make a ready relay unready.
	t.pollUntil(noTimeout, func() bool { return !r.placement.IsSpare(s.index) || s.isReady() || !first.isReady() })
	for registered := []byte(nil); ; t.sleep(registryUpdateInterval) {
		current := readValue(s, func(n *node.Node) []byte { return n.Replicator.GetSealedMembership() })
		if !bytes.Equal(current, registered) && r.registerShard(t, s.index, current) == nil {
			registered = current
			r.markRegistered(s)
		}
	}
}

func (r *registry) markRegistered(s *shard) {
	r.placement.registered.Or(1 << s.index)
	r.placement.replayed.Or(1 << s.index)
	r.requestMaintenance()
}

// registerShard commits an entry. The first shard must have recovered.
func (r *registry) registerShard(t *Task, index int, membership []byte) error {
	return r.shards.getFirst().commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		n.Delivery.RegisterShard(now, uint8(index), membership)
		n.Delivery.AwaitCommit(now, done)
	})
}

// mayLackEntries reports whether the registry may lack a shard that has run. The first shard must have recovered.
func (r *registry) mayLackEntries() bool {
	return readValue(r.shards.getFirst(), (*node.Node).HasLostData)
}

// applyEntries has every registered shard started, and leads it to its replicas.
func (r *registry) applyEntries() {
	if r.shards.isHashed { // the shards of a group have no replicas, and a fixed number
		return
	}
	memberships := readValue(r.shards.getFirst(), func(n *node.Node) map[uint8][]byte {
		if !n.IsRecovered() {
			return nil
		}
		return n.Delivery.ListRegisteredShards()
	})
	r.excludeFirstStarts(memberships)
	for _, key := range slices.Sorted(maps.Keys(memberships)) {
		index, isLate := int(key&^delivery.LateShardFlag), key&delivery.LateShardFlag != 0
		if index >= len(r.shards.relayIDs) {
			r.process.Fail(fmt.Errorf("the log records shard %d, and this program supports %d shards", index, len(r.shards.relayIDs)))
			return
		}
		r.placement.addKnownShard(index)
		switch {
		case index >= len(r.shards.running):
		case len(memberships[key]) > 0:
			r.offerMembership(r.shards.running[index], memberships[key], isLate)
		case !isLate:
			// It never held an account. The call fails if it needs no confirmation.
			r.shards.running[index].runStep(func(now clock.Instant, n *node.Node) { _ = n.Replicator.ConfirmFirstStart(now) })
			if !r.mayLackEntries() { // account commands need not wait until it has a replica
				r.placement.addedEmpty.Or(1 << index)
				r.placement.replayed.Or(1 << index)
			}
		}
	}
}

// excludeFirstStarts keeps the operator from declaring a shard new once another one has a history. Only an entry
// without a membership then proves that, and without one, an empty log is a data loss.
func (r *registry) excludeFirstStarts(memberships map[uint8][]byte) {
	hasHistory := r.shards.findShard(func(n *node.Node) bool { return n.Replicator.HasHistory() }) != nil
	for _, s := range r.shards.running {
		membership, isRegistered := memberships[uint8(s.index)]
		s.driver.ReadNode(func(n *node.Node) {
			n.Replicator.SetFirstStartExcluded(hasHistory && (!isRegistered || len(membership) > 0))
		})
	}
}

// offerMembership clears a late entry once s has no more use for it.
func (r *registry) offerMembership(s *shard, membership []byte, isLate bool) {
	var isFinished bool
	s.runStep(func(now clock.Instant, n *node.Node) {
		n.Replicator.OfferMembership(now, membership)
		isFinished = isLate && n.Replicator.DialFormerReplicas(now, membership)
	})
	if key := uint8(s.index) | delivery.LateShardFlag; isFinished {
		r.shards.getFirst().runStep(func(now clock.Instant, n *node.Node) {
			if bytes.Equal(n.Delivery.ListRegisteredShards()[key], membership) {
				n.Delivery.RegisterShard(now, key, nil)
			}
		})
	}
}

// addMissingShards starts the shards that have run before, and then creates those that the accounts or their load need.
//
// A shard that has run must never be created again, because it would start with an empty log. So
// nothing is created before all logs are read, or before the shard registry has committed the new index.
func (r *registry) addMissingShards(t *Task) (isFinished bool, err error) {
	runningCount, storedCount := len(r.shards.running), 0
	if err := t.offload(func() (err error) { storedCount, err = r.process.CountStoredShards(); return err }); err != nil {
		return false, err
	}
	count, neededCount := max(storedCount, r.placement.CountKnownShards()), r.chooseShardCount()
	if count <= runningCount && neededCount > runningCount && r.placement.isReconciled() && r.placement.isRegistered(runningCount-1) {
		if err := r.createShard(t, runningCount); err != nil {
			return false, err
		}
		count = runningCount + 1
	}
	if count <= runningCount {
		return neededCount <= runningCount, nil
	}
	if err := t.awaitCompletion(func(done func(error)) { r.process.StartShards(count, done) }); err != nil {
		return false, err
	}
	r.logger.Info("added shards", "shard_count", count)
	return false, nil
}

// chooseShardCount adds no shard for load that a single account causes, since no rebalance could divide it.
func (r *registry) chooseShardCount() int {
	accountCount := r.placement.countAccounts()
	return max(r.limits.ChooseShardCount(accountCount), min(r.load.chooseShardCount(), accountCount, r.limits.MaxShards))
}

func (r *registry) createShard(t *Task, index int) error {
	r.placement.addedEmpty.Or(1 << index)
	if err := r.registerShard(t, index, nil); err != nil {
		return err
	}
	if r.mayLackEntries() { // it then starts as after a restore, with a generation above any earlier one
		return nil
	}
	return t.awaitCompletion(func(done func(error)) { r.process.InitializeShard(index, done) })
}
