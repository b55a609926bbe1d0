// Package cli holds what the hypermesh and meshlab commands share: the --json convention,
// signal handling and error reporting.
package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
)

const (
	jsonFlag          = "json"
	printedAnnotation = "result-printed"
)

// NewRoot returns a root command whose subcommands all take --json.
func NewRoot(name, summary string) *cobra.Command {
	root := &cobra.Command{
		Use: name, Short: summary, SilenceUsage: true, SilenceErrors: true,
		Annotations: map[string]string{},
	}
	root.PersistentFlags().Bool(jsonFlag, false, "print one JSON value on standard output")
	return root
}

// Execute runs root with a context that SIGINT, SIGTERM and SIGHUP cancel, and returns the exit status.
// Under --json, a command that fails before it prints a result prints {"error": {"message"}}.
func Execute(root *cobra.Command) int {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal terminates the process
	defer flushOutput(root)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", command.CommandPath(), err)
	isJSON := IsJSON(command) || slices.Contains(os.Args, "--"+jsonFlag) // a usage error can stop the parser before that flag
	if isJSON && root.Annotations[printedAnnotation] == "" {
		_ = writeJSON(root.OutOrStdout(), map[string]any{"error": map[string]string{"message": err.Error()}})
	}
	if exit, ok := errors.AsType[*ExitError](err); ok {
		return exit.Status
	}
	return 1
}

// RequireFlags makes command fail unless each of the named flags is given.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name)) // fails only for an undefined flag
	}
}

// ExitError makes a command exit with a status other than 1.
type ExitError struct {
	Status int
	Err    error
}

func (e *ExitError) Error() string { return e.Err.Error() }

// IsJSON reports whether the user passed --json.
func IsJSON(command *cobra.Command) bool {
	enabled, _ := command.Flags().GetBool(jsonFlag)
	return enabled
}

// MarkResultPrinted keeps Execute from printing a second JSON value if the command fails.
func MarkResultPrinted(command *cobra.Command) {
	command.Root().Annotations[printedAnnotation] = "true"
}

// PrintResult writes result to standard output as JSON under --json, and otherwise calls writeText.
func PrintResult(command *cobra.Command, result any, writeText func(io.Writer)) error {
	MarkResultPrinted(command)
	if !IsJSON(command) {
		output := bufio.NewWriter(command.OutOrStdout()) // which keeps the first error, since a result can be the only copy of a token
		writeText(output)
		return output.Flush()
	}
	return writeJSON(command.OutOrStdout(), result)
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
