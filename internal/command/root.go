// Package command is the command line of hypermesh. It is not in package main, so that tests can run it in their own process.
package command

import (
	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/relay"
)

// NewRoot returns the hypermesh command with all of its subcommands.
func NewRoot() *cobra.Command {
	root := cli.NewRoot("hypermesh", "Peer-to-peer messaging routed by hyperbolic address")
	root.Version = relay.ReadVersion()
	addRoleCommands(root, "an account's owner", newSendCommand(), newCancelCommand(), newInboxCommand(), newHistoryCommand(), newAddressCommand(), newTraceCommand(),
		newSignUpCommand(), newHandleCommand(), newWhoamiCommand(), newDeviceCommand(), newPreferencesCommand(), newContactsCommand(), newLeaveCommand())
	addRoleCommands(root, "a relay's operator",
		append(relay.NewCommands(), newInitCommand(), newAccountCommand(), newStatusCommand(), newPeersCommand(), newBlockCommand(),
			newGroupCommand(), newBackupCommand(), newRebalanceCommand(), newRetireCommand(), newConfirmFirstStartCommand(), newConfirmShardCountCommand(), newDeclareRestoreCommand(), newAcceptDataLossCommand(), newQuarantineCommand())...)
	addRoleCommands(root, "the graph's publishers", newNetworkCommand(), newGraphCommand(), newEpochCommand(), newEmbedCommand())
	addRoleCommands(root, "developers", newClusterCommand())
	return root
}

// addRoleCommands adds commands under one heading of the help text.
func addRoleCommands(root *cobra.Command, role string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: role, Title: "For " + role + ":"})
	for _, command := range commands {
		command.GroupID = role
		root.AddCommand(command)
	}
}

// newCommandGroup returns a command that only has subcommands, and rejects an unknown one.
func newCommandGroup(name, summary string) *cobra.Command {
	return &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
}
