package embed

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/prefetch"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A totals file is little-endian:
//
//	magic[8] snapshotHash[32] accountCount:u64 overflowStart:u32 overflowLength:u32
//	followerWeight:u64, then followCount:u32, then weight:u32 by account; xxh64:u64
const totalsMagic = "HMTOTAL1"

// Totals holds the sums over each account's follows and followers that its address depends on. They
// are exact functions of the graph, kept so that a revision costs only its changes.
type Totals struct {
	weights         stakeWeights
	followerWeights []uint64 // the sum of the weights of an account's followers
	followCounts    []uint32 // of staked follows from or to an account; 0 for a passive one
	overflow        arc      // of the base
}

// arc is length angles from start.
type arc struct{ start, length uint32 }

func (a arc) contains(angle uint32) bool { return angle-a.start < a.length }

// ComputeTotals returns the totals of a snapshot without revisions, given its addresses.
func ComputeTotals(base *graph.Snapshot, addresses *Table) *Totals {
	pool := newWorkerPool(1)
	t := &Totals{weights: computeStakeWeights(pool, base), followerWeights: make([]uint64, base.AccountCount())}
	t.followCounts = sumFollowers(pool, base, t.weights, func(account graph.Index, weight uint64) { t.followerWeights[account] = weight })
	_, nodeCount := countNonzero(pool, t.followCounts)
	t.overflow = findOverflowArc(addresses, t.followCounts, int(nodeCount))
	return t
}

// findOverflowArc returns the arc that ring.fillGaps reserved. A base without nodes has none, so the
// arc from angle 1 takes its role.
func findOverflowArc(addresses *Table, followCounts []uint32, nodeCount int) arc {
	length, precedingCount := uint32(computeOverflowLength(len(followCounts)-nodeCount)), 0
	for rank := range addresses.Len() {
		account := addresses.AccountAtRank(rank)
		if followCounts[account] > 0 && precedingCount == nodeCount/2 {
			return arc{uint32(addresses.Address(account).Angle) - length, length}
		}
		precedingCount += int(min(followCounts[account], 1))
	}
	return arc{1, length}
}

// AddRevision adds the changed follows of the next revision, with the weights that t has. So t may
// lag by several revisions, whose snapshots it does not need: Updater.ApplyRevision corrects the
// weights once.
func (t *Totals) AddRevision(revision *graph.Revision) {
	t.addRevision(revision, func(graph.Index, []graph.Toggle) {})
}

// addRevision also passes each account's changes to visit, which saves a second pass.
func (t *Totals) addRevision(revision *graph.Revision, visit func(follower graph.Index, toggles []graph.Toggle)) {
	count := revision.AccountCount()
	t.weights.byAccount, t.followerWeights, t.followCounts = resize(t.weights.byAccount, count), resize(t.followerWeights, count), resize(t.followCounts, count)
	for follower, toggles := range revision.FollowChanges() {
		// A toggle is twice its account, or one more, and so indexes the halves of an element.
		prefetch.Elements(mmap.CastSlice[uint32](t.followerWeights), toggles)
		prefetch.Elements(mmap.CastSlice[uint16](t.followCounts), toggles)
		visit(follower, toggles)
		weight := int64(t.weights.byAccount[follower])
		for _, toggle := range toggles {
			sign := int64(toggle.Sign())
			t.addFollow(follower, toggle.Account(), sign*weight, sign*min(weight, 1))
		}
	}
}

func (t *Totals) addFollow(follower, followee graph.Index, weight, count int64) {
	t.followerWeights[followee] += uint64(weight)
	t.followCounts[followee] += uint32(count)
	t.followCounts[follower] += uint32(count)
}

// updateWeights applies the weights of snapshot, whose follows t already has.
func (t *Totals) updateWeights(pool *workerPool, snapshot *graph.Snapshot, weights stakeWeights) {
	previous := t.weights.byAccount
	t.weights = weights
	var rows graph.RowReader
	pool.forEachAccountChunk(snapshot, func(_ int, start, end graph.Index) {
		for follower := start; follower < end; follower++ {
			before, after := int64(previous[follower]), int64(t.weights.byAccount[follower])
			if before == after {
				continue
			}
			for _, followee := range rows.ReadFollows(snapshot, follower) {
				t.addFollow(follower, followee, after-before, min(after, 1)-min(before, 1))
			}
		}
	})
}

func (t *Totals) computeRadius(account graph.Index) geometry.Radius {
	return t.weights.computeRadius(t.followerWeights[account])
}

// resize appends zeros. It leaves little spare capacity, because the arrays are large.
func resize[T any](values []T, count int) []T {
	if count > cap(values) {
		values = append(make([]T, 0, count+count/64), values...)
	}
	return values[:count]
}

// Size returns about the size of the file that Encode writes.
func (t *Totals) Size() int64 { return 16 * int64(len(t.followCounts)) }

// Encode writes the totals as those of the snapshot with the given hash.
func (t *Totals) Encode(output io.Writer, snapshotHash graph.Hash) error {
	order := binary.LittleEndian
	header := order.AppendUint64(append([]byte(totalsMagic), snapshotHash[:]...), uint64(len(t.followCounts)))
	header = order.AppendUint32(order.AppendUint32(header, t.overflow.start), t.overflow.length)
	return writeWithChecksum(output, header, mmap.CastSlice[byte](t.followerWeights), mmap.CastSlice[byte](t.followCounts), mmap.CastSlice[byte](t.weights.byAccount))
}

// ReadTotals reads the totals of the snapshot with the given hash from a file, and detects damage.
func ReadTotals(path string, snapshotHash graph.Hash) (*Totals, error) {
	data, err := mmap.Open(path)
	if err != nil {
		return nil, err
	}
	defer data.Close()
	reader := wire.NewReader(data)
	header, count := reader.Next(len(totalsMagic)+len(snapshotHash)), int(reader.Uint64())
	if string(header) != totalsMagic+string(snapshotHash[:]) || !hasValidChecksum(data) {
		return nil, fmt.Errorf("%s does not hold intact totals of snapshot %s", path, snapshotHash)
	}
	t := &Totals{overflow: arc{reader.Uint32(), reader.Uint32()}}
	t.followerWeights = slices.Clone(mmap.CastSlice[uint64](reader.Next(8 * count)))
	t.followCounts = slices.Clone(mmap.CastSlice[uint32](reader.Next(4 * count)))
	t.weights.byAccount = slices.Clone(mmap.CastSlice[uint32](reader.Next(4 * count)))
	return t, reader.Err()
}

const checksumSize = 8

func writeWithChecksum(output io.Writer, sections ...[]byte) error {
	checksum := xxhash.New()
	if _, err := (*net.Buffers)(&sections).WriteTo(io.MultiWriter(output, checksum)); err != nil {
		return err
	}
	return binary.Write(output, binary.LittleEndian, checksum.Sum64())
}

func hasValidChecksum(data []byte) bool {
	size := len(data) - checksumSize
	return size >= 0 && xxhash.Sum64(data[:size]) == binary.LittleEndian.Uint64(data[size:])
}
