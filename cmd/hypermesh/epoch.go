package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/epoch"
)

func newEpochCommand() *cobra.Command {
	command := newCommandGroup("epoch", "Sign and publish epochs")
	command.AddCommand(newEpochSignCommand(), newEpochPublishCommand())
	return command
}

func readManifest(path string) (*epoch.SignedManifest, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	manifest, err := epoch.ParseManifest(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}
