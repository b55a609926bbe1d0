// Command meshlab generates workloads, and measures and checks a mesh.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/relay"
)

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	root := cli.NewRoot("meshlab", "Measurement and test tools for hypermesh")
	root.AddCommand(newGenerateCommand(), newBenchCommand(), newCheckCommand(), newPrepareCommand(), newMergeCommand())
	root.AddCommand(newRouteEvalCommand(), newDriftCommand(), newFootprintCommand(), newZipfCommand(), newMailboxCommand())
	for _, command := range relay.NewCommands() { // bench runs its relays with this executable
		command.Hidden = true
		root.AddCommand(command)
	}
	root.AddCommand(newSimulateCommand())
	return root
}
