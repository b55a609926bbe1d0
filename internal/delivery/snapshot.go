package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// snapshotter restates live state as self-contained records. Compaction appends those to the log, and an
// export sends them to another relay.
type snapshotter struct {
	*environment
	accounts *accountTable
	events   *eventLog
	history  *history.History
}

// emitRecord consumes a record that is valid only during the call.
type emitRecord func(*record.Record)

func emitSettings(owner *account, emit emitRecord) {
	emit(newHomeRecord(owner))
	if gaps := owner.state.gaps; gaps != (dedup.Gaps{}) {
		emit(&record.Record{Kind: record.KindGaps, Account: owner.id, Gaps: gaps})
	}
	if moveState := owner.state.moveState; moveState != (record.MoveState{}) {
		emit(&record.Record{Kind: record.KindMoveState, Account: owner.id, MoveState: moveState})
	}
	emitStranded(owner, emit)
	emitQuarantine(owner, emit)
	emitOwnerSettings(owner, false, emit)
	emitClientSettings(owner, owner.state.tokens, owner.state.blockedIn, emit)
}

// emitClientSettings emits the settings that are the same at every home. An export has no blockedIn.
func emitClientSettings(owner *account, tokens []record.Token, blockedIn map[identity.AccountID]protocol.Incarnation, emit emitRecord) {
	state := owner.state
	for _, token := range tokens {
		emit(&record.Record{Kind: record.KindToken, Account: owner.id, Token: token, Freed: state.mailbox.Freed})
	}
	block := record.Record{Kind: record.KindBlock, Account: owner.id, Blocked: true}
	for _, peer := range state.blocked {
		block.Peer, block.BlockedIn = peer, blockedIn[peer]
		emit(&block)
	}
	for stamps := range slices.Chunk(state.absorbed, record.MaxAccepted) {
		emit(&record.Record{Kind: record.KindAbsorbed, Account: owner.id, Absorbed: stamps})
	}
}

func newHomeRecord(owner *account) *record.Record {
	state := owner.getState()
	home := &record.Record{Kind: record.KindHome, Account: owner.id, Home: owner.home, Freed: state.mailbox.Freed}
	if owner.hasLoggedCredentials {
		home.Credentials = &record.Credentials{Keys: owner.keys, InitialTokens: owner.initialTokens, Handle: owner.handle, Departures: state.departures}
	}
	return home
}

func (s *snapshotter) emitPair(pair *dedup.Pair, emit emitRecord) {
	part := &s.buffers.emitted
	part.Kind, part.Account, part.Peer, part.Pair = record.KindPair, s.accounts.all[pair.Recipient].id, pair.Sender, pair.State
	for remaining, more := pair.Accepted, true; more; more = len(remaining) > 0 {
		count := min(len(remaining), record.MaxAccepted)
		part.Pair.Accepted, remaining = remaining[:count], remaining[count:]
		emit(part)
	}
	released := pair.GetReleased()
	part.Kind, part.Released = record.KindReleased, record.Released{Released: released}
	for part.Released.Fingerprints = range slices.Chunk(released.Fingerprints, record.MaxFingerprints) {
		emit(part)
		part.Released.Offset += record.MaxFingerprints
	}
}

func (s *snapshotter) emitMessage(now clock.Instant, retained *outgoing, emit emitRecord) error {
	event, err := s.events.readEvent(retained.position)
	if err == nil {
		event.Roles, event.Outcome, event.Reason, event.Attempts = record.RoleState, retained.outcome, retained.reason, retained.attempts
		event.RecipientKey, event.NeedsKeyBinding = retained.RecipientKey, retained.needsKeyBinding
		if retained.isPending() {
			storeTimers(now, retained, event)
		}
		if retained.isPending() && retained.isOverdue {
			event.Roles |= record.RoleOverdue
		}
		emit(&s.buffers.record)
	}
	return err
}

func (s *snapshotter) emitEvent(entry *mailbox.Entry, emit emitRecord) error {
	event, err := s.events.readEvent(entry.Position)
	if err == nil {
		event.Roles &^= record.RoleState
		emit(&s.buffers.record)
	}
	return err
}
