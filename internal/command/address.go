package command

import (
	"fmt"
	"io"
	"math"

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
