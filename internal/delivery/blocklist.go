package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// SetBlocked implements message.Service. A blocked sender's messages fail with reason "blocked".
func (s *settings) SetBlocked(now clock.Instant, session message.Session, handle string, blocked bool, done func(error)) {
	s.setMembership(now, session, handle, record.RelationBlocked, blocked, done)
}

// SetAllowed implements message.Service.
func (s *settings) SetAllowed(now clock.Instant, session message.Session, handle string, allowed bool, done func(error)) {
	s.setMembership(now, session, handle, record.RelationAllowed, allowed, done)
}

func getList(owner *core.Account, list record.Relation) (members []identity.AccountID, name string) {
	if list == record.RelationBlocked {
		return owner.Blocked(), "block"
	}
	return owner.Allowed(), "allow"
}

// setMembership adds an account to one list, which removes it from the other, or removes it from that list only.
func (s *settings) setMembership(now clock.Instant, session message.Session, handle string, list record.Relation, isMember bool, done func(error)) {
	owner, err := s.sessions.checkSession(session)
	if err != nil {
		done(err)
		return
	}
	peer, err := s.resolvePeer(now, handle)
	present := owner.GetRelation(peer)
	switch members, name := getList(owner, list); {
	case err != nil:
	case isMember && owner.GetRelationBytes() >= s.storage.getAllowance(): // whatever its messages take, which can wait for days
		err = errOwnLists
	case isMember && len(members) >= s.Limits.BlockedPerAccount && present != list:
		err = message.Refuse(message.CodeConflict, "the %s list already has the limit of %d accounts", name, s.Limits.BlockedPerAccount)
	case isMember:
		s.events.ChangeRelation(now, owner, peer, list)
	case present == list || present == record.RelationNone:
		s.events.ChangeRelation(now, owner, peer, record.RelationNone)
	}
	if err != nil {
		done(err)
		return
	}
	if list == record.RelationAllowed && !isMember {
		s.events.ForgetWrittenTo(now, owner, peer)
	}
	s.events.AwaitCommit(now, core.Completion{Done: done})
}

// resolvePeer returns the account that a change of a list names, or the reason to refuse that change.
func (s *settings) resolvePeer(now clock.Instant, handle string) (identity.AccountID, error) {
	peer, found := s.Epochs.ResolveName(handle)
	if refusal := s.Epochs.CheckAccountName(now, handle); refusal != nil {
		return peer, refusal
	}
	if !found {
		return peer, message.Refuse(message.CodeUnknownRecipient, "no account has the handle %.80q", handle)
	}
	return peer, s.storage.CheckSettingSpace()
}

// ListBlocked implements message.Service. The result is sorted.
func (s *settings) ListBlocked(session message.Session) ([]string, error) {
	return s.listMembers(session, record.RelationBlocked)
}

// ListAllowed implements message.Service. The result is sorted.
func (s *settings) ListAllowed(session message.Session) ([]string, error) {
	return s.listMembers(session, record.RelationAllowed)
}

func (s *settings) listMembers(session message.Session, list record.Relation) ([]string, error) {
	owner, err := s.sessions.checkSession(session)
	if err != nil {
		return nil, err
	}
	members, _ := getList(owner, list)
	return s.listNames(members), nil
}

func (s *settings) listNames(ids []identity.AccountID) []string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = s.Epochs.GetName(id)
	}
	slices.Sort(names)
	return names
}
