package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func newEpochCommand() *cobra.Command {
	command := newCommandGroup("epoch", "Sign and publish epochs")
	command.AddCommand(newEpochSignCommand(), newEpochPublishCommand())
	return command
}

// parseFile passes the content of a file to parse, and names the file in an error.
func parseFile[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}
