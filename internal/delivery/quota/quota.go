// Package quota divides a relay's storage among its accounts.
//
// Three quarters of the limit are shared by a dynamic threshold: an account may hold no more than what
// is still free, so one alone gets half. The last quarter is divided equally, so whatever the others
// hold, an account that holds little can send and receive.
package quota

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// minListedBytes is the usage from which ListLargest considers an account.
const minListedBytes = 256 << 10

// Class is a kind of stored data.
type Class uint8

// The classes of stored data.
const (
	ClassReceived Class = iota // unacknowledged messages from other accounts
	ClassOwn                   // unacknowledged events about the account's own messages
	ClassRetained              // its pending and failed messages with the events that they will cause, and its block and allow lists
	classCount
)

// Usage is what one account stores, in bytes. The zero value is empty.
type Usage [classCount]int64

// Sum returns the bytes of all classes.
func (u Usage) Sum() int64 { return u[ClassReceived] + u[ClassOwn] + u[ClassRetained] }

// Ledger adds up the usage of all accounts.
type Ledger struct {
	total          Usage
	duplicateBytes int64
	listed         map[*Usage]identity.AccountID // those of at least minListedBytes
}

// Total returns the usage of all accounts.
func (l *Ledger) Total() Usage { return l.total }

// GetStoredBytes returns the usage of all accounts without the duplicate bytes.
func (l *Ledger) GetStoredBytes() int64 { return l.total.Sum() - l.duplicateBytes }

// AddDuplicateBytes notes that byteCount more of the charges, which may be negative, are for data that another charge already covers.
func (l *Ledger) AddDuplicateBytes(byteCount int64) { l.duplicateBytes += byteCount }

// Charge adds byteCount, which may be negative, to the usage of account.
func (l *Ledger) Charge(account identity.AccountID, usage *Usage, class Class, byteCount int64) {
	formerSum := usage[ClassReceived] + usage[ClassOwn] + usage[ClassRetained]
	wasListed := formerSum >= minListedBytes
	usage[class] += byteCount
	l.total[class] += byteCount
	switch isListed := formerSum+byteCount >= minListedBytes; {
	case isListed == wasListed:
	case wasListed:
		delete(l.listed, usage)
	case l.listed == nil:
		l.listed = map[*Usage]identity.AccountID{usage: account}
	default:
		l.listed[usage] = account
	}
}

// Limit is the storage that the accounts may use together.
type Limit struct {
	Bytes        int64
	AccountCount int
	// IsLongTerm is for data that no acknowledgement will free. It leaves half of the shared part to other data.
	IsLongTerm bool
}

// GetAllowance returns how much an account may hold of received messages, and separately of all else.
// The total can exceed a limit that has shrunk, which takes no account's reserve.
func (l *Ledger) GetAllowance(limit Limit) int64 {
	reserve := limit.Bytes / 4
	sharedBytes := limit.Bytes - reserve
	if limit.IsLongTerm {
		sharedBytes /= 2
	}
	return max(sharedBytes-l.GetStoredBytes(), reserve/2/int64(max(1, limit.AccountCount)), min(1, limit.Bytes), 0)
}

// Holder is an account and its usage.
type Holder struct {
	Account identity.AccountID
	Usage   Usage
}

// ListLargest returns up to count of the accounts that store the most, largest first.
func (l *Ledger) ListLargest(count int) (largest []Holder) {
	for usage, account := range l.listed {
		holder := Holder{account, *usage}
		index, _ := slices.BinarySearchFunc(largest, holder, func(a, b Holder) int {
			return cmp.Or(cmp.Compare(b.Usage.Sum(), a.Usage.Sum()), slices.Compare(a.Account[:], b.Account[:]))
		})
		if index < count {
			largest = slices.Insert(largest[:min(len(largest), count-1)], index, holder)
		}
	}
	return largest
}
