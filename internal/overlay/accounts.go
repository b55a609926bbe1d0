package overlay

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// accountSet holds the accounts that this relay hosts, whatever the epoch.
type accountSet struct {
	byID map[identity.AccountID]*hostedAccount
	ids  []identity.AccountID // shared with view.unresolved, so never modified in place
}

type hostedAccount struct {
	identity.Account
	claim    identity.HostingClaim
	isSigned bool
	next     *hostedAccount // the same account with another key
}

func newAccountSet(accounts []identity.Account) accountSet {
	set := accountSet{byID: make(map[identity.AccountID]*hostedAccount, len(accounts))}
	for _, account := range accounts {
		set.putAccount(account)
	}
	return set
}

func (s *accountSet) putAccount(account identity.Account) {
	if s.byID[account.ID] == nil {
		s.ids = append(s.ids, account.ID)
	}
	if existing := s.findAccount(accountKey{account.ID, account.Key.Public()}); existing != nil {
		existing.Account, existing.isSigned = account, false
		return
	}
	s.byID[account.ID] = &hostedAccount{Account: account, next: s.byID[account.ID]}
}

func (s *accountSet) findAccount(key accountKey) *hostedAccount {
	hosted := s.byID[key.id]
	for hosted != nil && hosted.Key.Public() != key.key {
		hosted = hosted.next
	}
	return hosted
}

// findHosted returns the hosted account that has the ID and key of account in v, or nil.
func (o *Overlay) findHosted(v *view, account graph.Index) *hostedAccount {
	return o.accounts.findAccount(v.getAccountKey(account))
}

// getClaim returns the hosting claim of hosted, which it signs on first use.
func (o *Overlay) getClaim(hosted *hostedAccount) identity.HostingClaim {
	if !hosted.isSigned {
		hosted.claim, hosted.isSigned = hosted.SignHostingClaim(o.config.Self), true
	}
	return hosted.claim
}

// AddAccount starts to host account in every epoch that has its ID with its public key.
// Other keys of the same ID stay, for the epochs that list them.
func (o *Overlay) AddAccount(now clock.Instant, account identity.Account) {
	o.beginInput(now)
	if len(o.accounts.ids) == 0 {
		o.announceHello()
	}
	o.accounts.putAccount(account)
	for _, v := range o.views {
		v.unresolved = append(v.unresolved, account.ID)
		o.scheduleFollowSelection(v)
	}
	o.restartFollows(2 * followSelectionDelay)
}

// RemoveAccount stops hosting an account under any key, and withdraws it from every peer.
func (o *Overlay) RemoveAccount(now clock.Instant, id identity.AccountID) {
	if o.accounts.byID[id] == nil {
		return
	}
	o.beginInput(now)
	delete(o.accounts.byID, id)
	index := slices.Index(o.accounts.ids, id)
	o.accounts.ids = slices.Concat(o.accounts.ids[:index], o.accounts.ids[index+1:])
	if len(o.accounts.ids) == 0 {
		o.announceHello()
	}
	o.announceWithdrawal(id)
	for _, v := range o.views {
		if account, exists := v.epoch.Snapshot.FindID(id); exists {
			o.removeMember(v, account)
		}
	}
}

// resolveMembers turns hosted accounts into members, and reports whether none is left.
func (o *Overlay) resolveMembers(v *view) bool {
	for ; len(v.unresolved) > 0; v.unresolved = v.unresolved[1:] {
		if o.budget -= entryCost; o.budget <= 0 {
			return false
		}
		account, exists := v.epoch.Snapshot.FindID(v.unresolved[0])
		if _, isMember := v.memberIndexes[account]; exists && !isMember && o.findHosted(v, account) != nil {
			v.memberIndexes[account] = int32(len(v.members))
			v.members = append(v.members, account)
			v.slots[0] = append(v.slots[0], slot{account: noAccount, flags: slotPassive}, slot{account: noAccount, flags: slotPassive})
		}
	}
	v.unresolved = nil
	return true
}

func (o *Overlay) removeMember(v *view, account graph.Index) {
	member, isMember := v.memberIndexes[account]
	if !isMember {
		return
	}
	delete(v.memberIndexes, account)
	v.members[member] = noAccount
	for level := range maxRingLevels {
		for direction := range sideCount {
			if id := makeSlotID(level, int(member), direction); v.getSlot(id) != nil {
				o.assignSlot(v, id, noAccount)
			}
		}
	}
	if entry, exists := v.getEntry(account); exists && entry.Peer == link.NoPeer {
		o.removeEntry(v, entry)
	}
	o.scheduleFollowSelection(v)
}
