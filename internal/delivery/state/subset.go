package state

import (
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// Subset names the accounts that have one rare property. Apply keeps an index of each, so that a promotion finds
// them without a pass over all accounts.
type Subset uint8

// The subsets of the accounts.
const (
	SubsetInactive     Subset = iota // the phase is not record.PhaseActive
	SubsetSuperseded                 // the phase is record.PhaseSuperseded
	SubsetRateLimited                // the policy has a MessagesPerHour
	SubsetOpenGaps                   // dedup.Gaps.IsOpen
	SubsetTransferring               // it has pending transfers
	SubsetQuarantined                // it has a pending entry in the quarantine
	subsetCount
)

// CountSubset returns the number of accounts in subset.
func (s *State) CountSubset(subset Subset) int { return len(s.subsets[subset]) }

// ListSubset returns the accounts in subset, by their Index. The result stays valid.
func (s *State) ListSubset(subset Subset) []*Account {
	members := make([]*Account, 0, len(s.subsets[subset]))
	for _, index := range slices.Sorted(maps.Keys(s.subsets[subset])) {
		members = append(members, s.accounts[index])
	}
	return members
}

// updateSubsets follows each record that can change a property of owner.
func (s *State) updateSubsets(owner *Account) {
	data := owner.data
	for subset, isMember := range [subsetCount]bool{
		SubsetInactive:     owner.home.Phase != record.PhaseActive,
		SubsetSuperseded:   owner.home.Phase == record.PhaseSuperseded,
		SubsetRateLimited:  owner.Policy().MessagesPerHour > 0,
		SubsetOpenGaps:     data.readRare().gaps.IsOpen,
		SubsetTransferring: owner.CountPendingTransfers() > 0,
		SubsetQuarantined:  owner.HasPendingQuarantine(),
	} {
		switch {
		case !isMember:
			delete(s.subsets[subset], owner.index)
		case s.subsets[subset] == nil:
			s.subsets[subset] = map[uint32]struct{}{owner.index: {}}
		default:
			s.subsets[subset][owner.index] = struct{}{}
		}
	}
}
