package overlay

import (
	"github.com/cespare/xxhash/v2"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// accountSet holds the accounts that this relay hosts, whatever the epoch.
type accountSet struct {
	byID map[identity.AccountID]*hostedAccount
	// ids may repeat an ID, or name a removed account. Views share it, so it is never modified in place.
	ids []identity.AccountID
	// digest is the sum of the hashes of all accounts, by which a peer tells whether the set has changed.
	digest uint64
}

type hostedAccount struct {
	identity.Account
	claim *identity.HostingClaim // nil until first use
	next  *hostedAccount         // the same account with another key
}

// accountKey includes the public key, so that a replaced key cannot outbid its successor.
type accountKey struct {
	id  identity.AccountID
	key identity.PublicKey
}

func (a *hostedAccount) getKey() accountKey { return accountKey{a.ID, a.Key.Public()} }

func (a *hostedAccount) computeHash() uint64 {
	key := a.Key.Public()
	return xxhash.Sum64(a.ID[:]) * (xxhash.Sum64(key[:]) | 1)
}

// signClaim returns the account's claim that this relay hosts it. Only the first call computes a signature.
func (a *hostedAccount) signClaim(env *environment) identity.HostingClaim {
	if a.claim == nil {
		a.claim = new(a.SignHostingClaim(env.self))
		env.spendBudget(signatureCost)
	}
	return *a.claim
}

func newAccountSet(accounts []identity.Account) *accountSet {
	set := &accountSet{byID: make(map[identity.AccountID]*hostedAccount, len(accounts)), ids: make([]identity.AccountID, 0, len(accounts))}
	for _, account := range accounts {
		set.putAccount(account)
	}
	return set
}

func (s *accountSet) countAccounts() int { return len(s.byID) }

func (s *accountSet) putAccount(account identity.Account) {
	first := s.byID[account.ID]
	if first == nil {
		s.ids = append(s.ids, account.ID)
	} else if existing := s.findAccount(accountKey{account.ID, account.Key.Public()}); existing != nil {
		existing.Account, existing.claim = account, nil
		return
	}
	added := &hostedAccount{Account: account, next: first}
	s.byID[account.ID] = added
	s.digest += added.computeHash()
}

// removeAccount removes every key of an account, and reports whether there was one.
func (s *accountSet) removeAccount(id identity.AccountID) bool {
	first := s.byID[id]
	for hosted := first; hosted != nil; hosted = hosted.next {
		s.digest -= hosted.computeHash()
	}
	delete(s.byID, id)
	if len(s.ids) > 2*len(s.byID) {
		s.compactIDs()
	}
	return first != nil
}

func (s *accountSet) compactIDs() {
	ids, isListed := make([]identity.AccountID, 0, len(s.byID)), map[identity.AccountID]bool{}
	for _, id := range s.ids {
		if s.byID[id] != nil && !isListed[id] {
			ids, isListed[id] = append(ids, id), true
		}
	}
	s.ids = ids
}

func (s *accountSet) findAccount(key accountKey) *hostedAccount {
	hosted := s.byID[key.id]
	for hosted != nil && hosted.Key.Public() != key.key {
		hosted = hosted.next
	}
	return hosted
}
