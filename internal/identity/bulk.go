package identity

import (
	"crypto/ed25519"
	"crypto/sha512"
	"runtime"
	"sync"

	"github.com/cloudflare/circl/dh/x25519"
)

// KeyPairSize is the size of PrivateKey.Ed25519, which is a seed and its public key.
const KeyPairSize = ed25519.PrivateKeySize

// RestorePrivateKey returns the key whose PrivateKey.Ed25519 is pair, 50 times faster than NewPrivateKey.
// pair must come from checksummed storage of this relay: signing with a wrong public half reveals the key.
func RestorePrivateKey(pair [KeyPairSize]byte) *PrivateKey {
	scalar := sha512.Sum512(pair[:ed25519.SeedSize])
	return &PrivateKey{signing: pair, agreement: x25519.Key(scalar[:x25519.Size])}
}

// NewPrivateKeys derives the keys for seeds on all processors.
func NewPrivateKeys(seeds []Seed) []*PrivateKey {
	keys, workerCount := make([]*PrivateKey, len(seeds)), min(runtime.GOMAXPROCS(0), len(seeds))
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < len(seeds); index += workerCount {
				keys[index] = NewPrivateKey(seeds[index])
			}
		})
	}
	workers.Wait()
	return keys
}
