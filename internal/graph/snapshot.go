// Package graph defines the snapshot: the accounts and follows of one epoch, named by a hash.
//
// A snapshot is a base followed by any number of revisions. A base (format.go) is a whole graph in
// a canonical, memory-mappable form, and travels as a delta (delta.go). A revision (revision.go)
// holds the changes of one epoch. Queries read the base through layers (layer.go, stack.go), which
// index the revisions, so that an epoch costs what changed.
package graph

import (
	"bytes"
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
	data        []byte      // see Bytes
	mapping     mmap.Region // holds data; nil if that is in memory
	ownsMapping bool        // Open created the snapshot
	stack       *stack      // nil for a base, which alone uses the remaining fields

	header        header
	ids           []identity.AccountID
	keys          []identity.PublicKey
	stakes        []uint64
	handles       []byte
	handleOffsets []uint32

	bucketing     bucketing
	idBuckets     []uint32  // index of the first account in each bucket
	handleBuckets adjacency // the accounts of each bucket, sorted by handle

	follows, followers adjacency // also set by WithMergedRows
}

// AccountCount returns the number of indexes, which includes those of removed accounts.
func (s *Snapshot) AccountCount() int {
	if s.stack != nil {
		return int(s.stack.getTop().last.accountCount)
	}
	return len(s.ids)
}

// CountLiveAccounts returns the number of accounts that are not removed.
func (s *Snapshot) CountLiveAccounts() int { return s.AccountCount() - s.countRemoved() }

// IsRemoved reports whether a revision has removed an account. Until the next base it keeps its
// index and its ID. It has no handle, key, stake, follows or followers, and no lookup finds it.
func (s *Snapshot) IsRemoved(account Index) bool {
	if s.countRemoved() == 0 {
		return false
	}
	handle, isEdited := s.stack.findValue(columnHandles, account)
	return isEdited && len(handle) == 0
}

func (s *Snapshot) countRemoved() int {
	if s.stack != nil {
		return int(s.stack.getTop().last.removedCount)
	}
	return 0
}

// FollowCount returns the number of directed follows.
func (s *Snapshot) FollowCount() int {
	if s.stack != nil {
		return int(s.stack.getTop().last.followCount)
	}
	return len(s.follows.targets)
}

// HasTestKeys reports whether some keys are publicly derivable. Only a test network accepts that.
func (s *Snapshot) HasTestKeys() bool { return s.Base().header.flags&flagTestKeys != 0 }

// Hash returns the stored hash. VerifyHash and Validate compare it with the content.
func (s *Snapshot) Hash() Hash {
	if s.stack != nil {
		return s.stack.getTop().hash
	}
	return Hash(s.data[len(s.data)-len(Hash{}):])
}

// ID returns the permanent identifier of an account.
func (s *Snapshot) ID(account Index) identity.AccountID {
	if s.stack != nil {
		return s.stack.getID(account)
	}
	return s.ids[account]
}

// Handle returns a copy of an account's handle, which stays valid after Close.
func (s *Snapshot) Handle(account Index) string { return strings.Clone(s.viewHandle(account)) }

// PublicKey returns an account's key, or the zero key if the account has not enrolled.
func (s *Snapshot) PublicKey(account Index) identity.PublicKey {
	if s.stack != nil {
		return s.stack.getPublicKey(account)
	}
	return s.keys[account]
}

// Stake returns an account's stake.
func (s *Snapshot) Stake(account Index) uint64 {
	if s.stack != nil {
		return s.stack.getStake(account)
	}
	return s.stakes[account]
}

// Stakes returns the stake of every account. It allocates for a revised snapshot.
func (s *Snapshot) Stakes() []uint64 {
	if s.stack != nil {
		return s.stack.listStakes()
	}
	return s.stakes
}

// Account returns a copy of an account's attributes.
func (s *Snapshot) Account(account Index) Account {
	return Account{s.ID(account), s.Handle(account), s.PublicKey(account), s.Stake(account)}
}

// Follows returns the accounts that account follows, in ascending order. If revisions have changed
// them, each call allocates the list; RowReader avoids that.
func (s *Snapshot) Follows(account Index) []Index {
	if s.follows.offsets == nil {
		return new(RowReader).ReadFollows(s, account)
	}
	return s.follows.getRow(account)
}

// Followers returns the accounts that follow account, in ascending order. It allocates as Follows does.
func (s *Snapshot) Followers(account Index) []Index {
	if s.followers.offsets == nil {
		return new(RowReader).ReadFollowers(s, account)
	}
	return s.followers.getRow(account)
}

// FindID returns the index of the account with the given ID.
func (s *Snapshot) FindID(id identity.AccountID) (Index, bool) {
	account, found := s.findIDOrRemoved(id)
	if !found || s.IsRemoved(account) {
		return 0, false
	}
	return account, true
}

func (s *Snapshot) findIDOrRemoved(id identity.AccountID) (Index, bool) {
	if s.stack != nil {
		return s.stack.findID(id)
	}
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

// FindName returns the index of the account that has name as its hexadecimal ID or its handle. A name with
// the form of an ID is never a handle, so that nobody can capture the ID of a listed or an unlisted account.
func (s *Snapshot) FindName(name string) (Index, bool) {
	if id, isID := identity.ParseAccountID(name); isID {
		return s.FindID(id)
	}
	return s.FindHandle(name)
}

// GetName returns the handle of account, or its ID if FindName would take that handle for an ID.
func (s *Snapshot) GetName(account Index) string {
	return s.ID(account).SelectName(s.Handle(account))
}

func (s *Snapshot) findExactHandle(handle string) (Index, bool) {
	if s.stack != nil {
		return s.stack.findExactHandle(handle)
	}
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
	if s.stack != nil {
		return s.stack.viewHandle(account)
	}
	handle := s.handles[s.handleOffsets[account]:s.handleOffsets[account+1]]
	return unsafe.String(unsafe.SliceData(handle), len(handle))
}

// viewAccount returns an Account whose Handle aliases the snapshot.
func (s *Snapshot) viewAccount(account Index) Account {
	return Account{s.ID(account), s.viewHandle(account), s.PublicKey(account), s.Stake(account)}
}

func compareIDs(a, b identity.AccountID) int { return bytes.Compare(a[:], b[:]) }

// Summary holds the totals of a snapshot.
type Summary struct {
	Hash          Hash `json:"hash"`
	AccountCount  int  `json:"accounts"`
	EnrolledCount int  `json:"enrolled"`        // accounts with a public key
	PooledCount   int  `json:"pooled,omitzero"` // accounts from sign-ups, which no export need list
	// RemovedPooledCount is the further ones that a change since the base has removed.
	RemovedPooledCount int `json:"-"`
	FollowCount        int `json:"follows"`
	// RevisionCount is 0 for a base.
	RevisionCount int `json:"revisions"`
}

// Summarize reads every account's key to compute the totals.
func (s *Snapshot) Summarize() Summary {
	summary := Summary{Hash: s.Hash(), AccountCount: s.CountLiveAccounts(), FollowCount: s.FollowCount(), RevisionCount: s.RevisionCount()}
	for account := range Index(s.AccountCount()) {
		if !s.PublicKey(account).IsZero() {
			summary.EnrolledCount++
		}
		if isPooled := s.ID(account).IsPooled(); isPooled && s.IsRemoved(account) {
			summary.RemovedPooledCount++
		} else if isPooled {
			summary.PooledCount++
		}
	}
	return summary
}
