package command

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/backup"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/config"
)

func newBackupCommand() *cobra.Command {
	var directory, outputPath string
	command := &cobra.Command{
		Use:   "backup",
		Short: "Archive a relay's keys directory, also while it runs",
		Long: `Write the keys directory to a .tar.gz file, which replaces an earlier one only once it is complete.
The file holds the private keys of the relay and its accounts: keep it secret, and on another machine.
Messages are not in it, because a restored relay fetches them from its replicas.

To restore it, unpack it into the parent of the keys directory, and start the relay.`,
		Example: "  hypermesh backup --out hypermesh-keys.tar.gz\n  mkdir -p ~/.hypermesh && tar -xzf hypermesh-keys.tar.gz -C ~/.hypermesh",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			summary, err := backup.WriteFile(config.Directory(directory), outputPath)
			return printOutcome(command, summary, err, func(output io.Writer, summary backup.Summary) {
				fmt.Fprintf(output, "Wrote %d files to %s. Keep it secret, and on another machine.\n", summary.FileCount, summary.Path)
				if group, _ := config.Directory(directory).ReadGroup(); group != nil {
					fmt.Fprintln(output, "This is a machine of a group, so the file has no accounts. Only a copy of its data directory, made while it is stopped, has those.")
				}
			})
		},
	}
	command.Flags().StringVar(&directory, "dir", config.FindDefaultDirectory(), "the relay's keys directory (environment: "+config.DirectoryVariable+")")
	command.Flags().StringVar(&outputPath, "out", "", "the `file` to write")
	cli.RequireFlags(command, "out")
	return command
}
