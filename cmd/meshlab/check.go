package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/lab/history"
)

func newCheckCommand() *cobra.Command {
	var dump bool
	command := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a recorded history against the delivery promises",
		Long:  "Check a history that bench or simulate wrote. The exit status is 1 if a promise was broken.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if dump && cli.IsJSON(command) {
				return errors.New("--dump prints one JSON value a line, so it cannot be combined with --json")
			}
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			if dump {
				return dumpHistory(file, command.OutOrStdout())
			}
			report, err := history.Check(file)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			return cmp.Or(cli.PrintResult(command, report, report.WriteText), report.Err())
		},
	}
	command.Flags().BoolVar(&dump, "dump", false, "print every record as a line of JSON instead of checking")
	return command
}

func dumpHistory(source io.Reader, output io.Writer) error {
	reader, err := history.NewReader(source)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	return cmp.Or(reader.VisitRecords(func(record *history.Record) error { return encoder.Encode(record) }), buffered.Flush())
}
