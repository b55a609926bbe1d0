package sealing

import (
	"bytes"
	"hash/maphash"
	"sync"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// sharedKeyCount covers 0.2 s of the agreements of 8 cores. The second shard needs a key within a few batches.
const sharedKeyCount = 16384

// SharedKeys lets the Keyrings of one relay share an agreement: a pair of its own accounts needs the same key
// on two shards. It is a direct-mapped cache that is safe for concurrent use. A nil SharedKeys holds nothing.
type SharedKeys struct {
	seed  maphash.Seed
	slots [sharedKeyCount]sharedKey
}

type sharedKey struct {
	mutex      sync.Mutex
	publicKeys [2]identity.PublicKey
	key        Key
}

// NewSharedKeys returns an empty cache.
func NewSharedKeys() *SharedKeys { return &SharedKeys{seed: maphash.MakeSeed()} }

// sortPublicKeys returns the same for both ends of a pair.
func (p Pair) sortPublicKeys() [2]identity.PublicKey {
	local := p.Local.Public()
	if bytes.Compare(local[:], p.Remote[:]) > 0 {
		return [2]identity.PublicKey{p.Remote, local}
	}
	return [2]identity.PublicKey{local, p.Remote}
}

// deriveKey returns pair.DeriveKey(), for which remote is the Montgomery form of pair.Remote.
func (s *SharedKeys) deriveKey(pair Pair, remote identity.MontgomeryKey) Key {
	if s == nil {
		return pair.deriveKeyFrom(remote)
	}
	publicKeys := pair.sortPublicKeys()
	slot := &s.slots[maphash.Comparable(s.seed, publicKeys)%sharedKeyCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.publicKeys != publicKeys {
		slot.publicKeys, slot.key = publicKeys, pair.deriveKeyFrom(remote)
	}
	return slot.key
}
