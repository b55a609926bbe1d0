package delivery

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// accountSettings is the state that most accounts do not have.
type accountSettings struct {
	policy     record.Policy
	devices    []*device
	sendBudget ratelimit.Bucket // of policy.MessagesPerHour; see restoreSendBudgets
	wakeUp     pendingWakeUp
}

func (s *accountState) getSettings() *accountSettings {
	if s.settings == nil {
		s.settings = &accountSettings{}
	}
	return s.settings
}

func (s *accountState) getPolicy() record.Policy {
	if s.settings == nil {
		return record.Policy{}
	}
	return s.settings.policy
}

// getOperatorPolicy returns the part of the policy that stays on this relay while the account is away.
func (s *accountState) getOperatorPolicy() record.Policy {
	return record.Policy{Restriction: s.getPolicy().Restriction}
}

func (s *accountState) setPolicy(policy record.Policy) {
	settings := s.getSettings()
	if limit := float64(policy.MessagesPerHour); policy.MessagesPerHour != settings.policy.MessagesPerHour {
		settings.sendBudget = ratelimit.NewBucket(limit/time.Hour.Seconds(), limit)
	}
	settings.policy = policy
}

func (l *eventLog) appendPolicy(now clock.Instant, owner *account, policy record.Policy) {
	owner.getState().setPolicy(policy)
	l.appendSetting(now, owner, &record.Record{Kind: record.KindPolicy, Policy: policy}, true)
}

// emitOwnerSettings emits the policy and the devices. A move to another relay omits the operator's
// restriction, and the push subscriptions, which are bound to this relay's key.
func emitOwnerSettings(owner *account, leavesRelay bool, emit emitRecord) {
	settings := owner.state.settings
	if settings == nil {
		return
	}
	policy := settings.policy
	if leavesRelay {
		policy = record.Policy{Preferences: policy.Preferences}
	}
	if policy != (record.Policy{}) {
		emit(&record.Record{Kind: record.KindPolicy, Account: owner.id, Policy: policy})
	}
	for _, described := range settings.devices {
		stored := described.Device
		if leavesRelay {
			stored.Push = message.PushSubscription{}
		}
		emit(&record.Record{Kind: record.KindDevice, Account: owner.id, Device: &stored})
	}
}

// measureOwnerSettings estimates the size of what emitOwnerSettings, emitStranded and emitQuarantine emit.
func measureOwnerSettings(state *accountState) (size int64) {
	size = measureStranded(state.stranded) + measureQuarantine(state)
	if state.settings == nil {
		return size
	}
	for _, described := range state.settings.devices {
		size += 2*settingSize + int64(len(described.Name)+len(described.Push.Endpoint))
	}
	return size + settingSize
}

// GetPreferences implements message.OwnerService.
func (s *settings) GetPreferences(session message.Session) (message.Preferences, error) {
	owner, err := s.sessions.checkSession(session)
	if err != nil {
		return message.Preferences{}, err
	}
	return owner.state.getPolicy().Preferences, nil
}

// SetPreferences implements message.OwnerService.
func (s *settings) SetPreferences(now clock.Instant, session message.Session, preferences message.Preferences, fields []message.PolicyField, done func(error)) {
	owner, err := s.sessions.checkSession(session)
	if err = cmp.Or(err, s.storage.CheckSettingRoom()); err != nil {
		done(err)
		return
	}
	s.saveFields(now, owner, &record.Policy{Preferences: preferences}, fields, done)
}

// saveFields sets fields of the account's policy to their values in source.
func (s *settings) saveFields(now clock.Instant, owner *account, source *record.Policy, fields []message.PolicyField, done func(error)) {
	policy := owner.getState().getPolicy()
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
	return owner.getState().getPolicy().Restriction, nil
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
	switch policy := sender.state.getPolicy(); {
	case policy.IsSuspended:
		s.counters.refusedRestricted.Increment()
		return errSuspended
	case policy.MessagesPerHour > 0 && sender.state.settings.sendBudget.Available(now) < 1:
		s.counters.refusedRestricted.Increment()
		refusal := message.Refuse(message.CodeOverloaded, "the relay's operator limits this account to %d messages an hour", policy.MessagesPerHour)
		refusal.RetryAfter = sender.state.settings.sendBudget.ReadyAt(1).Sub(now)
		return refusal
	}
	return nil
}

func (s *accountState) chargeSendBudget(now clock.Instant) {
	if s.getPolicy().MessagesPerHour > 0 {
		s.settings.sendBudget.Charge(now, 1)
	}
}

// isStranger reports whether the recipient does not follow the sender in the active epoch, or in the
// request's if that is later: a relay that returns or activates late receives before it has caught up.
func (e *environment) isStranger(from *source) bool {
	recipient, sender := from.recipient, from.sender
	if e.epochs.active == nil || sender == recipient.id {
		return false
	}
	snapshot := e.epochs.active.Snapshot
	if from.epochNumber > e.epochs.active.Number {
		snapshot = cmp.Or(e.epochs.findByNumber(from.epochNumber), e.epochs.active).Snapshot
	}
	senderIndex, hasSender := snapshot.FindID(sender)
	recipientIndex, hasRecipient := snapshot.FindID(recipient.id)
	if !hasSender || !hasRecipient {
		return true
	}
	_, isFollowed := slices.BinarySearch(e.buffers.rows.ReadFollows(snapshot, recipientIndex), senderIndex)
	return !isFollowed
}

// refusesSender reports whether the recipient blocks the sender, or refuses it as a stranger.
func (e *environment) refusesSender(from *source) bool {
	return from.recipient.state.isBlocked(from.sender) || from.recipient.state.getPolicy().RefusesStrangers && e.isStranger(from)
}

// exceedsStrangerQuota reads the follow graph only for a pair that has reached the quota.
func (e *environment) exceedsStrangerQuota(from *source, pair *dedup.Pair) bool {
	quota := cmp.Or(int64(from.recipient.state.getPolicy().StrangerQuota), int64(e.limits.StrangerMessages))
	return int64(pair.UnreadCount) >= quota && e.isStranger(from)
}

// findDestination returns the relay that the account has moved to, or 0.
func (a *account) findDestination() identity.RelayTag {
	switch {
	case a == nil || a.state == nil:
		return 0
	case a.home.HasDestination():
		return a.home.Destination
	case a.home.Phase == record.PhaseDiscarded:
		return a.state.getPolicy().MovedTo
	}
	return 0
}

func newMovedError(destination identity.RelayTag) *message.Refusal {
	refusal := message.Refuse(message.CodeForbidden, "this relay is not the home of the account any more: it has moved to relay %s", destination)
	refusal.MovedTo = destination
	return refusal
}
