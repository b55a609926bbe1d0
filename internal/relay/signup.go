package relay

import (
	"context"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// signUpPool implements api.Pool with the commands of an accounts.Pool.
type signUpPool struct{ *accountDriver }

func (p signUpPool) CreateInvitation(ctx context.Context) (client.Invitation, error) {
	return runQuery(ctx, p.accountDriver, p.coordinator.Pool.CreateInvitation)
}

func (p signUpPool) Fill(ctx context.Context) error {
	return p.runCommand(ctx, p.coordinator.Pool.Fill)
}

func (p signUpPool) ListRequests(ctx context.Context) ([]client.SignUpRequest, error) {
	return runQuery(ctx, p.accountDriver, p.coordinator.Pool.ListRequests)
}

func (p signUpPool) Redeem(ctx context.Context, request client.SignUp) (status client.HandleStatus, needsCreation bool, err error) {
	err = p.runCommand(ctx, func(t *accounts.Task) (err error) {
		status, needsCreation, err = p.coordinator.Pool.Redeem(t, request)
		return err
	})
	return status, needsCreation, err
}

func (p signUpPool) FinishRedemption(ctx context.Context, request client.SignUp, isSpent bool) error {
	return p.runCommand(ctx, func(t *accounts.Task) error { return p.coordinator.Pool.FinishRedemption(t, request, isSpent) })
}

func (p signUpPool) GetHandle(ctx context.Context, account identity.AccountID) (client.HandleStatus, error) {
	return runQueryWith(ctx, p.accountDriver, p.coordinator.Pool.GetHandle, account)
}

func (p signUpPool) RequestHandle(ctx context.Context, account identity.AccountID, handle string) (client.HandleStatus, error) {
	return runQuery(ctx, p.accountDriver, func(t *accounts.Task) (client.HandleStatus, error) {
		return p.coordinator.Pool.RequestHandle(t, account, handle)
	})
}
