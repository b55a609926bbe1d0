package overlay

import (
	"cmp"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/route"
)

// checkInvariants compares every index and count of every running overlay with its route tables.
func (m *mesh) checkInvariants() {
	m.tb.Helper()
	for _, relay := range m.listRunning() {
		if err := relay.overlay.checkInvariants(); err != nil {
			m.tb.Fatalf("relay %d: %v", relay.Index, err)
		}
	}
}

func (o *Overlay) checkInvariants() error {
	hostCounts := make([]entryCounts, len(o.hosts.byID))
	for _, v := range o.views.views {
		if err := cmp.Or(v.checkEntries(hostCounts), v.checkSlots()); err != nil {
			return fmt.Errorf("epoch %d: %w", v.epoch.Number, err)
		}
	}
	for id, counted := range o.hosts.byID {
		if counted != nil && counted.entryCounts != hostCounts[id] {
			return fmt.Errorf("host %d has entry counts %v, expected %v", id, counted.entryCounts, hostCounts[id])
		}
	}
	ringPeerCount, heldCount := 0, 0
	for peer := range o.peers.listAll() {
		ringPeerCount, heldCount = ringPeerCount+countTrue(peer.isRingPeer), heldCount+countTrue(peer.hold != holdNone)
		if peer.isGreeted() && !o.hosts.changed.isQueued[peer] {
			counts := peer.host.entryCounts
			if isNeeded := peer.isPinned() || counts.sumAll() > counts[entryAdvertised]; isNeeded != (peer.hold != holdNone) {
				return fmt.Errorf("peer %d has hold %d with entry counts %v", peer.handle, peer.hold, counts)
			}
		}
	}
	if heldCount != o.holder.heldCount || ringPeerCount != o.holder.ringPeerCount {
		return fmt.Errorf("heldCount and ringPeerCount are %d and %d, expected %d and %d",
			o.holder.heldCount, o.holder.ringPeerCount, heldCount, ringPeerCount)
	}
	return nil
}

// checkEntries adds the view's entries to totalHostCounts.
func (v *view) checkEntries(totalHostCounts []entryCounts) error {
	var counts entryCounts
	hostCounts := make([]entryCounts, len(v.table.hostCounts))
	for entry := range walkFromCursor(&v.table.routes, 0) {
		kind := getEntryKind(entry)
		counts[kind]++
		if kind == entryHosted {
			if !v.members.isMember(entry.Account) || !v.members.isPublished(entry.Account) {
				return fmt.Errorf("entry %+v is not that of a published member", entry)
			}
			continue
		}
		owner := v.table.getHost(entry)
		if owner == nil || entry.Peer != route.Unbound && (owner.peer == nil || owner.peer.handle != entry.Peer) {
			return fmt.Errorf("entry %+v has the host %+v", entry, owner)
		}
		hostCounts[entry.Host][kind]++
		totalHostCounts[entry.Host][kind]++
	}
	if int(counts[entryFollow]) > v.limits.FollowEntries {
		return fmt.Errorf("there are %d follow entries, expected at most %d", counts[entryFollow], v.limits.FollowEntries)
	}
	if limit := max(v.limits.AdvertisedEntries, anchorCount); int(counts[entryAdvertised]) > limit {
		return fmt.Errorf("there are %d advertised entries, expected at most %d", counts[entryAdvertised], limit)
	}
	if counts != v.table.counts || !slices.Equal(hostCounts, v.table.hostCounts) || int(counts[entryHosted]) != v.members.published.Len() {
		return fmt.Errorf("entry counts are %v, recorded as %v, or differ for a host", counts, v.table.counts)
	}
	return nil
}

func (v *view) checkSlots() error {
	var pendingCount, deferredCount, awaitedRanks int
	digests := make([]uint32, len(v.slots.agreementDigests))
	for id, current := range v.slots.slots {
		if current.account != noAccount {
			digests[current.host] += hashPair(v.slots.getOwner(slotID(id)), current.account, slotID(id).getSide())
		}
		pendingCount += countTrue(current.flags&slotPending != 0)
		deferredCount += countTrue(current.flags&slotDeferred != 0)
	}
	if !slices.Equal(digests, v.slots.agreementDigests) {
		return fmt.Errorf("the agreement digests are %v, recorded as %v", digests, v.slots.agreementDigests)
	}
	for _, running := range v.exchanger.running {
		awaitedRanks += running.awaitedRanks
	}
	if pendingCount != v.slots.pendingCount || pendingCount != v.slots.queue.Len()+v.repairer.group.runningCount ||
		deferredCount != v.slots.deferredCount || awaitedRanks != v.exchanger.awaitedRanks {
		return fmt.Errorf("%d slots are pending, recorded as %d; %d are deferred, recorded as %d; %d ranks are awaited, recorded as %d",
			pendingCount, v.slots.pendingCount, deferredCount, v.slots.deferredCount, awaitedRanks, v.exchanger.awaitedRanks)
	}
	return nil
}
