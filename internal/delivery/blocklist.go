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

// blockChange describes the latest record of KindBlock about one sender.
type blockChange struct {
	blockedIn protocol.Incarnation
	version   record.Version
}

// precedes reports whether the change is earlier than late. That of an earlier program has at most a generation.
func (c blockChange) precedes(late record.Version) bool {
	return c.version.Less(late) && (!c.version.IsZero() || !followsGeneration(c.blockedIn, late))
}

// applyBlock applies a record of KindBlock. An unblocking is remembered only if it has BlockedIn.
func (s *settings) applyBlock(owner *account, applied *record.Record) {
	state, id, blocked := owner.state, applied.Peer, applied.Blocked
	delete(state.blockChanges, id)
	if blocked || applied.BlockedIn != 0 {
		if state.blockChanges == nil {
			state.blockChanges = map[identity.AccountID]blockChange{}
		}
		state.blockChanges[id] = blockChange{applied.BlockedIn, applied.BlockVersion}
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
	change := record.Record{Kind: record.KindBlock, Peer: peer, Blocked: blocked, BlockVersion: s.events.getVersion()}
	if blocked && (owner.home.MoveCounter > 0 || s.log.DataLossGeneration() > 0) {
		change.BlockedIn = s.events.getIncarnation(owner)
	}
	s.appendBlock(now, owner, &change)
}

// maxUnblockingsBeforeLoss limits the unblockings that an account remembers, for a compacted late tail, while no loss is known.
const maxUnblockingsBeforeLoss = 256

// appendBlock remembers up to Limits.BlockedPerAccount unblockings. Any other raises a barrier.
func (s *settings) appendBlock(now clock.Instant, owner *account, change *record.Record) {
	state := owner.getState()
	limit := s.limits.BlockedPerAccount
	if s.log.DataLossGeneration() == 0 {
		limit = min(limit, maxUnblockingsBeforeLoss)
	}
	isRemembered := state.blockChanges[change.Peer] != blockChange{} && !state.isBlocked(change.Peer)
	switch hasRoom := isRemembered || len(state.blockChanges)-len(state.blocked) < limit; {
	case change.Blocked:
	case hasRoom:
		change.BlockedIn = s.events.getIncarnation(owner)
	default:
		s.events.raiseBarriers(now, owner, record.Barriers{Unblocking: change.BlockVersion})
	}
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
