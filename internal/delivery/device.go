package delivery

import (
	"cmp"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

var errRestricted = message.Refuse(message.CodeForbidden,
	`the token is restricted: managing other tokens and exporting the account need one that starts with "hm_owner_", which the operator can issue`)

// HasPushSubscription reports whether the token of wakeUp is valid and still has its subscription.
func (s *settings) HasPushSubscription(wakeUp message.WakeUp) bool {
	owner, _, err := s.sessions.checkReader(wakeUp.Session)
	return err == nil && owner.GetDevice(wakeUp.Token).Push == wakeUp.Push
}

// ListDevices implements message.OwnerService.
func (s *settings) ListDevices(session message.Session) ([]message.Device, error) {
	owner, err := s.sessions.checkSession(session)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(s.describeDevices(owner), func(listed message.Device) bool {
		return !session.Token.IsUnrestricted() && listed.Token != session.Token
	}), nil
}

// ListAccountDevices is ListDevices for the operator.
func (s *settings) ListAccountDevices(id identity.AccountID) ([]message.Device, error) {
	owner, err := s.sessions.findServedAccount(id)
	if err != nil {
		return nil, err
	}
	return s.describeDevices(owner), nil
}

func (s *settings) describeDevices(owner *core.Account) (devices []message.Device) {
	for token := range owner.HeldTokens {
		stored := owner.GetDevice(token.Hash)
		devices = append(devices, message.Device{
			Token: token.Hash, Name: stored.Name, IsDormant: s.IsDormant(owner, token.Hash), IsVoid: owner.IsVoid(token), Push: stored.Push,
		})
	}
	return devices
}

func checkDeviceName(name string) error {
	if len(name) > message.MaxDeviceNameSize {
		return message.Refuse(message.CodeInvalid, "name has %d bytes, the limit is %d", len(name), message.MaxDeviceNameSize)
	}
	return nil
}

// AddDevice implements message.OwnerService.
func (s *settings) AddDevice(now clock.Instant, session message.Session, added message.Device, done func(error)) {
	owner, err := s.sessions.checkSession(session)
	if err = cmp.Or(err, s.sessions.CheckUnrestricted(session), checkDeviceName(added.Name)); err == nil && !owner.AcceptsToken(added.Token) {
		err = cmp.Or(s.checkTokenLifetime(owner), s.storage.CheckSettingSpace(), s.storage.checkTokenEventSpace(owner))
	}
	if err != nil {
		done(err)
		return
	}
	if s.admitToken(now, owner, added.Token, done) {
		s.createToken(now, owner, message.CreatedToken{Hash: added.Token, Name: added.Name}, mailbox.Cursor{})
		s.events.AwaitCommit(now, core.Completion{Done: done})
	}
}

// findOwnDevice returns the token with that ID among those that session may manage, and all of those.
func (s *settings) findOwnDevice(session message.Session, tokenID string) (found message.Device, devices []message.Device, err error) {
	if devices, err = s.ListDevices(session); err != nil {
		return found, nil, err
	}
	if index := slices.IndexFunc(devices, func(candidate message.Device) bool { return candidate.Token.FormatID() == tokenID }); index >= 0 {
		return devices[index], devices, nil
	}
	return found, nil, cmp.Or[error](s.sessions.CheckUnrestricted(session), message.Refuse(message.CodeNotFound, "the account has no token with ID %.40q", tokenID))
}

// RenameDevice implements message.OwnerService.
func (s *settings) RenameDevice(now clock.Instant, session message.Session, tokenID, name string, done func(error)) {
	found, _, err := s.findOwnDevice(session, tokenID)
	if err = cmp.Or(err, checkDeviceName(name), s.storage.CheckSettingSpace()); err != nil {
		done(err)
		return
	}
	owner := s.FindAccount(session.Account)
	stored := owner.GetDevice(found.Token)
	stored.Name = strings.Clone(name)
	s.events.AppendDevice(now, owner, stored, true)
	s.events.AwaitCommit(now, core.Completion{Done: done})
}

// RemoveDevice implements message.OwnerService.
func (s *settings) RemoveDevice(now clock.Instant, session message.Session, tokenID string, done func(error)) {
	found, devices, err := s.findOwnDevice(session, tokenID)
	isOtherUnrestricted := func(other message.Device) bool {
		return other.Token != found.Token && other.Token.IsUnrestricted() && !other.IsVoid
	}
	switch {
	case err != nil:
		done(err)
	case found.Token.IsUnrestricted() && !slices.ContainsFunc(devices, isOtherUnrestricted):
		done(message.Refuse(message.CodeConflict, "token %s is the account's last unrestricted one; create another first", tokenID))
	default:
		s.RevokeToken(now, session.Account, found.Token, done)
	}
}

// SetPushSubscription implements message.OwnerService.
func (s *settings) SetPushSubscription(now clock.Instant, session message.Session, push message.PushSubscription, done func(error)) {
	owner, err := s.sessions.checkSession(session)
	if err == nil && len(push.Endpoint) > message.MaxPushEndpointSize {
		err = message.Refuse(message.CodeInvalid, "endpoint has %d bytes, the limit is %d", len(push.Endpoint), message.MaxPushEndpointSize)
	}
	if err = cmp.Or(err, s.storage.CheckSettingSpace()); err != nil {
		done(err)
		return
	}
	stored := owner.GetDevice(session.Token)
	if push.Endpoint != "" && push.Endpoint == stored.Push.Endpoint { // the push service has bound it to that key
		push.Signer = stored.Push.Signer
	}
	stored.Push, stored.Push.Endpoint = push, strings.Clone(push.Endpoint)
	s.events.AppendDevice(now, owner, stored, true)
	s.events.AwaitCommit(now, core.Completion{Done: done})
}

// DropPushSubscription removes a subscription that its push service has ended, unless the device has replaced it.
func (s *settings) DropPushSubscription(now clock.Instant, ended message.WakeUp) {
	if owner, err := s.sessions.checkSession(ended.Session); err == nil && owner.GetDevice(ended.Token).Push == ended.Push {
		s.SetPushSubscription(now, ended.Session, message.PushSubscription{}, func(error) {})
	}
}
