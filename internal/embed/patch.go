package embed

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sort"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A patch is a table file that stores angles and ranks as differences from an earlier whole table,
// its checkpoint. After the header, with patchFormatVersion, come
//
//	checkpointHash[32] movedCount:u32 vacatedCount:u32 the lists of tablePatch in order, xxh64:u64
const (
	patchFormatVersion = 2
	// A table is written whole once 1/maxMovedDivisor of its accounts have moved since the checkpoint.
	maxMovedDivisor = 16
	// movedFlag marks the depth of a moved account. A depth is below 7 · geometry.RadiusUnit.
	movedFlag = 1 << 15
)

// tablePatch lists the accounts that are new or have another angle than in the checkpoint.
type tablePatch struct {
	checkpointHash graph.Hash
	checkpoint     *Table

	// The moved accounts, ascending, and their angles and ranks.
	accounts, angles, ranks []uint32
	// The same accounts by rank, their ranks, and the checkpoint's rank that each is inserted before.
	ringAccounts, ringRanks, insertionRanks []uint32
	vacatedRanks                            []uint32 // of the checkpoint, ascending
	// depths holds DiskRadius minus the radius of every account. Even a small revision changes many radii.
	depths []uint16
}

func (p *tablePatch) listMovedSections() []*[]uint32 {
	return []*[]uint32{&p.accounts, &p.angles, &p.ranks, &p.ringAccounts, &p.ringRanks, &p.insertionRanks}
}

// WriteUpdate writes a file for the whole table t: a patch on the checkpoint of previous if few
// accounts have moved since then, and otherwise t itself. previous is of an earlier revision.
func (t *Table) WriteUpdate(output io.Writer, previous *Table) error {
	checkpoint := previous
	if previous.patch != nil {
		checkpoint = previous.patch.checkpoint
	}
	defer checkpoint.releasePages()
	p := newPatch(t, checkpoint)
	if p == nil {
		_, err := t.WriteTo(output)
		return err
	}
	header := append(t.appendHeader(nil, patchFormatVersion), checkpoint.snapshotHash[:]...)
	header = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(header, uint32(len(p.accounts))), uint32(len(p.vacatedRanks)))
	sections := [][]byte{header}
	for _, section := range append(p.listMovedSections(), &p.vacatedRanks) {
		sections = append(sections, mmap.CastSlice[byte](*section))
	}
	return writeWithChecksum(output, append(sections, mmap.CastSlice[byte](p.depths))...)
}

// newPatch returns nil if too many accounts have moved.
func newPatch(t, checkpoint *Table) *tablePatch {
	p := &tablePatch{depths: make([]uint16, t.Len())}
	for account, address := range t.addresses {
		p.depths[account] = uint16(geometry.DiskRadius - address.Radius)
		if account < checkpoint.Len() && address.Angle == checkpoint.addresses[account].Angle {
			continue
		} else if len(p.accounts) >= t.Len()/maxMovedDivisor {
			return nil
		}
		p.depths[account] |= movedFlag
		p.accounts, p.angles, p.ranks = append(p.accounts, uint32(account)), append(p.angles, uint32(address.Angle)), append(p.ranks, t.ranks[account])
		if account < checkpoint.Len() {
			p.vacatedRanks = append(p.vacatedRanks, checkpoint.ranks[account])
		}
	}
	slices.Sort(p.vacatedRanks)
	p.ringRanks = slices.Sorted(slices.Values(p.ranks))
	for index, rank := range p.ringRanks {
		p.ringAccounts = append(p.ringAccounts, uint32(t.ring[rank]))
		p.insertionRanks = append(p.insertionRanks, uint32(p.findCheckpointRank(int(rank)-index)))
	}
	return p
}

func decodePatch(reader *wire.Reader, accountCount int) *tablePatch {
	p := new(tablePatch)
	reader.Fill(p.checkpointHash[:])
	movedCount, vacatedCount := int(min(reader.Uint32(), graph.MaxAccounts)), int(min(reader.Uint32(), graph.MaxAccounts))
	for _, section := range p.listMovedSections() {
		*section = mmap.CastSlice[uint32](reader.Next(4 * movedCount))
	}
	p.vacatedRanks = mmap.CastSlice[uint32](reader.Next(4 * vacatedCount))
	p.depths = mmap.CastSlice[uint16](reader.Next(2 * accountCount))
	reader.Next(checksumSize)
	return p
}

// OpenUpdate is OpenTable for the file that WriteUpdate wrote for a snapshot, or a whole table.
// getPath returns the path of a snapshot's table.
func OpenUpdate(snapshotHash graph.Hash, getPath func(graph.Hash) string) (*Table, error) {
	t, err := mapTable(getPath(snapshotHash))
	if err != nil {
		return nil, err
	}
	if t.patch != nil {
		t.patch.checkpoint, err = OpenTable(getPath(t.patch.checkpointHash))
	}
	if err == nil && (t.snapshotHash != snapshotHash || t.patch != nil && t.patch.checkpoint.snapshotHash != t.patch.checkpointHash) {
		err = fmt.Errorf("%w: the table of snapshot %s, or its checkpoint, belongs to another", ErrCorruptTable, snapshotHash)
	}
	if err != nil {
		_ = t.Close()
		return nil, err
	}
	return t, nil
}

// CheckpointHash returns the snapshot whose whole table t reads, which is its own unless t is a patch.
func (t *Table) CheckpointHash() graph.Hash {
	if t.patch != nil {
		return t.patch.checkpointHash
	}
	return t.snapshotHash
}

// countBelow returns the number of values below limit. values ascends.
func countBelow(values []uint32, limit uint32) int {
	count, _ := slices.BinarySearch(values, limit)
	return count
}

func (p *tablePatch) getAddress(account graph.Index) geometry.Address {
	depth := p.depths[account]
	radius := geometry.DiskRadius - geometry.Radius(depth&^movedFlag)
	if depth&movedFlag != 0 {
		return geometry.Address{Radius: radius, Angle: geometry.Angle(p.angles[countBelow(p.accounts, uint32(account))])}
	}
	return geometry.Address{Radius: radius, Angle: p.checkpoint.addresses[account].Angle}
}

func (p *tablePatch) getRank(account graph.Index) int {
	if p.depths[account]&movedFlag != 0 {
		return int(p.ranks[countBelow(p.accounts, uint32(account))])
	}
	rank := p.checkpoint.ranks[account]
	return int(rank) - countBelow(p.vacatedRanks, rank) + countBelow(p.insertionRanks, rank+1)
}

func (p *tablePatch) getAccountAtRank(rank int) graph.Index {
	movedCount, isMoved := slices.BinarySearch(p.ringRanks, uint32(rank))
	if isMoved {
		return graph.Index(p.ringAccounts[movedCount])
	}
	return p.checkpoint.ring[p.findCheckpointRank(rank-movedCount)]
}

// findCheckpointRank returns the checkpoint's rank of the unmoved account that unmovedCount others precede.
func (p *tablePatch) findCheckpointRank(unmovedCount int) int {
	return unmovedCount + sort.Search(len(p.vacatedRanks), func(index int) bool { return int(p.vacatedRanks[index])-index > unmovedCount })
}
