package overlay

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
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

// epochRing is the order of all accounts of one epoch, which every relay computes for itself. An
// account's rank is its index in that order, and a gap is a difference of ranks.
type epochRing struct {
	epoch     *epoch.Epoch
	isRemoved bool // the epoch's memory is unmapped, so only its Tag may be read
	angleCache
}

func (r *epochRing) describeEpoch() heldEpoch {
	digest := r.epoch.Addresses.Digest()
	return heldEpoch{tag: r.epoch.Tag, digest: binary.LittleEndian.Uint64(digest[:])}
}

func (r *epochRing) countRanks() int { return r.epoch.Addresses.Len() }

func (r *epochRing) hasAccount(account graph.Index) bool {
	return uint64(account) < uint64(r.countRanks())
}

func (r *epochRing) hasContacts(contacts []contact) bool {
	return !slices.ContainsFunc(contacts, func(candidate contact) bool { return !r.hasAccount(candidate.account) })
}

// isEnrolled reports whether account has a key, without which no relay can host it.
func (r *epochRing) isEnrolled(account graph.Index) bool {
	return !r.epoch.Snapshot.PublicKey(account).IsZero()
}

func (r *epochRing) getAddress(account graph.Index) geometry.Address {
	return r.epoch.Addresses.Address(account)
}

func (r *epochRing) describeAccount(account graph.Index) accountAddress {
	return accountAddress{account, r.getAddress(account)}
}

func (r *epochRing) getAccountKey(account graph.Index) accountKey {
	return accountKey{r.epoch.Snapshot.ID(account), r.epoch.Snapshot.PublicKey(account)}
}

// translateAccount returns the index in r of an account of source, if it has the same key in both.
func (r *epochRing) translateAccount(source *epochRing, account graph.Index) (graph.Index, bool) {
	if source == r {
		return account, true
	}
	key, translated := source.getAccountKey(account), account
	exists := r.hasAccount(account) && r.epoch.Snapshot.ID(account) == key.id // most epochs keep the indexes
	if !exists {
		translated, exists = r.epoch.Snapshot.FindID(key.id)
	}
	return translated, exists && r.epoch.Snapshot.PublicKey(translated) == key.key
}

// measureGap returns the number of ranks from one account to another in direction.
func (r *epochRing) measureGap(from, to graph.Index, direction side) int {
	return r.subtractRanks(r.epoch.Addresses.Rank(from), r.epoch.Addresses.Rank(to), direction)
}

func (r *epochRing) subtractRanks(from, to int, direction side) int {
	gap := to - from
	if direction == counterclockwise {
		gap = -gap
	}
	if gap < 0 {
		gap += r.countRanks()
	}
	return gap
}

// getAccountAtGap is the inverse of measureGap. gap must not exceed the number of accounts.
func (r *epochRing) getAccountAtGap(from graph.Index, gap int, direction side) graph.Index {
	return r.epoch.Addresses.AccountAtRank(r.addGap(r.epoch.Addresses.Rank(from), gap, direction))
}

// addGap is the inverse of subtractRanks. gap must not exceed the number of accounts.
func (r *epochRing) addGap(rank, gap int, direction side) int {
	count := r.countRanks()
	if direction == counterclockwise {
		gap = count - gap
	}
	if rank += gap; rank >= count {
		rank -= count
	}
	return rank
}

// walkFromCursor yields the stored entries of table whose angle is at least start, in ascending order.
func walkFromCursor(table *route.Table, start uint64) iter.Seq[route.Entry] {
	return func(yield func(route.Entry) bool) {
		cursor, minAngle := table.Seek(geometry.Angle(start), true), start
		for entry, exists := cursor.Next(); exists && uint64(entry.Address.Angle) >= minAngle; entry, exists = cursor.Next() {
			if !yield(entry) {
				return
			}
			minAngle = uint64(entry.Address.Angle) + 1
		}
	}
}
