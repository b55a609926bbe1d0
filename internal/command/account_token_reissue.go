package command

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
)

// reissueConcurrency is the number of accounts whose requests are in flight, and so share their commits.
const reissueConcurrency = 32

// reissuedToken is one line of the output of "account token reissue".
type reissuedToken struct {
	Account      string `json:"account"`
	Replaces     string `json:"replaces"` // the ID of the void token
	Token        string `json:"token"`
	Name         string `json:"name"`
	Unrestricted bool   `json:"unrestricted"`
}

func newTokenReissueCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "reissue (HANDLE | --all)",
		Short: "Issue a new token for each device whose token is void",
		Long: `Tokens become void when an account continues without records that may have revoked them, as after
"accept-data-loss" or a forced move. This command gives each such device a new token with the same name,
rights and cursor. Push subscriptions end. Give the tokens to the account's owner, and never to the holder
of the old token, which may have been revoked. Void invitations and entries of the sign-up pool are revoked.

It prints one line for each device: the account, the old token's ID, the new token and the device's name,
separated by tabs, or with --json as one object. A line precedes its token's commit, so none is lost. After
a failure, repeat the command and append its output: the last line with an old token's ID is the valid one.`,
		Example: "  hypermesh account token reissue carol\n  (umask 077; hypermesh account token reissue --all --json >> tokens.ndjson)",
	}
	isAll := addAllAccountsFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		admin, err := connection.connectAdmin(command.Flags().Arg(0))
		if err != nil {
			return err
		}
		reissuer := tokenReissuer{admin: admin, output: command.OutOrStdout(), isJSON: cli.IsJSON(command)}
		if *isAll {
			err = reissuer.reissueAll(command.Context())
		} else {
			err = reissuer.reissueAccount(command.Context(), arguments[0], arguments[0])
		}
		if err == nil || reissuer.lineCount > 0 {
			cli.MarkResultPrinted(command)
		}
		if err == nil && !reissuer.isJSON {
			fmt.Fprintln(command.ErrOrStderr(), "Tokens reissued:", reissuer.lineCount)
		}
		return err
	}
	return command
}

type tokenReissuer struct {
	admin  *client.Admin
	isJSON bool

	mutex     sync.Mutex // guards the following fields
	output    io.Writer
	lineCount int
}

func (r *tokenReissuer) reissueAll(ctx context.Context) error {
	status, err := r.admin.GetStatus(ctx)
	if err == nil && status.Group == nil { // a group's list names what it lacks
		err = checkReadiness(status)
	}
	if err != nil {
		return err
	}
	listed, err := r.admin.ListAvailableAccounts(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(reissueConcurrency)
	for _, account := range listed.Accounts {
		if account.State != client.AccountRetired && ctx.Err() == nil { // a retired account's tokens are reissued at its home
			group.Go(func() error { return r.reissueAccount(ctx, account.ID, account.Account) })
		}
	}
	return cmp.Or(group.Wait(), checkListComplete(listed))
}

// reissueAccount addresses the account as name, and prints it as handle.
func (r *tokenReissuer) reissueAccount(ctx context.Context, name, handle string) error {
	tokens, err := r.admin.ListTokens(ctx, name)
	for _, void := range tokens {
		if err != nil || !void.Void {
			continue
		}
		if void.Placeholder {
			err = r.admin.RevokeToken(ctx, name, void.ID)
			continue
		}
		secret := client.GenerateToken(void.Unrestricted)
		if err = r.writeLine(reissuedToken{handle, void.ID, secret, void.Name, void.Unrestricted}); err == nil {
			_, err = r.admin.ReplaceToken(ctx, name, void.ID, client.HashToken(secret))
		}
	}
	if err != nil {
		return fmt.Errorf("reissuing the tokens of account %q: %w", handle, err)
	}
	return nil
}

func (r *tokenReissuer) writeLine(line reissuedToken) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lineCount++
	if r.isJSON {
		return json.NewEncoder(r.output).Encode(line)
	}
	_, err := fmt.Fprintf(r.output, "%s\t%s\t%s\t%q\n", cli.EscapeText(line.Account), cli.EscapeText(line.Replaces), line.Token, line.Name)
	return err
}
