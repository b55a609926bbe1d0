// Command meshlab generates workloads, and measures and checks a mesh.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
)

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	root := cli.NewRoot("meshlab", "Measurement and test tools for hypermesh")
	root.AddCommand(newGenerateCommand(), newBenchCommand(), newCheckCommand(), newPrepareCommand(), newMergeCommand())
	root.AddCommand(newGenerateCommand(), newCheckCommand())
	root.AddCommand(newRouteEvalCommand())
	return root
}
