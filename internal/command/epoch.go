package command

import (
	"fmt"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

func newEpochCommand() *cobra.Command {
	command := newCommandGroup("epoch", "Sign and publish epochs")
	command.AddCommand(newEpochSignCommand(), newEpochPublishCommand())
	return command
}

func readManifest(path string) (*epoch.SignedManifest, error) {
	data, err := smallfile.Read(path)
	if err != nil {
		return nil, err
	}
	manifest, err := epoch.ParseManifest(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}
