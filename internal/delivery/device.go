package delivery

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// device is the stored description of a token, and the state of its wake-ups.
type device struct {
	record.Device
	wokenAt clock.Instant
	// At wokenAt the token had acknowledged up to wokenAfter, and events up to wokenThrough were visible.
	wokenAfter   mailbox.Cursor
	wokenThrough protocol.Sequence
	wokenNotice  protocol.Sequence // the newest provisional notice at wokenAt
}

var errRestricted = message.Refuse(message.CodeForbidden,
	`the token is restricted: managing other tokens and exporting the account need one that starts with "hm_owner_", which the operator can issue`)

// findDevice returns nil for a token of which nothing is stored.
func (s *accountState) findDevice(hash message.TokenHash) *device {
	if s.settings != nil {
		for _, candidate := range s.settings.devices {
			if candidate.Hash == hash {
				return candidate
			}
		}
	}
	return nil
}

// getDevice returns default values for a token of which nothing is stored.
func (s *accountState) getDevice(hash message.TokenHash) record.Device {
	if found := s.findDevice(hash); found != nil {
		return found.Device
	}
	return record.Device{Hash: hash}
}

// HasPushSubscription reports whether the token of wakeUp is valid and still has its subscription.
func (s *settings) HasPushSubscription(wakeUp message.WakeUp) bool {
	owner, _, err := s.sessions.checkReader(wakeUp.Session)
	return err == nil && owner.state.getDevice(wakeUp.Token).Push == wakeUp.Push
}

func (s *accountState) setDevice(stored record.Device) {
	if found := s.findDevice(stored.Hash); found != nil {
		found.Device = stored
		return
	}
	settings := s.getSettings()
	settings.devices = append(settings.devices, &device{Device: stored})
}

func (s *accountState) deleteDevice(hash message.TokenHash) {
	if s.settings != nil {
		s.settings.devices = slices.DeleteFunc(s.settings.devices, func(candidate *device) bool { return candidate.Hash == hash })
	}
}

func (l *eventLog) appendDevice(now clock.Instant, owner *account, stored record.Device, urgent bool) {
	owner.getState().setDevice(stored)
	l.appendSetting(now, owner, &record.Record{Kind: record.KindDevice, Device: &stored}, urgent)
}

// countMissedDays is called when acknowledged has advanced. It counts changes of the date, not their
// size, so a wrong calendar clock makes no token dormant early.
func (l *eventLog) countMissedDays(now clock.Instant, owner *account, acknowledged record.Token) {
	if own := owner.state.getDevice(acknowledged.Hash); own.MissedDayCount > 0 {
		own.MissedDayCount = 0
		l.appendDevice(now, owner, own, false)
	}
	for token := range owner.getHeldTokens {
		if token.Hash == acknowledged.Hash || !token.Acknowledged.Events.Less(acknowledged.Acknowledged.Events) {
			continue
		}
		other, day := owner.state.getDevice(token.Hash), uint32(l.wall(now).Unix()/int64(24*time.Hour/time.Second))
		if other.MissedDay != day && !l.isDormant(owner, token.Hash) {
			other.MissedDay, other.MissedDayCount = day, other.MissedDayCount+1
			l.appendDevice(now, owner, other, false)
		}
	}
}

// isDormant reports whether events are deleted without the acknowledgement of this token.
func (e *environment) isDormant(owner *account, hash message.TokenHash) bool {
	found := owner.state.findDevice(hash)
	return found != nil && int64(found.MissedDayCount) > int64(e.limits.DormantTokenDays)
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

func (s *settings) describeDevices(owner *account) (devices []message.Device) {
	for token := range owner.getHeldTokens {
		stored := owner.getState().getDevice(token.Hash)
		devices = append(devices, message.Device{
			Token: token.Hash, Name: stored.Name, IsDormant: s.isDormant(owner, token.Hash), IsVoid: owner.isVoid(token), Push: stored.Push,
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
	if err = cmp.Or(err, s.sessions.CheckUnrestricted(session), checkDeviceName(added.Name)); err == nil && !owner.acceptsToken(added.Token) {
		err = s.storage.CheckSettingRoom()
	}
	if err != nil {
		done(err)
		return
	}
	if !s.admitToken(now, owner, added.Token, done) {
		return
	}
	s.events.appendDevice(now, owner, record.Device{Hash: added.Token, Name: strings.Clone(added.Name)}, true)
	s.AddToken(now, session.Account, added.Token, done)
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
	if err = cmp.Or(err, checkDeviceName(name), s.storage.CheckSettingRoom()); err != nil {
		done(err)
		return
	}
	owner := s.accounts.byID.Get(session.Account)
	stored := owner.state.getDevice(found.Token)
	stored.Name = strings.Clone(name)
	s.events.appendDevice(now, owner, stored, true)
	s.events.awaitCommit(now, completion{done: done})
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
