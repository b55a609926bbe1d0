package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// changeBlock sets BlockedIn only where a later home may exist: after a move or a data loss.
func (s *settings) changeBlock(now clock.Instant, owner *account, peer identity.AccountID, blocked bool) {
	change := record.Record{Kind: record.KindBlock, Peer: peer, Blocked: blocked}
	if blocked && (owner.Home().MoveCounter > 0 || s.log.DataLossGeneration() > 0) {
		change.BlockedIn = s.events.getIncarnation(owner)
	}
	s.events.appendSetting(now, owner, &change, true)
}

// SetBlocked implements message.Service. A blocked sender's messages fail with reason "blocked".
func (s *settings) SetBlocked(now clock.Instant, session message.Session, handle string, blocked bool, done func(error)) {
	owner, err := s.sessions.checkSession(session)
	peer, found := s.epochs.resolveName(handle)
	switch refusal := s.epochs.CheckAccountName(now, handle); {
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
	case blocked && len(owner.Blocked()) >= s.limits.BlockedPerAccount && !owner.IsBlocked(peer):
		done(message.Refuse(message.CodeConflict, "the block list already has the limit of %d accounts", s.limits.BlockedPerAccount))
	default:
		s.changeBlock(now, owner, peer, blocked)
		s.events.awaitCommit(now, completion{done: done})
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
		handles[index] = s.epochs.getName(id)
	}
	slices.Sort(handles)
	return handles, nil
}
