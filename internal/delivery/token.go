package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// settings changes an account's tokens, devices, block list and policy.
type settings struct {
	*environment
	events   *eventLog
	sessions *sessions
	storage  *storage
}

// saveToken is appendToken, and calls done once the change is committed.
func (s *settings) saveToken(now clock.Instant, owner *account, token record.Token, done func(error)) {
	s.appendToken(now, owner, token, true)
	s.events.awaitCommit(now, completion{done: done})
}

// appendToken changes a token, and frees the events that all tokens have acknowledged.
func (s *settings) appendToken(now clock.Instant, owner *account, token record.Token, urgent bool) store.Position {
	freed := owner.Mailbox().FindLastStamp(s.findLowestAcknowledged(owner, token))
	for _, end := range owner.Mailbox().ListIncarnationEnds() { // in a late tail, Freed counts only for its own incarnation
		if end.Less(freed) {
			s.events.appendSetting(now, owner, &record.Record{Kind: record.KindToken, Token: token, Freed: end}, false)
		}
	}
	return s.events.appendSetting(now, owner, &record.Record{Kind: record.KindToken, Token: token, Freed: freed}, urgent)
}

// findLowestAcknowledged returns how far every token of owner has acknowledged once changed is stored, except the
// dormant ones. It is zero without such a token, so that the account keeps its events.
func (s *settings) findLowestAcknowledged(owner *account, changed record.Token) (lowest protocol.Sequence) {
	isDefault := changed == record.Token{Hash: changed.Hash} // that also deletes its device, and so ends its dormancy
	isFound := owner.IsHeld(changed) && (isDefault || !s.isDormant(owner, changed.Hash))
	if isFound {
		lowest = changed.Acknowledged.Events
	}
	for token := range owner.HeldTokens {
		if token.Hash != changed.Hash && (!isFound || token.Acknowledged.Events.Less(lowest)) && !s.isDormant(owner, token.Hash) {
			lowest, isFound = token.Acknowledged.Events, true
		}
	}
	return lowest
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
	s.saveToken(now, owner, record.Token{Hash: hash, Status: record.TokenAdded, VoidGeneration: s.state.VoidGeneration()}, done)
}

// admitToken reports whether hash can be added to owner. If not, it calls done: with a refusal, or with the commit of
// the earlier request that this one repeats. Clients choose hash, so it can be any value.
func (s *settings) admitToken(now clock.Instant, owner *account, hash message.TokenHash, done func(error)) bool {
	switch err := s.checkNewToken(owner, hash); {
	case owner.AcceptsToken(hash):
		s.events.awaitCommit(now, completion{done: done})
	case err != nil:
		done(err)
	case len(slices.Collect(owner.HeldTokens)) >= s.limits.TokensPerAccount:
		done(newTokenLimitError(owner.ID(), s.limits.TokensPerAccount))
	default:
		return true
	}
	return false
}

// checkNewToken refuses a hash that owner has or had, or whose ID is in use.
func (s *settings) checkNewToken(owner *account, hash message.TokenHash) error {
	switch {
	case owner.GetToken(hash).Status != record.TokenInitial || slices.Contains(owner.InitialTokens(), hash):
		return message.Refuse(message.CodeConflict, "token %s is no longer valid, and cannot be added again; generate another", hash.FormatID())
	case s.state.IsTokenIDUsed(hash):
		return message.Refuse(message.CodeConflict, "token ID %s is in use; generate another token", hash.FormatID())
	}
	return nil
}

func newTokenLimitError(id identity.AccountID, limit int) error {
	return message.Refuse(message.CodeConflict, "account %s already has the limit of %d tokens", id, limit)
}

// RevokeToken implements message.Service.
func (s *settings) RevokeToken(now clock.Instant, id identity.AccountID, hash message.TokenHash, done func(error)) {
	owner, err := s.sessions.findServedAccount(id)
	if err == nil && !owner.HoldsToken(hash) {
		err = message.Refuse(message.CodeNotFound, "account %s has no such token", id)
	}
	if err != nil {
		done(err)
		return
	}
	// The revocation is kept, because a late tail or a home that supersedes this one may have the token too.
	token := record.Token{Hash: hash, Status: record.TokenRevoked}
	s.limitRevocations(now, owner)
	s.saveToken(now, owner, token, done)
	owner.notifyWatchers()
}

// limitRevocations forgets the newest revoked token once an account has over Limits.TokensPerAccount of them. The
// oldest came with its import, and so are the ones that another home may have.
func (s *settings) limitRevocations(now clock.Instant, owner *account) {
	revoked := slices.DeleteFunc(slices.Clone(owner.Tokens()), func(token record.Token) bool {
		return !token.HasEnded() || slices.Contains(owner.InitialTokens(), token.Hash)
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
	for token := range owner.HeldTokens {
		if !owner.IsVoid(token) {
			hashes = append(hashes, token.Hash)
		}
	}
	return hashes, nil
}
