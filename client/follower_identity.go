package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
)

// A subscription outlives the rename of its account, and a stream outlives the move of its opener.
// Later requests then need the account's ID, or another opener.

// maxOpenerCandidates bounds the requests of one search for an opener, because a relay can lose all its accounts.
const maxOpenerCandidates = 16

func hasCode(err error, code Code) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.Code == code
}

func isCredentialRefusal(err error) bool {
	return hasCode(err, CodeUnauthorized) || hasCode(err, CodeForbidden)
}

func mayBeRenamed(refusal *Error) bool { return refusal.Code == CodeForbidden && refusal.MovedTo == "" }

// findReconnectionCause returns nil if an error event ends only the subscription at position.
// After io.EOF, the next connection uses the account's ID.
func (f *Follower) findReconnectionCause(event Event, position *AccountCursor) error {
	switch {
	case position == nil || event.Error.IsTemporary():
		return event.Error
	case position.Cursor != "" && mayBeRenamed(event.Error):
		if err := f.recordRename(f.running, position.Account, event.Error); !isPermanent(err) {
			return cmp.Or(err, io.EOF)
		}
	}
	return nil
}

// getCurrentName returns the ID of a followed account that was renamed, and otherwise account.
func (f *Follower) getCurrentName(account string) string {
	if id, isRenamed := f.renamedIDs.Load(account); isRenamed {
		return id.(string)
	}
	return account
}

// recordRename returns nil if account, which got refusal, has an ID to use instead. A cursor is valid
// only for its own account, so with one, the token of another account reads and acknowledges nothing.
func (f *Follower) recordRename(ctx context.Context, account string, refusal error) error {
	if isAccountID(f.getCurrentName(account)) {
		return refusal
	}
	identity, err := f.opener.client.Identify(ctx, f.tokens[account])
	if err == nil && !isAccountID(identity.ID) {
		return refusal
	} else if err == nil {
		f.renamedIDs.Store(account, identity.ID)
	}
	return err
}

// callAsOpener repeats request with another opener if the relay refuses one that it has accepted before.
func (f *Follower) callAsOpener(ctx context.Context, request func(opener *Account) error) error {
	opener := f.currentOpener.Load()
	err := request(opener)
	if isCredentialRefusal(err) && f.hasConnected.Load() {
		replacement, searchError := f.findOpener(ctx, opener.credential)
		if replacement == nil {
			return cmp.Or(searchError, err)
		}
		f.currentOpener.Store(replacement)
		err = request(replacement)
	}
	if err == nil {
		f.hasConnected.Store(true)
	}
	return err
}

// findOpener returns nil if no token that it tries is valid, and the error if the relay cannot tell yet.
func (f *Follower) findOpener(ctx context.Context, refused Credential) (*Account, error) {
	tokens := []string{refused.Token}
	for account, token := range f.tokens {
		if _, isEnded := f.endedAccounts.Load(account); !isEnded && !slices.Contains(tokens, token) {
			tokens = append(tokens, token)
		}
		if len(tokens) == maxOpenerCandidates {
			break
		}
	}
	for _, token := range tokens {
		identity, err := f.opener.client.Identify(ctx, token)
		switch {
		case err == nil:
			return f.opener.client.Account(identity.ID, token), nil
		case !isPermanent(err):
			return nil, err
		}
	}
	return nil, nil
}
