package overlay

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

func TestListRingOffsets(t *testing.T) {
	for hostedCount, expected := range map[int][]int{
		10: {1, 2, 4, 8, 16, 32, 64, 256}, 50: {1, 2, 4, 8, 16, 32, 64}, 600_000: {1, 2, 4, 8, 16, 32, 64},
	} {
		if offsets := DefaultLimits().ListRingOffsets(hostedCount); !slices.Equal(offsets, expected) {
			t.Errorf("offsets for %d accounts are %v, expected %v", hostedCount, offsets, expected)
		}
	}
}

func TestLimitsScaleWithTheHostedAccounts(t *testing.T) {
	if small := DefaultLimits().Scale(4, 25_000); small.AdvertisedEntries != 4096 || small.FollowLookupsPerSecond != 0.02 || len(small.ListRingOffsets(4)) != 7 {
		t.Errorf("4 accounts beside a bulk relay have the limits %+v", small)
	}
	if typical := DefaultLimits().Scale(50, 50); !reflect.DeepEqual(typical, DefaultLimits()) {
		t.Errorf("50 accounts have the limits %+v, expected the defaults", typical)
	}
}

func TestValidateRejectsInvalidLimits(t *testing.T) {
	if err := DefaultLimits().Validate(); err != nil {
		t.Error(err)
	}
	for _, limits := range []Limits{
		{}, {RingOffsets: []int{2}}, {RingOffsets: []int{1, 1}}, {RingOffsets: []int{1, 4, 2}},
		{RingOffsets: []int{1, math.MaxInt}}, {RingOffsets: []int{1}, FollowEntries: -1},
	} {
		if limits.Validate() == nil {
			t.Errorf("limits %+v are accepted", limits)
		}
	}
}

func TestSelectFollowsKeepsTheShortestEdges(t *testing.T) {
	held, hosted := epochtest.New(2000, 1), []graph.Index{0, 100, 200, 300, 400, 500, 600, 700}
	gaps := map[graph.Index]geometry.Angle{}
	for _, own := range hosted {
		for _, remote := range slices.Concat(held.Snapshot.Follows(own), held.Snapshot.Followers(own)) {
			gap := geometry.AngularGap(held.Addresses.Address(own).Angle, held.Addresses.Address(remote).Angle)
			if known, exists := gaps[remote]; !exists || gap < known {
				gaps[remote] = gap
			}
		}
	}
	for _, limit := range []int{0, 1, 10, math.MaxInt} {
		selected := SelectFollows(held.Snapshot, held.Addresses, hosted, limit)
		if len(selected) > limit || len(selected) < min(len(gaps), limit-limit/2) || !slices.IsSorted(selected) {
			t.Fatalf("limit %d selects %v of %d accounts", limit, selected, len(gaps))
		}
		for remote, gap := range gaps {
			if !slices.Contains(selected, remote) && slices.ContainsFunc(selected, func(kept graph.Index) bool { return gaps[kept] > gap }) {
				t.Fatalf("limit %d omits account %d, whose edge is shorter than a selected one", limit, remote)
			}
		}
	}
}

func TestShortestFollowEdgesAreLookedUpFirst(t *testing.T) {
	t.Parallel()
	v := newConvergedMesh(t, meshOptions{relayCount: 2, accountCount: 50}).relays[0].overlay.views.active
	var gaps []geometry.Angle
	for _, edge := range v.follows.edges {
		gaps = append(gaps, geometry.AngularGap(v.epoch.Addresses.Address(edge.getHosted()).Angle, v.epoch.Addresses.Address(edge.getRemote()).Angle))
	}
	if len(gaps) < 2 || !slices.IsSorted(gaps) {
		t.Errorf("the edges have the gaps %v, expected several in ascending order", gaps)
	}
}

func TestConvergedTablesMatchTheLimits(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, topologies["small limits"])
	m.RunFor(3 * trimDelay)
	for _, relay := range m.relays {
		v := relay.overlay.views.active
		for peer := range relay.overlay.peers.listAll() {
			share := relay.overlay.holder.computeShare()
			if count := int(v.table.getHostCounts(peer.host)[entryAdvertised]); count > share || count > 0 && peer.hold == holdNone {
				t.Errorf("relay %d has %d advertised entries of peer %d, expected at most %d", relay.Index, count, peer.handle, share)
			}
		}
		if count := int(v.table.counts[entryAdvertised]); count > m.limits.AdvertisedEntries {
			t.Errorf("relay %d has %d advertised entries, expected at most %d", relay.Index, count, m.limits.AdvertisedEntries)
		}
		if err := v.checkRingOffsets(); err != nil {
			t.Errorf("relay %d: %v", relay.Index, err)
		}
	}
}

// checkRingOffsets expects every account to be hosted.
func (v *view) checkRingOffsets() error {
	for id := range slotID(len(v.slots.slots)) {
		own, direction := v.slots.getOwner(id), id.getSide()
		for _, offset := range v.limits.RingOffsets {
			isFilled := !IsOffsetKept(offset, v.members.measureSegment(v.epoch.Addresses.Rank(own), direction))
			for gap := offset - offset/3; gap <= offset+offset/2; gap++ {
				entry, exists := v.table.getEntry(v.getAccountAtGap(own, gap, direction))
				isFilled = isFilled || exists && getEntryKind(entry) <= entryFar
			}
			if !isFilled {
				return fmt.Errorf("account %d has no ring entry near offset %d on side %d", own, offset, direction)
			}
		}
	}
	return nil
}

func TestComputeAdvertisedShare(t *testing.T) {
	for expected, offeredCounts := range map[int][]int{100: nil, 34: {90, 90, 90}, 45: {90, 10, 90}, 50: {90, 10, 40}, 97: {3, 1, 2}} {
		if share := (Limits{AdvertisedEntries: 100}).ComputeAdvertisedShare(offeredCounts); share != expected {
			t.Errorf("the share for peers with %v accounts is %d, expected %d", offeredCounts, share, expected)
		}
	}
}

func TestLargePeersGetTheSharesOfSmallOnes(t *testing.T) {
	t.Parallel()
	const relayCount, largeRelayCount = 30, 2
	limits, accountCount := DefaultLimits(), 0
	limits.AdvertisedEntries, limits.FollowEntries = 120, 0
	m := newConvergedMesh(t, meshOptions{relayCount: relayCount, accountCount: 600, limits: &limits, chooseHome: func(*mesh) int {
		if accountCount++; accountCount < relayCount {
			return accountCount
		}
		return accountCount % largeRelayCount
	}})
	m.RunFor(3 * trimDelay)
	for _, relay := range m.relays[largeRelayCount:] {
		if count, expected := int(relay.overlay.views.active.table.counts[entryAdvertised]), limits.AdvertisedEntries/2; count < expected {
			t.Errorf("relay %d has %d advertised entries, expected at least %d", relay.Index, count, expected)
		}
	}
}

func TestLookupsForAccountsHostedNowhereBackOff(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 6, accountCount: 600, chooseHome: chooseSparseHome})
	m.RunFor(2 * time.Hour)
	before := m.sumCounters()["overlay_lookups"]
	m.RunFor(2 * time.Hour)
	rate := float64(m.sumCounters()["overlay_lookups"]-before) / (2 * time.Hour).Seconds() / float64(len(m.relays))
	if rate > 0.2 {
		t.Errorf("a relay makes %.2f lookups a second, expected at most 0.2", rate)
	}
}

func TestAdvertisedEntriesCoverTheRingEvenly(t *testing.T) {
	t.Parallel()
	const sectorCount = 8
	m := newConvergedMesh(t, meshOptions{relayCount: 60, accountCount: 1200, limits: &Limits{RingOffsets: []int{1}, AdvertisedEntries: 40}})
	m.RunFor(3 * trimDelay)
	counts := make([]int, sectorCount)
	for _, relay := range m.relays {
		for entry := range relay.overlay.Table(m.active).All() {
			counts[m.active.Addresses.Rank(entry.Account)*sectorCount/m.active.Addresses.Len()] += countTrue(getEntryKind(entry) == entryAdvertised)
		}
	}
	if slices.Max(counts) > 3*slices.Min(counts)/2 {
		t.Errorf("the sectors of the ring have %v advertised entries, expected a ratio of at most 1.5", counts)
	}
}
