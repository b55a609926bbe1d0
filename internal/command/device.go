package command

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
)

const unrestrictedFlagUsage = "let the token manage the other tokens and export the account's key"

func newDeviceCommand() *cobra.Command {
	command := newCommandGroup("device", "Manage your account's tokens, one for each device")
	connection := addConnectionFlags(command)
	command.AddCommand(newDeviceCreateCommand(connection), &cobra.Command{
		Use:     "list ACCOUNT",
		Short:   "List the account's tokens",
		Example: "  hypermesh device list carol",
		Args:    cobra.MaximumNArgs(1),
		RunE: runOwnerCall(connection, func(ctx context.Context, account *client.Account, _ []string) (client.DeviceList, error) {
			devices, err := account.ListDevices(ctx)
			return client.DeviceList{Tokens: devices}, err
		}, writeDevices),
	}, &cobra.Command{
		Use:     "rename ACCOUNT TOKEN_ID NAME",
		Short:   "Name a token",
		Example: "  hypermesh device rename carol 5f2b0c9e71d4a683 laptop",
		Args:    cobra.ExactArgs(3),
		RunE: runOwnerCall(connection, func(ctx context.Context, account *client.Account, arguments []string) (client.Token, error) {
			return client.Token{ID: arguments[1]}, account.RenameDevice(ctx, arguments[1], arguments[2])
		}, func(output io.Writer, token client.Token) { fmt.Fprintln(output, "renamed", token.ID) }),
	}, &cobra.Command{
		Use:     "revoke ACCOUNT TOKEN_ID",
		Short:   "Revoke a token and end its open streams",
		Example: "  hypermesh device revoke carol 5f2b0c9e71d4a683",
		Args:    cobra.ExactArgs(2),
		RunE: runOwnerCall(connection, func(ctx context.Context, account *client.Account, arguments []string) (client.Token, error) {
			return client.Token{ID: arguments[1]}, account.RevokeDevice(ctx, arguments[1])
		}, func(output io.Writer, token client.Token) { fmt.Fprintln(output, "revoked", token.ID) }),
	}, newDevicePushCommand(connection))
	return command
}

func newDeviceCreateCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "create ACCOUNT NAME",
		Short:   "Create a token for another device, and print it",
		Example: "  hypermesh device create carol phone",
		Args:    cobra.ExactArgs(2),
	}
	isUnrestricted := command.Flags().Bool("unrestricted", false, unrestrictedFlagUsage)
	command.RunE = runOwnerCall(connection, func(ctx context.Context, account *client.Account, arguments []string) (client.Device, error) {
		return account.CreateDevice(ctx, client.NewDevice{Name: arguments[1], Unrestricted: *isUnrestricted})
	}, func(output io.Writer, device client.Device) { fmt.Fprintln(output, cli.EscapeText(device.Token)) })
	return command
}

func newDevicePushCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "push ACCOUNT (--endpoint URL --p256dh KEY --auth SECRET | --off)",
		Short:   "Set or remove this token's Web Push subscription",
		Example: "  hypermesh device push carol --endpoint https://push.example/abc --p256dh BCVx... --auth BTBZ...",
		Args:    cobra.MaximumNArgs(1),
	}
	var subscription client.PushSubscription
	flags := command.Flags()
	flags.StringVar(&subscription.Endpoint, "endpoint", "", "the subscription's `URL`")
	flags.StringVar(&subscription.Keys.PublicKey, "p256dh", "", "its public `key`, in base64url")
	flags.StringVar(&subscription.Keys.AuthSecret, "auth", "", "its authentication `secret`, in base64url")
	isOff := flags.Bool("off", false, "remove the subscription")
	command.MarkFlagsRequiredTogether("endpoint", "p256dh", "auth")
	command.MarkFlagsOneRequired("endpoint", "off")
	command.MarkFlagsMutuallyExclusive("endpoint", "off")
	command.RunE = runOwnerCall(connection, func(ctx context.Context, account *client.Account, _ []string) (map[string]bool, error) {
		if *isOff {
			return map[string]bool{"push": false}, account.UnsubscribePush(ctx)
		}
		return map[string]bool{"push": true}, account.SubscribePush(ctx, subscription)
	}, func(output io.Writer, state map[string]bool) { fmt.Fprintln(output, "push:", state["push"]) })
	return command
}

func writeDevices(output io.Writer, list client.DeviceList) {
	for _, device := range list.Tokens {
		line := fmt.Sprintf("%s  %q", device.ID, device.Name)
		for index, isSet := range []bool{device.Current, device.Unrestricted, device.Push, device.Dormant, device.Void} {
			if isSet {
				line += "  " + [...]string{"current", "unrestricted", "push", "dormant", "void"}[index]
			}
		}
		fmt.Fprintln(output, cli.EscapeText(line))
	}
}
