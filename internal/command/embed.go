package command

import (
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/progress"
)

type embedOptions struct {
	tablePath, csvPath string
	workerCount        int
}

type embedResult struct {
	AccountCount int          `json:"accounts"`
	Digest       embed.Digest `json:"digest"`
	Seconds      float64      `json:"seconds"`
}

func newEmbedCommand() *cobra.Command {
	var options embedOptions
	command := &cobra.Command{
		Use:   "embed SNAPSHOT",
		Short: "Compute the address of every account in a snapshot",
		Long: `Compute the hyperbolic address of every account, as each relay does, without a cache.
The digest is the same on every machine and for any number of workers.`,
		Example: "  hypermesh embed graph.snapshot --csv addresses.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runEmbed(command, arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.tablePath, "out", "", "address table `file` to write")
	flags.StringVar(&options.csvPath, "csv", "", "`file` to write with the columns account,radius,angle (radians)")
	flags.IntVar(&options.workerCount, "workers", 0, "number of threads (default: one per core)")
	return command
}

func runEmbed(command *cobra.Command, snapshotPath string, options embedOptions) error {
	start := time.Now()
	for _, outputPath := range []string{options.tablePath, options.csvPath} {
		if isSameFile(outputPath, snapshotPath) {
			return fmt.Errorf("output %s would overwrite the snapshot", outputPath)
		}
	}
	snapshot, err := graph.Open(snapshotPath)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	table, err := validateAndEmbed(command, snapshot, snapshotPath, options.workerCount)
	if err == nil && options.tablePath != "" {
		err = atomicfile.Write(options.tablePath, 0o644, func(file *os.File) error {
			_, err := table.WriteTo(file)
			return err
		})
	}
	if err == nil && options.csvPath != "" {
		err = atomicfile.Write(options.csvPath, 0o644, func(file *os.File) error { return writeAddressCSV(file, snapshot, table) })
	}
	if err != nil {
		return err
	}
	result := embedResult{snapshot.CountLiveAccounts(), table.Digest(), time.Since(start).Seconds()}
	return cli.PrintResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "digest %s\n%d accounts in %.2f s\n", result.Digest, result.AccountCount, result.Seconds)
	})
}

func validateAndEmbed(command *cobra.Command, snapshot *graph.Snapshot, path string, workerCount int) (table *embed.Table, err error) {
	meter := progress.NewMeter(command.ErrOrStderr(), "embedding", 100)
	defer meter.Close()
	options := embed.Options{Workers: workerCount, ReportProgress: func(percent int) { meter.SetCompleted(int64(percent)) }}
	computeTable := func() { table, err = embed.Compute(command.Context(), snapshot, options) }
	if err := snapshot.ValidateAndRead(computeTable); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return table, err
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func writeAddressCSV(output io.Writer, snapshot *graph.Snapshot, table *embed.Table) error {
	formatNumber := func(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
	writer := csv.NewWriter(output)
	_ = writer.Write([]string{"account", "radius", "angle"}) // writer.Error reports the first failure
	for account := range graph.Index(table.Len()) {
		if snapshot.IsRemoved(account) {
			continue
		}
		handle, address := snapshot.Handle(account), table.Address(account)
		if strings.ContainsAny(handle[:1], "=+-@") { // a spreadsheet would evaluate it as a formula
			handle = "'" + handle
		}
		_ = writer.Write([]string{handle, formatNumber(address.Radius.Float64()), formatNumber(address.Angle.Float64())})
	}
	writer.Flush()
	return writer.Error()
}
