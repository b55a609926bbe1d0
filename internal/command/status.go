package command

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
)

func abbreviateID(id string) string { return fmt.Sprintf("%.16s", id) }

func formatMillis(millis float64) string { return fmt.Sprintf("%.1f ms", millis) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show a relay's health, and what is wrong with it",
		Example: `  hypermesh status --dir /var/lib/hypermesh/keys
  hypermesh status --relay 3 --counters   # of a test cluster
  hypermesh status --json | jq .problems`,
		Args: cobra.NoArgs,
	}
	showCounters := command.Flags().Bool("counters", false, "also show the counters that are not zero")
	command.RunE = runAdminCall(addConnectionFlags(command),
		func(ctx context.Context, admin *client.Admin, _ []string) (client.RelayStatus, error) {
			return admin.GetConfirmedStatus(ctx)
		},
		func(output io.Writer, status client.RelayStatus) {
			writeRelayStatus(output, status)
			if *showCounters {
				writeCounters(output, status.Counters)
			}
		})
	return command
}

func writeRelayStatus(output io.Writer, status client.RelayStatus) {
	if status.Ready {
		fmt.Fprintln(output, "The relay is ready.")
	}
	for _, problem := range status.ProblemDetails {
		fmt.Fprintf(output, "! %s [%s]\n", cli.EscapeText(problem.Message), cli.EscapeText(problem.Code))
	}
	table := cli.NewTable(output)
	defer table.Flush()
	table.AddRow()
	table.AddRow("relay", fmt.Sprintf("%s at %s", abbreviateID(status.RelayID), status.Endpoint))
	if group := status.Group; group != nil {
		table.AddRow("group", fmt.Sprintf("machine %s of %d; the figures are those of the shards that it leads", group.Machine, len(group.Machines)))
	}
	table.AddRow("reached", status.Reached)
	table.AddRow("version", fmt.Sprintf("%s, up %s", status.Version, time.Duration(status.UptimeSeconds)*time.Second))
	for _, held := range status.HeldEpochs {
		state := "held"
		if held.Active {
			state = "active"
		}
		table.AddRow(fmt.Sprint("epoch ", held.Number), fmt.Sprintf("%s, %d accounts, digest %s", state, held.Accounts, abbreviateID(held.Digest)))
	}
	table.AddRow("links", fmt.Sprintf("%d peers, %d route entries", status.Peers, status.RouteEntries))
	table.AddRow("hosting", fmt.Sprintf("%d accounts, %d unacknowledged events, %.1f MiB of log", status.Accounts, status.UnacknowledgedEvents, float64(status.LogBytes)/(1<<20)))
	for _, use := range status.LargestAccounts {
		table.AddRow("storage", fmt.Sprintf("%s has %.1f MiB of unread messages and %.1f MiB of its own", use.Account, float64(use.ReceivedBytes)/(1<<20), float64(use.OtherBytes)/(1<<20)))
	}
	table.AddRow("sending", fmt.Sprintf("%d pending, %d overdue, %d unsettled", status.PendingMessages, status.OverdueMessages, status.UnsettledMessages))
	for _, shard := range status.Shards {
		if len(status.Shards) > 1 || status.Group != nil {
			table.AddRow(fmt.Sprint("shard ", shard.Index), fmt.Sprintf("%s, %d accounts, %d peers, %d pending, %.0f%% busy since the start",
				abbreviateID(shard.RelayID), shard.Accounts, shard.Peers, shard.PendingMessages, 100*shard.BusySeconds/status.UptimeSeconds))
		}
	}
	for _, replica := range status.Replicas {
		description := fmt.Sprintf("%s at %s, %s, %d bytes behind", abbreviateID(replica.RelayID), replica.Endpoint, replica.State, replica.LagBytes)
		if replica.SameMachine {
			description += ", on this machine"
		}
		table.AddRow("replica", description)
	}
	for _, held := range status.HeldLogs {
		description := fmt.Sprintf("%.1f MiB for %s at %s", float64(held.Bytes)/(1<<20), abbreviateID(held.RelayID), held.Endpoint)
		if !held.Linked {
			description += ", which is offline"
		}
		table.AddRow("held log", description)
	}
}

func writeCounters(output io.Writer, counters map[string]uint64) {
	table := cli.NewTable(output)
	defer table.Flush()
	table.AddRow()
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		if counters[name] != 0 {
			table.AddRow(name, counters[name])
		}
	}
}

func newPeersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "peers",
		Short:   "List a relay's links",
		Example: "  hypermesh peers --dir /var/lib/hypermesh/keys\n  hypermesh peers --relay 3   # of a test cluster",
		Args:    cobra.NoArgs,
	}
	command.RunE = runAdminCall(addConnectionFlags(command), func(ctx context.Context, admin *client.Admin, _ []string) (client.PeerList, error) {
		peers, err := admin.ListPeers(ctx)
		slices.SortFunc(peers, func(a, b client.Peer) int { return cmp.Compare(a.RelayID, b.RelayID) })
		return client.PeerList{Peers: peers}, err
	}, writePeers)
	return command
}

func writePeers(output io.Writer, list client.PeerList) {
	table := cli.NewTable(output)
	defer table.Flush()
	table.AddRow("RELAY", "ENDPOINT", "STATE", "ROUND TRIP", "ROUTE ENTRIES")
	for _, peer := range list.Peers {
		table.AddRow(abbreviateID(peer.RelayID), peer.Endpoint, peer.State, formatMillis(peer.RoundTripMillis), peer.RouteEntries)
	}
}
