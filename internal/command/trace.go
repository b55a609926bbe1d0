package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
)

type routeTracer interface {
	TraceRoute(ctx context.Context, target string) (client.Trace, error)
}

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trace [--from ACCOUNT] [--to] ACCOUNT",
		Short: "Show the route to an account, without sending a message",
		Example: `  hypermesh trace --from alice --to bob
  hypermesh trace bob   # as the relay's operator`,
		Args: cobra.MaximumNArgs(1),
	}
	connection := addConnectionFlags(command)
	from := command.Flags().String("from", "", "start at the relay of this `handle` (environment: "+accountVariable+")")
	to := command.Flags().String("to", "", "the target's `handle`")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if (*to == "") == (len(arguments) == 0) {
			return errors.New("name the target either as the argument or with --to")
		}
		*to = cmp.Or(*to, command.Flags().Arg(0))
		var tracer routeTracer
		if account := cmp.Or(*from, os.Getenv(accountVariable)); account != "" {
			tracer, err = connection.connectAccount(account)
		} else {
			tracer, err = connection.connectAdmin("")
		}
		if err != nil {
			return err
		}
		trace, err := tracer.TraceRoute(command.Context(), *to)
		if err = printOutcome(command, trace, err, writeTrace); err == nil && !trace.Reached {
			return fmt.Errorf("the probe did not reach the relay of %q: %s", *to, trace.Failure)
		}
		return err
	}
	return command
}

func writeTrace(output io.Writer, trace client.Trace) {
	writeAddress(output, trace.Target)
	table := cli.NewTable(output)
	defer table.Flush()
	table.AddRow("HOP", "RELAY", "EPOCH", "MODE", "CLOSEST ACCOUNT", "RADIUS", "ANGLE", "DISTANCE", "TIME")
	for index, hop := range trace.Hops {
		if hop.RelayID == "" {
			table.AddRow(index, "(no reply)", "", "", "", "", "", "", "")
			continue
		}
		radius, angle, distance := "-", "-", "-" // for a relay that hosts no account
		if hop.Radius != 0 {
			radius, angle, distance = fmt.Sprintf("%.2f", hop.Radius), fmt.Sprintf("%.4f", hop.Angle), fmt.Sprintf("%.2f", hop.RemainingDistance)
		}
		table.AddRow(index, abbreviateID(hop.RelayID), hop.Epoch, hop.Mode, cmp.Or(hop.Account, "-"), radius, angle, distance, formatMillis(hop.ElapsedMillis))
	}
}
