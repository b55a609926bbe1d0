package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
)

// runOwnerCall is runAdminCall with the token of the account that the first argument names.
func runOwnerCall[T any](connection *connectionFlags, call func(context.Context, *client.Account, []string) (T, error), writeText func(io.Writer, T)) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		account, err := connection.connectAccount(cmp.Or(command.Flags().Arg(0), os.Getenv(accountVariable)))
		if err != nil {
			return err
		}
		result, _, err := callAcrossMove(command, account, func(account *client.Account) (T, error) { return call(command.Context(), account, arguments) })
		return printOutcome(command, result, err, writeText)
	}
}

func newWhoamiCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "whoami",
		Short:   "Show which account a token opens",
		Example: "  HYPERMESH_TOKEN=hm_... hypermesh whoami --url https://relay.example",
		Args:    cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		token := cmp.Or(connection.token, os.Getenv(tokenVariable))
		if token == "" {
			return errors.New("pass --token or set " + tokenVariable)
		}
		relay, _, err := connection.connectRelay("")
		if err != nil {
			return err
		}
		identity, err := relay.Identify(command.Context(), token)
		return printOutcome(command, identity, err, func(output io.Writer, identity client.Identity) {
			fmt.Fprintln(output, cli.EscapeText(fmt.Sprintf("%s  id %s  token %s", identity.Account, identity.ID, identity.TokenID)))
		})
	}
	return command
}

func newPreferencesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "preferences ACCOUNT",
		Short: "Show or change whose messages an account accepts, and how long it keeps them",
		Example: `  hypermesh preferences bob
  hypermesh preferences bob --accept followed    # strangers' messages fail as "blocked"
  hypermesh preferences bob --accept requests    # a stranger can send 10 until bob answers or allows it
  hypermesh preferences bob --stranger-quota 20  # a stranger's 21st unread message waits
  hypermesh preferences bob --history-days 90    # a new device can read what another has acknowledged`,
		Args: cobra.MaximumNArgs(1),
	}
	connection, flags := addConnectionFlags(command), command.Flags()
	accept := flags.String("accept", "", "whose messages to accept: `anyone`, followed or requests")
	quota := flags.Uint32("stranger-quota", 0, "unacknowledged messages from each stranger; 0 is the relay's default")
	historyDays := flags.Uint32("history-days", 0, "how long to keep acknowledged messages; 0 deletes them")
	command.RunE = runOwnerCall(connection, func(ctx context.Context, account *client.Account, _ []string) (client.Preferences, error) {
		var update client.PreferencesUpdate
		if flags.Changed("accept") {
			update.Accept = (*client.Acceptance)(accept)
		}
		if flags.Changed("stranger-quota") {
			update.StrangerQuota = quota
		}
		if flags.Changed("history-days") {
			update.HistoryDays = historyDays
		}
		if update == (client.PreferencesUpdate{}) {
			return account.GetPreferences(ctx)
		}
		return account.UpdatePreferences(ctx, update)
	}, func(output io.Writer, preferences client.Preferences) {
		fmt.Fprintf(output, "accept          %s\nstranger quota  %s\n", cli.EscapeText(string(preferences.Accept)), formatLimit(preferences.StrangerQuota, "the relay's default"))
		fmt.Fprintf(output, "history days    %d\n", preferences.HistoryDays)
	})
	return command
}

func formatLimit(limit uint32, zeroText string) string {
	if limit == 0 {
		return zeroText
	}
	return fmt.Sprint(limit)
}

func newLeaveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "leave ACCOUNT --to RELAY --out FILE",
		Short: "Export your account's key and mail, to move it to another relay",
		Long: `Retire the account on its relay, and write its keys, tokens, mailbox and pending sends to a file.
The operator of the new relay, who can be you, imports it with "hypermesh account import". Agree on
that first: a message to the account waits up to 265 s, and then fails. Until the import, the command can be
repeated if the new relay answers. Otherwise, as after a mistyped ID, only the old relay's operator can export.`,
		Example: "  hypermesh leave carol --url https://old.example --to https://new.example --out carol.export",
		Args:    cobra.ExactArgs(1),
	}
	connection, export := addConnectionFlags(command), addExportFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error { // it follows no move, or a repetition would export from the new home
		account, err := connection.connectAccount(arguments[0])
		if err != nil {
			return err
		}
		moved, err := export.writeFile(arguments[0], func(output io.Writer) error { return account.Export(command.Context(), export.move, output) })
		return printOutcome(command, moved, err, export.writeInstructions)
	}
	return command
}

func newAccountRestrictCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "restrict HANDLE",
		Short: "Show or change the limit on what an account sends",
		Long:  "Show or change the limit on what an account sends. It can always receive, read and leave.",
		Example: `  hypermesh account restrict carol --messages-per-hour 100
  hypermesh account restrict carol --suspended
  hypermesh account restrict carol --suspended=false --messages-per-hour 0`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	isSuspended := flags.Bool("suspended", false, "refuse all of its sends")
	limit := flags.Uint32("messages-per-hour", 0, "limit its sends; 0 is unlimited")
	command.RunE = runAdminCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (client.Restriction, error) {
		var update client.RestrictionUpdate
		if flags.Changed("suspended") {
			update.Suspended = isSuspended
		}
		if flags.Changed("messages-per-hour") {
			update.MessagesPerHour = limit
		}
		if update == (client.RestrictionUpdate{}) {
			return admin.GetRestriction(ctx, arguments[0])
		}
		return admin.UpdateRestriction(ctx, arguments[0], update)
	}, func(output io.Writer, restriction client.Restriction) {
		fmt.Fprintf(output, "suspended          %t\nmessages per hour  %s\n", restriction.Suspended, formatLimit(restriction.MessagesPerHour, "unlimited"))
	})
	return command
}
