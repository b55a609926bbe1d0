package relay

import (
	"context"
	"strings"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// maxListedQuarantine bounds the quarantined accounts of one shard that the status names and counts.
const maxListedQuarantine = 10

// addLossRemains returns what a data loss has left for the operator to do. The caller holds the shard's mutex.
func (s *shard) addLossRemains(status *client.RelayStatus) (problems []problem.Problem) {
	if id, found := s.node.Delivery.FindVoidTokenAccount(); found {
		problems = append(problems, problem.New(problem.TokensVoid, "Accounts such as %s have void tokens, because a missing record may have revoked them. "+
			`"account token reissue --all" issues a new token for each device.`, id))
	}
	var names []string
	for listed := range s.node.Delivery.ListQuarantine() {
		if names = append(names, listed.Name); len(names) == maxListedQuarantine {
			break
		}
	}
	if status.ResidualAccounts += len(names); len(names) > 0 {
		problems = append(problems, problem.New(problem.AccountQuarantined, "Records that turned up after a data loss create, delete, move or change accounts, such as %s. "+
			`"quarantine list" shows these changes, and "quarantine apply" or "quarantine discard" resolves them.`, strings.Join(names, ", ")))
	}
	return problems
}

func (a *administration) ListQuarantine(ctx context.Context) (accounts []client.QuarantinedAccount, err error) {
	if err := a.relay.waitUntilSettled(ctx); err != nil {
		return nil, err
	}
	for _, s := range a.relay.listShards() {
		s.query(func(n *node.Node) {
			for listed := range n.Delivery.ListQuarantine() {
				accounts = append(accounts, convertQuarantined(listed))
			}
		})
	}
	return accounts, nil
}

func convertQuarantined(listed delivery.Quarantined) client.QuarantinedAccount {
	converted := client.QuarantinedAccount{
		Account: listed.Name, ID: listed.Account.String(), Keys: listed.HasKeys, Deleted: listed.IsDeleted, Blocked: listed.Blocked, Unblocked: listed.Unblocked,
	}
	if listed.MovedTo != 0 {
		converted.MovedTo = listed.MovedTo.String()
	}
	if listed.Preferences != nil {
		converted.Preferences = new(api.ConvertPreferences(*listed.Preferences))
	}
	if listed.Restriction != nil {
		converted.Restriction = new(convertRestriction(*listed.Restriction))
	}
	return converted
}

func (a *administration) ApplyQuarantine(ctx context.Context, account string) error {
	return a.resolveQuarantine(ctx, account, (*node.Node).ApplyQuarantine)
}

func (a *administration) DiscardQuarantine(ctx context.Context, account string) error {
	return a.resolveQuarantine(ctx, account, func(n *node.Node, now clock.Instant, id identity.AccountID, done func(error)) {
		n.Delivery.DiscardQuarantine(now, id, done)
	})
}

// resolveQuarantine calls resolve on each shard that has quarantined changes of account, which the account store may lack.
func (a *administration) resolveQuarantine(ctx context.Context, account string, resolve func(*node.Node, clock.Instant, identity.AccountID, func(error))) error {
	if err := a.relay.waitUntilSettled(ctx); err != nil {
		return err
	}
	id, isID := identity.ParseAccountID(account)
	if !isID {
		if err := a.relay.waitUntilResolvable(account); err != nil {
			return err
		}
		var isListed bool
		if id, isListed = a.findListedID(account, (*graph.Snapshot).FindName); !isListed {
			id = identity.DeriveAccountID(norm.NFC.String(account))
		}
	}
	if err := a.lockAccount(ctx, id); err != nil {
		return err
	}
	defer a.changeMutex.Unlock()
	if err := a.checkNotMoving(id); err != nil {
		return err
	}
	var err error = message.Refuse(message.CodeNotFound, "the quarantine has no change of account %.80q", account)
	for _, s := range a.relay.listShards() {
		var hasQuarantine bool
		if s.query(func(n *node.Node) { hasQuarantine = n.Delivery.HasQuarantine(id) }); !hasQuarantine {
			continue
		}
		if err = api.AwaitCommit(ctx, s, func(now clock.Instant, _ message.Service, done func(error)) { resolve(s.node, now, id, done) }); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	return a.reconcileCopies(id)
}
