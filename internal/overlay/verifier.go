package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	// A pass and the delay before it take at most an hour. For 25,000 accounts that is up to 0.7% of a core.
	verifierPassDuration  = 50 * time.Minute
	minVerifierEntryCount = 16 // limits the wait for a batch while the ring still forms
	verifierPassDelay     = 5 * time.Minute
)

// ringVerifier requests the claim of every unverified ring entry of the active view, in repeated passes.
// Its cursor outlives epochs, as verified entries do.
type ringVerifier struct {
	*services
	cursor     uint64 // an angle
	batchAt    clock.Instant
	batchCount int // requests left in the current batch
}

func (r *ringVerifier) advance(v *view) {
	if !v.far.hasFinished || r.batchCount == 0 && !r.pollBatchStart(v) {
		return
	}
	for entry := range walkFromCursor(&v.table.routes, r.cursor) {
		if r.batchCount == 0 || !r.hasBudget() {
			return
		}
		r.spendBudget(1)
		r.cursor = uint64(entry.Address.Angle) + 1
		if entry.Flags&route.Ring != 0 && !isVerified(entry) && v.table.isLive(entry) {
			v.challengeEntry(entry)
			r.batchCount--
		}
	}
	r.cursor, r.batchCount, r.batchAt = 0, 0, r.startTimer(verifierPassDelay)
}

// pollBatchStart reports whether it has started a batch. Batches are at least a second apart.
func (r *ringVerifier) pollBatchStart(v *view) bool {
	if !r.pollTimer(r.batchAt) {
		return false
	}
	checkInterval := verifierPassDuration / time.Duration(max(v.table.counts[entryNearest]+v.table.counts[entryFar], minVerifierEntryCount))
	count := int(time.Second/checkInterval) + 1
	r.batchAt = r.startTimer(time.Duration(count) * checkInterval)
	if !r.isOverloaded() {
		r.batchCount = count
	}
	return r.batchCount > 0
}
