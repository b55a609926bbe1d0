package sealing

// Invariant: a replica that has applied all updates has the keys of its leader, and never a key under another's name.

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const replicatedCapacity = 1 << 15

// testLeader is a Keyring with a replicated cache, and with keys that need no agreement.
type testLeader struct {
	*Keyring
	random *rand.ChaCha8
}

func promoteCache(now clock.Instant, cache *KeyCache, seed byte) testLeader {
	leader := testLeader{NewKeyring(replicatedCapacity, 1, nil, nil), rand.NewChaCha8([32]byte{seed})}
	leader.SwapCache(now, cache)
	return leader
}

func getTestKey(name pairName) Key { return Key(slices.Concat(name[:], name[:])) }

func (l testLeader) addKeys(now clock.Instant, keyCount int) (names []pairName) {
	for range keyCount {
		var name pairName
		_, _ = l.random.Read(name[:])
		l.keys.addKey(now, name, getTestKey(name))
		names = append(names, name)
	}
	return names
}

// updateReplica returns the number of keys that it has transferred.
func (l testLeader) updateReplica(replica *KeyCache) (keyCount int) {
	for {
		update := l.GetUpdate(replica.GetCursor())
		replica.ApplyUpdate(update)
		if keyCount += (len(update.Changed) + len(update.Scanned)) / encodedKeySize; update.IsComplete {
			return keyCount
		}
	}
}

func (l testLeader) countMissingKeys(t *testing.T, replica *KeyCache) (missingCount int) {
	t.Helper()
	for entry := range listOldestFirst(replica.sets) {
		if entry.key != getTestKey(entry.name) {
			t.Fatalf("name %x has the key of another", entry.name)
		}
	}
	for entry := range listOldestFirst(l.keys.sets) {
		if !slices.Contains(replica.selectSet(entry.name)[:], entry) {
			missingCount++
		}
	}
	return missingCount
}

func TestReplicaKeepsTheOldKeysThatItsLeaderUses(t *testing.T) {
	leader, replica := promoteCache(0, NewReplicatedKeyCache(replicatedCapacity), 1), NewReplicatedKeyCache(replicatedCapacity)
	leader.addKeys(0, replicatedCapacity) // so that it has its final size
	used := leader.addKeys(0, 100)
	leader.updateReplica(replica)
	for range 200 { // evicts every other key several times
		leader.addKeys(0, 1000)
		for _, name := range used {
			leader.keys.findKey(name)
		}
		if keyCount := leader.updateReplica(replica); keyCount > 1100 {
			t.Fatalf("1000 new keys and 100 hits took an update of %d keys", keyCount)
		}
	}
	if !slices.Equal(replica.sets, leader.keys.sets) || replica.count != leader.Len() {
		t.Errorf("the replica differs from its leader, and lacks %d keys", leader.countMissingKeys(t, replica))
	}
	for _, name := range used {
		if _, exists := replica.findKey(name); !exists {
			t.Fatalf("the replica has evicted name %x, which is in use", name)
		}
	}
}

func TestLateReplicaCopiesACacheThatGrowsMeanwhile(t *testing.T) {
	const capacity = 100_001 // so that the last growth is no doubling
	leader, replica := promoteCache(0, NewReplicatedKeyCache(capacity), 1), NewReplicatedKeyCache(capacity)
	leader.addKeys(0, 30_000)
	initialSetCount := len(leader.keys.sets)
	for range 10 {
		replica.ApplyUpdate(leader.GetUpdate(replica.GetCursor()))
		leader.addKeys(0, 500)
	}
	if !replica.GetCursor().Scan.IsActive || len(leader.keys.sets) == initialSetCount {
		t.Fatal("the cache has not grown during the scan")
	}
	leader.updateReplica(replica)
	if missingCount := leader.countMissingKeys(t, replica); missingCount > leader.Len()/1000 {
		t.Errorf("the replica lacks %d of %d keys, expected at most 0.1%%, in sets that overflowed in another order", missingCount, leader.Len())
	}
}

func TestChangeOfLeaderNeedsNoScan(t *testing.T) {
	first := promoteCache(0, NewReplicatedKeyCache(replicatedCapacity), 1)
	behind, successor, ahead := NewReplicatedKeyCache(replicatedCapacity), NewReplicatedKeyCache(replicatedCapacity), NewReplicatedKeyCache(replicatedCapacity)
	first.addKeys(0, 5000)
	first.updateReplica(behind)
	first.updateReplica(successor)
	first.addKeys(0, 100)
	first.updateReplica(successor)
	first.addKeys(0, 100)
	first.SwapCache(0, ahead)

	now := clock.Instant(0).Add(3 * sizingInterval)
	second := promoteCache(now, successor, 2)
	second.updateReplica(ahead)
	inheritedCount := second.Len()
	if second.addKeys(now, 10); second.Len() < inheritedCount {
		t.Errorf("the new leader has %d keys, expected to keep the %d inherited ones", second.Len(), inheritedCount)
	}
	for replica, expectedCount := range map[*KeyCache]int{behind: 110, ahead: 10} {
		if keyCount := second.updateReplica(replica); keyCount != expectedCount {
			t.Errorf("a replica got %d keys, expected %d", keyCount, expectedCount)
		}
	}
	if missingCount := second.countMissingKeys(t, behind); missingCount > 0 {
		t.Errorf("the replica that was behind lacks %d keys", missingCount)
	}
}

func TestReplicaStaysWithinItsOwnCapacity(t *testing.T) {
	const capacity = 64
	leader, replica := promoteCache(0, NewReplicatedKeyCache(replicatedCapacity), 1), NewReplicatedKeyCache(capacity)
	leader.addKeys(0, 1000)
	leader.updateReplica(replica)
	leader.countMissingKeys(t, replica)
	if replica.count != capacity || replica.changes.entries.Len() != capacity/keysPerChange {
		t.Errorf("the replica has %d keys and %d changes, expected %d and %d", replica.count, replica.changes.entries.Len(), capacity, capacity/keysPerChange)
	}
}
