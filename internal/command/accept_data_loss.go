package command

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
)

func newAcceptDataLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-data-loss --yes",
		Short: "Let a relay whose restore is blocked start without its newest data",
		Long: `A relay that lost its data directory waits for the replicas that may hold its newest messages;
"status" names them. If they are gone for good, this command starts the relay with the data that
it has. Saved messages can be missing afterwards, and every account gets a data_loss event, unless
the relay waited only to have a start or a change of replicas recorded.

If a directory was lost or restored, a missing record may have revoked any token, so all tokens become
void. "account token reissue --all" then issues a new one for each device. If the missing records turn
up later, their messages are delivered, and "quarantine list" shows their other changes.

At a machine of a group, it continues each shard without a leader from that machine's log, and bars the
machines that it cannot reach. Stop those first. Those shards' tokens become void, and nothing turns up later.`,
		Example: "  hypermesh accept-data-loss --dir /var/lib/hypermesh/keys --yes",
		Args:    cobra.NoArgs,
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm that saved messages may be lost")
	command.RunE = runAdminCall(addConnectionFlags(command), func(ctx context.Context, admin *client.Admin, _ []string) (map[string]bool, error) {
		if !*isConfirmed {
			return nil, errors.New("this can lose saved messages; read --help, then confirm with --yes")
		}
		return map[string]bool{"accepted": true}, admin.AcceptDataLoss(ctx)
	}, func(output io.Writer, _ map[string]bool) {
		fmt.Fprintln(output, "The relay goes on without the awaited relays, and notifies its accounts if data may be missing.\n"+
			`Once it is ready, run "hypermesh account token reissue --all" if "status" reports void tokens, or this is a group.`+"\n"+
			`Then run "hypermesh backup", and delete the earlier backups: a restore of one may not notice what it lacks.`)
	})
	return command
}
