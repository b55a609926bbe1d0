package embed

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/prefetch"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A table file is little-endian:
//
//	magic[8] formatVersion:u32 embeddingVersion:u32 accountCount:u64 snapshotHash[32] digest[32]
//	(radius:u32 angle:u32) by account, rank:u32 by account, account:u32 by rank
const (
	tableMagic         = "HMADDRES"
	tableFormatVersion = 1
	tableHeaderSize    = 88
	bytesPerAccount    = 16
)

// ErrCorruptTable reports bytes that are not an address table.
var ErrCorruptTable = errors.New("corrupt address table")

// Digest is the SHA-256 of all addresses in account order, as a table file stores them.
type Digest = graph.Hash

// Table holds the address of every account of one snapshot. Angles are unique, so they order the
// accounts on a ring. A Table is immutable and safe for concurrent use until Close.
type Table struct {
	data         []byte
	mapping      mmap.Region // nil unless OpenTable created the table
	snapshotHash graph.Hash
	digest       Digest
	patch        *tablePatch // nil for a whole table, which alone has the remaining fields
	addresses    []geometry.Address
	ranks        []uint32
	ring         []graph.Index
}

// NewTable returns the table of addresses, which are in account order and must have unique angles.
func NewTable(snapshotHash graph.Hash, addresses []geometry.Address) (*Table, error) {
	return newTable(newSorter(newWorkerPool(1), len(addresses)), snapshotHash, addresses)
}

func newTable(s *sorter, snapshotHash graph.Hash, addresses []geometry.Address) (*Table, error) {
	t := allocateTable(s.pool, snapshotHash, len(addresses))
	var hashing sync.WaitGroup
	hashing.Go(func() { t.digest = computeDigest(addresses) })
	t.fillSections(s, addresses)
	err := t.verifyRing(s.pool)
	hashing.Wait()
	if err != nil {
		return nil, err
	}
	t.appendHeader(t.data[:0], tableFormatVersion)
	return t, nil
}

func allocateTable(pool *workerPool, snapshotHash graph.Hash, accountCount int) *Table {
	t := &Table{snapshotHash: snapshotHash, data: mmap.CastSlice[byte](makeArray[uint64](pool, tableHeaderSize/8+bytesPerAccount/8*accountCount))}
	t.mapSections(new(wire.NewReader(t.data[tableHeaderSize:])), accountCount)
	return t
}

func (t *Table) appendHeader(buffer []byte, formatVersion uint32) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, tableMagic...), formatVersion)
	buffer = binary.LittleEndian.AppendUint32(buffer, Version)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(t.Len()))
	return append(append(buffer, t.snapshotHash[:]...), t.digest[:]...)
}

func (t *Table) fillSections(s *sorter, addresses []geometry.Address) {
	s.pool.forEachBlock(len(addresses), func(start, end int) {
		for account := start; account < end; account++ {
			t.addresses[account], s.keys[account] = addresses[account], newSortKey(uint32(addresses[account].Angle), uint32(account))
		}
	})
	t.fillRing(s.pool, s.sortKeys(len(addresses)))
}

// fillRing takes the (angle, account) keys in ascending order.
func (t *Table) fillRing(pool *workerPool, keys []sortKey) {
	pool.forEachBlock(len(keys), func(start, end int) {
		prefetch.Elements(t.ranks, keys[start:end])
		for rank := start; rank < end; rank++ {
			account := keys[rank].getPayload()
			t.ring[rank], t.ranks[account] = graph.Index(account), uint32(rank)
		}
	})
}

// OpenTable maps the table file at path in constant time. It checks only the header and the size:
// call Verify before reading a file that may be damaged.
func OpenTable(path string) (*Table, error) {
	t, err := mapTable(path)
	if err == nil && t.patch != nil {
		_ = t.Close()
		return nil, fmt.Errorf("%s holds only the changes to another table (\"hypermesh embed --out\" writes a whole one)", path)
	}
	return t, err
}

func mapTable(path string) (*Table, error) {
	mapping, err := mmap.Open(path)
	if err != nil {
		return nil, err
	}
	t, err := decodeTable(mapping)
	if err != nil {
		_ = mapping.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	t.mapping = mapping
	return t, nil
}

func decodeTable(data []byte) (*Table, error) {
	reader := wire.NewReader(data)
	if len(data) < tableHeaderSize || string(reader.Next(len(tableMagic))) != tableMagic {
		return nil, fmt.Errorf("%w: no header", ErrCorruptTable)
	}
	format, embedding, count := reader.Uint32(), reader.Uint32(), reader.Uint64()
	if format != tableFormatVersion && format != patchFormatVersion || embedding != Version {
		return nil, fmt.Errorf("address table has format version %d and embedding version %d, expected %d or %d, and %d",
			format, embedding, tableFormatVersion, patchFormatVersion, Version)
	}
	t := &Table{data: data, snapshotHash: graph.Hash(reader.Next(sha256.Size)), digest: Digest(reader.Next(sha256.Size))}
	switch {
	case count > graph.MaxAccounts:
		reader.Fail()
	case format == patchFormatVersion:
		t.patch = decodePatch(&reader, int(count))
	default:
		t.mapSections(&reader, int(count))
	}
	if reader.Finish() != nil {
		return nil, fmt.Errorf("%w: size %d does not match account count %d", ErrCorruptTable, len(data), count)
	}
	return t, nil
}

func (t *Table) mapSections(reader *wire.Reader, accountCount int) {
	t.addresses = mmap.CastSlice[geometry.Address](reader.Next(8 * accountCount))
	t.ranks = mmap.CastSlice[uint32](reader.Next(4 * accountCount))
	t.ring = mmap.CastSlice[graph.Index](reader.Next(4 * accountCount))
}

func computeDigest(addresses []geometry.Address) Digest {
	return sha256.Sum256(mmap.CastSlice[byte](addresses))
}

// Verify detects accidental damage: it checks the digest and the ring order against the addresses.
func (t *Table) Verify() error {
	defer t.releasePages()
	if t.patch != nil && !hasValidChecksum(t.data) {
		return fmt.Errorf("%w: the checksum is wrong", ErrCorruptTable)
	} else if t.patch != nil {
		return t.patch.checkpoint.Verify()
	}
	if digest := computeDigest(t.addresses); digest != t.digest {
		return fmt.Errorf("%w: addresses have digest %s, expected %s", ErrCorruptTable, digest, t.digest)
	}
	return t.verifyRing(newWorkerPool(1))
}

func (t *Table) verifyRing(pool *workerPool) error {
	return cmp.Or(mapBlocks(pool, len(t.ring), t.verifyRanks)...)
}

func (t *Table) verifyRanks(start, end int) error {
	prefetch.Elements(t.ranks, t.ring[start:end])
	prefetch.Elements(t.addresses, t.ring[start:end])
	first := max(0, start-1)
	for rank := first; rank < end; rank++ {
		account := t.ring[rank]
		if account >= graph.Index(len(t.ranks)) || t.ranks[account] != uint32(rank) {
			return fmt.Errorf("%w: rank %d does not belong to account %d", ErrCorruptTable, rank, account)
		}
		if rank > first && t.addresses[account].Angle <= t.addresses[t.ring[rank-1]].Angle {
			return fmt.Errorf("%w: angle does not increase at rank %d", ErrCorruptTable, rank)
		}
	}
	return nil
}

// Len returns the number of accounts.
func (t *Table) Len() int {
	if t.patch != nil {
		return len(t.patch.depths)
	}
	return len(t.addresses)
}

// Address returns the address of account.
func (t *Table) Address(account graph.Index) geometry.Address {
	if t.patch != nil {
		return t.patch.getAddress(account)
	}
	return t.addresses[account]
}

// Rank returns the number of accounts whose angle is smaller than that of account.
func (t *Table) Rank(account graph.Index) int {
	if t.patch != nil {
		return t.patch.getRank(account)
	}
	return int(t.ranks[account])
}

// AccountAtRank is the inverse of Rank.
func (t *Table) AccountAtRank(rank int) graph.Index {
	if t.patch != nil {
		return t.patch.getAccountAtRank(rank)
	}
	return t.ring[rank]
}

// ReadAngles fills angles with those of the ranks from startRank on.
func (t *Table) ReadAngles(startRank int, angles []geometry.Angle) {
	if t.patch == nil {
		prefetch.Elements(t.addresses, t.ring[startRank:][:len(angles)])
	}
	for offset := range angles {
		angles[offset] = t.Address(t.AccountAtRank(startRank + offset)).Angle
	}
}

// Digest returns the stored digest, which peers compare to confirm that they computed the same bits.
func (t *Table) Digest() Digest { return t.digest }

// SnapshotHash returns the hash of the snapshot that the table belongs to.
func (t *Table) SnapshotHash() graph.Hash { return t.snapshotHash }

// WriteTo writes the table's file content to output.
func (t *Table) WriteTo(output io.Writer) (int64, error) {
	written, err := output.Write(t.data)
	return int64(written), err
}

func (t *Table) releasePages() {
	t.mapping.ReleasePages()
	if t.patch != nil {
		t.patch.checkpoint.releasePages()
	}
}

// Close unmaps a table that OpenTable or OpenUpdate returned. It has no effect on any other table.
func (t *Table) Close() (err error) {
	if t.patch != nil && t.patch.checkpoint != nil {
		err = t.patch.checkpoint.Close()
	}
	mapping := t.mapping
	if mapping != nil {
		*t = Table{}
	}
	return errors.Join(err, mapping.Close())
}
