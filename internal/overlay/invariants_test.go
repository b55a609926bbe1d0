package overlay

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/link"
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
	peerCounts := make([]entryCounts, len(o.peers.states)+1)
	for _, v := range o.views {
		var counts entryCounts
		for entry := range v.table.All() {
			counts[getEntryKind(entry)]++
			peerCounts[entry.Peer][getEntryKind(entry)]++
			if err := v.checkEntry(entry); err != nil {
				return err
			}
		}
		if counts != v.entryCounts || int(counts[entryAdvertised]) > o.limits.AdvertisedEntries || int(counts[entryFollow]) > o.limits.FollowEntries {
			return fmt.Errorf("entry counts are %v, recorded as %v, with limits %+v", counts, v.entryCounts, o.limits)
		}
		if err := v.checkPeerIndex(); err != nil {
			return err
		}
		if err := v.checkSlots(); err != nil {
			return err
		}
	}
	ringPeerCount, heldCount := 0, 0
	for peer := range o.peers.listAll() {
		if peer.entryCounts != peerCounts[peer.handle] {
			return fmt.Errorf("peer %d has entry counts %v, expected %v", peer.handle, peer.entryCounts, peerCounts[peer.handle])
		}
		if peer.isAnchor || peer.entryCounts[entryNearest]+peer.entryCounts[entryFar] > 0 {
			ringPeerCount++
		}
		if peer.isRingPeer || peer.entryCounts[entryFollow] > 0 {
			heldCount++
		}
	}
	if heldCount != o.peers.heldCount {
		return fmt.Errorf("heldCount is %d, expected %d", o.peers.heldCount, heldCount)
	}
	if ringPeerCount != o.peers.ringPeerCount {
		return fmt.Errorf("ringPeerCount is %d, expected %d", o.peers.ringPeerCount, ringPeerCount)
	}
	return nil
}

func (v *view) checkEntry(entry route.Entry) error {
	_, isReferred := v.referrers[entry.Account]
	isRing := entry.Flags&route.Ring != 0
	if entry.Peer != link.NoPeer && (!v.isHeldBy(entry.Peer) || isRing != isReferred || isRing && entry.Flags&route.Verified == 0) {
		return fmt.Errorf("entry %+v: peer holds the epoch: %t; in a slot: %t", entry, v.isHeldBy(entry.Peer), isReferred)
	}
	return nil
}

func (v *view) checkPeerIndex() error {
	indexedCount := int(v.entryCounts[entryHosted])
	for peer, entries := range v.peerEntries {
		indexedCount += len(entries.accounts)
		for _, account := range entries.accounts {
			if entry, _ := v.getEntry(account); entry.Peer != peer {
				return fmt.Errorf("account %d is indexed under peer %d, but its entry is %+v", account, peer, entry)
			}
		}
	}
	if indexedCount != v.table.Len() {
		return fmt.Errorf("%d entries are indexed, expected %d", indexedCount, v.table.Len())
	}
	return nil
}

func (v *view) checkSlots() error {
	var pendingCount, deferredCount, unlistedCount int
	for _, slots := range v.slots {
		for _, current := range slots {
			pendingCount += int(current.flags & slotPending / slotPending)
			deferredCount += int(current.flags & slotDeferred / slotDeferred)
			if current.account != noAccount {
				unlistedCount++
			}
		}
	}
	for account := range v.referrers {
		for id := range v.listReferrers(account) {
			if _, exists := v.getEntry(account); exists && v.getSlot(id).account == account {
				unlistedCount--
			}
		}
	}
	if pendingCount != v.repair.pendingCount || deferredCount != v.repair.deferredCount || unlistedCount != 0 {
		return fmt.Errorf("slots: %d pending, recorded as %d; %d deferred, recorded as %d; %d without an entry or a referrer",
			pendingCount, v.repair.pendingCount, deferredCount, v.repair.deferredCount, unlistedCount)
	}
	return nil
}
