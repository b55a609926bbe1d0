package delivery

import (
	"bytes"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

func (s *accountState) searchBlocked(id identity.AccountID) (index int, found bool) {
	return slices.BinarySearchFunc(s.blocked, id, compareAccountIDs)
}

func compareAccountIDs(a, b identity.AccountID) int { return bytes.Compare(a[:], b[:]) }

func (s *accountState) isBlocked(id identity.AccountID) bool {
	_, found := s.searchBlocked(id)
	return found
}

// applyBlock applies a record of KindBlock.
func (s *settings) applyBlock(owner *account, applied *record.Record) {
	state, id, blocked := owner.getState(), applied.Peer, applied.Blocked
	delete(state.blockedIn, id)
	if blocked && applied.BlockedIn != 0 {
		if state.blockedIn == nil {
			state.blockedIn = map[identity.AccountID]protocol.Incarnation{}
		}
		state.blockedIn[id] = applied.BlockedIn
	}
	switch index, found := state.searchBlocked(id); {
	case blocked && !found:
		state.blocked = slices.Insert(state.blocked, index, id)
		s.chargeBlockList(owner, 1)
	case found && !blocked:
		state.blocked = slices.Delete(state.blocked, index, index+1)
		s.chargeBlockList(owner, -1)
	}
}

// changeBlock sets BlockedIn only where a later home may exist: after a move or a data loss.
func (s *settings) changeBlock(now clock.Instant, owner *account, peer identity.AccountID, blocked bool) {
	change := record.Record{Kind: record.KindBlock, Peer: peer, Blocked: blocked}
	if blocked && (owner.home.MoveCounter > 0 || s.log.DataLossGeneration() > 0) {
		change.BlockedIn = s.events.getIncarnation(owner)
	}
	s.appendBlock(now, owner, &change)
}

func (s *settings) appendBlock(now clock.Instant, owner *account, change *record.Record) {
	s.applyBlock(owner, change)
	s.events.appendSetting(now, owner, change, true)
}

func (s *settings) chargeBlockList(owner *account, addedCount int) {
	s.inbox.ledger.Charge(owner.id, &owner.state.usage, quota.ClassRetained, int64(addedCount)*settingSize)
}

// SetBlocked implements message.Service. A blocked sender's messages fail with reason "blocked".
func (s *settings) SetBlocked(now clock.Instant, session message.Session, handle string, blocked bool, done func(error)) {
	owner, err := s.sessions.checkSession(session)
	peer, found := s.epochs.resolveName(handle)
	switch refusal := s.epochs.checkName(now, handle); {
	case err != nil:
		done(err)
	case refusal != nil:
		done(refusal)
	case !found:
		done(message.Refuse(message.CodeUnknownRecipient, "no account has the handle %q", handle))
	case s.storage.CheckSettingRoom() != nil:
		done(s.storage.CheckSettingRoom())
	case blocked && owner.state.usage[quota.ClassRetained] >= s.storage.getAllowance():
		done(errOwnShare)
	case blocked && len(owner.state.blocked) >= s.limits.BlockedPerAccount && !owner.state.isBlocked(peer):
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
	handles := make([]string, len(owner.state.blocked))
	for index, id := range owner.state.blocked {
		handles[index] = s.epochs.getName(id)
	}
	slices.Sort(handles)
	return handles, nil
}
