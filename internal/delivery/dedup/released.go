package dedup

import (
	"cmp"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

// maxReleasedPerPair covers all messages that a pair can have pending, whose sends may be unanswered.
const maxReleasedPerPair = 1 << 16

// Fingerprint abbreviates an Accepted.
type Fingerprint struct {
	Hash    FingerprintHash
	SavedAt SaveTime
}

// FingerprintHash depends on the idempotency key, the recipient and the content.
type FingerprintHash [8]byte

func computeHash(id message.ID) FingerprintHash { return FingerprintHash(id[protocol.StableIDSize-8:]) }

// Released lists the messages that have recently left State.Accepted, oldest first. Their sender remembers
// their idempotency keys, unless it loses records or is created again: its client may then repeat them.
type Released struct {
	Fingerprints []Fingerprint
	FormerCount  int // of the first Fingerprints, which are from earlier lineages
}

// Split returns the first maxCount fingerprints, and the others.
func (r Released) Split(maxCount int) (first, rest Released) {
	count := min(maxCount, len(r.Fingerprints))
	return Released{r.Fingerprints[:count], min(r.FormerCount, count)}, Released{r.Fingerprints[count:], max(0, r.FormerCount-count)}
}

// releasedList keeps a fingerprint for one to two retentions.
type releasedList struct {
	Released
	expiringCount int // of the first Fingerprints, which precede rotatedAt
	rotatedAt     clock.Instant
}

// GetReleased returns the released messages of p.
func (p *Pair) GetReleased() Released {
	if p.released == nil {
		return Released{}
	}
	return p.released.Released
}

// PrefetchReleased loads what GetReleased reads into the processor's cache.
func (p *Pair) PrefetchReleased() { prefetch.Object(p.released) }

// ReleasedCount returns the number of fingerprints of all pairs.
func (t *View) ReleasedCount() int { return t.releasedCount }

// SetMaxReleasedCount sets the ReleasedCount from which a new fingerprint replaces its pair's oldest.
func (t *View) SetMaxReleasedCount(count int) { t.maxReleasedCount = count }

// AppendOffset has RestoreReleased keep all fingerprints. The FormerCount of the part then counts only its own.
const AppendOffset = math.MaxInt32

// RestoreReleased replaces the fingerprints of pair from offset on with those of part.
func (t *Table) RestoreReleased(now clock.Instant, pair *Pair, offset int, part Released) {
	kept := pair.GetReleased().Fingerprints
	if offset == AppendOffset && part.FormerCount > 0 {
		part.FormerCount += len(kept)
	} else if offset == AppendOffset {
		part.FormerCount = pair.GetReleased().FormerCount
	}
	t.releasedCount -= len(kept)
	kept = append(kept[:min(offset, len(kept))], part.Fingerprints...)
	for index := len(kept) - len(part.Fingerprints); index < len(kept); index++ {
		kept[index].SavedAt = cmp.Or(kept[index].SavedAt, NewSaveTime(pair.state.Newest)) // earlier versions stored none
	}
	t.releasedCount += len(kept)
	pair.released = &releasedList{Released: Released{kept, min(part.FormerCount, len(kept))}, rotatedAt: now.Add(t.addedAge)}
}

// addReleased takes an uptime, which includes addedAge.
func (t *Table) addReleased(uptime clock.Instant, pair *Pair, released []Accepted) {
	if len(released) == 0 {
		return
	}
	t.expireReleased(uptime, pair)
	if pair.released == nil {
		pair.released = &releasedList{rotatedAt: uptime}
	}
	list := pair.released
	for _, accepted := range released {
		list.Fingerprints = append(list.Fingerprints, Fingerprint{computeHash(accepted.ID), accepted.SavedAt})
	}
	t.releasedCount += len(released)
	excessCount := min(t.releasedCount-t.maxReleasedCount, len(released))
	t.dropReleased(list, max(0, excessCount, len(list.Fingerprints)-maxReleasedPerPair))
}

func (t *View) expireReleased(uptime clock.Instant, pair *Pair) {
	list := pair.released
	if list == nil || uptime.Sub(list.rotatedAt) < t.retention {
		return
	}
	if uptime.Sub(list.rotatedAt) >= 2*t.retention || list.expiringCount == len(list.Fingerprints) {
		t.releasedCount -= len(list.Fingerprints)
		pair.released = nil
		return
	}
	t.dropReleased(list, list.expiringCount)
	list.Fingerprints = slices.Clone(list.Fingerprints)
	list.expiringCount, list.rotatedAt = len(list.Fingerprints), list.rotatedAt.Add(t.retention)
}

func (t *View) dropReleased(list *releasedList, count int) {
	list.Fingerprints = list.Fingerprints[count:]
	list.FormerCount, list.expiringCount = max(0, list.FormerCount-count), max(0, list.expiringCount-count)
	t.releasedCount -= count
}
