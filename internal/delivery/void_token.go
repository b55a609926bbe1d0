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

// isVoidOrReplaced reports whether errVoidToken is the reason why the token does not open the account.
func (a *account) isVoidOrReplaced(hash message.TokenHash) bool {
	token := a.GetToken(hash)
	return token.Status == record.TokenReplaced || a.IsHeld(token) && a.IsVoid(token)
}

func (l *Salvager) needsVoidRecord() bool {
	return l.isPromoted() && l.log.VoidGeneration() > l.state.VoidGeneration()
}

// voidAllTokens takes effect before its record is committed. A start that lacks the record repeats it, because
// Log.VoidGeneration is durable, and it then also lacks every token that was issued after the record.
func (l *Salvager) voidAllTokens(now clock.Instant) {
	if !l.needsVoidRecord() {
		return
	}
	voided := l.state.NewGapsRecord()
	voided.VoidGeneration = l.log.VoidGeneration()
	l.events.appendRecord(now, voided, true)
	for owner := range l.allAccounts {
		owner.notifyWatchers()
	}
	l.logger.Warn(`all tokens are void after a data loss; "hypermesh account token reissue --all" issues new ones`, "generation", l.state.VoidGeneration())
}

// voidAccountTokens must precede the record that lets the account continue, so that no crash separates the two unsafely.
func (s *settings) voidAccountTokens(now clock.Instant, owner *account) {
	for _, token := range slices.Collect(owner.HeldTokens) {
		if !owner.IsVoid(token) {
			token.Status = record.TokenVoid
			s.appendToken(now, owner, token, true)
		}
	}
	owner.notifyWatchers()
}

// validateInitialTokens exempts those of initialTokens that a command is about to add from the losses so far.
func (s *settings) validateInitialTokens(now clock.Instant, owner *account, initialTokens []message.TokenHash) {
	for _, hash := range initialTokens {
		if token := owner.GetToken(hash); s.state.VoidGeneration() > 0 && token == (record.Token{Hash: hash}) && !slices.Contains(owner.InitialTokens(), hash) {
			token.VoidGeneration = s.state.VoidGeneration()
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
	held := slices.Collect(owner.HeldTokens)
	index := slices.IndexFunc(held, func(token record.Token) bool { return token.Hash.FormatID() == tokenID })
	switch {
	case index < 0 && owner.AcceptsToken(hash):
		s.events.awaitCommit(now, completion{done: done})
	case index < 0:
		done(message.Refuse(message.CodeNotFound, "account %s has no token with ID %.40q", id, tokenID))
	case !owner.IsVoid(held[index]):
		done(message.Refuse(message.CodeConflict, "token %s is valid, expected a void one", tokenID))
	case hash.IsUnrestricted() != held[index].Hash.IsUnrestricted():
		done(message.Refuse(message.CodeInvalid, "the new token must start with %q if and only if token %s does", bearer.UnrestrictedPrefix, tokenID))
	case !owner.AcceptsToken(hash) && s.checkNewToken(owner, hash) != nil: // a crash can have left both tokens
		done(s.checkNewToken(owner, hash))
	default:
		if !owner.AcceptsToken(hash) { // first, so that the events stay held throughout
			s.events.appendDevice(now, owner, record.Device{Hash: hash, Name: owner.GetDevice(held[index].Hash).Name}, true)
			s.appendToken(now, owner, record.Token{Hash: hash, Status: record.TokenAdded, Acknowledged: held[index].Acknowledged, VoidGeneration: s.state.VoidGeneration()}, true)
		}
		s.limitRevocations(now, owner)
		s.saveToken(now, owner, record.Token{Hash: held[index].Hash, Status: record.TokenReplaced}, done)
	}
}

// FindVoidTokenAccount returns a served account that has a void token. It takes amortized constant time.
func (s *settings) FindVoidTokenAccount() (id identity.AccountID, found bool) {
	if !s.isPromoted() {
		return id, false
	}
	if owner := s.state.FindVoidTokenAccount(); owner != nil {
		return owner.ID(), true
	}
	return id, false
}

func (m *Mover) recordExportEpoch(now clock.Instant, owner *account) {
	changed := owner.MoveState()
	if changed.ExportEpoch = 0; m.epochs.active != nil {
		changed.ExportEpoch = m.epochs.active.Number
	}
	m.accounts.setMoveState(now, owner, changed)
}

// GetExportEpoch returns record.MoveState.ExportEpoch of an account, or 0.
func (m *Mover) GetExportEpoch(id identity.AccountID) uint64 {
	if owner := m.findAccount(id); owner != nil {
		return owner.MoveState().ExportEpoch
	}
	return 0
}

// MayHaveLostImport reports whether the relay's lost records may hold an import of an export whose
// record.MoveState.ExportEpoch is exportEpoch, and so a revocation of any of its tokens. It relies on no clock.
func (m *Mover) MayHaveLostImport(exportEpoch uint64) bool {
	return exportEpoch < max(m.GetVoidEnd(), m.relayVoidEnd)
}

// GetVoidEnd is GetLossEnd, or 0 if no loss of this log has voided its tokens.
func (m *Mover) GetVoidEnd() uint64 {
	if m.log.VoidGeneration() == 0 && m.state.VoidGeneration() == 0 {
		return 0
	}
	return m.GetLossEnd()
}
