package overlay

import (
	"iter"

	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

// entryKind is the strongest reason for keeping an entry. Each entry counts against one limit.
type entryKind uint8

const (
	entryHosted entryKind = iota
	entryNearest
	entryFar
	entryFollow
	// entryAdvertised includes former ring entries until a sweep removes them. While a ring forms,
	// those are the only shortcuts that lookups have.
	entryAdvertised
	entryKindCount
)

const nearestFlags = route.Ring | route.Nearest

type entryCounts [entryKindCount]int32

func (c entryCounts) sumAll() (sum int32) {
	for _, count := range c {
		sum += count
	}
	return sum
}

func getEntryKind(entry route.Entry) entryKind {
	switch {
	case entry.Host == route.Self:
		return entryHosted
	case entry.Flags&route.Nearest != 0:
		return entryNearest
	case entry.Flags&route.Ring != 0:
		return entryFar
	case entry.Flags&route.Follow != 0:
		return entryFollow
	}
	return entryAdvertised
}

func isVerified(entry route.Entry) bool { return entry.Flags&route.Verified != 0 }

// entryTable is the route table of one epoch, with its entries counted by kind and by host. A host
// is bound in it while it has a link and holds the epoch with the same addresses.
type entryTable struct {
	ring       *epochRing
	hosts      *hostSet
	routes     route.Table
	counts     entryCounts
	hostCounts []entryCounts // by route.Host
}

func (t *entryTable) isBound(peer *peerState) bool {
	return peer.isGreeted() && !peer.isClosed && t.routes.GetPeer(peer.host.id) != route.Unbound
}

// isLive reports whether entry is hosted here, or leads to a peer that is not suspected.
func (t *entryTable) isLive(entry route.Entry) bool {
	return entry.Host == route.Self || entry.Peer != route.Unbound && t.getHost(entry).isLive()
}

func (t *entryTable) getHost(entry route.Entry) *host { return t.hosts.byID[entry.Host] }

func (t *entryTable) getHostCounts(counted *host) entryCounts {
	if counted == nil || int(counted.id) >= len(t.hostCounts) {
		return entryCounts{}
	}
	return t.hostCounts[counted.id]
}

// getEntry returns the entry of account, unless it is dormant.
func (t *entryTable) getEntry(account graph.Index) (route.Entry, bool) {
	return t.routes.Get(t.ring.getAddress(account))
}

func (t *entryTable) getStoredEntry(account graph.Index) (route.Entry, bool) {
	return t.routes.GetStored(t.ring.getAddress(account))
}

// insertEntry adds an entry for an account that has none.
func (t *entryTable) insertEntry(account graph.Index, id route.Host, flags route.Flags) route.Entry {
	entry := route.Entry{Account: account, Address: t.ring.getAddress(account), Peer: t.routes.GetPeer(id), Host: id, Flags: flags}
	t.routes.Put(entry)
	t.countEntry(entry, 1)
	return entry
}

func (t *entryTable) deleteEntry(entry route.Entry) {
	t.routes.Delete(entry.Address)
	t.countEntry(entry, -1)
}

// replaceEntry gives the account of former another host, and returns the new entry.
func (t *entryTable) replaceEntry(former route.Entry, id route.Host, flags route.Flags) route.Entry {
	defer t.countEntry(former, -1)
	return t.insertEntry(former.Account, id, flags)
}

// setFlags returns entry with flags.
func (t *entryTable) setFlags(entry route.Entry, flags route.Flags) route.Entry {
	updated := entry
	updated.Flags = flags
	if updated != entry {
		t.routes.Put(updated)
		t.countEntry(updated, 1)
		t.countEntry(entry, -1)
	}
	return updated
}

func (t *entryTable) addFlags(entry route.Entry, flags route.Flags) route.Entry {
	return t.setFlags(entry, entry.Flags|flags)
}

func (t *entryTable) countEntry(entry route.Entry, delta int32) {
	kind := getEntryKind(entry)
	t.counts[kind] += delta
	if kind == entryHosted {
		return
	}
	count := &dense.Locate(&t.hostCounts, entry.Host)[kind]
	if kind != entryAdvertised && (*count == 0 || *count+delta == 0) {
		t.hosts.markChanged(entry.Host)
	}
	*count += delta
	t.hosts.countEntries(entry.Host, kind, delta)
}

// discardCounts takes all entries out of the counts of their hosts, before the table is dropped.
func (t *entryTable) discardCounts() {
	for id, counts := range t.hostCounts {
		for kind, count := range counts {
			if count > 0 {
				t.hosts.markChanged(route.Host(id))
				t.hosts.countEntries(route.Host(id), entryKind(kind), -count)
			}
		}
	}
}

// walkStored yields the entries after from in direction, nearest first.
func (t *entryTable) walkStored(from graph.Index, direction side) iter.Seq[route.Entry] {
	return func(yield func(route.Entry) bool) {
		t.visitEntries(t.ring.getAddress(from).Angle, direction, false, yield)
	}
}

// walkLive is walkStored for the live entries.
func (t *entryTable) walkLive(from graph.Index, direction side) iter.Seq[route.Entry] {
	return func(yield func(route.Entry) bool) {
		t.visitEntries(t.ring.getAddress(from).Angle, direction, true, yield)
	}
}

// walkLiveAfter is walkLive from the account that has angle.
func (t *entryTable) walkLiveAfter(angle geometry.Angle, direction side) iter.Seq[route.Entry] {
	return func(yield func(route.Entry) bool) { t.visitEntries(angle, direction, true, yield) }
}

func (t *entryTable) visitEntries(after geometry.Angle, direction side, isLiveOnly bool, visit func(route.Entry) bool) {
	cursor := t.seekAfter(after, direction)
	for entry, exists := cursor.Next(); exists && entry.Address.Angle != after; entry, exists = cursor.Next() {
		if (!isLiveOnly || t.isLive(entry)) && !visit(entry) {
			return
		}
	}
}

func (t *entryTable) seekAfter(angle geometry.Angle, direction side) route.Cursor {
	if direction == clockwise {
		return t.routes.Seek(angle+1, true)
	}
	return t.routes.Seek(angle-1, false)
}

// findNeighbour returns the first entry of walkLive.
func (t *entryTable) findNeighbour(from graph.Index, direction side) (route.Entry, bool) {
	for entry := range t.walkLive(from, direction) {
		return entry, true
	}
	return route.Entry{}, false
}
