package command

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

func newClusterCommand() *cobra.Command {
	command := newCommandGroup("cluster", "Run a test network on this machine, one process per relay")
	directory := command.PersistentFlags().String("dir", cluster.DefaultDirectory, "the cluster's `DIRECTORY`")
	command.AddCommand(newClusterUpCommand(directory), newClusterDownCommand(directory), newClusterStatusCommand(directory), newClusterPublishCommand(directory))
	return command
}

func newClusterDownCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "Stop the cluster's relays, keeping their keys, data and logs",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			count, err := cluster.StopDirectory(command.Context(), *directory)
			if err != nil {
				return err
			}
			return cli.PrintResult(command, map[string]int{"stopped": count}, func(output io.Writer) {
				fmt.Fprintf(output, "Stopped %d relays. Their files remain in %s.\n", count, *directory)
			})
		},
	}
}

type clusterStatus struct {
	Ready      bool                 `json:"ready"` // every relay is
	ReadyCount int                  `json:"ready_relays"`
	Relays     []cluster.RelayState `json:"relays"`
}

func newClusterStatusCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the state of each relay",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			descriptor, err := cluster.Load(*directory)
			if err != nil {
				return err
			}
			status := clusterStatus{Relays: descriptor.QueryStates(command.Context())}
			for _, relay := range status.Relays {
				if relay.State == cluster.StateReady {
					status.ReadyCount++
				}
			}
			status.Ready = status.ReadyCount == len(status.Relays)
			return cli.PrintResult(command, status, status.writeText)
		},
	}
}

func (s *clusterStatus) writeText(output io.Writer) {
	table := cli.NewTable(output)
	table.AddRow("RELAY", "STATE", "PID", "API", "ACCOUNTS", "EPOCH", "DIGEST", "PEERS", "ROUTES", "PROBLEMS")
	for _, relay := range s.Relays {
		table.AddRow(fmt.Sprint(relay.Index)+relay.Machine, relay.State, relay.PID, relay.APIURL, relay.Accounts, relay.Epoch,
			abbreviateID(relay.Digest), relay.Peers, relay.RouteEntries, strings.Join(relay.Problems, " "))
	}
	table.Flush()
	fmt.Fprintf(output, "%d of %d relays are ready.\n", s.ReadyCount, len(s.Relays))
}
