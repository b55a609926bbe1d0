package graph

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// The limits of format version 1.
const (
	MaxAccounts    = 1 << 28
	MaxFollows     = math.MaxInt32
	MaxHandleSize  = 255
	maxHandleBytes = math.MaxInt32
)

const (
	snapshotMagic    = "HMSNAPSH"
	formatVersion    = 1
	headerSize       = 32
	flagTestKeys     = 1
	sectionAlignment = 8
	fileMode         = 0o644
)

// ErrCorrupt reports bytes that are not a canonical snapshot or delta.
var ErrCorrupt = errors.New("corrupt snapshot")

// Index is the position of an account in a snapshot. A base sorts its accounts by AccountID. A revision
// keeps every index and appends its new accounts, so an index is valid until the next base.
type Index uint32

// Hash names a snapshot. It is the SHA-256 of the base or of the last revision, without the last
// 32 bytes, which store it. A revision holds the hash of the snapshot before it.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText encodes the hash as hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText decodes a hexadecimal hash.
func (h *Hash) UnmarshalText(text []byte) error {
	return identity.DecodeHex(h[:], text, "snapshot hash")
}

// The sections in file order. Each is zero-padded to sectionAlignment. A variable-length section
// precedes its offsets, so that a writer needs one pass.
const (
	sectionIDs = iota
	sectionKeys
	sectionStakes
	sectionHandles
	sectionHandleOffsets
	sectionIDBuckets
	sectionHandleOrder
	sectionHandleBuckets
	sectionFollows
	sectionFollowOffsets
	sectionFollowers
	sectionFollowerOffsets
	sectionCount
)

// header determines the size and position of every section:
//
//	magic[8] version:u32 flags:u32 accounts:u32 follows:u32 handleBytes:u32 zero:u32
type header struct {
	flags, accountCount, followCount, handleBytes uint32
}

func (h header) encode() []byte {
	buffer := []byte(snapshotMagic)
	for _, field := range []uint32{formatVersion, h.flags, h.accountCount, h.followCount, h.handleBytes, 0} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return buffer
}

func decodeHeader(data []byte) (header, error) {
	reader := wire.NewReader(data)
	if string(reader.Next(len(snapshotMagic))) != snapshotMagic {
		return header{}, fmt.Errorf("%w: no snapshot header (\"hypermesh graph import\" creates a snapshot)", ErrCorrupt)
	}
	if version := reader.Uint32(); version != formatVersion {
		return header{}, fmt.Errorf("snapshot has format version %d, but this software reads version %d", version, formatVersion)
	}
	h := header{reader.Uint32(), reader.Uint32(), reader.Uint32(), reader.Uint32()}
	if reader.Uint32() != 0 || reader.Err() != nil || h.flags&^flagTestKeys != 0 ||
		h.accountCount > MaxAccounts || h.followCount > MaxFollows || h.handleBytes > maxHandleBytes {
		return header{}, fmt.Errorf("%w: header is truncated or out of range", ErrCorrupt)
	}
	return h, nil
}

func (h header) computeSectionSizes() [sectionCount]int64 {
	accounts, follows := int64(h.accountCount), int64(h.followCount)
	offsets, buckets := 4*(accounts+1), 4*(int64(newBucketing(int(accounts)).countBuckets())+1)
	return [sectionCount]int64{
		sectionIDs: 16 * accounts, sectionKeys: 32 * accounts, sectionStakes: 8 * accounts,
		sectionHandles: int64(h.handleBytes), sectionHandleOffsets: offsets,
		sectionIDBuckets: buckets, sectionHandleOrder: 4 * accounts, sectionHandleBuckets: buckets,
		sectionFollows: 4 * follows, sectionFollowOffsets: offsets,
		sectionFollowers: 4 * follows, sectionFollowerOffsets: offsets,
	}
}

func (h header) computeSectionOffset(section int) int64 {
	offset, sizes := int64(headerSize), h.computeSectionSizes()
	for _, size := range sizes[:section] {
		offset += size + computePadding(size)
	}
	return offset
}

func (h header) computeFileSize() int64 {
	return h.computeSectionOffset(sectionCount) + int64(len(Hash{}))
}

func computePadding(size int64) int64 { return -size & (sectionAlignment - 1) }

// bucketing is the number of leading hash bits that select a lookup bucket. A bucket holds one or
// two accounts on average and is sorted, so crafted collisions cost only a binary search.
type bucketing uint8

func newBucketing(accountCount int) bucketing { return bucketing(bits.Len(uint(accountCount) / 2)) }

func (b bucketing) countBuckets() int { return 1 << b }

func (b bucketing) locateID(id identity.AccountID) Index {
	return Index(binary.BigEndian.Uint64(id[:]) >> (64 - b))
}

func (b bucketing) locateHandle(handle string) Index {
	return Index(xxhash.Sum64String(handle) >> (64 - b))
}

func requireLittleEndian() error {
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		return errors.New("snapshots are not supported on big-endian platforms")
	}
	return nil
}
