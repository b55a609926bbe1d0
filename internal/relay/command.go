package relay

import (
	"errors"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/epoch/cache"
	"mosaiccommons.example/hypermesh/internal/hostmemory"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// supersededExitStatus tells a service manager not to restart the relay.
const supersededExitStatus = 3

// NewCommands returns the relay command and the hidden worker that a relay starts for each epoch.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{newRelayCommand(), {
		Use:    cache.WorkerSubcommand,
		Short:  "Verify, patch or embed a snapshot for the relay that started this process",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return cache.RunWorker(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}}
}

func newRelayCommand() *cobra.Command {
	var directory string
	var level slog.Level
	command := &cobra.Command{
		Use:   "relay",
		Short: "Run a relay",
		Long: "Run the relay whose directory \"init\" created, and log to standard error.\n" +
			"On SIGTERM, SIGINT or SIGHUP it refuses new sends, lets messages in flight finish, and exits.\n" +
			"As a systemd service of Type=notify, it ignores SIGHUP.",
		Example: "  hypermesh relay --dir /var/lib/hypermesh/keys",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options := &slog.HandlerOptions{Level: level}
			newLogger := func(output io.Writer) *slog.Logger {
				if cli.IsJSON(command) {
					return slog.New(slog.NewJSONHandler(output, options))
				}
				return slog.New(slog.NewTextHandler(output, options))
			}
			cli.QueueOutput(command, func(output io.Writer, count int64) {
				newLogger(output).Error("dropped log lines, because standard error was not read", "count", count)
			})
			ignoreReloadSignal()
			setHeapProfileRate()
			hostmemory.SetRuntimeLimit()
			platform, err := NewSystemPlatform()
			if err != nil {
				return err
			}
			err = Run(command.Context(), platform, config.Directory(directory), newLogger(command.ErrOrStderr()))
			if errors.Is(err, replica.ErrSuperseded) {
				return &cli.ExitError{Status: supersededExitStatus, Err: err}
			} else if err != nil {
				return err
			}
			return cli.PrintResult(command, map[string]bool{"stopped": true}, func(io.Writer) {})
		},
	}
	command.Flags().StringVar(&directory, "dir", config.FindDefaultDirectory(), "the relay's keys directory (environment: "+config.DirectoryVariable+")")
	command.Flags().TextVar(&level, "log-level", slog.LevelInfo, "`level` of the least severe log line: debug, info, warn or error")
	return command
}
