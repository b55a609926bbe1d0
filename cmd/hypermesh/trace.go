package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
)

func newAddressCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "address ACCOUNT",
		Short:   "Show an account's hyperbolic address in the active epoch",
		Example: "  hypermesh address bob\n  hypermesh address bob --url https://relay.example --json",
		Args:    cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		relay, _, err := connection.connectRelay(arguments[0])
		if err != nil {
			return err
		}
		address, err := relay.GetAddress(command.Context(), arguments[0])
		return printOutcome(command, address, err, writeAddress)
	}
	return command
}

func writeAddress(output io.Writer, address client.Address) {
	fmt.Fprintf(output, "%s has radius %.4f and angle %.6f (%.2f°) in epoch %d\n",
		cli.EscapeText(address.Account), address.Radius, address.Angle, address.Angle*180/math.Pi, address.Epoch)
}

type routeTracer interface {
	TraceRoute(ctx context.Context, target string) (client.Trace, error)
}

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trace [--from ACCOUNT] --to ACCOUNT",
		Short: "Show the route to an account, without sending a message",
		Example: `  hypermesh trace --from alice --to bob
  hypermesh trace --dir /var/lib/hypermesh/keys --to bob   # as the relay's operator`,
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	from := command.Flags().String("from", "", "start at the relay of this `handle` (environment: "+accountVariable+")")
	to := command.Flags().String("to", "", "the target's `handle`")
	_ = command.MarkFlagRequired("to") // fails only for an unknown flag
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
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
