package command

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
)

func newConfirmFirstStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-first-start",
		Short: "Tell a waiting relay that it is new, and not restored from a backup",
		Long: `A keys directory that has a key but names no replica looks like an early backup of a relay that has
run since. That follows "account create --force" before the first start, or a stop between the first
peer and the first replica. The relay then waits for its replicas, and "status" says so.

Run this command only if no relay with this key has ever been ready. It fails if the relay knows otherwise.`,
		Example: "  hypermesh confirm-first-start --dir /var/lib/hypermesh/keys",
		Args:    cobra.NoArgs,
	}
	command.RunE = runAdminCall(addConnectionFlags(command), func(ctx context.Context, admin *client.Admin, _ []string) (map[string]bool, error) {
		return map[string]bool{"confirmed": true}, admin.ConfirmFirstStart(ctx)
	}, func(output io.Writer, _ map[string]bool) {
		fmt.Fprintln(output, "The relay is starting as a new one. Back up its keys directory once it is ready.")
	})
	return command
}
