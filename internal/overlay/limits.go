package overlay

import (
	"fmt"
	"slices"
)

// Limits bound the route table of one epoch and the background work that fills it.
type Limits struct {
	// RingOffsets says which live accounts on each side of a hosted account become ring entries.
	// It is strictly ascending and starts with 1. A ratio above 2 between successive offsets causes
	// greedy dead ends at popular accounts (journal/ring-offsets.md).
	RingOffsets []int `json:"ring_offsets"`
	// MinRingEntries extends RingOffsets by factors of 4 on a relay with few accounts, whose peers
	// may advertise too few accounts for a route across the ring. See Scale.
	MinRingEntries int `json:"min_ring_entries"`
	// MaxRingEntries truncates RingOffsets on a relay with many accounts. Offset 1 is always kept.
	// The default truncates nothing, so the table grows in proportion to the hosted accounts.
	MaxRingEntries int `json:"max_ring_entries"`
	// FollowEntries bounds the entries for accounts that hosted accounts follow or are followed by.
	FollowEntries int `json:"follow_entries"`
	// AdvertisedEntries bounds the entries for other accounts of ring peers, follow peers and anchors.
	// See Scale.
	AdvertisedEntries int `json:"advertised_entries"`
	// ReducedAdvertisedEntries lowers AdvertisedEntries in a reduced epoch: any but the active
	// epoch, its predecessor and its successor.
	ReducedAdvertisedEntries int `json:"reduced_advertised_entries"`
	// FollowLookupsPerSecond is the rate at which missing follow entries are looked up. See Scale.
	FollowLookupsPerSecond float64 `json:"follow_lookups_per_second"`
}

// DefaultLimits returns the limits for a network of 2,000,000 accounts on 40,000 relays.
func DefaultLimits() Limits {
	return Limits{
		RingOffsets:              []int{1, 2, 4, 8, 16, 32, 64},
		MinRingEntries:           160,
		MaxRingEntries:           1 << 25,
		FollowEntries:            8192,
		AdvertisedEntries:        49152,
		ReducedAdvertisedEntries: 4096,
		FollowLookupsPerSecond:   0.25,
	}
}

const (
	maxRingLevels = 12 // length limit of the result of ListRingOffsets
	maxRingOffset = 1 << 24
)

// A relay's messages, and so its gain from optional entries, are in proportion to its accounts.
const (
	advertisedEntriesPerAccount = 1024
	fullFollowRateAccountCount  = 50
)

// Scale returns the limits of a relay with hostedCount accounts, whose largest ring peer has
// peerAccountCount. A bulk peer has entries all round the ring, which makes further offsets needless.
func (l Limits) Scale(hostedCount, peerAccountCount int) Limits {
	if hostedCount < l.AdvertisedEntries/advertisedEntriesPerAccount {
		l.AdvertisedEntries = max(hostedCount, 1) * advertisedEntriesPerAccount
	}
	l.FollowLookupsPerSecond *= min(float64(hostedCount)/fullFollowRateAccountCount, 1)
	if peerAccountCount >= minBulkAccountCount {
		l.MinRingEntries = 0
	}
	return l
}

// Validate returns an error that names the first invalid field.
func (l Limits) Validate() error {
	offsets := l.RingOffsets
	if len(offsets) == 0 || len(offsets) > maxRingLevels || offsets[0] != 1 || offsets[len(offsets)-1] > maxRingOffset ||
		!slices.IsSorted(offsets) || len(slices.Compact(slices.Clone(offsets))) != len(offsets) {
		return fmt.Errorf("ring_offsets is %v, expected 1 to %d strictly ascending values from 1 to at most %d",
			offsets, maxRingLevels, maxRingOffset)
	}
	for _, field := range []struct {
		name  string
		value int
	}{
		{"min_ring_entries", l.MinRingEntries}, {"max_ring_entries", l.MaxRingEntries},
		{"follow_entries", l.FollowEntries}, {"advertised_entries", l.AdvertisedEntries},
		{"reduced_advertised_entries", l.ReducedAdvertisedEntries},
	} {
		if field.value < 0 {
			return fmt.Errorf("%s is %d, expected 0 or more", field.name, field.value)
		}
	}
	if l.FollowLookupsPerSecond < 0 {
		return fmt.Errorf("follow_lookups_per_second is %g, expected 0 or more", l.FollowLookupsPerSecond)
	}
	return nil
}

// ListRingOffsets returns the ring offsets of a relay that hosts hostedCount accounts.
// Offsets that reach beyond half of the live accounts get no entry.
func (l Limits) ListRingOffsets(hostedCount int) []int {
	entriesPerLevel := 2 * max(hostedCount, 1)
	levelCount := max(len(l.RingOffsets), l.MinRingEntries/entriesPerLevel)
	levelCount = max(1, min(levelCount, l.MaxRingEntries/entriesPerLevel, maxRingLevels))
	offsets := slices.Clone(l.RingOffsets[:min(levelCount, len(l.RingOffsets))])
	for len(offsets) < levelCount && offsets[len(offsets)-1] < maxRingOffset {
		offsets = append(offsets, 4*offsets[len(offsets)-1])
	}
	return offsets
}
