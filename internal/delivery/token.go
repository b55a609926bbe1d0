package delivery

import (
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// settings changes an account's tokens, devices, block list and policy.
type settings struct {
	*core.Environment
	events   *core.EventLog
	sessions *sessions
	storage  *storage
	salvager *hosting.Salvager
}

// saveToken is AppendToken, and calls done once the change is committed.
func (s *settings) saveToken(now clock.Instant, owner *core.Account, token record.Token, done func(error)) {
	s.events.AppendToken(now, owner, token, true)
	s.events.AwaitCommit(now, core.Completion{Done: done})
}

// AddToken implements message.Service. A new token sees every event that has not been freed.
func (s *settings) AddToken(now clock.Instant, id identity.AccountID, hash message.TokenHash, done func(error)) {
	owner, err := s.sessions.findServedAccount(id)
	if err == nil {
		err = s.salvager.CheckRevivedOwner(owner)
	}
	if err != nil {
		done(err)
		return
	}
	if s.admitToken(now, owner, hash, done) {
		if message.PlaceholderInvitation.Matches(hash) {
			s.forgetEndedPlaceholders(now, owner)
		}
		s.createToken(now, owner, message.CreatedToken{Hash: hash, IsByOperator: true}, mailbox.Cursor{})
		s.events.AwaitCommit(now, core.Completion{Done: done})
	}
}

// forgetEndedPlaceholders keeps a pooled account from growing with each invitation that has created another account. No client can add a placeholder again.
func (s *settings) forgetEndedPlaceholders(now clock.Instant, owner *core.Account) {
	for _, token := range slices.Clone(owner.Tokens()) {
		if token.HasEnded() && token.Hash.IsPlaceholder() && !slices.Contains(owner.InitialTokens(), token.Hash) {
			s.events.AppendToken(now, owner, record.Token{Hash: token.Hash}, true)
		}
	}
}

// createToken adds a token. Its event comes first, so that no prefix of the log has a token that the others were not told of.
func (s *settings) createToken(now clock.Instant, owner *core.Account, created message.CreatedToken, acknowledged mailbox.Cursor) {
	hasNoOwner := slices.ContainsFunc(slices.Collect(owner.HeldTokens), func(held record.Token) bool { return held.Hash.IsPlaceholder() && !owner.IsVoid(held) })
	if !hasNoOwner {
		s.events.AppendEvent(now, owner, &record.Event{
			Roles: record.RoleMailbox, Type: record.TypeTokenCreated, Stamp: s.events.AllocateSequence(owner), Token: &created,
			Descriptor: protocol.Descriptor{SavedAt: protocol.Timestamp{UnixMicro: s.Wall(now).UnixMicro()}},
		}, 0)
	}
	if created.Name != "" {
		s.events.AppendDevice(now, owner, record.Device{Hash: created.Hash, Name: strings.Clone(created.Name)}, true)
	}
	s.events.AppendToken(now, owner, record.Token{Hash: created.Hash, Status: record.TokenAdded, Acknowledged: acknowledged, VoidGeneration: s.State.VoidGeneration()}, true)
}

// admitToken reports whether hash can be added to owner. If not, it calls done: with a refusal, or with the commit of
// the earlier request that this one repeats. Clients choose hash, so it can be any value.
func (s *settings) admitToken(now clock.Instant, owner *core.Account, hash message.TokenHash, done func(error)) bool {
	switch err := s.checkNewToken(owner, hash); {
	case owner.AcceptsToken(hash):
		s.events.AwaitCommit(now, core.Completion{Done: done})
	case err != nil:
		done(err)
	case len(slices.Collect(owner.HeldTokens)) >= s.Limits.TokensPerAccount:
		done(newTokenLimitError(owner.ID(), s.Limits.TokensPerAccount))
	default:
		return true
	}
	return false
}

// checkNewToken refuses a hash that owner has or had, or whose ID is in use.
func (s *settings) checkNewToken(owner *core.Account, hash message.TokenHash) error {
	switch {
	case owner.GetToken(hash).Status != record.TokenInitial || slices.Contains(owner.InitialTokens(), hash):
		return message.Refuse(message.CodeConflict, "token %s is no longer valid, and cannot be added again; generate another", hash.FormatID())
	case s.State.IsTokenIDUsed(hash):
		return message.Refuse(message.CodeConflict, "token ID %s is in use; generate another token", hash.FormatID())
	}
	return nil
}

// lifetimeTokenFactor times Limits.TokensPerAccount bounds the tokens that an account's owner can add in all, since no revocation is forgotten.
const lifetimeTokenFactor = 64

// checkTokenLifetime does not apply to the operator, who can so restore the access of an owner whose stolen token has used the limit up.
func (s *settings) checkTokenLifetime(owner *core.Account) error {
	if limit := lifetimeTokenFactor * s.Limits.TokensPerAccount; len(owner.Tokens()) >= limit {
		return message.Refuse(message.CodeConflict, "account %s has had the limit of %d tokens, including revoked ones; the relay's operator can issue another, or raise tokens_per_account", owner.ID(), limit)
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
	// The revocation is kept for good, because a client can repeat the request that added the token, and a late tail or another home may have it too.
	s.saveToken(now, owner, record.Token{Hash: hash, Status: record.TokenRevoked}, done)
	owner.NotifyWatchers()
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
