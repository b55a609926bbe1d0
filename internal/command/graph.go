package command

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/graph/importer"
)

func newGraphCommand() *cobra.Command {
	command := newCommandGroup("graph", "Build snapshots of the follow graph")
	command.AddCommand(newGraphImportCommand())
	return command
}

func newGraphImportCommand() *cobra.Command {
	var options importer.Options
	command := &cobra.Command{
		Use:   "import --follows FILE --out SNAPSHOT",
		Short: "Build a snapshot from CSV, TSV or SNAP edge lists",
		Long: `Build a snapshot from exported text files. The result is identical for any row order.
A file may be gzip-compressed, and "-" reads standard input.

With --previous, the result is that snapshot plus a revision that holds the changes. Most accounts
then keep their angles, and relays do little work. Without it, the result is a new base, which every
relay embeds afresh. A new base is also started after 1,008 revisions, or when the revisions would be
larger than their base.`,
		Example: `  hypermesh graph import --follows follows.csv --accounts accounts.csv --out graph.snapshot
  hypermesh graph import --follows follows.csv --accounts accounts.csv --previous graph.snapshot --out next.snapshot
  hypermesh graph import --follows edges.txt.gz --undirected --test-keys --out test.snapshot`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.OutputPath == "" {
				return errors.New("--out is empty")
			}
			options.StandardInput, options.Log = command.InOrStdin(), command.ErrOrStderr()
			snapshot, err := importer.Import(command.Context(), options)
			if err != nil {
				return err
			}
			defer snapshot.Close()
			summary := snapshot.Summarize()
			return cli.PrintResult(command, summary, func(output io.Writer) { writeSnapshotSummary(output, summary) })
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.FollowsPath, "follows", "", "`file` with the columns follower,followee")
	flags.StringVar(&options.FollowerColumn, "follower-column", "", "its `name` in the header of the follows file, or its number from 1 if there is no header")
	flags.StringVar(&options.FolloweeColumn, "followee-column", "", "its `name` or number, likewise")
	flags.StringVar(&options.AccountsPath, "accounts", "", "`file` with the columns account,stake and optionally public_key,id")
	flags.StringVar(&options.EnrolmentsPath, "enrolments", "", "`file` with the columns account,enrolment and optionally submitted")
	flags.StringVar(&options.SubmittedOffset, "submitted-offset", "", "fixed `offset` from UTC, such as +00:00, of the submitted times that have no zone")
	flags.StringVar(&options.PreviousPath, "previous", "", "snapshot `file` of the epoch before, to keep its addresses stable")
	flags.BoolVar(&options.AllowShrink, "allow-shrink", false, "overwrite the --previous file although accounts, keys or follows fell by more than 10%")
	flags.BoolVar(&options.Undirected, "undirected", false, "read each row as a follow in both directions")
	flags.BoolVar(&options.TestKeys, "test-keys", false, "derive missing keys from public data; only a test network accepts the snapshot")
	flags.StringVar(&options.OutputPath, "out", "", "snapshot `file` to write")
	cli.RequireFlags(command, "follows", "out")
	return command
}

func writeSnapshotSummary(output io.Writer, summary graph.Summary) {
	kind := "a new base"
	if summary.RevisionCount > 0 {
		kind = fmt.Sprintf("revision %d of its base", summary.RevisionCount)
	}
	fmt.Fprintf(output, "snapshot %s\n%d accounts (%d enrolled), %d follows; %s\n",
		summary.Hash, summary.AccountCount, summary.EnrolledCount, summary.FollowCount, kind)
}
