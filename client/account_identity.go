package client

import (
	"context"
	"errors"
)

// identificationError is the failure of a whoami request that followed a refusal, so it leaves no doubt about a send.
type identificationError struct{ error }

func (e identificationError) Unwrap() error { return e.error }

// callAccount is callJSON for a path below the account's own.
func callAccount[Output any](ctx context.Context, a *Account, method, subpath string, input any) (Output, error) {
	return callAcrossRename(ctx, a, func(current *Account) (Output, error) {
		return callJSON[Output](ctx, a.client, current.newRequest(method, subpath), input)
	})
}

// callAcrossRename changes to the account's ID if the relay refuses a handle that it has accepted before.
// Without that proof, the token could be another account's.
func callAcrossRename[Output any](ctx context.Context, a *Account, call func(current *Account) (Output, error)) (Output, error) {
	if identified := a.identified.Load(); identified != nil {
		return call(identified)
	}
	output, err := call(a)
	if err == nil {
		a.isAccepted.Store(true)
	}
	if refusal, _ := errors.AsType[*Error](err); !mayBeRenamed(refusal) || !a.isAccepted.Load() || isAccountID(a.credential.Account) {
		return output, err
	}
	identity, err := a.client.Identify(ctx, a.credential.Token)
	if err != nil {
		return output, identificationError{err}
	}
	a.identified.Store(a.client.Account(identity.ID, a.credential.Token))
	return call(a.identified.Load())
}
