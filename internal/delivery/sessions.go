package delivery

import (
	"errors"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

const adoptionRetryDelay = 100 * time.Millisecond

// sessions finds the account of a client's or an operator's request, or the reason to refuse it.
type sessions struct {
	*core.Environment

	isOnOtherShard func(identity.AccountID) bool
}

// Authenticate implements message.Service. A token that opens the named account proves which one is meant,
// so its events stay readable in an outdated epoch.
func (s *sessions) Authenticate(handle string, token message.TokenHash) (message.Session, error) {
	switch {
	case !s.IsPromoted():
		return message.Session{}, core.ErrRecovering
	case s.Epochs.Active == nil:
		return message.Session{}, core.ErrNoEpoch
	}
	id, found := s.Epochs.ResolveName(handle)
	if owner := s.FindAccount(id); found && owner != nil && owner.AcceptsToken(token) {
		session, err := message.Session{Account: id, Token: token}, s.checkServed(owner)
		if errors.Is(err, errOtherShard) { // a failure notice is readable during a move between shards
			_, _, err = s.checkReader(session)
		}
		return session, err
	}
	if owner := s.FindAccount(id); found && owner != nil && isVoidOrReplaced(owner, token) {
		return message.Session{}, s.refuseAccount(id, message.ErrVoidToken)
	}
	tokenOwner := core.ToAccount(s.State.FindTokenOwner(token))
	opensOtherAccount := tokenOwner != nil && tokenOwner.AcceptsToken(token)
	_, isID := identity.ParseAccountID(handle)
	switch isUncertain := !isID && !s.Epochs.IsHandleCurrent(handle); {
	case found && !opensOtherAccount && s.FindAccount(id).IsServed() && s.FindAccount(id).GetToken(token).Status == record.TokenRevoked:
		return message.Session{}, s.refuseAccount(id, message.ErrRevokedToken)
	case isUncertain && opensOtherAccount:
		return message.Session{}, message.ErrOutdatedHandle
	case isUncertain && (hasUnreachableTokens(s.FindAccount(id)) || s.hasUnreplayedShard()):
		// The token may have left with its account, or be in the log of a shard that has not started.
		return message.Session{}, core.ErrOutdatedEpoch
	case isUncertain:
		return message.Session{}, message.ErrTokenNotOnShard
	case opensOtherAccount && !found:
		return message.Session{}, s.refuseUnknownHandle(handle, tokenOwner)
	case opensOtherAccount:
		return message.Session{}, s.refuseOtherToken(handle, tokenOwner)
	}
	switch refusal := s.refuseAccount(id, core.ErrUnauthorized); {
	case !errors.Is(refusal, core.ErrUnauthorized) || isID || hosting.FindClientDestination(tokenOwner) == 0 || newMovedError(tokenOwner).NewHome.IsAdoption:
		return message.Session{}, refusal
	case !found: // a discarded account accepts no token, but handle may be its former one
		return message.Session{}, s.refuseUnknownHandle(handle, tokenOwner)
	default:
		return message.Session{}, message.RefuseOtherToken(handle)
	}
}

// hasUnreachableTokens reports whether an account, which may be nil, has left for a relay that cannot be asked about a token, as an adopter is.
func hasUnreachableTokens(owner *core.Account) bool {
	return hosting.FindClientDestination(owner) != 0 && !newMovedError(owner).CanForward
}

// refuseUnknownHandle names the new home of tokenOwner if it has moved, since handle may be its former one.
func (s *sessions) refuseUnknownHandle(handle string, tokenOwner *core.Account) *message.Refusal {
	if moved, isRefusal := errors.AsType[*message.Refusal](s.checkServed(tokenOwner)); isRefusal && moved.MovedTo != 0 {
		moved.IsForToken = true
		return moved
	}
	return s.refuseOtherToken(handle, tokenOwner)
}

// refuseOtherToken does not claim that name is another account while tokenOwner has no handle, as before its first epoch.
func (s *sessions) refuseOtherToken(name string, tokenOwner *core.Account) *message.Refusal {
	_, isID := identity.ParseAccountID(name)
	if id := tokenOwner.ID(); name == tokenOwner.GetHandle() && s.Epochs.GetName(id) == id.FormatProvisionalHandle() {
		return message.Refuse(message.CodeForbidden, "epoch %d has not given the token's account the handle %q; name it by its ID, %s", s.Epochs.Active.Number, name, id)
	}
	if _, isListed := s.Epochs.Active.Snapshot.FindID(tokenOwner.ID()); isID || isListed {
		return message.RefuseOtherToken(name)
	}
	return message.Refuse(message.CodeForbidden, "the token's account is not in epoch %d, so it has no handle and cannot be named %q; "+
		"name it by its ID, %s, until an epoch lists it", s.Epochs.Active.Number, name, tokenOwner.ID())
}

// hasUnreplayedShard asks about an ID that no account has, which only a shard with an unread log may host.
func (s *sessions) hasUnreplayedShard() bool {
	return s.isOnOtherShard != nil && s.isOnOtherShard(identity.AccountID{})
}

// checkSession returns the session's account.
func (s *sessions) checkSession(session message.Session) (*core.Account, error) {
	owner := s.FindAccount(session.Account)
	switch {
	case !s.IsPromoted():
		return nil, core.ErrRecovering
	case owner == nil || session.Token == message.TokenHash{}:
		return nil, s.refuseAccount(session.Account, core.ErrUnauthorized)
	case owner.AcceptsToken(session.Token):
	case isVoidOrReplaced(owner, session.Token):
		return nil, s.refuseAccount(session.Account, message.ErrVoidToken)
	default:
		return nil, s.refuseAccount(session.Account, core.ErrUnauthorized)
	}
	return owner, s.checkServed(owner)
}

func (s *sessions) checkServed(owner *core.Account) error {
	if owner.IsServed() {
		return nil
	}
	refusal := s.refuseAccount(owner.ID(), message.Refuse(message.CodeForbidden, "this relay is not the home of account %s", owner.ID()))
	if refusal.MovedTo != 0 && hosting.IsInTransit(owner) {
		refusal.NoticesFor = owner.ID()
	}
	return refusal
}

var errOtherShard = message.RefuseTemporarily(message.CodeNotReady, "the account may be on another shard of the relay")

// refuseAccount returns refusal, unless another attempt may reach the account, or it has moved to another relay.
func (s *sessions) refuseAccount(id identity.AccountID, refusal *message.Refusal) *message.Refusal {
	if s.isOnOtherShard != nil && s.isOnOtherShard(id) {
		return errOtherShard
	}
	if owner := s.FindAccount(id); hosting.FindClientDestination(owner) != 0 {
		return newMovedError(owner)
	}
	return refusal
}

// findServedAccount returns an account for an operator's request.
func (s *sessions) findServedAccount(id identity.AccountID) (*core.Account, error) {
	found := s.FindAccount(id)
	switch {
	case !s.IsPromoted():
		return nil, core.ErrRecovering
	case !found.IsServed() && s.isOnOtherShard != nil && s.isOnOtherShard(id):
		return nil, errOtherShard
	case !found.IsServed():
		return nil, message.Refuse(message.CodeNotFound, "account %s is not hosted on this relay", id)
	}
	return found, nil
}

// IdentifyToken implements message.OwnerService.
func (s *sessions) IdentifyToken(token message.TokenHash) (session message.Session, handle string, err error) {
	tokenOwner := s.State.FindTokenOwner(token)
	switch {
	case !s.IsPromoted():
		return session, "", core.ErrRecovering
	case s.Epochs.Active == nil:
		return session, "", core.ErrNoEpoch
	case tokenOwner == nil && s.hasUnreplayedShard():
		return session, "", errOtherShard
	case tokenOwner == nil:
		return session, "", core.ErrUnauthorized
	}
	session = message.Session{Account: tokenOwner.ID(), Token: token}
	_, err = s.checkSession(session)
	return session, s.Epochs.GetName(session.Account), err
}

// CheckUnrestricted implements message.OwnerService.
func (s *sessions) CheckUnrestricted(session message.Session) error {
	owner, err := s.checkSession(session)
	switch {
	case err != nil && (owner == nil || !hosting.AwaitsImport(owner)): // the new home may have revoked the token
		return err
	case !session.Token.IsUnrestricted():
		return errRestricted
	}
	return nil
}

// newMovedError is temporary after an adoption, because the API forwards the request's repetition.
func newMovedError(owner *core.Account) *message.Refusal {
	destination := hosting.FindClientDestination(owner)
	refusal := message.Refuse(message.CodeForbidden, "this relay is not the home of the account any more: it has moved to relay %s", destination)
	if refusal.MovedTo = destination; owner.MoveState().Destination.Relay == destination {
		refusal.NewHome = owner.MoveState().Destination
	}
	if refusal.NewHome.IsAdoption {
		refusal.Code, refusal.RetryAfter, refusal.Detail = message.CodeNotReady, adoptionRetryDelay, "the account is moving to another machine of this operator; repeat the request"
		refusal.CanForward = len(owner.Keys()) == 0 || hosting.IsImportConfirmed(owner)
	}
	return refusal
}

// checkReader is checkSession for a read. An exported account with a notice passes, and refusal is then for the reads that follow it.
func (s *sessions) checkReader(session message.Session) (owner *core.Account, refusal, err error) {
	owner, err = s.checkSession(session)
	if err != nil && owner != nil && !owner.GetTransitNotice().IsZero() {
		if moved, isRefusal := errors.AsType[*message.Refusal](err); isRefusal && moved.MovedTo != 0 && !hosting.HasDueTransitNotices(owner) {
			moved.NoticesFor = identity.AccountID{}
		}
		return owner, err, nil
	}
	return owner, nil, err
}
