package command

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

func addMachineFlags(command *cobra.Command) *client.GroupMachineSettings {
	settings, flags := &client.GroupMachineSettings{}, command.Flags()
	flags.StringVar(&settings.Address, "address", "", "`host:port` at which the group's other machines reach this one, by TCP")
	flags.StringVar(&settings.Listen, "listen", "", "`host:port` to bind for that (default: the port of --address on all interfaces)")
	flags.StringVar(&settings.Name, "name", "", "the machine's `name` in commands (default: machine-ID)")
	flags.StringVar(&settings.URL, "public-url", "", "the `URL` at which clients reach this machine's API (default: the host of --address, and the port of api_listen)")
	cli.RequireFlags(command, "address")
	return settings
}

func newGroupCreateCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "create --address HOST:PORT",
		Short: "Make a running relay without accounts the first machine of a group",
		Long: `The group is a new relay, with an ID of its own. It serves accounts once a second machine has joined,
and survives the loss of a machine once a third has.`,
		Example: "  hypermesh group create --name a --address 10.0.0.1:7402 --public-url https://a.example.org",
		Args:    cobra.NoArgs,
	}
	settings := addMachineFlags(command)
	shardCount := command.Flags().Int("shards", 0, "the `number` of cores, on all machines together, that the group can ever use for messages, up to 16 (default 12)")
	voterCount := command.Flags().Int("voters", 0, "the `number` of machines that store each shard: 3, or 5 to survive two failures (default 3)")
	command.RunE = runGroupCall(connection, func(ctx context.Context, admin *client.Admin, _ []string) (client.GroupMembership, error) {
		created, err := admin.CreateGroup(ctx, client.GroupCreation{ShardCount: *shardCount, VoterCount: *voterCount, GroupMachineSettings: *settings})
		if created.AdminToken = ""; err == nil {
			_, err = waitForGroup(ctx, command.ErrOrStderr(), admin, func(status client.GroupStatus) string {
				if slices.ContainsFunc(status.Shards, func(shard client.GroupShard) bool { return shard.Leader == "" }) {
					return describeOutage(status)
				}
				return ""
			})
		}
		return created, err
	}, func(output io.Writer, created client.GroupMembership) {
		fmt.Fprintf(output, "Created group %s, with this machine as %s. To add two more, run:\n\n", abbreviateID(created.RelayID), created.Machine)
		fmt.Fprintln(output, "  hypermesh group invite --out invitation                # here\n  hypermesh group join invitation --address HOST:PORT    # on each of them")
	})
	return command
}

func newGroupInviteCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "invite",
		Short: "Issue the secret with which machines join a group",
		Long: `An invitation admits any number of machines until it expires, and each of them gets all keys of the group
and its accounts. Keep it secret. It holds no key itself, and is of no use once it has expired.`,
		Example: "  hypermesh group invite --out invitation",
		Args:    cobra.NoArgs,
	}
	lifetime := command.Flags().Duration("lifetime", time.Hour, "how long the invitation is valid, up to 168h")
	outputPath := command.Flags().String("out", "", "the `file` to write (default: standard output)")
	command.RunE = runGroupCall(connection, func(ctx context.Context, admin *client.Admin, _ []string) (client.GroupInvitation, error) {
		issued, err := admin.CreateGroupInvitation(ctx, *lifetime)
		if err == nil && *outputPath != "" {
			err = atomicfile.WriteBytes(*outputPath, []byte(issued.Invitation+"\n"), 0o600)
		}
		return issued, err
	}, func(output io.Writer, issued client.GroupInvitation) {
		if *outputPath == "" {
			fmt.Fprintln(output, issued.Invitation)
		} else {
			fmt.Fprintf(output, "Wrote %s, which is valid until %s. Keep it secret.\n", *outputPath, issued.ExpiresAt.Format(time.RFC3339))
		}
	})
	return command
}

func newGroupJoinCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "join INVITATION --address HOST:PORT",
		Short: "Make a running relay without accounts a further machine of a group",
		Long: `INVITATION is the file or the text from "group invite". The relay takes the group's admin token in place of its own,
and copies the logs of its shards. The command returns once it votes. An interrupted command does not stop that.`,
		Example: "  hypermesh group join invitation --name b --address 10.0.0.2:7402 --public-url https://b.example.org",
		Args:    cobra.ExactArgs(1),
	}
	settings := addMachineFlags(command)
	command.RunE = runGroupCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (client.GroupStatus, error) {
		invitation, err := readInvitation(arguments[0])
		if err != nil {
			return client.GroupStatus{}, err
		}
		joined, err := admin.JoinGroup(ctx, client.GroupJoin{Invitation: invitation, GroupMachineSettings: *settings})
		if err != nil {
			return client.GroupStatus{}, err
		}
		relay, _, err := connection.connectRelay("")
		if err != nil {
			return client.GroupStatus{}, err
		}
		return waitForGroup(ctx, command.ErrOrStderr(), relay.Admin(joined.AdminToken), func(status client.GroupStatus) string {
			if slices.ContainsFunc(status.Machines, func(machine client.GroupMachine) bool {
				return machine.Name == joined.Machine && machine.Role == client.RoleVoter
			}) && describeOutage(status) == "" {
				return ""
			}
			return describePendingChange(status)
		})
	}, writeGroupStatus)
	return command
}

func readInvitation(argument string) (string, error) {
	if strings.HasPrefix(argument, grouplink.InvitationPrefix) {
		return argument, nil
	}
	text, err := smallfile.Read(argument)
	return string(text), err
}
