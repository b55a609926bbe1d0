package delivery

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// getOperatorPolicy returns the part of the policy that stays on this relay while the account is away.
func (a *account) getOperatorPolicy() record.Policy {
	return record.Policy{Restriction: a.Policy().Restriction}
}

// getSendBudget returns the bucket of an account that has a MessagesPerHour. See also restoreSendBudgets.
func (a *account) getSendBudget() *ratelimit.Bucket {
	volatile := a.getVolatile()
	if volatile.sendBudget == nil {
		limit := float64(a.Policy().MessagesPerHour)
		volatile.sendBudget = new(ratelimit.NewBucket(limit/time.Hour.Seconds(), limit))
	}
	return volatile.sendBudget
}

func (l *eventLog) appendPolicy(now clock.Instant, owner *account, policy record.Policy) {
	if policy.MessagesPerHour != owner.Policy().MessagesPerHour {
		owner.getVolatile().sendBudget = nil
	}
	l.appendSetting(now, owner, &record.Record{Kind: record.KindPolicy, Policy: policy}, true)
}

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
func (s *settings) saveFields(now clock.Instant, owner *account, source *record.Policy, fields []message.PolicyField, done func(error)) {
	policy := owner.Policy()
	for _, field := range fields {
		policy.SetField(field, source)
	}
	s.events.appendPolicy(now, owner, policy)
	s.events.awaitCommit(now, completion{done: done})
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
	s.saveFields(now, owner, &record.Policy{Restriction: restriction}, fields, done)
}

var errSuspended = message.Refuse(message.CodeForbidden, "the relay's operator has suspended this account: it can read and export, but not send")

// checkRestriction returns why the operator lets sender send nothing at present, or nil.
func (s *submitter) checkRestriction(now clock.Instant, sender *account) error {
	switch policy := sender.Policy(); {
	case policy.IsSuspended:
		s.counters.refusedRestricted.Increment()
		return errSuspended
	case policy.MessagesPerHour > 0 && sender.getSendBudget().Available(now) < 1:
		s.counters.refusedRestricted.Increment()
		refusal := message.Refuse(message.CodeOverloaded, "the relay's operator limits this account to %d messages an hour", policy.MessagesPerHour)
		refusal.RetryAfter = sender.getSendBudget().ReadyAt(1).Sub(now)
		return refusal
	}
	return nil
}

func (a *account) chargeSendBudget(now clock.Instant) {
	if a.Policy().MessagesPerHour > 0 {
		a.getSendBudget().Charge(now, 1)
	}
}

// findDestination returns the relay that the account, which may be nil, has moved to, or 0.
func (a *account) findDestination() identity.RelayTag {
	if a == nil {
		return 0
	}
	return a.FindDestinationOf(a.Home())
}

func newMovedError(destination identity.RelayTag) *message.Refusal {
	refusal := message.Refuse(message.CodeForbidden, "this relay is not the home of the account any more: it has moved to relay %s", destination)
	refusal.MovedTo = destination
	return refusal
}
