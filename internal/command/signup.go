package command

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/graph/importer"
)

func newSignUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "signup HANDLE --invite INVITATION",
		Short: "Get an account with an invitation from a relay's operator",
		Long: `Get an account that works by its ID at once. It has a provisional handle until the publishers grant HANDLE.
If the graph already has HANDLE without a key, you get that account, and a record to submit to the publishing network.`,
		Example: "  hypermesh signup dana --invite hm_invite_... --url https://relay.example",
		Args:    cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	invite := command.Flags().String("invite", "", "the `invitation`")
	cli.RequireFlags(command, "invite")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		relay, _, err := connection.connectRelay("")
		if err != nil {
			return err
		}
		created, err := relay.SignUp(command.Context(), client.SignUp{Handle: arguments[0], Invite: *invite})
		return printOutcome(command, created, err, writeSignedUp)
	}
	return command
}

func writeSignedUp(output io.Writer, created client.SignedUp) {
	writeHandleStatus(output, created.HandleStatus)
	fmt.Fprintf(output, "token      %s (secret, and shown only now)\n", created.Token)
	if created.Enrolment != "" {
		fmt.Fprintf(output, "enrolment  %s\n\nSubmit the enrolment record to the publishing network. Your sends wait until an epoch lists it.\n", created.Enrolment)
	}
}

func writeHandleStatus(output io.Writer, status client.HandleStatus) {
	fmt.Fprintf(output, "id         %s\nhandle     %s\n", cli.EscapeText(status.ID), cli.EscapeText(status.Account))
	if status.Taken {
		fmt.Fprintf(output, "requested  %q, which another account has got; choose again with \"hypermesh handle ID HANDLE\"\n", status.RequestedHandle)
	} else if status.RequestedHandle != "" {
		fmt.Fprintf(output, "requested  %q; name the account by its ID until the publishers grant that\n", status.RequestedHandle)
	}
}

func newHandleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "handle ACCOUNT [NEW_HANDLE]",
		Short:   "Show whether a sign-up has got its handle, or ask for another",
		Example: "  hypermesh handle 5be1d2f0c47a9e3b6d8f1a2c4e6b8d0f dana2",
		Args:    cobra.RangeArgs(1, 2),
	}
	command.RunE = runOwnerCall(addConnectionFlags(command), func(ctx context.Context, account *client.Account, arguments []string) (client.HandleStatus, error) {
		if len(arguments) == 2 {
			return account.RequestHandle(ctx, arguments[1])
		}
		return account.GetHandle(ctx)
	}, writeHandleStatus)
	return command
}

func newInviteCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "invite",
		Short:   "Create an invitation with which one person can sign up",
		Example: "  hypermesh account invite --json | jq -r .invite",
		Args:    cobra.NoArgs,
		RunE: runAdminCall(connection, func(ctx context.Context, admin *client.Admin, _ []string) (client.Invitation, error) {
			return admin.CreateInvitation(ctx)
		}, func(output io.Writer, invitation client.Invitation) {
			fmt.Fprintf(output, "%s\n\nIt is secret, and works once. To cancel it: hypermesh account token revoke %s %s\n", invitation.Invite, invitation.ID, invitation.TokenID)
			if !invitation.Ready {
				fmt.Fprintln(output, `A new handle can use it once the publishers have applied "hypermesh account requests"; a test cluster does that within seconds.`)
			}
		}),
	}
}

func newRequestsCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "requests",
		Short:   "Print the changes that sign-ups need from the publishers",
		Long:    `Print the pooled accounts and the chosen handles that the active epoch lacks, as CSV for "graph apply --requests". It holds no secret.`,
		Example: "  hypermesh account requests --out relay-a.csv",
		Args:    cobra.NoArgs,
	}
	path := command.Flags().String("out", "", "replace this `file` atomically, instead of printing the CSV")
	command.RunE = runAdminCall(connection, func(ctx context.Context, admin *client.Admin, _ []string) (list client.SignUpRequestList, err error) {
		if list.Requests, err = admin.ListSignUpRequests(ctx); err == nil && *path != "" {
			err = atomicfile.Write(*path, 0o644, func(file *os.File) error { return importer.WriteRequests(file, list.Requests) })
		}
		return list, err
	}, func(output io.Writer, list client.SignUpRequestList) {
		if *path == "" {
			_ = importer.WriteRequests(output, list.Requests) // as for any other output
		}
	})
	return command
}
