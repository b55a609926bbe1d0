package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

func (t *accountTable) indexToken(owner *account, hash message.TokenHash) {
	t.tokenOwners[[8]byte(hash[:])] = owner.index
}

func (t *accountTable) addInitialTokens(owner *account, hashes []message.TokenHash) {
	for _, hash := range hashes {
		if !slices.Contains(owner.initialTokens, hash) {
			owner.initialTokens = append(owner.initialTokens, hash)
			t.indexToken(owner, hash)
		}
	}
}

// getToken returns the durable state of a token, which has default values if it was never stored.
func (a *account) getToken(hash message.TokenHash) record.Token {
	if a.state != nil {
		for index := range a.state.tokens {
			if a.state.tokens[index].Hash == hash {
				return a.state.tokens[index]
			}
		}
	}
	return record.Token{Hash: hash}
}

func (a *account) acceptsToken(hash message.TokenHash) bool {
	status := a.getToken(hash).Status
	return status == record.TokenAdded || status == record.TokenInitial && slices.Contains(a.initialTokens, hash)
}

// getValidTokens yields each token that opens the account.
func (a *account) getValidTokens(yield func(record.Token) bool) {
	for _, hash := range a.initialTokens {
		if token := a.getToken(hash); token.Status == record.TokenInitial && !yield(token) {
			return
		}
	}
	if a.state == nil {
		return
	}
	for _, token := range a.state.tokens {
		if token.Status == record.TokenAdded && !yield(token) {
			return
		}
	}
}

func (e *Engine) setToken(owner *account, token record.Token) {
	state := owner.getState()
	state.checkedToken = message.TokenHash{}
	index := slices.IndexFunc(state.tokens, func(stored record.Token) bool { return stored.Hash == token.Hash })
	isDefault := token == record.Token{Hash: token.Hash}
	if isDefault || token.Status == record.TokenRevoked {
		state.deleteDevice(token.Hash)
	}
	switch {
	case index >= 0 && isDefault:
		state.tokens = slices.Delete(state.tokens, index, index+1)
	case index >= 0:
		state.tokens[index] = token
	case !isDefault:
		state.tokens = append(state.tokens, token)
		e.accounts.indexToken(owner, token.Hash)
	}
}

// saveToken is appendToken, and calls done once the change is committed.
func (e *Engine) saveToken(now clock.Instant, owner *account, token record.Token, done func(error)) {
	e.appendToken(now, owner, token, true)
	e.events.awaitCommit(now, completion{done: done})
}

// appendToken changes a token, and frees the events that all tokens have acknowledged.
func (e *Engine) appendToken(now clock.Instant, owner *account, token record.Token, urgent bool) store.Position {
	e.setToken(owner, token)
	e.freeAcknowledged(owner)
	return e.events.appendSetting(now, owner, &record.Record{Kind: record.KindToken, Token: token, Freed: owner.state.mailbox.Freed}, urgent)
}

// Authenticate implements message.Service.
func (e *Engine) Authenticate(handle string, token message.TokenHash) (message.Session, error) {
	switch {
	case !e.isRecovered():
		return message.Session{}, errRecovering
	case e.epochs.active == nil:
		return message.Session{}, errNoEpoch
	}
	id, found := e.epochs.resolveName(handle)
	if owner := e.accounts.byID[id]; found && owner != nil && owner.acceptsToken(token) {
		return message.Session{Account: id, Token: token}, e.checkServed(owner)
	}
	if index, found := e.accounts.tokenOwners[[8]byte(token[:])]; found && e.accounts.all[index].acceptsToken(token) {
		return message.Session{}, message.Refuse(message.CodeForbidden, "the token does not open account %q", handle)
	}
	return message.Session{}, e.refuseAccount(id, errUnauthorized)
}

// checkSession returns the session's account, whose state is then allocated.
func (e *Engine) checkSession(session message.Session) (*account, error) {
	owner := e.accounts.byID[session.Account]
	switch {
	case !e.isRecovered():
		return nil, errRecovering
	case owner == nil || session.Token == message.TokenHash{}:
		return nil, e.refuseAccount(session.Account, errUnauthorized)
	case owner.getState().checkedToken != session.Token:
		if !owner.acceptsToken(session.Token) {
			return nil, e.refuseAccount(session.Account, errUnauthorized)
		}
		owner.state.checkedToken = session.Token
	}
	return owner, e.checkServed(owner)
}

func (e *Engine) checkServed(owner *account) error {
	if !owner.isServed() {
		return e.refuseAccount(owner.id, message.Refuse(message.CodeForbidden, "this relay is not the home of account %s", owner.id))
	}
	return nil
}

var errOtherShard = refuseTemporarily(message.CodeNotReady, "the account may be on another shard of the relay")

// refuseAccount returns refusal, unless another attempt may reach the account, or it has moved to another relay.
func (e *Engine) refuseAccount(id identity.AccountID, refusal *message.Refusal) error {
	if e.isOnOtherShard != nil && e.isOnOtherShard(id) {
		return errOtherShard
	}
	if destination := e.accounts.byID[id].findDestination(); destination != 0 {
		return newMovedError(destination)
	}
	return refusal
}

// AddToken implements message.Service. A new token sees every event that has not been freed.
func (e *Engine) AddToken(now clock.Instant, id identity.AccountID, hash message.TokenHash, done func(error)) {
	tokens, err := e.ListTokens(id)
	if len(tokens) >= e.limits.TokensPerAccount && !slices.Contains(tokens, hash) {
		err = newTokenLimitError(id, e.limits.TokensPerAccount)
	}
	if err != nil {
		done(err)
		return
	}
	owner := e.accounts.byID[id]
	token := owner.getToken(hash)
	token.Status = record.TokenAdded
	e.saveToken(now, owner, token, done)
}

func newTokenLimitError(id identity.AccountID, limit int) error {
	return message.Refuse(message.CodeConflict, "account %s already has the limit of %d tokens", id, limit)
}

// RevokeToken implements message.Service.
func (e *Engine) RevokeToken(now clock.Instant, id identity.AccountID, hash message.TokenHash, done func(error)) {
	owner, err := e.findServedAccount(id)
	if err == nil && !owner.acceptsToken(hash) {
		err = message.Refuse(message.CodeNotFound, "account %s has no such token", id)
	}
	if err != nil {
		done(err)
		return
	}
	token := record.Token{Hash: hash}
	if slices.Contains(owner.initialTokens, hash) {
		token.Status = record.TokenRevoked
	}
	delete(e.accounts.tokenOwners, [8]byte(hash[:]))
	e.saveToken(now, owner, token, done)
	owner.notifyWatchers()
}

// ListTokens implements message.Service.
func (e *Engine) ListTokens(id identity.AccountID) (hashes []message.TokenHash, err error) {
	owner, err := e.findServedAccount(id)
	if err != nil {
		return nil, err
	}
	for token := range owner.getValidTokens {
		hashes = append(hashes, token.Hash)
	}
	return hashes, nil
}
