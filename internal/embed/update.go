package embed

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// Updater turns the addresses of one snapshot into those of the next revision.
//
// New angles depend only on the previous angles, the revision and the graph that results. So an
// Updater that starts from the stored table of any revision computes the same bits as one that has
// run since the base.
type Updater struct {
	pool         *workerPool // has one worker: each account sees the moves of those before it
	totals       *Totals
	snapshotHash graph.Hash
	states       []nodeState // by account; only the angles persist between revisions
	ring         []sortKey   // (angle, account), ascending
}

// NewUpdater starts from addresses. It takes totals, which must include the same revisions.
func NewUpdater(addresses *Table, totals *Totals) *Updater {
	u := &Updater{pool: newWorkerPool(1), totals: totals, snapshotHash: addresses.SnapshotHash()}
	u.states = resize(u.states, addresses.Len())
	keys := newSorter(u.pool, addresses.Len())
	for account := range u.states {
		angle := uint32(addresses.Address(graph.Index(account)).Angle)
		u.states[account].angle, keys.keys[account] = angle, newSortKey(angle, uint32(account))
	}
	u.ring = keys.sortKeys(addresses.Len())
	addresses.releasePages()
	return u
}

// ApplyRevision advances to snapshot, which is the result of the next revision.
func (u *Updater) ApplyRevision(snapshot *graph.Snapshot, revision *graph.Revision) {
	changes := u.updateTotals(snapshot, revision)
	u.snapshotHash, u.states = snapshot.Hash(), resize(u.states, snapshot.AccountCount())
	p := newPlacement(u, snapshot, changes)
	p.reviewAccounts()
	u.ring = slices.DeleteFunc(u.ring, func(key sortKey) bool { return p.moved.contains(graph.Index(key.getPayload())) })
	u.insertAccounts(p.movedNodes)
	u.insertAccounts(u.limitPassiveAccounts(p.movedPassive, p.nodeCount))
}

// revisionChanges is what placement needs to know of a revision.
type revisionChanges struct {
	followers []changedFollower
	followees accountSet // gained or lost a staked follower
}

type changedFollower struct {
	account     graph.Index
	toggleCount uint32
}

func (u *Updater) updateTotals(snapshot *graph.Snapshot, revision *graph.Revision) revisionChanges {
	weights, changes := computeStakeWeights(u.pool, snapshot), revisionChanges{followees: newAccountSet(snapshot.AccountCount())}
	u.totals.addRevision(revision, func(follower graph.Index, toggles []graph.Toggle) {
		changes.followers = append(changes.followers, changedFollower{follower, uint32(len(toggles))})
		if weights.byAccount[follower] == 0 {
			return
		}
		for _, toggle := range toggles {
			changes.followees.add(toggle.Account())
		}
	})
	u.totals.updateWeights(u.pool, snapshot, weights)
	return changes
}

// BuildTable returns the addresses after ApplyRevision.
func (u *Updater) BuildTable() *Table {
	t := allocateTable(u.pool, u.snapshotHash, len(u.states))
	for account, state := range u.states {
		t.addresses[account] = geometry.Address{Radius: u.totals.computeRadius(graph.Index(account)), Angle: geometry.Angle(state.angle)}
	}
	t.fillRing(u.pool, u.ring)
	t.digest = computeDigest(t.addresses)
	t.appendHeader(t.data[:0], tableFormatVersion)
	return t
}
