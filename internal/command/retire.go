package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
)

const (
	importPollInterval = time.Second
	maxListedAccounts  = 100
	residualTimeout    = 10 * time.Second
)

type retireOptions struct {
	move            client.Move
	outputDirectory string
	importTimeout   time.Duration
	abandonsLogs    bool
}

type retirement struct {
	MovedAccounts int `json:"moved_accounts"`
}

func newRetireCommand() *cobra.Command {
	var options retireOptions
	command := &cobra.Command{
		Use:   "retire [--to RELAY --out DIRECTORY]",
		Short: "Move all accounts away, and confirm that the relay can stop for good",
		Long: `Succeed only if the relay hosts no account and holds no log of an absent relay, so that it can be stopped for good.

With --to and --out, first export every account to a file in that directory, wait until another relay
answers for it, and only then delete it here. Import the files on the new relay at once: a message
to one of the accounts waits up to 265 s, and then fails. An interrupted run can be repeated.`,
		Example: `  hypermesh retire   # lists the accounts that are still hosted
  hypermesh retire --to 3712f9aef5c7bee5 --out exports
  for file in exports/*.export; do hypermesh account import "$file"; done   # meanwhile, on relay 3712f9aef5c7bee5`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.move.To, "to", "", destinationUsage)
	flags.StringVar(&options.outputDirectory, "out", "", "`directory` for the export files")
	flags.BoolVar(&options.move.Redirect, "redirect", false, "replace the destination of all earlier exports, if that relay confirms that it never imported them")
	flags.BoolVar(&options.move.Force, "force", false, forceRedirectUsage)
	flags.DurationVar(&options.importTimeout, "timeout", 10*time.Minute, "how long to wait for the imports")
	flags.BoolVar(&options.abandonsLogs, "abandon-logs", false, "succeed although absent relays may need this relay's copies of their logs")
	command.MarkFlagsRequiredTogether("to", "out")
	command.RunE = runAdminCall(addConnectionFlags(command), func(ctx context.Context, admin *client.Admin, _ []string) (retirement, error) {
		if err := resolveDestination(ctx, command, &options.move); err != nil {
			return retirement{}, err
		}
		result, err := retireRelay(ctx, admin, options, command.ErrOrStderr())
		if err == nil {
			err = waitForStatus(ctx, admin, checkResidualAccounts)
		}
		if err == nil && !options.abandonsLogs {
			err = waitForStatus(ctx, admin, checkHeldLogs)
		}
		return result, err
	}, func(output io.Writer, result retirement) {
		if result.MovedAccounts > 0 {
			fmt.Fprintf(output, "Accounts moved: %d. The export files hold private keys: delete every copy once it is imported.\n", result.MovedAccounts)
		}
		fmt.Fprintln(output, "This relay hosts no account. It is safe to stop it, and then to delete its directories.")
	})
	return command
}

func retireRelay(ctx context.Context, admin *client.Admin, options retireOptions, messages io.Writer) (retirement, error) {
	status, err := checkExportable(ctx, admin)
	if err != nil {
		return retirement{}, err
	}
	accounts, err := admin.ListAccounts(ctx)
	if err != nil || len(accounts) == 0 {
		return retirement{}, err
	}
	if options.move.To == "" {
		return retirement{}, fmt.Errorf("the relay still hosts %s; pass --to and --out to move them", formatHandles(accounts))
	}
	if abbreviateID(strings.ToLower(options.move.To)) == abbreviateID(status.RelayID) {
		return retirement{}, fmt.Errorf("--to is %s, which is this relay; expected another relay's ID", options.move.To)
	}
	if err := exportAccounts(ctx, admin, accounts, options, messages); err != nil {
		return retirement{}, err
	}
	fmt.Fprintf(messages, "The accounts are offline. Copy the files in %s securely to relay %s, and run \"hypermesh account import FILE\" there for each. Waiting...\n",
		options.outputDirectory, abbreviateID(options.move.To))
	return retirement{MovedAccounts: len(accounts)}, discardImportedAccounts(ctx, admin, options.importTimeout)
}

// checkExportable fails, before any account goes offline, unless the relay is ready and has no quarantined change.
func checkExportable(ctx context.Context, admin *client.Admin) (client.RelayStatus, error) {
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return status, err
	}
	if err := checkReadiness(status); err != nil {
		return status, err
	}
	quarantined, err := admin.ListQuarantine(ctx)
	if len(quarantined) > 0 {
		err = fmt.Errorf(`accounts such as %q have quarantined changes; see "quarantine list", and run "quarantine apply" or "quarantine discard" first`, quarantined[0].Account)
	}
	return status, err
}

// exportAccounts names each file by the account's ID, because a handle need not be a valid file name.
func exportAccounts(ctx context.Context, admin *client.Admin, accounts []client.HostedAccount, options retireOptions, messages io.Writer) error {
	hasImported := findImportingRelays(accounts, options.move)
	if err := checkForcedRedirect(accounts, options.move, hasImported); err != nil {
		return err
	}
	if err := os.MkdirAll(options.outputDirectory, 0o700); err != nil {
		return err
	}
	for _, account := range accounts {
		if hasImported[account.ExportedTo] {
			fmt.Fprintf(messages, "Skipped account %q: it was exported to relay %s, which has imported accounts of this relay; "+
				"if that relay is gone for good, run \"hypermesh account export --redirect --force\" for the account\n", account.Account, account.ExportedTo)
			continue
		}
		move := options.move
		if account.State != client.AccountRetired { // its owner may have exported it since it was listed
			move.Redirect, move.Force = false, false
		}
		err := atomicfile.Write(filepath.Join(options.outputDirectory, account.ID+".export"), 0o600, func(file *os.File) error {
			return admin.ExportAccount(ctx, account.ID, move, file)
		})
		switch {
		case account.State == client.AccountRetired && isConflict(err): // it was exported to another destination earlier
			fmt.Fprintf(messages, "Skipped account %q: %v\n", account.Account, err)
		case err != nil:
			return fmt.Errorf("exporting account %q: %w", account.Account, err)
		}
	}
	return nil
}

// findImportingRelays returns the destinations whose exports a forced move must not replace: their IDs were not wrong.
func findImportingRelays(accounts []client.HostedAccount, move client.Move) map[string]bool {
	hasImported := map[string]bool{}
	for _, account := range accounts {
		if move.Force && account.ImportConfirmed && isExportedElsewhere(account, move) {
			hasImported[account.ExportedTo] = true
		}
	}
	return hasImported
}

// checkForcedRedirect fails if move would be forced on exports to several relays, because any of them may be an owner's choice.
func checkForcedRedirect(accounts []client.HostedAccount, move client.Move, hasImported map[string]bool) error {
	byDestination := map[string][]client.HostedAccount{}
	for _, account := range accounts {
		if move.Force && isExportedElsewhere(account, move) && !hasImported[account.ExportedTo] {
			byDestination[account.ExportedTo] = append(byDestination[account.ExportedTo], account)
		}
	}
	if len(byDestination) <= 1 {
		return nil
	}
	var descriptions []string
	for _, destination := range slices.Sorted(maps.Keys(byDestination)) {
		descriptions = append(descriptions, fmt.Sprintf("%s (%s)", destination, formatHandles(byDestination[destination])))
	}
	return fmt.Errorf("--force would replace the exports to several relays, any of which may have imported them: %s. Repeat this once the right ones have answered, "+
		`or run "hypermesh account export --redirect --force" for each account of a wrong ID, and then this command without --force`, strings.Join(descriptions, "; "))
}

func isExportedElsewhere(account client.HostedAccount, move client.Move) bool {
	return account.ExportedTo != "" && account.ExportedTo != abbreviateID(strings.ToLower(move.To))
}

// discardImportedAccounts returns nil once the relay hosts no account. The relay refuses to discard
// an account that is not exported, or for which no other relay answers.
func discardImportedAccounts(ctx context.Context, admin *client.Admin, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	for {
		accounts, err := admin.ListAccounts(ctx)
		if err != nil || len(accounts) == 0 {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %s, no other relay answers for %s; import the files and repeat this command. "+
				"No relay answers for an account that is not enrolled yet, or whose key was replaced: after its import, run \"hypermesh account discard --force\"", timeout, formatHandles(accounts))
		}
		for _, account := range accounts {
			err := admin.DiscardAccount(ctx, account.ID, false)
			if err != nil && !isConflict(err) {
				return fmt.Errorf("discarding account %q: %w", account.Account, err)
			}
			if time.Now().After(deadline) {
				break
			}
		}
		time.Sleep(importPollInterval)
	}
}

// waitForStatus returns nil once check does, or its error after residualTimeout.
func waitForStatus(ctx context.Context, admin *client.Admin, check func(client.RelayStatus) error) error {
	for deadline := time.Now().Add(residualTimeout); ; time.Sleep(importPollInterval) {
		status, err := admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		if err := check(status); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// checkReadiness fails until the relay has recovered its log, which has the accounts that are newer than a restored backup.
func checkReadiness(status client.RelayStatus) error {
	if status.Ready {
		return nil
	}
	return fmt.Errorf("the relay is not ready, so its list of accounts may be incomplete: %s", strings.Join(status.Problems, " "))
}

// checkResidualAccounts fails if the log has a message of an account that the list of accounts lacks.
func checkResidualAccounts(status client.RelayStatus) error {
	if status.ResidualAccounts == 0 {
		return checkReadiness(status) // it may have restarted meanwhile
	}
	return fmt.Errorf("the log still has messages or quarantined changes of %d accounts: %s", status.ResidualAccounts, strings.Join(status.Problems, " "))
}

// checkHeldLogs fails if the owner of a held log may have lost its own copy.
func checkHeldLogs(status client.RelayStatus) error {
	if status.VerifyingHeldLogs {
		return errors.New("the relay hosts no account, but is still verifying its copies of other relays' logs; repeat this command later")
	}
	var owners []string
	for _, held := range status.HeldLogs {
		if !held.Linked || held.Stalled {
			owners = append(owners, abbreviateID(held.RelayID)+" at "+held.Endpoint)
		}
	}
	if len(owners) == 0 {
		return nil
	}
	return fmt.Errorf("the relay hosts no account, but may have the only copy of the logs of relays that are offline or recovering: %s; "+
		"keep it running until they are back, or pass --abandon-logs if they have left for good", strings.Join(owners, ", "))
}

func isConflict(err error) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return isRefusal && refusal.Code == client.CodeConflict
}

func formatHandles(accounts []client.HostedAccount) string {
	var handles []string
	for _, account := range accounts[:min(len(accounts), maxListedAccounts)] {
		handles = append(handles, fmt.Sprintf("%q", account.Account))
	}
	if len(accounts) > maxListedAccounts {
		handles = append(handles, fmt.Sprintf("and %d more", len(accounts)-maxListedAccounts))
	}
	return strings.Join(handles, ", ")
}
