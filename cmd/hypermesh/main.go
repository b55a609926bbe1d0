// Command hypermesh runs and operates a relay of the mesh, publishes epochs, and sends and reads messages.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/relay"
)

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	root := cli.NewRoot("hypermesh", "Peer-to-peer messaging routed by hyperbolic address")
	root.AddCommand(newGraphCommand())
	root.AddCommand(newNetworkCommand(), newEpochCommand())
	root.AddCommand(newInitCommand())
	root.AddCommand(relay.NewCommands()...)
	root.Version = relay.ReadVersion()
	root.AddCommand(newClusterCommand())
	root.AddCommand(newEmbedCommand())
	root.AddCommand(newAccountCommand(), newStatusCommand(), newPeersCommand(), newAcceptDataLossCommand())
	root.AddCommand(newSendCommand(), newInboxCommand(), newAddressCommand(), newTraceCommand())
	return root
}
