package graph

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/mmap"
)

// deriveColumn returns the rows that the revision contributes to a column of its layer.
func (r *Revision) deriveColumn(column int) rowSource {
	switch column {
	case columnFollowers:
		return r.transposeFollows(toggleWindowLength)
	case columnByID:
		return r.indexColumn(columnIDs, func(id []byte) uint32 { return hashID(identity.AccountID(id)) })
	case columnByHandle:
		return r.indexColumn(columnHandles, func(handle []byte) uint32 { return hashHandle(string(handle)) })
	default:
		return r.readColumn(column)
	}
}

func hashID(id identity.AccountID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// hashHandle is a cryptographic hash, because accounts with one hash are searched linearly.
func hashHandle(handle string) uint32 {
	digest := sha256.Sum256([]byte(handle))
	return binary.BigEndian.Uint32(digest[:])
}

// indexColumn returns rows from the hash of each nonempty value of a column to its accounts.
func (r *Revision) indexColumn(column int, hashValue func([]byte) uint32) rowSource {
	var pairs []uint64 // hash, account
	for account, value := range r.readColumn(column).iterate() {
		if len(value) > 0 {
			pairs = append(pairs, uint64(hashValue(value))<<32|uint64(account))
		}
	}
	slices.Sort(pairs)
	var accounts []Toggle
	var buffer []byte
	return func() (columnRow, bool) {
		if len(pairs) == 0 {
			return columnRow{}, false
		}
		hash := pairs[0] >> 32
		for accounts = accounts[:0]; len(pairs) > 0 && pairs[0]>>32 == hash; pairs = pairs[1:] {
			accounts = append(accounts, newAddition(Index(pairs[0])))
		}
		buffer = encodeToggles(buffer[:0], accounts)
		return columnRow{uint32(hash), buffer}, true
	}
}

// toggleWindowLength is the number of toggles that one pass of transposeFollows collects: 64 MiB.
const toggleWindowLength = 16 << 20

// transposeFollows returns the changes of each account's followers. Each pass over the revision
// collects those of a window of consecutive accounts.
func (r *Revision) transposeFollows(windowLength uint32) rowSource {
	counts := make([]uint32, r.accountCount)
	for edges := range r.reverseToggles(0, Index(r.accountCount)) {
		incrementCounts(counts, edges)
	}
	var window adjacency
	var start, end, account Index
	var buffer []byte
	return func() (columnRow, bool) {
		for int(account) < len(counts) && counts[account] == 0 {
			account++
		}
		if int(account) == len(counts) {
			return columnRow{}, false
		}
		if account >= end {
			window.allocateWindow(counts[account:], windowLength)
			start, end = account, account+window.countRows()
			cursors := slices.Clone(window.offsets)
			for edges := range r.reverseToggles(start, end) {
				scatterEdges(window.targets, cursors, edges)
			}
		}
		buffer = encodeToggles(buffer[:0], mmap.CastSlice[Toggle](window.getRow(account-start)))
		account++
		return columnRow{uint32(account - 1), buffer}, true
	}
}

// reverseToggles yields an edge for each toggle of a followee from start up to end. Its row is the
// followee relative to start, and its target is the toggle of the follower.
func (r *Revision) reverseToggles(start, end Index) iter.Seq[[]edge] {
	return func(yield func([]edge) bool) {
		var batch []edge
		for follower, toggles := range r.FollowChanges() {
			for _, toggle := range toggles {
				if followee := toggle.Account(); followee >= start && followee < end {
					batch = append(batch, newEdge(followee-start, Index(toggle.withAccount(follower))))
				}
			}
			if len(batch) >= edgeBatchLength {
				if !yield(batch) {
					return
				}
				batch = batch[:0]
			}
		}
		yield(batch)
	}
}
