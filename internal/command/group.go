package command

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/clock"
)

func newGroupCommand() *cobra.Command {
	command := newCommandGroup("group", "Run one relay on several machines, so that it survives the loss of any")
	connection := addConnectionFlags(command)
	command.AddCommand(newGroupCreateCommand(connection), newGroupInviteCommand(connection), newGroupJoinCommand(connection),
		newGroupStatusCommand(connection), newGroupRebalanceCommand(connection), newGroupDrainCommand(connection),
		newGroupReplaceCommand(connection), newGroupRemoveCommand(connection), newGroupAdoptCommand(connection))
	return command
}

// runGroupCall is runAdminCall for a command whose argument is no account.
func runGroupCall[T any](connection *connectionFlags, call func(context.Context, *client.Admin, []string) (T, error), writeText func(io.Writer, T)) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		admin, err := connection.connectAdmin("")
		if err != nil {
			return err
		}
		result, err := call(command.Context(), admin, arguments)
		return printOutcome(command, result, err, writeText)
	}
}

func newGroupStatusCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show a group's machines, the shards that each stores and leads, and how many more machines it can lose",
		Example: "  hypermesh group status",
		Args:    cobra.NoArgs,
		RunE: runGroupCall(connection, func(ctx context.Context, admin *client.Admin, _ []string) (client.GroupStatus, error) {
			return admin.GetGroupStatus(ctx)
		}, writeGroupStatus),
	}
}

func writeGroupStatus(output io.Writer, status client.GroupStatus) {
	if outage := status.FindOutage(); outage != "" {
		fmt.Fprintf(output, "! Group %s does not serve all of its shards, as far as %s knows: %s.\n\n", abbreviateID(status.RelayID), status.Machine, cli.EscapeText(outage))
	} else {
		fmt.Fprintf(output, "Group %s serves its shards, and can lose %d more of its machines.\n\n", abbreviateID(status.RelayID), status.CountSpareVoters())
	}
	table := cli.NewTable(output)
	table.AddRow("NAME", "ADDRESS", "URL", "ROLE", "STORES", "LEADS", "STATE")
	for _, machine := range status.Machines {
		storedCount, ledCount := 0, 0
		for _, shard := range status.Shards {
			if slices.Contains(shard.Voters, machine.Name) {
				storedCount++
			}
			if shard.Leader == machine.Name {
				ledCount++
			}
		}
		table.AddRow(machine.Name, machine.Address, machine.URL, machine.Role, storedCount, ledCount, describeMachineState(machine, status))
	}
	table.Flush()
	fmt.Fprintln(output)
	table = cli.NewTable(output)
	table.AddRow("SHARD", "LEADER", "TERM", "VOTERS", "SPARE", "LAG")
	for index, shard := range status.Shards {
		var lagBytes uint64
		for _, follower := range shard.Followers {
			lagBytes = max(lagBytes, follower.LagBytes)
		}
		table.AddRow(index, cmp.Or(shard.Leader, "-"), shard.Term, strings.Join(shard.Voters, ","), shard.SpareVoters, formatLag(lagBytes))
	}
	table.Flush()
}

func formatLag(byteCount uint64) string { return fmt.Sprintf("%.1f MiB", float64(byteCount)/(1<<20)) }

const stateReady = "ready"

// describeMachineState returns the worst of the machine's states in its shards. Only their leaders can show that it is ready.
func describeMachineState(machine client.GroupMachine, status client.GroupStatus) string {
	worst := client.GroupFollower{Responsive: true, CaughtUp: true, CanLead: true}
	awaitsLeader := !slices.ContainsFunc(status.Shards, func(shard client.GroupShard) bool { return shard.Serving })
	for _, shard := range status.Shards {
		awaitsLeader = awaitsLeader || slices.Contains(shard.Voters, machine.Name) && (shard.Outage != "" || !shard.Serving)
		for _, follower := range shard.Followers {
			if follower.Machine == machine.Name {
				worst.Responsive, worst.CaughtUp = worst.Responsive && follower.Responsive, worst.CaughtUp && follower.CaughtUp
				worst.CanLead, worst.LagBytes = worst.CanLead && follower.CanLead, worst.LagBytes+follower.LagBytes
			}
		}
	}
	switch {
	case !machine.Reachable:
		return "unreachable"
	case !worst.Responsive:
		return "rejoining or unresponsive"
	case !worst.CaughtUp:
		return fmt.Sprintf("copying, %s behind", formatLag(worst.LagBytes))
	case machine.Draining:
		return "draining"
	case awaitsLeader:
		return "waiting for its shards to serve"
	case machine.Role == client.RoleLearner:
		return "joining"
	case !worst.CanLead:
		return "not ready to lead"
	}
	return stateReady
}

func newGroupRebalanceCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "rebalance",
		Short: "Spread the leaders of a group's shards evenly now, and wait until all shards have settled",
		Long: `A group does this by itself, 10 seconds after a machine has failed, returned or joined.
No send is refused, and the streams that use a moved shard reconnect.`,
		Example: "  hypermesh group rebalance",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			return runGroupCall(connection, func(ctx context.Context, admin *client.Admin, _ []string) (client.GroupStatus, error) {
				if err := admin.RebalanceGroup(ctx); err != nil {
					return client.GroupStatus{}, err
				}
				return waitForGroup(ctx, command.ErrOrStderr(), admin, func(status client.GroupStatus) string {
					if status.Balanced {
						return ""
					}
					_ = admin.RebalanceGroup(ctx) // the next status reports a failure
					return cmp.Or(status.FindOutage(), describePendingChange(status))
				})
			}, writeGroupStatus)(command, arguments)
		},
	}
}

func newGroupDrainCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "drain [NAME]",
		Short: "Make a machine hand its shards over, and fail its readiness check",
		Long: `The machine still stores their logs, votes and forwards requests, and leads only if no other can.
That lasts until its process ends. Without NAME, it is the machine that the command talks to.
A relay does the same by itself on SIGTERM.`,
		Example: "  hypermesh group drain b\n  hypermesh group drain b --undo",
		Args:    cobra.MaximumNArgs(1),
	}
	isUndone := command.Flags().Bool("undo", false, "let the machine lead again")
	command.RunE = runGroupCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (client.GroupStatus, error) {
		if len(arguments) == 0 {
			status, err := admin.GetStatus(ctx)
			if err != nil || status.Group == nil {
				return admin.GetGroupStatus(ctx) // which has the refusal
			}
			arguments = []string{status.Group.Machine}
		}
		if err := admin.SetDraining(ctx, arguments[0], !*isUndone); err != nil {
			return client.GroupStatus{}, err
		}
		return waitForGroup(ctx, command.ErrOrStderr(), admin, describeOutage)
	}, writeGroupStatus)
	return command
}

// describeOutage omits the shards of which no copy is reachable, because no command's progress depends on those, unless all are.
func describeOutage(status client.GroupStatus) string {
	if stored := slices.DeleteFunc(slices.Clone(status.Shards), func(shard client.GroupShard) bool { return len(shard.Voters) == 0 }); len(stored) > 0 {
		status.Shards = stored
	}
	return status.FindOutage()
}

func newGroupReplaceCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "replace OLD --with NEW",
		Short: "Exchange a machine, which may be dead, for one that has joined",
		Long: `First let the new machine join. The old one leaves each shard once another has copied its log, and this command waits for that.
The group goes on meanwhile. An interrupted command does not stop the change.`,
		Example: "  hypermesh group join invitation --name d --address 10.0.0.4:7402   # on the new machine\n  hypermesh group replace b --with d",
		Args:    cobra.ExactArgs(1),
	}
	successor := command.Flags().String("with", "", "the `name` of the new machine")
	cli.RequireFlags(command, "with")
	command.RunE = runRemoval(command, connection, successor)
	return command
}

func newGroupRemoveCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a machine, which may be dead, without a replacement",
		Long:    "A group keeps at least two voters, and needs three to survive the loss of one.\nThe removed machine still has all keys: erase its disks.",
		Example: "  hypermesh group remove d",
		Args:    cobra.ExactArgs(1),
	}
	command.RunE = runRemoval(command, connection, new(string))
	return command
}

func runRemoval(command *cobra.Command, connection *connectionFlags, successor *string) func(*cobra.Command, []string) error {
	return runGroupCall(connection, func(ctx context.Context, admin *client.Admin, arguments []string) (client.GroupStatus, error) {
		if err := admin.RemoveMachine(ctx, arguments[0], *successor); err != nil {
			return client.GroupStatus{}, err
		}
		return waitForGroup(ctx, command.ErrOrStderr(), admin, func(status client.GroupStatus) string {
			if slices.ContainsFunc(status.Machines, func(machine client.GroupMachine) bool { return machine.Name == arguments[0] }) {
				return describePendingChange(status)
			}
			return ""
		})
	}, writeGroupStatus)
}

// describePendingChange returns what a move of replicas or leaders waits for.
func describePendingChange(status client.GroupStatus) string {
	if outage := describeOutage(status); outage != "" {
		return outage
	}
	states := []string{"shards are moving"}
	for _, machine := range status.Machines {
		if state := describeMachineState(machine, status); state != stateReady {
			states = append(states, fmt.Sprintf("%s is %s", machine.Name, state))
		}
	}
	return strings.Join(states, "; ")
}

// lagPattern matches the figure of describeMachineState, which also changes while a stuck copy falls further behind.
var lagPattern = regexp.MustCompile(`copying, [^;]* behind`)

func sumCopyingLag(status client.GroupStatus) (lagBytes uint64) {
	for _, shard := range status.Shards {
		for _, follower := range shard.Followers {
			if !follower.CaughtUp {
				lagBytes += follower.LagBytes
			}
		}
	}
	return lagBytes
}

// waitForGroup returns the first status for which describeWait returns "". It tolerates the restart of the relay,
// and fails once describeWait has returned nothing new, and no copy has advanced, for stallTimeout.
func waitForGroup(ctx context.Context, progress io.Writer, admin *client.Admin, describeWait func(client.GroupStatus) string) (client.GroupStatus, error) {
	const pollInterval, progressInterval, restartTimeout, stallTimeout = 50 * time.Millisecond, 3 * time.Second, 20 * time.Second, time.Minute
	earlierWaits, formerLagBytes := map[string]bool{}, uint64(0)
	for answeredAt, reportedAt, progressedAt := time.Now(), time.Now(), time.Now(); ; {
		status, err := admin.GetGroupStatus(ctx)
		if err == nil {
			answeredAt = time.Now()
			wait, lagBytes := describeWait(status), sumCopyingLag(status)
			step, hasCopied := lagPattern.ReplaceAllString(wait, ""), lagBytes < formerLagBytes
			formerLagBytes = lagBytes
			switch {
			case wait == "":
				return status, nil
			case !earlierWaits[step] || hasCopied:
				earlierWaits[step], progressedAt = true, time.Now()
			case time.Since(progressedAt) > stallTimeout:
				return status, fmt.Errorf(`no progress for %v: %s. The change goes on once that is corrected; "hypermesh group status" shows it`, stallTimeout, cli.EscapeText(wait))
			}
			if time.Since(reportedAt) >= progressInterval {
				reportedAt = time.Now()
				fmt.Fprintf(progress, "Waiting: %s.\n", cli.EscapeText(wait))
			}
		}
		if time.Since(answeredAt) > restartTimeout {
			return status, fmt.Errorf("the relay has not answered for %v; see its log: %w", restartTimeout, err)
		} else if !clock.Sleep(ctx, pollInterval) {
			return status, ctx.Err()
		}
	}
}
