// Package graph defines the snapshot: the accounts and follows of one epoch in a canonical,
// memory-mappable form. Equal graphs have equal bytes, so a snapshot is named by its hash.
package graph

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/mmap"
)

// Snapshot is an immutable follow graph. It is safe for concurrent use until Close.
// Returned slices alias the snapshot and must not be modified.
type Snapshot struct {
	header  header
	data    []byte
	mapping mmap.Region // nil unless Open created the snapshot

	ids           []identity.AccountID
	keys          []identity.PublicKey
	stakes        []uint64
	handles       []byte
	handleOffsets []uint32

	bucketing     bucketing
	idBuckets     []uint32  // index of the first account in each bucket
	handleBuckets adjacency // the accounts of each bucket, sorted by handle

	follows, followers adjacency
}

// Open maps the snapshot file at path in constant time. It checks only the header and the size:
// call Validate before reading a file from an untrusted source.
func Open(path string) (*Snapshot, error) {
	mapping, err := mmap.Open(path)
	if err != nil {
		return nil, err
	}
	snapshot, err := FromBytes(mapping)
	if err != nil {
		_ = mapping.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	snapshot.mapping = mapping
	return snapshot, nil
}

// FromBytes is Open for a snapshot in memory. The snapshot retains data.
func FromBytes(data []byte) (*Snapshot, error) {
	if err := requireLittleEndian(); err != nil {
		return nil, err
	}
	header, err := decodeHeader(data)
	if err != nil {
		return nil, err
	}
	if expected := header.computeFileSize(); int64(len(data)) != expected {
		return nil, fmt.Errorf("%w: size is %d bytes, expected %d", ErrCorrupt, len(data), expected)
	}
	if uintptr(unsafe.Pointer(&data[0]))%sectionAlignment != 0 {
		data = append(mmap.CastSlice[byte](make([]uint64, len(data)/8))[:0], data...)
	}
	var sections [sectionCount][]byte
	rest := data[headerSize:]
	for section, size := range header.computeSectionSizes() {
		sections[section], rest = rest[:size], rest[size+computePadding(size):]
	}
	mapAdjacency := func(offsets, targets int) adjacency {
		return adjacency{mmap.CastSlice[uint32](sections[offsets]), mmap.CastSlice[Index](sections[targets])}
	}
	return &Snapshot{
		header:        header,
		data:          data,
		ids:           mmap.CastSlice[identity.AccountID](sections[sectionIDs]),
		keys:          mmap.CastSlice[identity.PublicKey](sections[sectionKeys]),
		stakes:        mmap.CastSlice[uint64](sections[sectionStakes]),
		handles:       sections[sectionHandles],
		handleOffsets: mmap.CastSlice[uint32](sections[sectionHandleOffsets]),
		bucketing:     newBucketing(int(header.accountCount)),
		idBuckets:     mmap.CastSlice[uint32](sections[sectionIDBuckets]),
		handleBuckets: mapAdjacency(sectionHandleBuckets, sectionHandleOrder),
		follows:       mapAdjacency(sectionFollowOffsets, sectionFollows),
		followers:     mapAdjacency(sectionFollowerOffsets, sectionFollowers),
	}, nil
}

// Close unmaps a snapshot that Open returned. It has no effect on any other snapshot.
func (s *Snapshot) Close() error {
	mapping := s.mapping
	if mapping != nil {
		*s = Snapshot{}
	}
	return mapping.Close()
}

// ReleasePages removes a mapped snapshot from the process's resident set. It stays readable.
func (s *Snapshot) ReleasePages() { s.mapping.ReleasePages() }

// AccountCount returns the number of accounts.
func (s *Snapshot) AccountCount() int { return len(s.ids) }

// FollowCount returns the number of directed follows.
func (s *Snapshot) FollowCount() int { return len(s.follows.targets) }

// HasTestKeys reports whether some keys are publicly derivable. Only a test network accepts that.
func (s *Snapshot) HasTestKeys() bool { return s.header.flags&flagTestKeys != 0 }

// Hash returns the stored hash. VerifyHash and Validate compare it with the content.
func (s *Snapshot) Hash() Hash { return Hash(s.data[len(s.data)-len(Hash{}):]) }

// Bytes returns the content of the snapshot's file.
func (s *Snapshot) Bytes() []byte { return s.data }

// WriteTo writes the snapshot's file content to output.
func (s *Snapshot) WriteTo(output io.Writer) (int64, error) {
	written, err := output.Write(s.data)
	return int64(written), err
}

// ID returns the permanent identifier of an account.
func (s *Snapshot) ID(account Index) identity.AccountID { return s.ids[account] }

// Handle returns a copy of an account's handle, which stays valid after Close.
func (s *Snapshot) Handle(account Index) string { return strings.Clone(s.viewHandle(account)) }

// PublicKey returns an account's key, or the zero key if the account has not enrolled.
func (s *Snapshot) PublicKey(account Index) identity.PublicKey { return s.keys[account] }

// Stake returns an account's stake.
func (s *Snapshot) Stake(account Index) uint64 { return s.stakes[account] }

// Account returns a copy of an account's attributes.
func (s *Snapshot) Account(account Index) Account {
	return Account{s.ids[account], s.Handle(account), s.keys[account], s.stakes[account]}
}

// Follows returns the accounts that account follows, in ascending order.
func (s *Snapshot) Follows(account Index) []Index { return s.follows.getRow(account) }

// Followers returns the accounts that follow account, in ascending order.
func (s *Snapshot) Followers(account Index) []Index { return s.followers.getRow(account) }

// FindID returns the index of the account with the given ID.
func (s *Snapshot) FindID(id identity.AccountID) (Index, bool) {
	bucket := s.bucketing.locateID(id)
	start, end := s.idBuckets[bucket], s.idBuckets[bucket+1]
	position, found := slices.BinarySearchFunc(s.ids[start:end], id, compareIDs)
	if !found {
		return 0, false
	}
	return Index(start) + Index(position), true
}

// FindHandle returns the index of the account with the given handle. Case matters. Imported handles
// are in Unicode normal form C, and are found in any canonically equivalent spelling.
func (s *Snapshot) FindHandle(handle string) (Index, bool) {
	if account, found := s.findExactHandle(handle); found {
		return account, true
	}
	return s.findExactHandle(norm.NFC.String(handle))
}

func (s *Snapshot) findExactHandle(handle string) (Index, bool) {
	bucket := s.handleBuckets.getRow(s.bucketing.locateHandle(handle))
	position, found := slices.BinarySearchFunc(bucket, handle, func(account Index, handle string) int {
		return strings.Compare(s.viewHandle(account), handle)
	})
	if !found {
		return 0, false
	}
	return bucket[position], true
}

// viewHandle returns a string that aliases the snapshot.
func (s *Snapshot) viewHandle(account Index) string {
	handle := s.handles[s.handleOffsets[account]:s.handleOffsets[account+1]]
	return unsafe.String(unsafe.SliceData(handle), len(handle))
}

// viewAccount returns an Account whose Handle aliases the snapshot.
func (s *Snapshot) viewAccount(account Index) Account {
	return Account{s.ids[account], s.viewHandle(account), s.keys[account], s.stakes[account]}
}

func compareIDs(a, b identity.AccountID) int { return bytes.Compare(a[:], b[:]) }

// Summary holds the totals of a snapshot.
type Summary struct {
	Hash          Hash `json:"hash"`
	AccountCount  int  `json:"accounts"`
	EnrolledCount int  `json:"enrolled"` // accounts with a public key
	FollowCount   int  `json:"follows"`
}

// Summarize reads every account's key to compute the totals.
func (s *Snapshot) Summarize() Summary {
	summary := Summary{Hash: s.Hash(), AccountCount: s.AccountCount(), FollowCount: s.FollowCount()}
	for _, key := range s.keys {
		if !key.IsZero() {
			summary.EnrolledCount++
		}
	}
	return summary
}
