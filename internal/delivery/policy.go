package delivery

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// GetPreferences implements message.OwnerService.
func (s *settings) GetPreferences(session message.Session) (message.Preferences, error) {
	owner, err := s.sessions.checkSession(session)
	if err != nil {
		return message.Preferences{}, err
	}
	return owner.Policy().Preferences, nil
}

// SetPreferences implements message.OwnerService.
func (s *settings) SetPreferences(now clock.Instant, session message.Session, preferences message.Preferences, fields []message.PolicyField, done func(error)) {
	owner, err := s.sessions.checkSession(session)
	if err = cmp.Or(err, s.storage.CheckSettingSpace()); err != nil {
		done(err)
		return
	}
	s.saveFields(now, owner, &record.Policy{Preferences: preferences}, fields, done)
}

// saveFields sets fields of the account's policy to their values in source.
func (s *settings) saveFields(now clock.Instant, owner *core.Account, source *record.Policy, fields []message.PolicyField, done func(error)) {
	policy := owner.Policy()
	for _, field := range fields {
		policy.SetField(field, source, s.events.GetIncarnation(owner))
	}
	s.events.AppendPolicy(now, owner, policy)
	s.events.AwaitCommit(now, core.Completion{Done: done})
}

// GetRestriction implements message.OwnerService.
func (s *settings) GetRestriction(id identity.AccountID) (message.Restriction, error) {
	owner, err := s.sessions.findServedAccount(id)
	if err != nil {
		return message.Restriction{}, err
	}
	return owner.Policy().Restriction, nil
}

// SetRestriction implements message.OwnerService. Messages that are already saved are still delivered.
func (s *settings) SetRestriction(now clock.Instant, id identity.AccountID, restriction message.Restriction, fields []message.PolicyField, done func(error)) {
	owner, err := s.sessions.findServedAccount(id)
	if err != nil {
		done(err)
		return
	}
	s.salvager.RecordRestrictionChoice(now, id, restriction, fields, func(error) {}) // first, so that no log has the policy alone
	s.saveFields(now, owner, &record.Policy{Restriction: restriction}, fields, done)
}
