package main

import (
	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/epoch/cache"
)

func newEpochWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    cache.WorkerSubcommand,
		Short:  "Verify, patch or embed a snapshot for the relay that started this process",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return cache.RunWorker(command.Context(), command.InOrStdin())
		},
	}
}
