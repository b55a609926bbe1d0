package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
)

func newQuarantineCommand() *cobra.Command {
	command := newCommandGroup("quarantine", "Review the changes that turned up after a data loss")
	command.Long = `Records that turn up after "accept-data-loss" can create, delete or move accounts, and change blocks,
preferences and restrictions. A record that is still missing may have undone any of that, so the relay
keeps these changes until they are applied or discarded. Their messages are delivered regardless, except
those of an account that has since been deleted and created again.`
	connection := addConnectionFlags(command)
	apply := newQuarantineDecisionCommand(connection, "apply", "applied", (*client.Admin).ApplyQuarantine)
	apply.Short = "Apply an account's quarantined changes"
	apply.Long = `Apply an account's quarantined changes, which replace any made since the loss. A restored account has void
tokens; see "account token reissue". A deleted or moved one stops being served, and keeps its data until
"account delete" or "account discard".`
	discard := newQuarantineDecisionCommand(connection, "discard", "discarded", (*client.Admin).DiscardQuarantine)
	discard.Short = "Delete an account's quarantined changes, keys and messages"
	isConfirmed := discard.Flags().Bool("yes", false, "confirm that the changes are deleted for good")
	discard.PreRunE = func(*cobra.Command, []string) error {
		if !*isConfirmed {
			return errors.New(`this can delete the only copy of an account's key; check "quarantine list", then confirm with --yes`)
		}
		return nil
	}
	command.AddCommand(apply, discard, &cobra.Command{
		Use:     "list",
		Short:   "List the quarantined changes",
		Example: "  hypermesh quarantine list\n  hypermesh quarantine list --json > quarantine.json",
		Args:    cobra.NoArgs,
		RunE: runAdminCall(connection, func(ctx context.Context, admin *client.Admin, _ []string) (client.QuarantineList, error) {
			accounts, err := admin.ListQuarantine(ctx)
			return client.QuarantineList{Accounts: accounts}, err
		}, writeQuarantine),
	})
	return command
}

func newQuarantineDecisionCommand(connection *connectionFlags, verb, result string, decide func(*client.Admin, context.Context, string) error) *cobra.Command {
	command := &cobra.Command{Use: verb + " (HANDLE | --all)", Example: "  hypermesh quarantine " + verb + " carol"}
	isAll := addAllAccountsFlag(command)
	command.RunE = runAdminCall(connection, func(ctx context.Context, admin *client.Admin, accounts []string) (map[string]int, error) {
		if *isAll {
			listed, err := admin.ListQuarantine(ctx)
			if err != nil {
				return nil, err
			}
			for _, account := range listed {
				accounts = append(accounts, account.ID)
			}
		}
		var failures []error // one account that cannot be resolved must not hold up the others
		for _, account := range compactAccounts(accounts) {
			failures = append(failures, decide(admin, ctx, account))
		}
		return map[string]int{result: len(failures)}, errors.Join(failures...)
	}, func(output io.Writer, counts map[string]int) {
		fmt.Fprintf(output, "%s the changes of %d accounts\n", result, counts[result])
	})
	return command
}

// compactAccounts removes the repetitions of an account that has changes on several shards.
func compactAccounts(accounts []string) []string {
	slices.Sort(accounts)
	return slices.Compact(accounts)
}

// addAllAccountsFlag has command take either one account or --all.
func addAllAccountsFlag(command *cobra.Command) (isAll *bool) {
	isAll = command.Flags().Bool("all", false, "every account of the relay")
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) > 1 || *isAll == (len(arguments) == 1) {
			return errors.New("expected either one account or --all")
		}
		return nil
	}
	return isAll
}

func writeQuarantine(output io.Writer, list client.QuarantineList) {
	for _, account := range list.Accounts {
		fmt.Fprintln(output, cli.EscapeText(account.Account+": "+strings.Join(describeQuarantined(account), "; ")))
	}
}

func describeQuarantined(account client.QuarantinedAccount) (changes []string) {
	if account.Keys {
		changes = append(changes, "created or imported")
	}
	if account.Withheld > 0 {
		changes = append(changes, fmt.Sprintf("%d messages of an earlier creation, to be applied only if that had the same owner", account.Withheld))
	}
	if account.OtherCreation {
		changes = append(changes, "as another creation, to be applied only if that had the same owner")
	}
	if len(account.Blocked) > 0 {
		changes = append(changes, fmt.Sprintf("blocked %q", account.Blocked))
	}
	if len(account.Unblocked) > 0 {
		changes = append(changes, fmt.Sprintf("unblocked %q", account.Unblocked))
	}
	if len(account.Allowed) > 0 {
		changes = append(changes, fmt.Sprintf("allowed %q", account.Allowed))
	}
	if len(account.Disallowed) > 0 {
		changes = append(changes, fmt.Sprintf("disallowed %q", account.Disallowed))
	}
	if preferences := account.Preferences; preferences != nil {
		changes = append(changes, fmt.Sprintf("accept %s, stranger quota %d, history days %d", preferences.Accept, preferences.StrangerQuota, preferences.HistoryDays))
	}
	if restriction := account.Restriction; restriction != nil {
		changes = append(changes, fmt.Sprintf("suspended %t, messages per hour %d", restriction.Suspended, restriction.MessagesPerHour))
	}
	if isBlocked := account.OperatorBlocked; isBlocked != nil {
		changes = append(changes, fmt.Sprintf("blocked by the operator %t", *isBlocked))
	}
	if account.Deleted {
		changes = append(changes, "deleted")
	}
	if account.MovedTo != "" {
		changes = append(changes, "moved to relay "+account.MovedTo)
	}
	return changes
}
