package command

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/dial"
)

func namesNewHome(err error) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return isRefusal && len(refusal.MovedToURLs) > 0
}

// followMove returns the account at its new home if cause names that, and otherwise an error.
func followMove(command *cobra.Command, account *client.Account, cause error) (*client.Account, error) {
	moved, err := account.FollowMove(command.Context(), cause)
	if err == nil {
		fmt.Fprintln(command.ErrOrStderr(), cli.EscapeText("The account has moved. From now on, use --url "+moved.GetClient().GetURL()))
	}
	return moved, err
}

// callAcrossMove makes call, and makes it once more at the account's new home if it has moved. A refusal had no effect.
// It also returns the account that has answered.
func callAcrossMove[T any](command *cobra.Command, account *client.Account, call func(*client.Account) (T, error)) (T, *client.Account, error) {
	result, err := call(account)
	if unsent, isSend := errors.AsType[*client.SendError](err); !namesNewHome(err) || isSend && unsent.CallDelivery != client.DeliveryNo {
		return result, account, err
	}
	moved, moveError := followMove(command, account, err)
	if moveError != nil {
		return result, account, errors.Join(err, moveError)
	}
	result, err = call(moved)
	return result, moved, err
}

const destinationUsage = "the new relay's `URL`, which the account's devices are then told, or its ID"

// resolveDestination replaces a URL in move.To by the ID and the URLs of the relay that answers there.
func resolveDestination(ctx context.Context, command *cobra.Command, move *client.Move) error {
	if !strings.Contains(move.To, "://") {
		return nil
	}
	trust, err := loadRootCertificates(command.Flag("ca-file").Value.String())
	if err != nil {
		return err
	}
	destination, err := client.New(move.To, client.Options{TLS: trust, Dial: dial.Select(command.Root().Context(), &net.Dialer{})})
	if err != nil {
		return err
	}
	defer destination.Close()
	described, err := destination.DescribeMove(ctx)
	if err != nil {
		return fmt.Errorf("--to: %w", err)
	}
	move.To, move.URLs = described.To, described.URLs
	return nil
}
