package receive

import (
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/flatmap"
)

// refusalsPerGeneration bounds a refusalCache to about 2 MiB.
const refusalsPerGeneration = 1 << 13

// refusalCache has the verdicts on the latest refused messages, of which a pair stores only that they are barred. A sender
// that has lost its answer thus gets the same one, although a block has ended meanwhile.
type refusalCache struct {
	verdicts flatmap.Generations[refusalKey, protocol.Verdict]
}

type refusalKey struct {
	pair     dedup.Key
	id       [protocol.StableIDSize]byte
	sequence protocol.Sequence
}

func newRefusalKey(pair *dedup.Pair, attempt *protocol.Message) refusalKey {
	return refusalKey{pair.Key, [protocol.StableIDSize]byte(attempt.ID[:]), attempt.Sequence}
}

func (c *refusalCache) addVerdict(pair *dedup.Pair, attempt *protocol.Message, verdict protocol.Verdict) {
	c.verdicts.Put(newRefusalKey(pair, attempt), verdict, refusalsPerGeneration)
}

// findVerdict returns 0 for a message that is not in the cache.
func (c *refusalCache) findVerdict(pair *dedup.Pair, attempt *protocol.Message) protocol.Verdict {
	verdict, _ := c.verdicts.Find(newRefusalKey(pair, attempt))
	return verdict
}
