package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/bearer"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A missing record may be the revocation of any token, and may never turn up. So wherever an account continues without
// records that may have been committed, its tokens become void: after a data loss, a forced redirect, the reclaiming
// of a superseded copy, or an import that may repeat a lost one. Nothing makes a void token valid again.
// It keeps its device's name, cursor and events until ReplaceToken gives those to a new token.

var errVoidToken = message.Refuse(message.CodeUnauthorized, "the token is void, because the account continued without records that may have revoked it, "+
	`as after a data loss or a forced move; the relay's operator issues this device's new token with "hypermesh account token reissue"`)

// isVoid takes a token that the account holds.
func (a *account) isVoid(token record.Token) bool {
	return token.Status == record.TokenVoid || token.VoidGeneration < a.voidGeneration
}

// isVoidOrReplaced reports whether errVoidToken is the reason why the token does not open the account.
func (a *account) isVoidOrReplaced(hash message.TokenHash) bool {
	token := a.getToken(hash)
	return token.Status == record.TokenReplaced || a.isHeld(token) && a.isVoid(token)
}

func (l *lossHandler) needsVoidRecord() bool {
	return l.isRecovered() && l.log.VoidGeneration() > l.accounts.voidGeneration
}

// voidAllTokens takes effect before its record is committed. A start that lacks the record repeats it, because
// Log.VoidGeneration is durable, and it then also lacks every token that was issued after the record.
func (l *lossHandler) voidAllTokens(now clock.Instant) {
	if !l.needsVoidRecord() {
		return
	}
	l.accounts.raiseVoidGeneration(l.log.VoidGeneration())
	l.events.appendRecord(now, l.inbox.newGapsRecord(l.accounts), true)
	l.logger.Warn(`all tokens are void after a data loss; "hypermesh account token reissue --all" issues new ones`, "generation", l.accounts.voidGeneration)
}

// raiseVoidGeneration also voids the tokens that only the keys directory lists, whenever it does, since they have generation 0.
func (t *accountTable) raiseVoidGeneration(generation uint64) {
	if generation <= t.voidGeneration {
		return
	}
	t.voidGeneration, t.voidScanIndex = generation, 0
	for _, owner := range t.all {
		if owner.voidGeneration = generation; owner.state != nil {
			owner.state.checkedToken = message.TokenHash{}
			owner.notifyWatchers()
		}
	}
}

// voidAccountTokens must precede the record that lets the account continue, so that no crash separates the two unsafely.
func (s *settings) voidAccountTokens(now clock.Instant, owner *account) {
	for _, token := range slices.Collect(owner.getHeldTokens) {
		if !owner.isVoid(token) {
			token.Status = record.TokenVoid
			s.appendToken(now, owner, token, true)
		}
	}
	owner.getState()
	owner.notifyWatchers()
}

// validateInitialTokens exempts the initial tokens that a command has just added to earlier from the losses so far.
func (s *settings) validateInitialTokens(now clock.Instant, owner *account, earlier []message.TokenHash) {
	for _, hash := range owner.initialTokens {
		if token := owner.getToken(hash); owner.voidGeneration > 0 && token == (record.Token{Hash: hash}) && !slices.Contains(earlier, hash) {
			token.VoidGeneration = owner.voidGeneration
			s.appendToken(now, owner, token, true)
		}
	}
}

// ReplaceToken gives the name, cursor and rights of the void token with tokenID to the new token hash, and calls done
// once that is committed. The push subscription ends, because its device may have been revoked. A repetition succeeds.
func (s *settings) ReplaceToken(now clock.Instant, id identity.AccountID, tokenID string, hash message.TokenHash, done func(error)) {
	owner, err := s.sessions.findServedAccount(id)
	if err != nil {
		done(err)
		return
	}
	held := slices.Collect(owner.getHeldTokens)
	index := slices.IndexFunc(held, func(token record.Token) bool { return token.Hash.FormatID() == tokenID })
	switch {
	case index < 0 && owner.acceptsToken(hash):
		s.events.awaitCommit(now, completion{done: done})
	case index < 0:
		done(message.Refuse(message.CodeNotFound, "account %s has no token with ID %.40q", id, tokenID))
	case !owner.isVoid(held[index]):
		done(message.Refuse(message.CodeConflict, "token %s is valid, expected a void one", tokenID))
	case hash.IsUnrestricted() != held[index].Hash.IsUnrestricted():
		done(message.Refuse(message.CodeInvalid, "the new token must start with %q if and only if token %s does", bearer.UnrestrictedPrefix, tokenID))
	case !owner.acceptsToken(hash) && s.checkNewToken(owner, hash) != nil: // a crash can have left both tokens
		done(s.checkNewToken(owner, hash))
	default:
		if !owner.acceptsToken(hash) { // first, so that the events stay held throughout
			s.events.appendDevice(now, owner, record.Device{Hash: hash, Name: owner.getState().getDevice(held[index].Hash).Name}, true)
			s.appendToken(now, owner, record.Token{Hash: hash, Status: record.TokenAdded, Acknowledged: held[index].Acknowledged, VoidGeneration: owner.voidGeneration}, true)
		}
		s.limitRevocations(now, owner)
		s.saveToken(now, owner, record.Token{Hash: held[index].Hash, Status: record.TokenReplaced}, done)
	}
}

func (t *accountTable) rescanForVoidTokens(owner *account) {
	t.voidScanIndex = min(t.voidScanIndex, int(owner.index))
}

// FindVoidTokenAccount returns a served account that has a void token. It takes amortized constant time.
func (s *settings) FindVoidTokenAccount() (id identity.AccountID, found bool) {
	for table := s.accounts; s.isRecovered() && table.voidScanIndex < len(table.all); table.voidScanIndex++ {
		owner := table.all[table.voidScanIndex]
		for token := range owner.getHeldTokens {
			if owner.isServed() && owner.isVoid(token) {
				return owner.id, true
			}
		}
	}
	return id, false
}

func (m *mover) recordExportEpoch(now clock.Instant, owner *account) {
	changed := owner.getState().moveState
	if changed.ExportEpoch = 0; m.epochs.active != nil {
		changed.ExportEpoch = m.epochs.active.Number
	}
	m.hosting.setMoveState(now, owner, changed)
}

// GetExportEpoch returns record.MoveState.ExportEpoch of an account, or 0.
func (m *mover) GetExportEpoch(id identity.AccountID) uint64 {
	if owner := m.accounts.byID.Get(id); owner != nil && owner.state != nil {
		return owner.state.moveState.ExportEpoch
	}
	return 0
}

// MayHaveLostImport reports whether the relay's lost records may hold an import of an export whose
// record.MoveState.ExportEpoch is exportEpoch, and so a revocation of any of its tokens. It relies on no clock.
func (m *mover) MayHaveLostImport(exportEpoch uint64) bool {
	return exportEpoch < max(m.GetVoidEnd(), m.inbox.relayVoidEnd)
}

// GetVoidEnd is GetLossEnd, or 0 if no loss of this log has voided its tokens.
func (m *mover) GetVoidEnd() uint64 {
	if m.log.VoidGeneration() == 0 && m.accounts.voidGeneration == 0 {
		return 0
	}
	return m.GetLossEnd()
}
