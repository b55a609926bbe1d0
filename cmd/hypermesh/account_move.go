package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
)

const moveExample = `  hypermesh account export carol --out carol.export   # on the old relay
  hypermesh account import carol.export                # on the new relay
  hypermesh account discard carol                      # on the old relay`

type movedAccount struct {
	Account string `json:"account"`
	File    string `json:"file,omitzero"`
}

func newAccountExportCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "export HANDLE --out FILE",
		Short: "Retire an account on this relay, and write the file that moves it",
		Long: `Retire an account on this relay, and write its keys, tokens, mailbox and pending sends to a file.
Import the file within 4 minutes: messages to the account wait that long, and then fail.
The export can be repeated until "account discard". To undo it, import the file on the same relay.`,
		Example: moveExample,
		Args:    cobra.ExactArgs(1),
	}
	path := command.Flags().String("out", "", "the `file` to create")
	_ = command.MarkFlagRequired("out") // fails only for an unknown flag
	command.RunE = runAdminCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (movedAccount, error) {
		if _, err := os.Lstat(*path); err == nil || *path == "" {
			return movedAccount{}, fmt.Errorf("--out is %q, expected a file that does not exist", *path)
		}
		err := atomicfile.Write(*path, 0o600, func(file *os.File) error { return admin.ExportAccount(ctx, arguments[0], file) })
		return movedAccount{arguments[0], *path}, err
	}, func(output io.Writer, moved movedAccount) {
		fmt.Fprintf(output, "Account %q is offline until %s is imported, on one relay only.\n", moved.Account, moved.File)
		fmt.Fprintln(output, "The file holds its private key and messages: copy it securely, and delete it after the import.")
	})
	return command
}

func newAccountImportCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "import FILE",
		Short:   "Make this relay the home of an exported account",
		Example: moveExample,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			admin, err := connection.connectAdmin("")
			if err != nil {
				return err
			}
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			account, err := admin.ImportAccount(command.Context(), file)
			return printOutcome(command, account, err, func(output io.Writer, account client.HostedAccount) {
				fmt.Fprintf(output, "This relay now hosts account %q. Its tokens and cursors remain valid.\n", account.Account)
			})
		},
	}
}

func newAccountDiscardCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "discard HANDLE",
		Short:   "Delete the keys and data of an account that has moved away",
		Example: moveExample,
		Args:    cobra.ExactArgs(1),
	}
	force := command.Flags().Bool("force", false, "delete them even if no other relay answers for the account")
	command.RunE = runAdminCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (movedAccount, error) {
		return movedAccount{Account: arguments[0]}, admin.DiscardAccount(ctx, arguments[0], *force)
	}, func(output io.Writer, moved movedAccount) {
		fmt.Fprintf(output, "Deleted the keys and data of account %q from this relay.\n", moved.Account)
	})
	return command
}
