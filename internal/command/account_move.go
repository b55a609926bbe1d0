package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/progress"
)

const moveExample = `  hypermesh account export carol --to https://new.example.org --out carol.export   # on the old relay
  hypermesh account import carol.export   # on the new relay
  hypermesh account discard carol         # on the old relay`

const forceRedirectUsage = "redirect without that confirmation, as after a mistyped ID; if the file was imported, messages can be repeated, reordered or left there"

type movedAccount struct {
	Account string `json:"account"`
	File    string `json:"file,omitzero"`
}

func newAccountExportCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "export HANDLE --to RELAY --out FILE",
		Short: "Retire an account on this relay, and write the file that moves it",
		Long: `Retire an account on this relay, and write its keys, tokens, mailbox and pending sends to a file.
Import the file at once: a message to the account waits up to 265 s, and then fails.
The export can be repeated until "account discard". To cancel the move, export with --redirect to this
relay's own ID, and import that file here.`,
		Example: moveExample,
		Args:    cobra.ExactArgs(1),
	}
	export := addExportFlags(command)
	command.RunE = runAdminCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (movedAccount, error) {
		return export.writeFile(arguments[0], func(output io.Writer) error { return admin.ExportAccount(ctx, arguments[0], export.move, output) })
	}, export.writeInstructions)
	return command
}

// exportFlags is the part of an export that is the same for an operator and an owner.
type exportFlags struct {
	command *cobra.Command
	path    string
	move    client.Move
}

func addExportFlags(command *cobra.Command) *exportFlags {
	export := &exportFlags{command: command}
	command.Flags().StringVar(&export.path, "out", "", "the `file` to create")
	command.Flags().StringVar(&export.move.To, "to", "", destinationUsage)
	command.Flags().BoolVar(&export.move.Redirect, "redirect", false, "replace the destination of an earlier export, if that relay confirms that it never imported it")
	command.Flags().BoolVar(&export.move.Force, "force", false, forceRedirectUsage)
	cli.RequireFlags(command, "to", "out")
	return export
}

func (e *exportFlags) writeFile(account string, download func(io.Writer) error) (movedAccount, error) {
	if _, err := os.Lstat(e.path); err == nil || e.path == "" {
		return movedAccount{}, fmt.Errorf("--out is %q, expected a file that does not exist", e.path)
	}
	if err := resolveDestination(e.command.Context(), e.command, &e.move); err != nil {
		return movedAccount{}, err
	}
	meter := progress.NewMeter(e.command.ErrOrStderr(), "exporting", 0)
	defer meter.Close()
	return movedAccount{account, e.path}, atomicfile.Write(e.path, 0o600, func(file *os.File) error { return download(io.MultiWriter(file, meter)) })
}

func (e *exportFlags) writeInstructions(output io.Writer, moved movedAccount) {
	fmt.Fprintf(output, "Account %q is offline until %s is imported on relay %s.\n", moved.Account, moved.File, abbreviateID(e.move.To))
	fmt.Fprintln(output, "The file holds its private key and messages: copy it securely, and delete it after the import.")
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
			account, err := importAccount(command, admin, arguments[0])
			return printOutcome(command, account, err, func(output io.Writer, account client.HostedAccount) {
				fmt.Fprintf(output, "This relay now hosts account %q. %s\n", account.Account, describeImportedTokens(command.Context(), admin, account.ID))
			})
		},
	}
}

func describeImportedTokens(ctx context.Context, admin *client.Admin, id string) string {
	switch tokens, err := admin.ListTokens(ctx, id); {
	case err != nil:
		return `Check with "account token list" whether its tokens are void.`
	case slices.ContainsFunc(tokens, func(token client.Token) bool { return token.Void }):
		return `It has void tokens, which a missing record may have revoked; "account token reissue" replaces them.`
	}
	return "Its tokens and cursors remain valid."
}

func importAccount(command *cobra.Command, admin *client.Admin, path string) (client.HostedAccount, error) {
	file, err := os.Open(path)
	if err != nil {
		return client.HostedAccount{}, err
	}
	defer file.Close()
	meter := progress.NewMeter(command.ErrOrStderr(), "importing", progress.MeasureInput(file))
	defer meter.Close()
	return admin.ImportAccount(command.Context(), io.TeeReader(file, meter))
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
		return movedAccount{Account: arguments[0]}, discardAccount(ctx, admin, arguments[0], *force)
	}, writeDeletion)
	return command
}

// discardAccount waits for a new home that is still linking to the account's ring neighbours.
func discardAccount(ctx context.Context, admin *client.Admin, account string, force bool) error {
	const newHomeTimeout = 15 * time.Second
	deadline := time.Now().Add(newHomeTimeout)
	for {
		err := admin.DiscardAccount(ctx, account, force)
		refusal, isRefusal := errors.AsType[*client.Error](err)
		if !isRefusal || refusal.RetryAfter() == 0 || time.Now().After(deadline) {
			return err
		}
		time.Sleep(refusal.RetryAfter())
	}
}
