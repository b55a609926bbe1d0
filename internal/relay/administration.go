package relay

import (
	"cmp"
	"context"
	"io"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// adopterDialTimeout bounds the wait for a machine that has failed silently.
const adopterDialTimeout = 3 * time.Second

// administration implements api.Administration with the commands of an accounts.Coordinator.
type administration struct {
	*accountDriver
	relay *Relay
}

// runAccountCommand runs a command whose only argument is the name of an account.
func (a administration) runAccountCommand(ctx context.Context, command func(*accounts.Task, string) error, account string) error {
	return a.runCommand(ctx, func(t *accounts.Task) error { return command(t, account) })
}

// runQueryWith runs a query that has one argument.
func runQueryWith[Argument, Result any](ctx context.Context, d *accountDriver, query func(*accounts.Task, Argument) (Result, error), argument Argument) (Result, error) {
	return runQuery(ctx, d, func(t *accounts.Task) (Result, error) { return query(t, argument) })
}

func (a administration) ConfirmFirstStart(ctx context.Context) error {
	return a.runCommand(ctx, a.coordinator.ConfirmFirstStart)
}

func (a administration) AcceptDataLoss(ctx context.Context) error {
	return a.runCommand(ctx, a.coordinator.AcceptDataLoss)
}

func (a administration) Rebalance(ctx context.Context) error {
	return a.runCommand(ctx, func(*accounts.Task) error { return a.coordinator.StartRebalance() })
}

func (a administration) ListAccounts(ctx context.Context) ([]client.HostedAccount, error) {
	return runQuery(ctx, a.accountDriver, a.coordinator.ListAccounts)
}

func (a administration) ListAccountPage(ctx context.Context, after string, limit int) (client.AccountList, error) {
	return runQuery(ctx, a.accountDriver, func(t *accounts.Task) (client.AccountList, error) {
		return a.coordinator.ListAccountPage(t, after, limit)
	})
}

func (a administration) CreateAccount(ctx context.Context, account client.NewAccount) (client.Enrolment, error) {
	return runQueryWith(ctx, a.accountDriver, a.coordinator.CreateAccount, account)
}

func (a administration) SignEnrolment(ctx context.Context, account string) (client.Enrolment, error) {
	return runQueryWith(ctx, a.accountDriver, a.coordinator.SignEnrolment, account)
}

func (a administration) RotateKey(ctx context.Context, account string) (client.Enrolment, error) {
	return runQueryWith(ctx, a.accountDriver, a.coordinator.RotateKey, account)
}

func (a administration) GetRestriction(ctx context.Context, account string) (client.Restriction, error) {
	stored, err := runQueryWith(ctx, a.accountDriver, a.coordinator.GetRestriction, account)
	return convertRestriction(stored), err
}

func (a administration) UpdateRestriction(ctx context.Context, account string, update client.RestrictionUpdate) (client.Restriction, error) {
	stored, err := runQuery(ctx, a.accountDriver, func(t *accounts.Task) (message.Restriction, error) {
		return a.coordinator.UpdateRestriction(t, account, update)
	})
	return convertRestriction(stored), err
}

func convertRestriction(stored message.Restriction) client.Restriction {
	return client.Restriction{Suspended: stored.IsSuspended, MessagesPerHour: stored.MessagesPerHour}
}

func (a administration) ListTokens(ctx context.Context, account string) ([]client.Token, error) {
	return runQueryWith(ctx, a.accountDriver, a.coordinator.ListTokens, account)
}

func (a administration) PutToken(ctx context.Context, account string, digest client.TokenHash) (client.Token, error) {
	return a.storeToken(ctx, digest, func(t *accounts.Task, hash message.TokenHash) error { return a.coordinator.AddToken(t, account, hash) })
}

func (a administration) ReplaceToken(ctx context.Context, account, tokenID string, digest client.TokenHash) (client.Token, error) {
	return a.storeToken(ctx, digest, func(t *accounts.Task, hash message.TokenHash) error {
		return a.coordinator.ReplaceToken(t, account, tokenID, hash)
	})
}

func (a administration) storeToken(ctx context.Context, digest client.TokenHash, store func(*accounts.Task, message.TokenHash) error) (client.Token, error) {
	hash, err := message.ParseTokenDigest(digest.SHA256, digest.Unrestricted)
	if err != nil {
		return client.Token{}, err
	}
	return client.Token{ID: hash.FormatID()}, a.runCommand(ctx, func(t *accounts.Task) error { return store(t, hash) })
}

func (a administration) RevokeToken(ctx context.Context, account, tokenID string) error {
	return a.runCommand(ctx, func(t *accounts.Task) error { return a.coordinator.RevokeToken(t, account, tokenID) })
}

func (a administration) ExportAccount(ctx context.Context, account string, move client.Move, output io.Writer) error {
	return a.runCommand(ctx, func(t *accounts.Task) error { return a.coordinator.ExportAccount(t, account, move, output) })
}

func (a administration) ImportAccount(ctx context.Context, export io.Reader) (client.HostedAccount, error) {
	return runQueryWith(ctx, a.accountDriver, a.coordinator.ImportAccount, export)
}

// findAdopter implements api.Config.FindAdopter.
func (a administration) findAdopter() (adopter message.Destination) {
	for _, s := range a.relay.listShards() {
		s.ReadNode(func(n *node.Node) { adopter = cmp.Or(adopter, n.Delivery.Moves.GetAdopter()) })
	}
	return adopter
}

// checkNotImported implements api.Config.CheckNotImported.
func (a administration) checkNotImported(ctx context.Context, id identity.AccountID) error {
	return a.runCommand(ctx, func(t *accounts.Task) error { return a.coordinator.CheckNotImported(t, id) })
}

func (a administration) DiscardAccount(ctx context.Context, account string, force bool) error {
	return a.runCommand(ctx, func(t *accounts.Task) error { return a.coordinator.DiscardAccount(t, account, force) })
}

func (a administration) DeleteAccount(ctx context.Context, account string) error {
	return a.runAccountCommand(ctx, a.coordinator.DeleteAccount, account)
}

func (a administration) ForceDeleteAccount(ctx context.Context, account string) error {
	return a.runAccountCommand(ctx, a.coordinator.ForceDeleteAccount, account)
}

func (a administration) ListQuarantine(ctx context.Context) (converted []client.QuarantinedAccount, err error) {
	var listed []hosting.Quarantined
	listed, err = runQuery(ctx, a.accountDriver, a.coordinator.ListQuarantine)
	for _, quarantined := range listed {
		converted = append(converted, convertQuarantined(quarantined))
	}
	return converted, err
}

func (a administration) ApplyQuarantine(ctx context.Context, account string) error {
	return a.runAccountCommand(ctx, a.coordinator.ApplyQuarantine, account)
}

func (a administration) DiscardQuarantine(ctx context.Context, account string) error {
	return a.runAccountCommand(ctx, a.coordinator.DiscardQuarantine, account)
}

func (a administration) ListBlocked(ctx context.Context) ([]string, error) {
	return runQuery(ctx, a.accountDriver, a.coordinator.ListOperatorBlocks)
}

func (a administration) SetBlocked(ctx context.Context, sender string, isBlocked bool) error {
	return a.runCommand(ctx, func(t *accounts.Task) error { return a.coordinator.SetOperatorBlock(t, sender, isBlocked) })
}
