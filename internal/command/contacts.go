package command

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
)

// contacts is the result of the command of that name.
type contacts struct {
	client.AllowList
	client.BlockList
}

func newContactsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "contacts ACCOUNT",
		Short: "Show or change whom an account allows and blocks",
		Example: `  hypermesh contacts bob
  hypermesh contacts bob --allow carol     # carol is no stranger any more
  hypermesh contacts bob --block mallory   # mallory's messages fail as "blocked"`,
		Args: cobra.MaximumNArgs(1),
	}
	connection := addConnectionFlags(command)
	changes := []struct {
		flag, usage string
		apply       func(*client.Account, context.Context, string, bool) error
		isMember    bool
		handles     []string
	}{
		{flag: "disallow", usage: "remove `handle` from the allow list", apply: (*client.Account).SetAllowed},
		{flag: "unblock", usage: "remove `handle` from the block list", apply: (*client.Account).SetBlocked},
		{flag: "allow", usage: "add `handle` to the allow list", apply: (*client.Account).SetAllowed, isMember: true},
		{flag: "block", usage: "add `handle` to the block list", apply: (*client.Account).SetBlocked, isMember: true},
	}
	for index := range changes {
		command.Flags().StringArrayVar(&changes[index].handles, changes[index].flag, nil, changes[index].usage)
	}
	command.RunE = runOwnerCall(connection, func(ctx context.Context, account *client.Account, _ []string) (result contacts, err error) {
		for _, change := range changes {
			for _, handle := range change.handles {
				if err := change.apply(account, ctx, handle, change.isMember); err != nil {
					return result, fmt.Errorf("--%s %q: %w", change.flag, handle, err)
				}
			}
		}
		if result.Allowed, err = account.ListAllowed(ctx); err == nil {
			result.Blocked, err = account.ListBlocked(ctx)
		}
		return result, err
	}, func(output io.Writer, result contacts) {
		writeHandles(output, "allowed", result.Allowed)
		writeHandles(output, "blocked", result.Blocked)
	})
	return command
}

func writeHandles(output io.Writer, label string, handles []string) {
	for _, handle := range handles {
		fmt.Fprintf(output, "%s  %s\n", label, cli.EscapeText(handle))
	}
}

func newBlockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "block [HANDLE...]",
		Short: "Show or change the senders that no account of this relay receives from",
		Example: `  hypermesh block                    # lists them
  hypermesh block mallory            # mallory's messages fail as "blocked"
  hypermesh block mallory --remove`,
	}
	isRemoved := command.Flags().Bool("remove", false, "unblock the senders")
	command.RunE = runAdminCall(addConnectionFlags(command), func(ctx context.Context, admin *client.Admin, handles []string) (list client.BlockList, err error) {
		for _, handle := range handles {
			if err := admin.SetBlocked(ctx, handle, !*isRemoved); err != nil {
				return list, err
			}
		}
		list.Blocked, err = admin.ListBlocked(ctx)
		return list, err
	}, func(output io.Writer, list client.BlockList) { writeHandles(output, "blocked", list.Blocked) })
	return command
}
