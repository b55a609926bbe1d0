package command

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
)

func newConfirmShardCountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-shard-count COUNT",
		Short: "Tell a restored relay how many shards it had",
		Long: `A backup from before release 6b503134 does not lead to the shards that were added after it, so the relay asks
its peers for them. If their answers cannot rule out another shard, it waits for this command, and "status" says so.

COUNT is the number of shards before the loss. By default that is one for every 8,192 accounts that the relay
has ever had at once, up to its number of cores and at most 8. If in doubt, choose the higher number: a shard
that never existed only waits for "accept-data-loss", but the accounts of an omitted one are not served.`,
		Example: "  hypermesh confirm-shard-count 1 --dir /var/lib/hypermesh/keys",
		Args:    cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	command.RunE = runAdminCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (client.ShardCount, error) {
		count, err := strconv.Atoi(arguments[0])
		if err != nil {
			return client.ShardCount{}, fmt.Errorf("COUNT is %q, expected a number", arguments[0])
		}
		return client.ShardCount{ShardCount: count}, admin.ConfirmShardCount(ctx, count)
	}, func(output io.Writer, confirmed client.ShardCount) {
		fmt.Fprintf(output, "The relay goes on with %d shards. Back up its keys directory once it is ready.\n", confirmed.ShardCount)
	})
	return command
}
