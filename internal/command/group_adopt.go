package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/progress"
)

const (
	// adoptionConcurrency bounds the accounts in transit, within the transferWindow. Each waits for two commits of the source.
	adoptionConcurrency = 1024
	// A step that fails temporarily is repeated for adoptionRetryTimeout, which covers a restart of either side.
	adoptionRetryTimeout, adoptionRetryInterval = time.Minute, 500 * time.Millisecond
)

type adoptionResult struct {
	MovedAccounts   int `json:"moved_accounts"`
	SkippedAccounts int `json:"skipped_accounts"` // retired at the source, and not exported to the group
}

// adopter moves the accounts of source to group. It has no durable state: the source lists an account until the last step.
type adopter struct {
	source, group *client.Admin
	move          client.Move

	mutex  sync.Mutex // guards the fields below
	result adoptionResult
	meter  *progress.Meter
}

func newGroupAdoptCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "adopt (--from-dir DIRECTORY | --from-url URL --from-token TOKEN)",
		Short: "Move all accounts of a running relay to a group",
		Long: `Export each account, import it to the group, and delete it at the relay. Tokens, cursors, messages, restrictions
and push subscriptions move with it. From then on, the relay forwards its requests to the group's public URLs.
If the command is interrupted, run it again at once: the accounts in transit are offline until then.`,
		Example: "  hypermesh group adopt --from-url https://old.example.org --from-token \"$OLD_ADMIN_TOKEN\"   # on a machine of the group",
		Args:    cobra.NoArgs,
	}
	source, flags := &connectionFlags{command: command}, command.Flags()
	flags.StringVar(&source.directory, "from-dir", "", "the keys `directory` of a relay on this machine")
	flags.StringVar(&source.url, "from-url", "", "the relay's API `URL`")
	flags.StringVar(&source.token, "from-token", "", "the relay's admin `token`")
	command.MarkFlagsOneRequired("from-dir", "from-url")
	command.MarkFlagsMutuallyExclusive("from-dir", "from-url")
	command.MarkFlagsRequiredTogether("from-url", "from-token")
	command.RunE = runGroupCall(connection, func(ctx context.Context, admin *client.Admin, _ []string) (_ adoptionResult, err error) {
		a := adopter{group: admin}
		source.caFile = connection.caFile
		if a.source, err = source.connectAdmin(""); err == nil {
			err = a.copyBlocks(ctx)
		}
		if err == nil {
			err = a.adoptAccounts(ctx, command.ErrOrStderr())
		}
		return a.result, err
	}, func(output io.Writer, result adoptionResult) {
		fmt.Fprintf(output, "Accounts moved: %d. The relay forwards their requests. Once its URL points at the group, run \"hypermesh retire\" on the relay.\n", result.MovedAccounts)
		if result.SkippedAccounts > 0 {
			fmt.Fprintf(output, "Accounts skipped, because they are exported elsewhere or partly imported: %d.\n", result.SkippedAccounts)
		}
	})
	return command
}

// copyBlocks adds the senders that the relay's operator blocks to those of the group.
func (a *adopter) copyBlocks(ctx context.Context) error {
	senders, err := a.source.ListBlocked(ctx)
	for _, sender := range senders {
		if err := retryStep(ctx, func() error { return a.group.SetBlocked(ctx, sender, true) }); err != nil {
			return fmt.Errorf("block %q: %w", sender, err)
		}
	}
	return err
}

func (a *adopter) adoptAccounts(ctx context.Context, messages io.Writer) error {
	group, err := a.group.GetGroupStatus(ctx)
	if err != nil {
		return err
	} else if outage := describeOutage(group); outage != "" {
		return fmt.Errorf("the group is not served: %s", outage)
	}
	source, err := checkExportable(ctx, a.source)
	if err != nil {
		return fmt.Errorf("the source: %w", err)
	} else if source.RelayID == group.RelayID {
		return fmt.Errorf("the source is group %s itself, expected another relay", abbreviateID(group.RelayID))
	}
	if a.move, err = a.group.DescribeAdoption(ctx); err != nil {
		return err
	}
	a.meter = progress.NewMeter(messages, "moving accounts", int64(source.Accounts))
	defer a.meter.Close()
	moves, running := errgroup.WithContext(ctx)
	moves.SetLimit(adoptionConcurrency + 1)
	moves.Go(func() error { return a.startMoves(running, moves) })
	if err := moves.Wait(); err != nil {
		return fmt.Errorf("moved %d accounts, and then: %w; correct that and repeat the command, because an exported account is offline until its import", a.result.MovedAccounts, err)
	}
	return nil
}

func (a *adopter) startMoves(ctx context.Context, moves *errgroup.Group) error {
	for page, window := (client.AccountList{}), newTransferWindow(); ; {
		err := retryStep(ctx, func() error {
			next, err := a.source.ListAccountPage(ctx, page.Next, client.MaxPageAccounts)
			if err == nil {
				page = next
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("listing the source's accounts: %w", err)
		}
		for _, account := range page.Accounts {
			endTransfer := window.beginTransfer(account.StoredBytes)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			moves.Go(func() error {
				defer endTransfer()
				return a.adoptAccount(context.WithoutCancel(ctx), account) // a move that has begun is finished
			})
		}
		if page.Next == "" {
			return nil
		}
	}
}

func (a *adopter) adoptAccount(ctx context.Context, account client.HostedAccount) error {
	count := &a.result.MovedAccounts
	if account.State == client.AccountRetired && account.ExportedTo != abbreviateID(a.move.To) {
		count = &a.result.SkippedAccounts
	} else if err := a.moveAccount(ctx, account); err != nil {
		return fmt.Errorf("account %q: %w", account.Account, err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	*count++
	a.meter.SetCompleted(int64(a.result.MovedAccounts + a.result.SkippedAccounts))
	return nil
}

// moveAccount deletes the source's copy only with proof of the import: the group's response, its description of the account, or its answer to the source's probe.
func (a *adopter) moveAccount(ctx context.Context, account client.HostedAccount) error {
	importError := retryStep(ctx, func() error { return a.transferAccount(ctx, account.ID) })
	if importError != nil && !isConflict(importError) { // an earlier import also causes a conflict
		return importError
	}
	if importError != nil && a.hasImported(ctx, account) {
		importError = nil
	}
	err := retryStep(ctx, func() error { return discardAccount(ctx, a.source, account.ID, importError == nil) })
	if refusal, isRefusal := errors.AsType[*client.Error](err); err == nil || isRefusal && refusal.Code == client.CodeNotFound && importError == nil {
		return nil // the response to an earlier attempt may have been lost
	}
	return errors.Join(importError, err)
}

// hasImported reports whether the group serves the account with its key, after exactly one further move. That needs no epoch, as a probe does.
func (a *adopter) hasImported(ctx context.Context, account client.HostedAccount) bool {
	var hosted client.Enrolment
	err := retryStep(ctx, func() (err error) {
		hosted, err = a.group.SignEnrolment(ctx, account.ID)
		return err
	})
	return err == nil && hosted.State != client.AccountRetired && hosted.PublicKey == account.PublicKey && hosted.MoveCounter == account.MoveCounter+1
}

func (a *adopter) transferAccount(ctx context.Context, id string) error {
	reader, writer := io.Pipe()
	exported := make(chan error, 1)
	go func() {
		err := a.source.ExportAccount(ctx, id, a.move, writer)
		exported <- err
		writer.CloseWithError(err)
	}()
	_, importError := a.group.ImportAccount(ctx, reader)
	reader.Close()
	if err := <-exported; importError != nil && err != nil && !errors.Is(err, io.ErrClosedPipe) {
		return fmt.Errorf("export: %w", err)
	} else if importError != nil {
		return fmt.Errorf("import: %w", importError)
	}
	return nil
}

// retryStep repeats step until it succeeds, is refused for good, or adoptionRetryTimeout has passed since its first failure.
func retryStep(ctx context.Context, step func() error) error {
	err := step()
	for deadline := time.Now().Add(adoptionRetryTimeout); err != nil && ctx.Err() == nil && time.Now().Before(deadline); err = step() {
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && !refusal.IsTemporary() {
			break
		}
		time.Sleep(adoptionRetryInterval)
	}
	return err
}
