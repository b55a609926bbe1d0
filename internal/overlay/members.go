package overlay

import (
	"cmp"
	"iter"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/route"
)

// A relay with minBulkAccountCount accounts is a bulk relay. It confirms most slots by exchanges, and
// leaves signatures and contacts out of its requests and replies.
const minBulkAccountCount = 256

// memberSet holds the members of one epoch: the hosted accounts that have their key in it. A member
// is published once it has an entry in the route table, from which moment requests for it arrive here.
type memberSet struct {
	ring       *epochRing
	accounts   []graph.Index // by member index; noAccount after removal
	indexes    map[graph.Index]int32
	unresolved []identity.AccountID // hosted accounts that have not been searched in the snapshot
	// published holds the published members alone, each with its rank as the Angle and its member index
	// as the Host. Loops over all members use this order, in which they read the route table sequentially.
	published route.Table
	// ranks repeats their ranks while exchanges run, which test millions of them. It is nil otherwise.
	ranks rankSet
}

// resolveAccounts turns hosted accounts into members, and reports whether none is left.
func (s *memberSet) resolveAccounts(budget *scheduler, hosted *accountSet) bool {
	for ; len(s.unresolved) > 0; s.unresolved = s.unresolved[1:] {
		if !budget.hasBudget() {
			return false
		}
		budget.spendBudget(2 * entryCost)
		account, exists := s.ring.epoch.Snapshot.FindID(s.unresolved[0])
		if exists && !s.isMember(account) && hosted.findAccount(s.ring.getAccountKey(account)) != nil {
			s.indexes[account] = int32(len(s.accounts))
			s.accounts = append(s.accounts, account)
		}
	}
	s.unresolved = nil
	return true
}

func (s *memberSet) countMembers() int { return len(s.indexes) }

func (s *memberSet) isMember(account graph.Index) bool {
	_, isMember := s.indexes[account]
	return isMember
}

func (s *memberSet) isPublished(account graph.Index) bool {
	if account == noAccount {
		return false
	}
	_, isPublished := s.published.GetStored(s.getKey(account))
	return isPublished
}

func (s *memberSet) areAllPublished() bool {
	return len(s.unresolved) == 0 && s.published.Len() == len(s.indexes)
}

// getSlotID returns the slot on one side of a member.
func (s *memberSet) getSlotID(account graph.Index, direction side) slotID {
	return makeSlotID(int(s.indexes[account]), direction)
}

func (s *memberSet) getKey(account graph.Index) geometry.Address {
	return geometry.Address{Angle: geometry.Angle(s.ring.epoch.Addresses.Rank(account))}
}

func (s *memberSet) makePublishedEntry(account graph.Index) route.Entry {
	return route.Entry{Account: account, Address: s.getKey(account), Host: route.Host(s.indexes[account])}
}

func (s *memberSet) markPublished(account graph.Index) {
	s.published.Put(s.makePublishedEntry(account))
	if s.ranks != nil {
		s.ranks.add(s.ring.epoch.Addresses.Rank(account))
	}
}

// getRanks returns the ranks of the published members.
func (s *memberSet) getRanks() rankSet {
	if s.ranks == nil {
		s.ranks = newRankSet(s.ring.countRanks())
		for rank := range s.listPublished(0) {
			s.ranks.add(rank)
		}
	}
	return s.ranks
}

// listPublished yields the rank and the index of each published member from startRank on, by rising rank.
func (s *memberSet) listPublished(startRank int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for entry := range walkFromCursor(&s.published, uint64(startRank)) {
			if !yield(int(entry.Address.Angle), int(entry.Host)) {
				return
			}
		}
	}
}

// adjacentMember is the first published member on one side of a rank.
type adjacentMember struct {
	account          graph.Index
	index, rank, gap int
}

// findAround returns the members around rank, by side. For the rank of the only published member,
// both are that member, a whole turn away.
func (s *memberSet) findAround(rank int) (around [sideCount]adjacentMember, exists bool) {
	before, after, exists := s.published.FindAround(geometry.Angle(rank))
	for direction, entry := range [...]route.Entry{clockwise: after, counterclockwise: before} {
		gap := s.ring.subtractRanks(rank, int(entry.Address.Angle), side(direction))
		around[direction] = adjacentMember{entry.Account, int(entry.Host), int(entry.Address.Angle), cmp.Or(gap, s.ring.countRanks())}
	}
	return around, exists
}

// measureSegment returns the gap from the published member at ownRank to the next one in direction.
func (s *memberSet) measureSegment(ownRank int, direction side) int {
	around, _ := s.findAround(ownRank)
	return around[direction].gap
}

// isBulk reports whether the relay is so large that anything it does for each member must be cheap.
func (s *memberSet) isBulk() bool { return s.countMembers() >= minBulkAccountCount }

func (s *memberSet) removeMember(account graph.Index) {
	s.accounts[s.indexes[account]] = noAccount
	delete(s.indexes, account)
	s.published.Delete(s.getKey(account))
	if s.ranks != nil {
		s.ranks.remove(s.ring.epoch.Addresses.Rank(account))
	}
}
