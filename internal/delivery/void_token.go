package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/bearer"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A missing record may be the revocation of any token, and may never turn up. So wherever an account continues without
// records that may have been committed, its tokens become void: after a data loss, a forced redirect, the reclaiming
// of a superseded copy, or an import that may repeat a lost one. Nothing makes a void token valid again.
// It keeps its device's name, cursor and events until ReplaceToken gives those to a new token.

// isVoidOrReplaced reports whether message.ErrVoidToken is the reason why the token does not open the account.
func isVoidOrReplaced(a *core.Account, hash message.TokenHash) bool {
	token := a.GetToken(hash)
	return token.Status == record.TokenReplaced || a.IsHeld(token) && a.IsVoid(token)
}

// ReplaceToken gives the name, cursor and rights of the void token with tokenID to the new token hash, and calls done
// once that is committed. The push subscription ends, because its device may have been revoked. A repetition succeeds.
func (s *settings) ReplaceToken(now clock.Instant, id identity.AccountID, tokenID string, hash message.TokenHash, done func(error)) {
	owner, err := s.sessions.findServedAccount(id)
	if err != nil {
		done(err)
		return
	}
	held := slices.Collect(owner.HeldTokens)
	index := slices.IndexFunc(held, func(token record.Token) bool { return token.Hash.FormatID() == tokenID })
	switch {
	case index < 0 && owner.AcceptsToken(hash):
		s.events.AwaitCommit(now, core.Completion{Done: done})
	case index < 0:
		done(message.Refuse(message.CodeNotFound, "account %s has no token with ID %.40q", id, tokenID))
	case !owner.IsVoid(held[index]):
		done(message.Refuse(message.CodeConflict, "token %s is valid, expected a void one", tokenID))
	case held[index].Hash.IsPlaceholder(): // a missing record may have given the account to anyone
		done(message.Refuse(message.CodeConflict, "entry %s (%s) is not a device's token; revoke it instead", tokenID, held[index].Hash.GetPlaceholderName()))
	case hash.IsUnrestricted() != held[index].Hash.IsUnrestricted():
		done(message.Refuse(message.CodeInvalid, "the new token must start with %q if and only if token %s does", bearer.UnrestrictedPrefix, tokenID))
	case !owner.AcceptsToken(hash) && s.checkNewToken(owner, hash) != nil: // a crash can have left both tokens
		done(s.checkNewToken(owner, hash))
	default:
		if !owner.AcceptsToken(hash) { // first, so that the events stay held throughout
			s.createToken(now, owner, message.CreatedToken{Hash: hash, Name: owner.GetDevice(held[index].Hash).Name, IsByOperator: true}, held[index].Acknowledged)
		}
		s.saveToken(now, owner, record.Token{Hash: held[index].Hash, Status: record.TokenReplaced}, done)
	}
}

// FindVoidTokenAccount returns a served account that has a void token. It takes amortized constant time.
func (s *settings) FindVoidTokenAccount() (id identity.AccountID, found bool) {
	if !s.IsPromoted() {
		return id, false
	}
	if owner := s.State.FindVoidTokenAccount(); owner != nil {
		return owner.ID(), true
	}
	return id, false
}
