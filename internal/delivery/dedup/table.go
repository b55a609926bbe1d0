package dedup

import (
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/prefetch"
	"mosaiccommons.example/hypermesh/internal/store"
)

const chunkSize = 64

// Slot is the handle of a Pair. It is positive, and is reused after the pair is dropped.
type Slot = uint32

// Table holds the pairs of one relay.
type Table struct {
	// Gaps apply to every recipient.
	Gaps Gaps
	View
}

// View is a Table without the methods that change what a replay must rebuild. It can add an empty pair, and forget fingerprints.
type View struct {
	retention     time.Duration
	addedAge      time.Duration // every stored instant includes its value at the time
	slots         flatmap.Map[Key, Slot]
	chunks        []*[chunkSize]Pair
	firstSlots    []Slot // by Key.Recipient: the head of the list of its pairs
	slotLimit     Slot
	freeSlots     []Slot
	sweepSlot     Slot
	latest        *Pair // that was found or created: a request is decided on, and then its record is applied
	acceptedCount int

	releasedCount, maxReleasedCount int
}

// NewTable returns an empty table that keeps the IDs of a sender's earlier incarnation for retention.
func NewTable(retention time.Duration) *Table {
	return &Table{View: View{retention: retention, slotLimit: 1, maxReleasedCount: math.MaxInt}}
}

// Len returns the number of pairs.
func (t *View) Len() int { return t.slots.Len() }

// AcceptedCount returns the number of message IDs that all pairs remember.
func (t *View) AcceptedCount() int { return t.acceptedCount }

// SlotLimit returns one more than the highest slot that was ever used.
func (t *View) SlotLimit() Slot { return t.slotLimit }

// At returns the pair in a slot below SlotLimit. Its Slot field is 0 if the slot is free.
func (t *View) At(slot Slot) *Pair { return &t.chunks[slot/chunkSize][slot%chunkSize] }

// ChargePair adds count messages of byteCount bytes in all to the pair's use of the mailbox. Both may be negative.
func (t *Table) ChargePair(slot Slot, count int, byteCount int64) {
	pair := t.At(slot)
	pair.unreadCount += int32(count)
	pair.unreadBytes += byteCount
}

// RelocatePair notes that the records from position on rebuild pair.
func (t *Table) RelocatePair(pair *Pair, position store.Position) { pair.position = position }

// AddAge makes every present pair older by age.
func (t *Table) AddAge(age time.Duration) { t.addedAge += age }

// MeasureAge returns the age of pair at now, rounded down.
func (t *View) MeasureAge(now clock.Instant, pair *Pair) Age {
	return Age{t.countSecondsSince(now, pair.usedAt), t.countSecondsSince(now, pair.incarnatedAt), pair.incarnation}
}

func (t *View) countSecondsSince(now, start clock.Instant) uint32 {
	return uint32(max(0, now.Add(t.addedAge).Sub(start)) / time.Second)
}

// GetLastUse returns when pair was last found or created.
func (t *View) GetLastUse(pair *Pair) clock.Instant { return pair.usedAt.Add(-t.addedAge) }

// RestoreAge gives pair that age at now.
func (t *Table) RestoreAge(now clock.Instant, pair *Pair, age Age) {
	pair.usedAt = now.Add(t.addedAge - time.Duration(age.IdleSeconds)*time.Second)
	pair.incarnatedAt = now.Add(t.addedAge - time.Duration(age.IncarnationSeconds)*time.Second)
	pair.incarnation = age.Incarnation
}

// PeekPair returns the pair for key, or nil.
func (t *View) PeekPair(key Key) *Pair {
	if pair := t.latest; pair == nil || pair.Slot == 0 || pair.Key != key {
		slot := t.slots.Get(key)
		if slot == 0 {
			return nil
		}
		t.latest = t.At(slot)
	}
	return t.latest
}

// FindPair is PeekPair, and marks the pair as used at now.
func (t *View) FindPair(now clock.Instant, key Key) *Pair {
	pair := t.PeekPair(key)
	if pair != nil {
		pair.usedAt = now.Add(t.addedAge)
		t.expireReleased(pair.usedAt, pair)
	}
	return pair
}

// PrefetchKey loads what FindPair and CreatePair read first into the processor's cache.
func (t *View) PrefetchKey(key Key) {
	t.slots.Prefetch(key)
	prefetch.Elements(t.firstSlots, []uint32{key.Recipient})
}

// PrefetchPair loads the pair itself. It should follow PrefetchKey.
func (t *View) PrefetchPair(key Key) {
	if slot := t.slots.Get(key); slot != 0 {
		prefetch.Object(t.At(slot))
	}
}

// CreatePair adds the pair for a key that is absent. Its records start at position.
func (t *View) CreatePair(now clock.Instant, key Key, position store.Position) *Pair {
	slot := t.allocateSlot()
	t.slots.Put(key, slot)
	pair := t.At(slot)
	*pair = Pair{Key: key, Slot: slot, position: position, usedAt: now.Add(t.addedAge)}
	pair.state.Accepted = pair.inlineAccepted[:0]
	t.linkPair(pair)
	t.latest = pair
	return pair
}

func (t *View) allocateSlot() (slot Slot) {
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
		return slot
	}
	slot = t.slotLimit
	t.slotLimit++
	if int(slot/chunkSize) == len(t.chunks) {
		t.chunks = append(t.chunks, new([chunkSize]Pair))
	}
	return slot
}

func (t *View) linkPair(pair *Pair) {
	first := dense.Locate(&t.firstSlots, pair.Recipient)
	pair.next, *first = *first, pair.Slot
	if pair.next != 0 {
		t.At(pair.next).previous = pair.Slot
	}
}

func (t *Table) unlinkPair(pair *Pair) {
	if pair.previous == 0 {
		t.firstSlots[pair.Recipient] = pair.next
	} else {
		t.At(pair.previous).next = pair.next
	}
	if pair.next != 0 {
		t.At(pair.next).previous = pair.previous
	}
}

// ListSlots returns the slots of the pairs of one recipient.
func (t *View) ListSlots(recipient uint32) (slots []Slot) {
	if int(recipient) >= len(t.firstSlots) {
		return nil
	}
	for slot := t.firstSlots[recipient]; slot != 0; slot = t.At(slot).next {
		slots = append(slots, slot)
	}
	return slots
}

// HasPairCount reports whether a recipient has at least count pairs. It visits no more than that.
func (t *View) HasPairCount(recipient uint32, count int64) bool {
	if int(recipient) < len(t.firstSlots) {
		for slot := t.firstSlots[recipient]; slot != 0 && count > 0; slot = t.At(slot).next {
			count--
		}
	}
	return count <= 0
}

// Classify returns the final verdict on a message, or 0 if the pair can still accept it. The caller
// has already merged a lineage that replaces the pair's. horizon includes the table's. A sender keeps an
// idempotency key for at least keyRetention, unless it has stated less. archived is the results of AppendMatches.
func (p *Pair) Classify(now clock.Instant, descriptor *protocol.Descriptor, horizon protocol.Timestamp, keyRetention time.Duration, archived []Fingerprint) protocol.Verdict {
	if p.hasAccepted(descriptor) {
		return protocol.VerdictDelivered
	}
	switch verdict := p.classifyRepetition(now, descriptor, p.limitKeyRetention(keyRetention), archived); {
	case verdict != 0:
		return verdict
	case p.HasReleased(descriptor) || !horizon.Less(descriptor.SavedAt):
		return protocol.VerdictForgotten
	case !p.state.Watermark.Less(descriptor.Sequence) || p.hasTombstone(descriptor):
		return protocol.VerdictBarred
	}
	return 0
}

// Merge applies change to pair, and forgets the IDs that its floor releases.
func (t *Table) Merge(now clock.Instant, pair *Pair, change *State) {
	pair.state.MissingRetentionSeconds = max(pair.state.MissingRetentionSeconds, change.MissingRetentionSeconds)
	if change.Lineage != pair.state.Lineage && change.Newest.Epoch <= pair.state.Newest.Epoch {
		return
	}
	now = now.Add(t.addedAge)
	t.acceptedCount -= len(pair.state.Accepted)
	if change.Lineage != pair.state.Lineage {
		if t.addReleased(now, pair, pair.state.Accepted); pair.released != nil {
			pair.released.FormerCount = len(pair.released.Fingerprints)
		}
		pair.state = State{
			Lineage: change.Lineage, MissingRetentionSeconds: pair.state.MissingRetentionSeconds, FirstEpoch: pair.state.Newest.Epoch + 1, Accepted: pair.inlineAccepted[:0],
		}
		pair.incarnation = 0
	}
	pair.state.HasAutoRetry = pair.state.HasAutoRetry || change.HasAutoRetry
	pair.state.FirstEpoch = max(pair.state.FirstEpoch, change.FirstEpoch)
	pair.state.Watermark.RaiseTo(change.Watermark)
	pair.state.Newest.RaiseTo(change.Newest)
	pair.state.Cutoff.RaiseTo(change.Cutoff)
	if pair.state.Floor.Less(change.Floor) {
		pair.state.Floor = change.Floor
		t.releaseAccepted(now, pair, protocol.Sequence{Incarnation: pair.state.Floor.Incarnation}, pair.state.Floor)
		if pair.hasExpiringIDs() && now.Sub(pair.incarnatedAt) >= t.retention {
			t.releaseAccepted(now, pair, protocol.Sequence{}, protocol.Sequence{Incarnation: min(pair.incarnation, pair.state.Floor.Incarnation)})
		}
	}
	// A sender that restarts often must not postpone an expiry.
	if pair.incarnation < pair.state.Watermark.Incarnation && !pair.hasExpiringIDs() {
		pair.incarnation, pair.incarnatedAt = pair.state.Watermark.Incarnation, now
	}
	for _, accepted := range change.Accepted {
		if index, found := pair.searchAccepted(accepted.Sequence); !found {
			pair.state.Accepted = slices.Insert(pair.state.Accepted, index, accepted)
		}
	}
	t.acceptedCount += len(pair.state.Accepted)
}

// Rewind lowers the watermark and floor of pair to those of rewound, and releases the IDs above.
func (t *Table) Rewind(now clock.Instant, pair *Pair, rewound *State) {
	keptCount := len(pair.state.Accepted)
	for keptCount > 0 && rewound.Watermark.Less(pair.state.Accepted[keptCount-1].Sequence) {
		keptCount--
	}
	t.addReleased(now.Add(t.addedAge), pair, pair.state.Accepted[keptCount:])
	t.acceptedCount -= len(pair.state.Accepted) - keptCount
	pair.state.Accepted, pair.state.Watermark = pair.state.Accepted[:keptCount], rewound.Watermark
	pair.incarnation = min(pair.incarnation, rewound.Watermark.Incarnation)
	if rewound.Floor.Less(pair.state.Floor) {
		pair.state.Floor = rewound.Floor
	}
}

// Sweep examines the next slotCount slots. It drops each pair that has no unread message, was last
// used before idleSince and has seen no message from cutoff onwards, and raises the horizon over it.
// A pair with auto-retry must have been idle for autoRetryPeriod longer.
func (t *Table) Sweep(slotCount int, idleSince clock.Instant, autoRetryPeriod time.Duration, cutoff protocol.Timestamp) {
	for range min(slotCount, int(t.slotLimit)-1) {
		t.sweepSlot++
		if t.sweepSlot == t.slotLimit {
			t.sweepSlot = 1
		}
		pair := t.At(t.sweepSlot)
		t.expireReleased(idleSince.Add(t.addedAge), pair)
		if pair.usedAt >= idleSince.Add(t.addedAge) || pair.Slot == 0 || pair.unreadBytes > 0 || !pair.state.Newest.Less(cutoff) {
			continue
		}
		if pair.state.HasAutoRetry && pair.usedAt >= idleSince.Add(t.addedAge-autoRetryPeriod) {
			continue
		}
		if pair.state.HasAutoRetry {
			t.Gaps.AutoRetryHorizon.RaiseTo(pair.state.Newest)
		}
		t.Gaps.Horizon.RaiseTo(pair.state.Newest)
		t.RemovePair(pair)
	}
}

// RemovePair frees the slot of a pair without unread messages. It raises no horizon, so its state must be kept elsewhere.
func (t *Table) RemovePair(pair *Pair) {
	t.acceptedCount -= len(pair.state.Accepted)
	t.releasedCount -= len(pair.GetReleased().Fingerprints)
	t.freeSlots = append(t.freeSlots, pair.Slot)
	t.slots.Delete(pair.Key)
	t.unlinkPair(pair)
	*pair = Pair{}
}
