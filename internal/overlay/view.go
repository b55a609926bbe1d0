package overlay

import (
	"encoding/binary"
	"iter"
	"math"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

const noAccount graph.Index = math.MaxUint32

// side is a direction on the ring.
type side uint8

const (
	clockwise side = iota // rising angle
	counterclockwise
	sideCount
)

func (s side) getOpposite() side { return s ^ 1 }

// view is the overlay's state in one epoch.
type view struct {
	epoch *epoch.Epoch
	table route.Table

	isAnnounced bool // peers are told that this relay holds the epoch
	isBuilt     bool // the initial members have been linked into the ring
	isReduced   bool // see Limits.ReducedAdvertisedEntries
	reduceAt    clock.Instant

	// A member is a hosted account that has its key in this epoch. It is published once it has
	// an entry in table.
	members       []graph.Index // noAccount after removal
	memberIndexes map[graph.Index]int32
	unresolved    []identity.AccountID // hosted accounts that have not been searched in the snapshot

	slots     [maxRingLevels][]slot  // by level, then by 2*member + side
	referrers map[graph.Index]slotID // head of the list of slots that hold an account

	entryCounts entryCounts
	peerEntries map[link.Peer]*peerEntries // of the peers that have any
	peerFlags   []peerFlags                // indexed by link.Peer
	eviction    evictionCursor

	pace    pacer
	builder ringBuilder
	repair  repairQueue
	far     farPass
	follows followSelection
	probes  probeQueue
	review  reviewQueue
}

func newView(held *epoch.Epoch, hosted []identity.AccountID) *view {
	return &view{
		epoch: held, unresolved: hosted, reduceAt: clock.Never,
		memberIndexes: map[graph.Index]int32{}, referrers: map[graph.Index]slotID{},
		peerEntries: map[link.Peer]*peerEntries{},
		repair:      repairQueue{retryAt: clock.Never, searches: map[slotID]*task{}}, far: farPass{startAt: clock.Never},
	}
}

// isSettled reports whether both nearest neighbours of every member have confirmed it.
func (v *view) isSettled() bool {
	return v.isBuilt && v.isIdle() && v.builder.startedCount == len(v.members) &&
		len(v.unresolved) == 0 && v.repair.deferredCount == 0
}

// isIdle reports whether no work on nearest neighbours is queued or running.
func (v *view) isIdle() bool { return v.repair.pendingCount == 0 && v.builder.runningCount == 0 }

func (v *view) describeEpoch() heldEpoch {
	digest := v.epoch.Addresses.Digest()
	return heldEpoch{v.epoch.Tag, binary.LittleEndian.Uint64(digest[:])}
}

func (v *view) hasAccount(account graph.Index) bool {
	return uint64(account) < uint64(v.epoch.Addresses.Len())
}

func (v *view) describeAccount(account graph.Index) accountAddress {
	return accountAddress{account, v.epoch.Addresses.Address(account)}
}

func (v *view) getAccountKey(account graph.Index) accountKey {
	return accountKey{v.epoch.Snapshot.ID(account), v.epoch.Snapshot.PublicKey(account)}
}

func (v *view) getEntry(account graph.Index) (route.Entry, bool) {
	return v.table.Get(v.epoch.Addresses.Address(account))
}

// findPublished returns the member index of a published account.
func (v *view) findPublished(account graph.Index) (int, bool) {
	member, isMember := v.memberIndexes[account]
	if !isMember {
		return 0, false
	}
	entry, exists := v.getEntry(account)
	return int(member), exists && entry.Peer == link.NoPeer
}

// translateAccount returns the index in v of an account of source, if it has the same key in both.
func (v *view) translateAccount(source *view, account graph.Index) (graph.Index, bool) {
	if source == v {
		return account, true
	}
	translated, exists := v.epoch.Snapshot.FindID(source.epoch.Snapshot.ID(account))
	return translated, exists && v.epoch.Snapshot.PublicKey(translated) == source.epoch.Snapshot.PublicKey(account)
}

// measureGap returns the number of ranks from one account to another in direction.
func (v *view) measureGap(from, to graph.Index, direction side) int {
	if direction == counterclockwise {
		from, to = to, from
	}
	addresses := v.epoch.Addresses
	return (addresses.Rank(to) - addresses.Rank(from) + addresses.Len()) % addresses.Len()
}

// getAccountAtGap is the inverse of measureGap. gap must not exceed the number of accounts.
func (v *view) getAccountAtGap(from graph.Index, gap int, direction side) graph.Index {
	addresses := v.epoch.Addresses
	if direction == counterclockwise {
		gap = addresses.Len() - gap
	}
	return addresses.AccountAtRank((addresses.Rank(from) + gap) % addresses.Len())
}

// walkRing yields the entries after from in direction, nearest first, and from's own entry last.
func (v *view) walkRing(from graph.Index, direction side) iter.Seq[route.Entry] {
	return func(yield func(route.Entry) bool) {
		if angle := v.epoch.Addresses.Address(from).Angle; direction == clockwise {
			v.table.Clockwise(angle + 1)(yield)
		} else {
			v.table.Counterclockwise(angle - 1)(yield)
		}
	}
}

// findNeighbour returns the nearest entry after from in direction that is hosted here or on a live peer.
func (o *Overlay) findNeighbour(v *view, from graph.Index, direction side) (route.Entry, bool) {
	for entry := range v.walkRing(from, direction) {
		if entry.Account != from && o.isLive(entry) {
			return entry, true
		}
	}
	return route.Entry{}, false
}

func (o *Overlay) isLive(entry route.Entry) bool {
	return entry.Peer == link.NoPeer || !o.peers.states[entry.Peer].isSuspected
}

// peerFlags are a view's bits about one peer.
type peerFlags uint8

const (
	peerHoldsEpoch peerFlags = 1 << iota // with the same address digest
	peerQueued                           // in view.review
	peerNeedsTrim
	peerNeedsCopy
	peerLivenessChanged
)

func (v *view) getPeerFlags(peer link.Peer) *peerFlags {
	if missing := int(peer) + 1 - len(v.peerFlags); missing > 0 {
		v.peerFlags = append(v.peerFlags, make([]peerFlags, missing)...)
	}
	return &v.peerFlags[peer]
}

func (v *view) isHeldBy(peer link.Peer) bool { return *v.getPeerFlags(peer)&peerHoldsEpoch != 0 }
