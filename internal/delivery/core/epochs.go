package core

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

const hexIDSize = 2 * len(identity.AccountID{})

// EpochSet holds the only pointers to epochs, whose memory is unmapped after RemoveEpoch.
type EpochSet struct {
	Held   []*epoch.Epoch
	Active *epoch.Epoch
	EpochStatus

	recipientNames recipientNameCache
}

// ErrOutdatedEpoch refuses a request that a later epoch may allow.
var ErrOutdatedEpoch = message.RefuseTemporarily(message.CodeNotReady, "the relay's epoch lacks an account or key of this request, and the network may use a later one")

// RefuseUnlisted returns refusal, which says what the active epoch lacks, unless a later epoch may list it.
// A client takes refusal as final, and after a restore the active epoch can be older than one that it has seen.
func (s *EpochSet) RefuseUnlisted(refusal *message.Refusal) *message.Refusal {
	if s.MayBeOutdated() {
		return ErrOutdatedEpoch
	}
	return refusal
}

// GetActive implements receive.Epochs.
func (s *EpochSet) GetActive() *epoch.Epoch { return s.Active }

// FindByNumber returns nil for an epoch that is not held.
func (s *EpochSet) FindByNumber(number uint64) *epoch.Epoch {
	for _, held := range slices.Backward(s.Held) {
		if held.Number == number {
			return held
		}
	}
	return nil
}

// FindByTag returns nil for an epoch that is not held.
func (s *EpochSet) FindByTag(tag epoch.Tag) *epoch.Epoch {
	for _, held := range slices.Backward(s.Held) {
		if held.Tag == tag {
			return held
		}
	}
	return nil
}

// GetOldestNumber returns the number of the oldest held epoch, or 0 if there is none.
func (s *EpochSet) GetOldestNumber() (oldest uint64) {
	for index, held := range s.Held {
		if index == 0 || held.Number < oldest {
			oldest = held.Number
		}
	}
	return oldest
}

// FindListed returns the account of the active epoch that has name as its ID or handle.
func (s *EpochSet) FindListed(name string) (index graph.Index, found bool) {
	if s.Active == nil {
		return 0, false
	}
	return s.Active.Snapshot.FindName(name)
}

// GetListedHandle returns the handle of the account that FindListed has found for name.
func (s *EpochSet) GetListedHandle(name string, index graph.Index) string {
	if len(name) != hexIDSize {
		return name // without an allocation
	}
	return s.Active.Snapshot.Handle(index)
}

// ResolveName is FindListed, but also takes the ID of an account that has left the graph.
func (s *EpochSet) ResolveName(name string) (id identity.AccountID, found bool) {
	if index, found := s.FindListed(name); found {
		return s.Active.Snapshot.ID(index), true
	}
	return identity.ParseAccountID(name)
}

// SelectNames returns the set that names the accounts in an event of the epoch with that number. A relay that is late accepts messages
// of an epoch before it activates that, and by then a handle of its active epoch may be another account's.
// The result has no Active if the relay lacks that epoch.
func (s *EpochSet) SelectNames(number uint64) *EpochSet {
	if s.Active == nil || number <= s.Active.Number {
		return s
	}
	return &EpochSet{Active: s.FindByNumber(number)}
}

// GetName is the inverse of ResolveName. A former handle is never shown, because it may belong to
// another account by now.
func (s *EpochSet) GetName(id identity.AccountID) string {
	if s.Active != nil {
		if index, found := s.Active.Snapshot.FindID(id); found {
			return s.Active.Snapshot.GetName(index)
		}
	}
	return id.String()
}
