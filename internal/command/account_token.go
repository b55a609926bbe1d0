package command

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/message"
)

func newTokenCommand(connection *connectionFlags) *cobra.Command {
	command := newCommandGroup("token", "Manage an account's bearer tokens")
	command.AddCommand(newTokenCreateCommand(connection), newTokenReissueCommand(connection), &cobra.Command{
		Use:     "list HANDLE",
		Short:   "List the IDs of an account's tokens",
		Example: "  hypermesh account token list carol\n  printf %s \"$HYPERMESH_TOKEN\" | sha256sum | cut -c-16   # the ID of a token",
		Args:    cobra.ExactArgs(1),
		RunE:    runAdminCall(connection, listTokens, writeTokens),
	}, &cobra.Command{
		Use:     "revoke HANDLE (TOKEN | TOKEN_ID)",
		Short:   "Revoke a token and end its open streams",
		Example: "  hypermesh account token revoke carol 5f2b0c9e71d4a683",
		Args:    cobra.ExactArgs(2),
		RunE: runAdminCall(connection, revokeToken, func(output io.Writer, token client.Token) {
			fmt.Fprintln(output, "revoked", token.ID)
		}),
	})
	return command
}

func newTokenCreateCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "create HANDLE",
		Short: "Create a token, for example for another device",
		Long: `Create a token. Each token has its own position in the account's events, and the relay keeps an
event until every token has acknowledged it, so revoke the tokens that are no longer used.`,
		Example: "  export HYPERMESH_TOKEN=$(hypermesh account token create carol)",
		Args:    cobra.ExactArgs(1),
	}
	isUnrestricted := command.Flags().Bool("unrestricted", false, unrestrictedFlagUsage)
	command.RunE = runAdminCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (client.Token, error) {
		if *isUnrestricted {
			return admin.CreateUnrestrictedToken(ctx, arguments[0])
		}
		return admin.CreateToken(ctx, arguments[0])
	}, func(output io.Writer, token client.Token) { fmt.Fprintln(output, cli.EscapeText(token.Token)) })
	return command
}

func listTokens(ctx context.Context, admin *client.Admin, arguments []string) (client.TokenList, error) {
	tokens, err := admin.ListTokens(ctx, arguments[0])
	return client.TokenList{Tokens: tokens}, err
}

func writeTokens(output io.Writer, list client.TokenList) {
	for _, token := range list.Tokens {
		line := cli.EscapeText(token.ID)
		if token.Void {
			line += "  void"
		}
		fmt.Fprintln(output, line)
	}
}

func revokeToken(ctx context.Context, admin *client.Admin, arguments []string) (client.Token, error) {
	id := arguments[1]
	if _, err := hex.DecodeString(id); err != nil { // a token starts with "hm_", and an ID is hexadecimal
		id = message.HashToken(id).FormatID()
	}
	return client.Token{ID: id}, admin.RevokeToken(ctx, arguments[0], id)
}
