package commit

import (
	"math/bits"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/store"
)

// Nearly every record is read just after its commit, so the latest bundles stay in memory as plaintext. Their
// size covers that lifetime at the 16 MB/s of a saturated node, where each miss would add to the overload.
const (
	recentBundleLifetime = 500 * time.Millisecond
	maxRecentBytes       = 8 << 20
	// The ring shrinks once it is ringShrinkFactor times as large as its bundles.
	ringShrinkFactor = 16
)

// recentBundles is the log's last entries. Their plaintexts share a ring, so a steady load allocates nothing.
type recentBundles struct {
	deque.Deque[Bundle]
	// A plaintext starts at its position modulo ringSize, and may extend into the rest of ring. The bundles
	// span at most ringSize positions, so they do not overlap.
	ring     []byte
	ringSize store.Position
}

// addBundle keeps a copy of sealed, and drops the bundles that have expired.
func (r *recentBundles) addBundle(sealed Bundle) {
	for r.Len() > 0 && (sealed.sealedAt.Sub(r.Front().sealedAt) > recentBundleLifetime || sealed.end-r.Front().start > maxRecentBytes) {
		r.PopFront()
	}
	span := sealed.end - sealed.start
	if r.Len() > 0 {
		span = sealed.end - r.Front().start
	}
	if span > r.ringSize || span < r.ringSize/ringShrinkFactor { // earlier bundles keep the former ring until they expire
		r.ringSize = 1 << bits.Len64(uint64(span-1))
		r.ring = make([]byte, r.ringSize+min(r.ringSize, store.MaxEntrySize))
	}
	offset := sealed.start % r.ringSize
	sealed.plaintext = append(r.ring[offset:offset], sealed.plaintext...)
	r.PushBack(sealed)
}
