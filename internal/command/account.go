package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay"
)

func newAccountCommand() *cobra.Command {
	command := newCommandGroup("account", "Manage the accounts that a relay hosts")
	connection := addConnectionFlags(command)
	command.AddCommand(
		newAccountCreateCommand(connection), newInviteCommand(connection), newRequestsCommand(connection), newAccountListCommand(connection),
		newEnrolmentCommand(connection), newRotateKeyCommand(connection), newTokenCommand(connection),
		newAccountExportCommand(connection), newAccountImportCommand(connection), newAccountDiscardCommand(connection),
		newAccountDeleteCommand(connection), newAccountRestrictCommand(connection),
	)
	return command
}

// findStoppedRelay returns the keys directory of the selected relay if it is local and not running.
func (c *connectionFlags) findStoppedRelay(account string) (config.Directory, bool) {
	location, err := c.locateRelay(account)
	return location.directory, err == nil && location.directory != "" && location.directory.FindLockHolder() == 0
}

func newAccountCreateCommand(connection *connectionFlags) *cobra.Command {
	var account client.NewAccount
	command := &cobra.Command{
		Use:   "create (HANDLE | --from FILE)",
		Short: "Generate an account's key and first token",
		Long: `Generate an account's key and first token, and commit them on the relay and its replica. The account
can send and receive once the publishers have put its enrolment record into an epoch.

--from takes a CSV file with the columns account and, optionally, id, as "graph import --accounts" does.
It prints a CSV row for each new account, or with --json one object a line. The rows hold tokens, so keep
them secret. An account that is refused, for example because it exists, is named and stops no other.`,
		Example: `  hypermesh account create carol
  hypermesh account create carol --id 1048576   # where the publishing network has its own identifiers
  (umask 077; hypermesh account create --from accounts.csv > created.csv)`,
	}
	path := command.Flags().String("from", "", "create the accounts of a CSV `FILE`, or of standard input if it is -")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *path != "" {
			return cobra.NoArgs(command, arguments)
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
	command.Flags().StringVar(&account.ExternalID, "id", "", "the publishing network's immutable `identifier` (default: from the running relay's epoch, else the handle)")
	force := command.Flags().Bool("force", false, "create it on a stopped relay, although the key is then on one disk until the relay has a replica")
	command.MarkFlagsMutuallyExclusive("from", "id")
	command.MarkFlagsMutuallyExclusive("from", "force")
	createOnline := runAdminCall(connection, func(ctx context.Context, admin *client.Admin, _ []string) (client.Enrolment, error) {
		return admin.CreateAccount(ctx, account)
	}, writeEnrolment)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *path != "" {
			return createFromFile(command, connection, *path)
		}
		account.Account = arguments[0]
		if directory, isStopped := connection.findStoppedRelay(account.Account); isStopped {
			if !*force {
				return errors.New("the relay is stopped, so the key would be on this disk only, and its log may already have the account; " +
					`start the relay first, or add --force, after which a relay that has never run needs "confirm-first-start"`)
			}
			enrolment, err := relay.CreateAccountOffline(directory, account)
			return printOutcome(command, enrolment, err, writeEnrolment)
		}
		return createOnline(command, arguments)
	}
	return command
}

func writeEnrolment(output io.Writer, enrolment client.Enrolment) {
	table := cli.NewTable(output)
	table.AddRow("account", enrolment.Account)
	table.AddRow("public key", enrolment.PublicKey)
	table.AddRow("enrolment", enrolment.Record)
	if enrolment.Token != "" {
		table.AddRow("token", enrolment.Token+" (secret, and shown only now)")
	}
	table.Flush()
	if enrolment.State != client.AccountActive {
		fmt.Fprintln(output, "\nSubmit the enrolment record to the publishing network; the key takes effect in the epoch that lists it.")
		fmt.Fprintln(output, "Back up the relay's keys directory. The only other copy of the key is in the relay's replicated log, once it runs.")
	}
}

func newEnrolmentCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "enrolment HANDLE",
		Short:   "Print the enrolment record of an account's latest key",
		Example: "  hypermesh account enrolment carol --json | jq -r .enrolment",
		Args:    cobra.ExactArgs(1),
		RunE: runAdminCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (client.Enrolment, error) {
			return admin.SignEnrolment(ctx, arguments[0])
		}, writeEnrolment),
	}
}

func newRotateKeyCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "rotate-key HANDLE",
		Short:   "Generate a new key for an account",
		Long:    "Generate a new key for an account. The current key stays in use until an epoch lists the new one.",
		Example: "  hypermesh account rotate-key carol",
		Args:    cobra.ExactArgs(1),
		RunE: runAdminCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (client.Enrolment, error) {
			return admin.RotateKey(ctx, arguments[0])
		}, writeEnrolment),
	}
}

func newAccountDeleteCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "delete HANDLE --yes",
		Short: "Delete an account's keys, tokens and messages from this relay",
		Long: `Delete an account's keys, tokens and unread messages from this relay. This is refused while it has
pending sends. Messages to it then fail. It can return with a new key ("account create", here or on
another relay), or through an export that is not imported yet.
To keep its key and messages, move it with "account export" instead.`,
		Example: "  hypermesh account delete carol --yes",
		Args:    cobra.ExactArgs(1),
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm that the account's keys and messages will be lost")
	force := command.Flags().Bool("force", false, "also drop its pending sends, without a notice")
	command.RunE = runAdminCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (movedAccount, error) {
		if !*isConfirmed {
			return movedAccount{}, errors.New("this deletes the account's keys and messages; read --help, then confirm with --yes")
		}
		if *force {
			return movedAccount{Account: arguments[0]}, admin.ForceDeleteAccount(ctx, arguments[0])
		}
		return movedAccount{Account: arguments[0]}, admin.DeleteAccount(ctx, arguments[0])
	}, writeDeletion)
	return command
}

func writeDeletion(output io.Writer, deleted movedAccount) {
	fmt.Fprintf(output, "Deleted the keys and data of account %q from this relay.\n", deleted.Account)
}

func newAccountListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List a relay's accounts",
		Example: "  hypermesh account list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			if directory, isStopped := connection.findStoppedRelay(""); isStopped {
				accounts, err := relay.ListAccountsOffline(directory)
				return printOutcome(command, client.AccountList{Accounts: accounts}, err, writeAccounts)
			}
			return runAdminCall(connection, func(ctx context.Context, admin *client.Admin, _ []string) (client.AccountList, error) {
				if cli.IsJSON(command) { // a program would not read the warning
					accounts, err := admin.ListAccounts(ctx)
					return client.AccountList{Accounts: accounts}, err
				}
				listed, err := admin.ListAvailableAccounts(ctx)
				if omission := checkListComplete(listed); omission != nil {
					fmt.Fprintf(command.ErrOrStderr(), "Warning: %v.\n", omission)
				}
				return listed, err
			}, writeAccounts)(command, arguments)
		},
	}
}

func checkListComplete(listed client.AccountList) error {
	if len(listed.UnavailableShards) == 0 {
		return nil
	}
	return fmt.Errorf(`the accounts of the shards %v are omitted; "hypermesh group status" shows why those are not served`, listed.UnavailableShards)
}

func writeAccounts(output io.Writer, list client.AccountList) {
	table := cli.NewTable(output)
	defer table.Flush()
	table.AddRow("ACCOUNT", "STATE", "ID", "PUBLIC KEY", "MOVES", "STORED BYTES")
	for _, account := range list.Accounts {
		table.AddRow(account.Account, cmp.Or(account.State, "-"), account.ID, abbreviateID(account.PublicKey), account.MoveCounter, account.StoredBytes)
	}
}
