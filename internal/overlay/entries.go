package overlay

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// entryKind is the strongest reason for keeping an entry. Each entry counts against one limit.
type entryKind uint8

const (
	entryHosted entryKind = iota
	entryNearest
	entryFar
	entryFollow
	entryAdvertised
	// entryTransient has no reason left, and goes at the next trim. While a ring forms, former
	// nearest neighbours are the only shortcuts that lookups have.
	entryTransient
	entryKindCount
)

type entryCounts [entryKindCount]int32

func getEntryKind(entry route.Entry) entryKind {
	switch {
	case entry.Peer == link.NoPeer:
		return entryHosted
	case entry.Flags&route.Nearest != 0:
		return entryNearest
	case entry.Flags&route.Ring != 0:
		return entryFar
	case entry.Flags&route.Follow != 0:
		return entryFollow
	case entry.Flags&route.Advertised != 0:
		return entryAdvertised
	}
	return entryTransient
}

// peerEntries indexes the entries of one peer in one view.
type peerEntries struct {
	accounts []graph.Index
	counts   entryCounts
}

func (v *view) countPeerEntries(peer link.Peer, kind entryKind) int {
	if entries := v.peerEntries[peer]; entries != nil {
		return int(entries.counts[kind])
	}
	return 0
}

func (v *view) listPeerAccounts(peer link.Peer) []graph.Index {
	if entries := v.peerEntries[peer]; entries != nil {
		return entries.accounts
	}
	return nil
}

func (v *view) makeEntry(account graph.Index, peer link.Peer) route.Entry {
	return route.Entry{Account: account, Address: v.epoch.Addresses.Address(account), Peer: peer}
}

// insertEntry adds an entry for an account that has none.
func (o *Overlay) insertEntry(v *view, entry route.Entry) {
	v.table.Put(entry)
	if entry.Peer == link.NoPeer {
		v.entryCounts[entryHosted]++
		return
	}
	entries := v.peerEntries[entry.Peer]
	if entries == nil {
		entries = &peerEntries{}
		v.peerEntries[entry.Peer] = entries
	}
	entries.accounts = append(entries.accounts, entry.Account)
	o.countEntry(v, entries, entry, 1)
}

func (o *Overlay) setEntryFlags(v *view, entry route.Entry, flags route.Flags) {
	if entry.Flags == flags {
		return
	}
	updated, entries := entry, v.peerEntries[entry.Peer]
	updated.Flags = flags
	v.table.Put(updated)
	o.countEntry(v, entries, updated, 1)
	o.countEntry(v, entries, entry, -1)
}

func (o *Overlay) countEntry(v *view, entries *peerEntries, entry route.Entry, delta int32) {
	kind, peer := getEntryKind(entry), o.peers.states[entry.Peer]
	v.entryCounts[kind] += delta
	entries.counts[kind] += delta
	peer.entryCounts[kind] += delta
	if kind <= entryFollow {
		o.updateHold(peer)
	} else if kind == entryTransient && delta > 0 {
		o.scheduleTrim(int(v.entryCounts[entryTransient]) > minTransientLimit+4*len(v.members))
	}
}

// minTransientLimit, plus 4 per member, is the number of transient entries that ends trimDelay early.
const minTransientLimit = 1024

// removeEntry deletes an entry, and schedules the repair of the slots that held it.
func (o *Overlay) removeEntry(v *view, entry route.Entry) {
	if entry.Peer != link.NoPeer {
		o.removePeerEntry(v, entry.Peer, slices.Index(v.listPeerAccounts(entry.Peer), entry.Account))
		return
	}
	v.entryCounts[entryHosted]--
	o.deleteFromTable(v, entry)
}

// removePeerEntry removes the entry at index in the peer's list, and moves the last one there.
func (o *Overlay) removePeerEntry(v *view, peer link.Peer, index int) {
	entries := v.peerEntries[peer]
	entry, _ := v.getEntry(entries.accounts[index])
	last := len(entries.accounts) - 1
	entries.accounts[index], entries.accounts = entries.accounts[last], entries.accounts[:last]
	if last == 0 {
		delete(v.peerEntries, peer)
	}
	o.countEntry(v, entries, entry, -1)
	o.deleteFromTable(v, entry)
}

func (o *Overlay) deleteFromTable(v *view, entry route.Entry) {
	v.table.Delete(entry.Address)
	for id, exists := v.referrers[entry.Account]; exists; id, exists = v.referrers[entry.Account] {
		o.assignSlot(v, id, noAccount)
		o.repairSlot(v, id)
	}
}

func (o *Overlay) removePeerEntries(v *view, peer link.Peer) {
	for index := len(v.listPeerAccounts(peer)) - 1; index >= 0; index-- {
		o.removePeerEntry(v, peer, index)
	}
}

// classifyEntry returns flags, which hold the ring and verification bits of entry, with the
// follow or advertised bit that the limits allow.
func (o *Overlay) classifyEntry(v *view, entry route.Entry, flags route.Flags) route.Flags {
	flags &^= route.Follow | route.Advertised
	switch {
	case v.follows.selected.contains(entry.Account):
		return flags | route.Follow
	case flags&route.Ring == 0 && o.fitsAdvertisedShare(v, entry) && o.fitsAdvertisedLimit(v, entry):
		return flags | route.Advertised
	}
	return flags
}

// admitEntry inserts an entry that peer offered, if the limits have room for it.
func (o *Overlay) admitEntry(v *view, peer *peerState, account graph.Index, verified route.Flags) {
	entry := v.makeEntry(account, peer.handle)
	switch fitsShare := o.fitsAdvertisedShare(v, entry); {
	case fitsShare && !o.fitsAdvertisedLimit(v, entry):
		o.evictAdvertisedEntry(v, o.computeViewShare(v))
	case !fitsShare: // so that hasUsedQuota holds
		peer.requestedQuota = min(peer.requestedQuota, o.computeQuota())
	}
	entry.Flags = o.classifyEntry(v, entry, verified)
	// An anchor gets one entry whatever the limits, or a relay without accounts could not route.
	if getEntryKind(entry) != entryTransient || peer.isAnchor && v.peerEntries[peer.handle] == nil {
		o.insertEntry(v, entry)
	}
}

func (o *Overlay) getAdvertisedLimit(v *view) int {
	if v.isReduced {
		return min(o.limits.AdvertisedEntries, o.limits.ReducedAdvertisedEntries)
	}
	return o.limits.AdvertisedEntries
}

// minReducedShare concentrates a reduced view's entries on few peers, since the index of one peer
// takes as much memory as several entries.
const minReducedShare = 16

func (o *Overlay) computeViewShare(v *view) int {
	if v.isReduced {
		return max(smallPeers{}.computeShare(o.getAdvertisedLimit(v), o.peers.heldCount), minReducedShare)
	}
	return o.computeFullShare()
}

func (o *Overlay) getAdvertisedShare(v *view, peer link.Peer) int {
	if o.peers.states[peer].requestedQuota == 0 {
		return 0
	}
	return o.computeViewShare(v)
}

// fitsAdvertisedShare reports whether entry can become, or remain, an advertised entry of its peer.
func (o *Overlay) fitsAdvertisedShare(v *view, entry route.Entry) bool {
	count, share := v.countPeerEntries(entry.Peer, entryAdvertised), o.getAdvertisedShare(v, entry.Peer)
	return count < share || count == share && entry.Flags&route.Advertised != 0
}

// fitsAdvertisedLimit holds for every existing advertised entry. If the limit falls, a review
// applies the shares first and then evicts what is still in excess.
func (o *Overlay) fitsAdvertisedLimit(v *view, entry route.Entry) bool {
	return entry.Flags&route.Advertised != 0 || int(v.entryCounts[entryAdvertised]) < o.getAdvertisedLimit(v)
}

// evictionCursor remembers where the search for a peer above its share stopped.
type evictionCursor struct {
	peer       int
	countBound int // every peer had fewer advertised entries when the last search failed
}

// evictAdvertisedEntry removes one advertised entry of a peer that has more than share.
func (o *Overlay) evictAdvertisedEntry(v *view, share int) {
	if share+1 == v.eviction.countBound {
		return
	}
	for range o.peers.states {
		if peer := link.Peer(v.eviction.peer); v.countPeerEntries(peer, entryAdvertised) > share {
			accounts := v.listPeerAccounts(peer)
			for index := o.random.IntN(len(accounts)); ; index = o.random.IntN(len(accounts)) {
				if entry, _ := v.getEntry(accounts[index]); getEntryKind(entry) == entryAdvertised {
					o.removePeerEntry(v, peer, index)
					return
				}
			}
		}
		v.eviction.peer = (v.eviction.peer + 1) % len(o.peers.states)
	}
	v.eviction.countBound = share + 1
}
