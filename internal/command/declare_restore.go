package command

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/relay"
)

func newDeclareRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "declare-restore",
		Short: "Tell a stopped relay that its disk was restored from an image or snapshot",
		Long: `Nothing in a disk image shows that it is old, so a relay that boots from one assumes a power loss or a
clean shutdown. Run this after the restore and before the relay starts. The start then goes on only once
its replicas have proved that it has every saved message, or after "accept-data-loss".
A restore with tar, cp or rsync needs no declaration, and an unnecessary one only delays the start.

At a machine of a group, run it after every restore. That copies what it lacks from the others.
If most voters of a shard are restored, that shard waits for "accept-data-loss".`,
		Example: "  hypermesh declare-restore --dir /var/lib/hypermesh/keys",
		Args:    cobra.NoArgs,
	}
	directory := command.Flags().String("dir", config.FindDefaultDirectory(), "the relay's keys `directory` (environment: "+config.DirectoryVariable+")")
	command.RunE = func(command *cobra.Command, _ []string) error {
		shardCount, err := relay.DeclareRestore(config.Directory(*directory), disk.OpenSystemDirectory)
		if err != nil {
			return err
		}
		return cli.PrintResult(command, map[string]int{"shards": shardCount}, func(output io.Writer) {
			fmt.Fprintln(output, "The restore is recorded. Start the relay.")
		})
	}
	return command
}
