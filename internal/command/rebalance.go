package command

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
)

func newRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Spread a large relay's accounts evenly over its shards",
		Long: `A shard uses one core at most, and an account stays on the shard where it was created. This command starts
to move accounts from the fullest shards to the emptiest, while the relay serves. "status" shows the progress.

Each account is unavailable for about a second, and its messages wait. One that stores over 2 MiB stays
on its shard (limits.process.max_rebalanced_account_bytes). A restart ends the rebalancing
and loses nothing; run the command again to continue.`,
		Example: "  hypermesh rebalance --dir /var/lib/hypermesh/keys",
		Args:    cobra.NoArgs,
	}
	command.RunE = runAdminCall(addConnectionFlags(command), func(ctx context.Context, admin *client.Admin, _ []string) (map[string]bool, error) {
		return map[string]bool{"started": true}, admin.Rebalance(ctx)
	}, func(output io.Writer, _ map[string]bool) {
		fmt.Fprintln(output, `The relay is moving accounts between its shards; "hypermesh status" shows the progress.`)
	})
	return command
}
