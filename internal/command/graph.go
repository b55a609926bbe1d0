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
	command.AddCommand(newGraphImportCommand(), newGraphApplyCommand())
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
			return runSnapshotBuild(command, &options, func() (*graph.Snapshot, error) { return importer.Import(command.Context(), options) })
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
	flags.BoolVar(&options.Undirected, "undirected", false, "read each row as a follow in both directions")
	flags.BoolVar(&options.TestKeys, "test-keys", false, "derive missing keys from public data; only a test network accepts the snapshot")
	addOutputFlags(command, &options)
	cli.RequireFlags(command, "follows")
	return command
}

func newGraphApplyCommand() *cobra.Command {
	var options importer.Options
	var files importer.ChangeFiles
	command := &cobra.Command{
		Use:   "apply --previous SNAPSHOT [--changes FILE] [--requests FILE]... --out SNAPSHOT",
		Short: "Build the next snapshot from a file of changes",
		Long: `Apply changes to a snapshot, in the order of their rows. The files have the columns change,account,value:

  add,HANDLE,[ID]    remove,HANDLE         rename,HANDLE,NEW_HANDLE    enrol,HANDLE,RECORD
  stake,HANDLE,N     follow,HANDLE,OTHER   unfollow,HANDLE,OTHER

--requests takes the output of a relay's "account requests". It can only add accounts to that relay's pool,
and give those the handles that their owners chose. A row that does not fit the graph is reported and skipped.`,
		Example: `  hypermesh graph apply --previous graph.snapshot --changes changes.csv --requests relay-a.csv --out graph.snapshot`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runSnapshotBuild(command, &options, func() (*graph.Snapshot, error) { return importer.Apply(command.Context(), options, files) })
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.PreviousPath, "previous", "", "snapshot `file` of the epoch before")
	flags.StringVar(&files.ChangesPath, "changes", "", "`file` of your own changes")
	flags.StringArrayVar(&files.RequestsPaths, "requests", nil, "`file` of one relay's sign-up requests; repeatable")
	flags.IntVar(&files.MaxReservations, "max-reservations", importer.DefaultMaxReservations, "how many accounts one --requests file may add")
	addOutputFlags(command, &options)
	cli.RequireFlags(command, "previous")
	command.MarkFlagsOneRequired("changes", "requests")
	return command
}

func addOutputFlags(command *cobra.Command, options *importer.Options) {
	flags := command.Flags()
	flags.BoolVar(&options.AllowShrink, "allow-shrink", false, "overwrite a snapshot although accounts, keys, sign-ups or follows fell by more than 10%")
	flags.BoolVar(&options.Strict, "strict", false, "fail at a row that would be skipped")
	flags.StringVar(&options.OutputPath, "out", "", "snapshot `file` to write")
	cli.RequireFlags(command, "out")
}

// snapshotResult is the output of a command that builds a snapshot.
type snapshotResult struct {
	graph.Summary
	Skipped []importer.SkippedRow `json:"skipped,omitzero"`
}

// runSnapshotBuild completes options, which build uses, and prints the result.
func runSnapshotBuild(command *cobra.Command, options *importer.Options, build func() (*graph.Snapshot, error)) error {
	if options.OutputPath == "" {
		return errors.New("--out is empty")
	}
	var result snapshotResult
	options.StandardInput, options.Log = command.InOrStdin(), command.ErrOrStderr()
	options.ReportSkip = func(row importer.SkippedRow) { result.Skipped = append(result.Skipped, row) }
	snapshot, err := build()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	result.Summary = snapshot.Summarize()
	return cli.PrintResult(command, result, func(output io.Writer) {
		writeSnapshotSummary(output, result.Summary)
		if len(result.Skipped) > 0 {
			fmt.Fprintf(output, "skipped rows: %d\n", len(result.Skipped))
		}
	})
}

func writeSnapshotSummary(output io.Writer, summary graph.Summary) {
	kind := "a new base"
	if summary.RevisionCount > 0 {
		kind = fmt.Sprintf("revision %d of its base", summary.RevisionCount)
	}
	fmt.Fprintf(output, "snapshot %s\n%d accounts (%d enrolled), %d follows; %s\n",
		summary.Hash, summary.AccountCount, summary.EnrolledCount, summary.FollowCount, kind)
}
