package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/message"
)

// SetBlocked implements message.Service. A blocked sender's messages fail with reason "blocked".
func (s *settings) SetBlocked(now clock.Instant, session message.Session, handle string, blocked bool, done func(error)) {
	owner, err := s.sessions.checkSession(session)
	peer, found := s.Epochs.ResolveName(handle)
	switch refusal := s.Epochs.CheckAccountName(now, handle); {
	case err != nil:
		done(err)
	case refusal != nil:
		done(refusal)
	case !found:
		done(message.Refuse(message.CodeUnknownRecipient, "no account has the handle %q", handle))
	case s.storage.CheckSettingSpace() != nil:
		done(s.storage.CheckSettingSpace())
	case blocked && owner.Usage()[quota.ClassRetained] >= s.storage.getAllowance():
		done(errOwnShare)
	case blocked && len(owner.Blocked()) >= s.Limits.BlockedPerAccount && !owner.IsBlocked(peer):
		done(message.Refuse(message.CodeConflict, "the block list already has the limit of %d accounts", s.Limits.BlockedPerAccount))
	default:
		s.events.ChangeBlock(now, owner, peer, blocked)
		s.events.AwaitCommit(now, core.Completion{Done: done})
	}
}

// ListBlocked implements message.Service. The result is sorted.
func (s *settings) ListBlocked(session message.Session) ([]string, error) {
	owner, err := s.sessions.checkSession(session)
	if err != nil {
		return nil, err
	}
	handles := make([]string, len(owner.Blocked()))
	for index, id := range owner.Blocked() {
		handles[index] = s.Epochs.GetName(id)
	}
	slices.Sort(handles)
	return handles, nil
}
