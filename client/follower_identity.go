package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A subscription outlives the rename of its account, and a stream outlives the move of its opener.
// Later requests then need the account's ID, or another opener.

// renameCollectionTime is how long a stream goes on after a refused subscription, so that one reconnection serves all.
const renameCollectionTime = 500 * time.Millisecond

// maxOpenerCandidates bounds the requests of one search for an opener, because a relay can lose all its accounts.
const maxOpenerCandidates = 16

func hasCode(err error, code Code) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.Code == code
}

func isCredentialRefusal(err error) bool {
	return hasCode(err, CodeUnauthorized) || hasCode(err, CodeForbidden)
}

func mayBeRenamed(refusal *Error) bool {
	return refusal != nil && refusal.Code == CodeForbidden && refusal.MovedTo == ""
}

// getCurrentName returns the ID of a followed account that was renamed, and otherwise account.
// isFinal reports that a refusal of that name does not call for identifyAccounts.
func (f *Follower) getCurrentName(account string) (name string, isFinal bool) {
	if stored, isIdentified := f.identifiedNames.Load(account); isIdentified {
		return stored.(string), true
	}
	return account, isAccountID(account)
}

// canIdentify reports whether the token of position is known to be that of its account. See identifyAccounts.
func (f *Follower) canIdentify(position *followedPosition) bool {
	return position.Cursor != "" || f.opener.credential == Credential{position.Account, position.Token} && f.opener.isAccepted.Load()
}

// explainRefusal returns refusal, unless it is that of the former handle of an account that has moved.
func (f *Follower) explainRefusal(account string, refusal *Error) *Error {
	if mayBeRenamed(refusal) {
		if moved, hasMoved := f.moveRefusals.Load(account); hasMoved {
			return moved.(*Error)
		}
	}
	return refusal
}

// identifyAccounts makes the names of accounts final, unless the relay cannot answer yet. A cursor is valid only
// for its own account, so with one, the token of another account reads and acknowledges nothing.
func (f *Follower) identifyAccounts(ctx context.Context, accounts []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, account := range accounts {
		group.Go(func() error {
			identity, err := f.opener.client.Identify(ctx, f.tokens[account])
			if err != nil && !isPermanent(err) {
				return err
			}
			if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && refusal.MovedTo != "" {
				identity.ID = refusal.NoticesFor
				f.moveRefusals.Store(account, refusal)
			}
			f.identifiedNames.LoadOrStore(account, cmp.Or(identity.ID, account))
			return nil
		})
	}
	return group.Wait()
}

// callAsOpener repeats request with another opener if the relay refuses one that it has accepted before, or cannot serve it.
// A relay that cannot commit refuses an unknown token with CodeNotReady, and still serves reads to a valid one.
func (f *Follower) callAsOpener(ctx context.Context, request func(opener *Account) error) error {
	opener := f.currentOpener.Load()
	err := request(opener)
	if err == nil {
		opener.isAccepted.Store(true)
	}
	if isUnconfirmed := hasCode(err, CodeNotReady); isUnconfirmed || isCredentialRefusal(err) && f.hasConnected.Load() {
		tokens := f.listOtherTokens(opener.credential.Token)
		if !isUnconfirmed { // its account may have been renamed
			tokens = slices.Insert(tokens, 0, opener.credential.Token)
		}
		replacement, searchError := f.findOpener(ctx, tokens)
		if replacement == nil {
			if refusal, _ := errors.AsType[*Error](err); searchError == nil && mayBeRenamed(refusal) { // only the token can name a renamed account's new home
				if _, identityError := f.opener.client.Identify(ctx, opener.credential.Token); isMoveRefusal(identityError) {
					return identityError
				}
			}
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

// listOtherTokens returns a sample of the tokens of the accounts that are still followed.
func (f *Follower) listOtherTokens(refusedToken string) (tokens []string) {
	for account, token := range f.tokens {
		if _, isEnded := f.endedAccounts.Load(account); !isEnded && token != refusedToken && !slices.Contains(tokens, token) {
			tokens = append(tokens, token)
		}
		if len(tokens) == maxOpenerCandidates-1 {
			break
		}
	}
	return tokens
}

// findOpener returns nil if none of tokens is valid, and the error if the relay cannot tell yet.
func (f *Follower) findOpener(ctx context.Context, tokens []string) (*Account, error) {
	var temporaryRefusal error
	for _, token := range tokens {
		identity, err := f.opener.client.Identify(ctx, token)
		switch {
		case err == nil:
			return f.opener.client.Account(identity.ID, token), nil
		case hasCode(err, CodeNotReady):
			temporaryRefusal = err
		case !isPermanent(err):
			return nil, err
		}
	}
	return nil, temporaryRefusal
}
