package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// settings changes an account's tokens, devices, block list and policy.
type settings struct {
	*environment
	accounts *accountTable
	events   *eventLog
	inbox    *inbox
	sessions *sessions
	storage  *storage
}

func (t *accountTable) indexToken(owner *account, hash message.TokenHash) {
	t.tokenOwners[[8]byte(hash[:])] = owner.index
}

func (t *accountTable) addInitialTokens(owner *account, hashes []message.TokenHash) {
	for _, hash := range hashes {
		if !slices.Contains(owner.initialTokens, hash) {
			owner.initialTokens = append(owner.initialTokens, hash)
			t.indexToken(owner, hash)
			t.rescanForVoidTokens(owner)
		}
	}
}

// getToken returns the durable state of a token, which has default values if it was never stored.
func (a *account) getToken(hash message.TokenHash) record.Token {
	if a.state != nil {
		for index := range a.state.tokens {
			if a.state.tokens[index].Hash == hash {
				return a.state.tokens[index]
			}
		}
	}
	return record.Token{Hash: hash}
}

// acceptsToken reports whether the token opens the account.
func (a *account) acceptsToken(hash message.TokenHash) bool {
	token := a.getToken(hash)
	return a.isHeld(token) && !a.isVoid(token)
}

// holdsToken reports whether the token is valid or void. Either keeps the events that it has not acknowledged.
func (a *account) holdsToken(hash message.TokenHash) bool { return a.isHeld(a.getToken(hash)) }

func (a *account) isHeld(token record.Token) bool {
	return !token.HasEnded() && (token.Status != record.TokenInitial || slices.Contains(a.initialTokens, token.Hash))
}

// getHeldTokens yields each token for which holdsToken is true.
func (a *account) getHeldTokens(yield func(record.Token) bool) {
	for _, hash := range a.initialTokens {
		if token := a.getToken(hash); token.Status == record.TokenInitial && !yield(token) {
			return
		}
	}
	if a.state == nil {
		return
	}
	for _, token := range a.state.tokens {
		if token.Status != record.TokenInitial && !token.HasEnded() && !yield(token) {
			return
		}
	}
}

func (s *settings) setToken(owner *account, token record.Token) {
	state := owner.getState()
	state.checkedToken = message.TokenHash{}
	index := slices.IndexFunc(state.tokens, func(stored record.Token) bool { return stored.Hash == token.Hash })
	isDefault := token == record.Token{Hash: token.Hash}
	if isDefault || token.HasEnded() {
		state.deleteDevice(token.Hash)
	}
	if owner.isVoid(token) {
		s.accounts.rescanForVoidTokens(owner)
	}
	switch {
	case index >= 0 && isDefault:
		state.tokens = slices.Delete(state.tokens, index, index+1)
	case index >= 0:
		state.tokens[index] = token
	case !isDefault:
		if state.tokens = append(state.tokens, token); token.Status != record.TokenRevoked { // its hash may open another account
			s.accounts.indexToken(owner, token.Hash)
		}
	}
}

// saveToken is appendToken, and calls done once the change is committed.
func (s *settings) saveToken(now clock.Instant, owner *account, token record.Token, done func(error)) {
	s.appendToken(now, owner, token, true)
	s.events.awaitCommit(now, completion{done: done})
}

// appendToken changes a token, and frees the events that all tokens have acknowledged.
func (s *settings) appendToken(now clock.Instant, owner *account, token record.Token, urgent bool) store.Position {
	s.setToken(owner, token)
	incarnationEnds := owner.state.mailbox.ListIncarnationEnds()
	s.freeAcknowledged(owner)
	for _, end := range incarnationEnds { // in a late tail, Freed counts only for its own incarnation
		if end.Less(owner.state.mailbox.Freed) {
			s.events.appendSetting(now, owner, &record.Record{Kind: record.KindToken, Token: token, Freed: end}, false)
		}
	}
	return s.events.appendSetting(now, owner, &record.Record{Kind: record.KindToken, Token: token, Freed: owner.state.mailbox.Freed}, urgent)
}

// AddToken implements message.Service. A new token sees every event that has not been freed.
func (s *settings) AddToken(now clock.Instant, id identity.AccountID, hash message.TokenHash, done func(error)) {
	owner, err := s.sessions.findServedAccount(id)
	if err != nil {
		done(err)
		return
	}
	if !s.admitToken(now, owner, hash, done) {
		return
	}
	s.saveToken(now, owner, record.Token{Hash: hash, Status: record.TokenAdded, VoidGeneration: owner.voidGeneration}, done)
}

// admitToken reports whether hash can be added to owner. If not, it calls done: with a refusal, or with the commit of
// the earlier request that this one repeats. Clients choose hash, so it can be any value.
func (s *settings) admitToken(now clock.Instant, owner *account, hash message.TokenHash, done func(error)) bool {
	switch err := s.checkNewToken(owner, hash); {
	case owner.acceptsToken(hash):
		s.events.awaitCommit(now, completion{done: done})
	case err != nil:
		done(err)
	case len(slices.Collect(owner.getHeldTokens)) >= s.limits.TokensPerAccount:
		done(newTokenLimitError(owner.id, s.limits.TokensPerAccount))
	default:
		return true
	}
	return false
}

// checkNewToken refuses a hash that owner has or had, or whose ID is in use.
func (s *settings) checkNewToken(owner *account, hash message.TokenHash) error {
	switch {
	case owner.getToken(hash).Status != record.TokenInitial || slices.Contains(owner.initialTokens, hash):
		return message.Refuse(message.CodeConflict, "token %s is no longer valid, and cannot be added again; generate another", hash.FormatID())
	case s.accounts.isTokenIDUsed(hash):
		return message.Refuse(message.CodeConflict, "token ID %s is in use; generate another token", hash.FormatID())
	}
	return nil
}

// isTokenIDUsed reports whether adding hash would replace the entry of a valid token in tokenOwners.
func (t *accountTable) isTokenIDUsed(hash message.TokenHash) bool {
	if index, isKnown := t.tokenOwners[[8]byte(hash[:])]; isKnown {
		for token := range t.all[index].getHeldTokens {
			if [8]byte(token.Hash[:]) == [8]byte(hash[:]) {
				return true
			}
		}
	}
	return false
}

func newTokenLimitError(id identity.AccountID, limit int) error {
	return message.Refuse(message.CodeConflict, "account %s already has the limit of %d tokens", id, limit)
}

// RevokeToken implements message.Service.
func (s *settings) RevokeToken(now clock.Instant, id identity.AccountID, hash message.TokenHash, done func(error)) {
	owner, err := s.sessions.findServedAccount(id)
	if err == nil && !owner.holdsToken(hash) {
		err = message.Refuse(message.CodeNotFound, "account %s has no such token", id)
	}
	if err != nil {
		done(err)
		return
	}
	// The revocation is kept, because a late tail or a home that supersedes this one may have the token too.
	token := record.Token{Hash: hash, Status: record.TokenRevoked}
	s.limitRevocations(now, owner)
	delete(s.accounts.tokenOwners, [8]byte(hash[:]))
	s.saveToken(now, owner, token, done)
	owner.notifyWatchers()
}

// limitRevocations forgets the newest revoked token once an account has over Limits.TokensPerAccount of them. The
// oldest came with its import, and so are the ones that another home may have.
func (s *settings) limitRevocations(now clock.Instant, owner *account) {
	revoked := slices.DeleteFunc(slices.Clone(owner.getState().tokens), func(token record.Token) bool {
		return !token.HasEnded() || slices.Contains(owner.initialTokens, token.Hash)
	})
	if len(revoked) > s.limits.TokensPerAccount {
		s.appendToken(now, owner, record.Token{Hash: revoked[len(revoked)-1].Hash}, true)
	}
}

// ListTokens implements message.Service.
func (s *settings) ListTokens(id identity.AccountID) (hashes []message.TokenHash, err error) {
	owner, err := s.sessions.findServedAccount(id)
	if err != nil {
		return nil, err
	}
	for token := range owner.getHeldTokens {
		if !owner.isVoid(token) {
			hashes = append(hashes, token.Hash)
		}
	}
	return hashes, nil
}
