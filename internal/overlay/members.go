package overlay

import (
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/route"
)

// memberSet holds the members of one epoch: the hosted accounts that have their key in it. A member
// is published once it has an entry in the route table, from which moment requests for it arrive here.
type memberSet struct {
	ring       *epochRing
	accounts   []graph.Index // by member index; noAccount after removal
	indexes    map[graph.Index]int32
	unresolved []identity.AccountID // hosted accounts that have not been searched in the snapshot
	published  route.Table          // the published members alone, in ring order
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
	_, isPublished := s.published.Get(s.ring.getAddress(account))
	return isPublished
}

func (s *memberSet) areAllPublished() bool {
	return len(s.unresolved) == 0 && s.published.Len() == len(s.indexes)
}

// getSlotID returns the slot on one side of a member.
func (s *memberSet) getSlotID(account graph.Index, direction side) slotID {
	return makeSlotID(int(s.indexes[account]), direction)
}

// findNext returns the first published member after from in direction, which may be from itself.
func (s *memberSet) findNext(from graph.Index, direction side) (graph.Index, bool) {
	for entry := range s.ring.walkTable(&s.published, from, direction) {
		return entry.Account, true
	}
	return noAccount, false
}

// measureSegment returns the gap from a published member to the next one in direction.
func (s *memberSet) measureSegment(own graph.Index, direction side) int {
	if next, _ := s.findNext(own, direction); next != own {
		return s.ring.measureGap(own, next, direction)
	}
	return s.ring.countRanks()
}

func (s *memberSet) removeMember(account graph.Index) {
	s.accounts[s.indexes[account]] = noAccount
	delete(s.indexes, account)
	s.published.Delete(s.ring.getAddress(account))
}
