package command

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cluster"
)

func newClusterPublishCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "publish [--changes FILE]",
		Short: "Publish the cluster's next epoch",
		Long: `Publish an epoch with the relays' sign-up requests, and with a file of changes as "graph apply" takes it.
It activates within seconds. "cluster up" runs this command with --watch.`,
		Example: `  printf 'change,account,value\nfollow,alice,zoe\n' | hypermesh cluster publish --changes -`,
		Args:    cobra.NoArgs,
	}
	changesPath := command.Flags().String("changes", "", "`FILE` of changes")
	isWatching := command.Flags().Bool("watch", false, "keep running, and publish whenever a relay has sign-up requests")
	command.MarkFlagsMutuallyExclusive("changes", "watch")
	command.RunE = func(command *cobra.Command, _ []string) error {
		publisher, err := cluster.OpenPublisher(*directory, command.ErrOrStderr())
		if err != nil {
			return err
		} else if *isWatching {
			return publisher.Watch(command.Context())
		}
		number, err := publisher.Publish(command.Context(), *changesPath)
		return printOutcome(command, map[string]uint64{"epoch": number}, err, func(output io.Writer, _ map[string]uint64) {
			fmt.Fprintf(output, "The newest epoch is %d.\n", number)
		})
	}
	return command
}
