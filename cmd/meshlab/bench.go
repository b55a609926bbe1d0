package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/lab/bench"
)

func addWorkloadFlags(command *cobra.Command, options *bench.Options) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.WorkloadDirectory, "workload", "", "workload `DIRECTORY`")
	flags.StringVar(&options.Cluster.Directory, "dir", "", "`DIRECTORY` for the relays' keys, data and logs, which is kept (default: a temporary one)")
	flags.IntVar(&options.MinRelayCount, "relays", 0, "add relays without accounts, up to this many in all")
	options.Cluster.AddFlags(flags)
	cli.RequireFlags(command, "workload")
}

func newBenchCommand() *cobra.Command {
	options := bench.DefaultOptions()
	var summaryPath string
	var report reportOptions
	command := &cobra.Command{
		Use:   "bench --workload WORKLOAD",
		Short: "Replay a workload on real relay processes, and check every outcome",
		Long: "Start one process per relay, replay the trace through the public API in open loop, inject the faults,\n" +
			"wait for every outcome and check it. The exit status is 1 if a promise was broken or a relay crashed.",
		Example: `  meshlab bench --workload small
  meshlab bench --workload faults --rtt 80ms --history run.history --plot latency.svg --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Cluster.Progress = command.ErrOrStderr()
			return runBench(command, options, summaryPath, report)
		},
	}
	addWorkloadFlags(command, &options)
	flags := command.Flags()
	flags.StringVar(&options.HistoryPath, "history", "", "write what the clients sent and saw to this `FILE`, for \"meshlab check\"")
	addReportFlags(command, &report)
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "idle time between the last relay's readiness and the trace")
	flags.DurationVar(&options.ReadyTimeout, "ready-timeout", options.ReadyTimeout, "limit on the relays' start-up")
	flags.DurationVar(&options.Drain, "drain", options.Drain, "limit on the wait for outcomes after the trace; a shard always waits this long")
	flags.BoolVar(&options.MixedStreams, "mixed-streams", false, "give each stream of a group accounts of all shards, as behind a load balancer, instead of opening it at one shard's leader")
	flags.BoolVar(&options.SingleSends, "single-sends", false, "send each message in its own HTTP request instead of on a stream")
	flags.BoolVar(&options.Phones.Enabled, "phones", false, "give each account its own WebSocket, and acknowledge each event")
	flags.Float64Var(&options.Phones.SlowShare, "slow-phones", 0, "share of accounts with a second device that reads one event a second")
	flags.Float64Var(&options.Phones.SleepingShare, "sleeping-phones", 0, "share of accounts with a second device that stops reading for 30 s at a time")
	flags.BoolVar(&options.SentEvents, "sent-events", false, "also read each account's own messages back")
	flags.DurationVar(&options.SendTimeout, "send-timeout", options.SendTimeout, "count a send as refused if it cannot be written to its stream in this time; 0 waits without limit")
	flags.DurationVar(&options.AcceptWithin, "accept-within", 0, "have a relay refuse a send that it reads this long after its scheduled time; 0 sets no accept_by")
	flags.DurationVar(&options.AcknowledgeInterval, "ack-interval", options.AcknowledgeInterval, "time between acknowledgements of events")
	flags.DurationVar(&options.EpochLead, "epoch-lead", options.EpochLead, "time from an epoch's publication to its activation")
	flags.DurationVar(&options.ClockSkew, "clock-skew", 0, "spread the relays' calendar clocks over this range")
	flags.Float64Var(&options.LateRelayShare, "late-share", 0, "share of relays that load each new epoch late")
	flags.DurationVar(&options.LateEpochDelay, "late-by", options.LateEpochDelay, "how late they are")
	flags.IntVar(&options.RelayNiceness, "relay-niceness", 0, "lower the relays' priority, so that on a saturated machine they do not delay the clients")
	flags.StringVar(&options.RelayCPUs, "relay-cpus", "", "confine the relays to this taskset `LIST`, such as 0-27")
	flags.BoolVar(&options.ExemptHotRelay, "exempt-hot-relay", false, "exempt the relay that receives the most messages from --relay-niceness")
	flags.StringVar(&options.HotRelayCPUs, "hot-relay-cpus", "", "confine the relay that receives the most messages to this `LIST`, and exempt it from --relay-niceness")
	flags.StringVar(&options.IsolatedRelayCPUs, "isolated-relay-cpus", "", "confine the last relay to this `LIST`, give it a private cache and measure its epoch changes")
	flags.StringVar(&options.ProfileDirectory, "profile", "", "write CPU and heap profiles to this `DIRECTORY`")
	flags.IntSliceVar(&options.ProfileRelays, "profile-relays", nil, "relays to profile (default: the one that receives the most, and the last)")
	flags.Func("start", "`TIME` at which a shard starts the trace, in Unix seconds or RFC 3339", func(text string) (err error) {
		options.Start, err = parseTime(text)
		return err
	})
	flags.StringVar(&summaryPath, "summary", "", "write a shard's summary to this `FILE`, for \"meshlab merge\"")
	return command
}

func parseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	return time.Parse(time.RFC3339, text)
}

func runBench(command *cobra.Command, options bench.Options, summaryPath string, report reportOptions) error {
	isPartial := options.Cluster.Shard.Count > 1
	if isPartial && summaryPath == "" {
		return errors.New("a shard needs --summary")
	}
	summary, err := bench.Run(command.Context(), options)
	if err == nil && summaryPath != "" {
		err = summary.WriteFile(summaryPath)
	}
	if err != nil {
		return err
	}
	if !isPartial {
		return printMerged(command, []*bench.ShardSummary{summary}, report)
	}
	result := map[string]any{"summary": summaryPath, "violations": summary.History.Violations, "relay_problems": summary.ProblemCount}
	err = cli.PrintResult(command, result, func(output io.Writer) { fmt.Fprintf(output, "Wrote %s\n", summaryPath) })
	return cmp.Or(err, summary.Err())
}

// reportOptions selects what is reported besides the figures of the whole run.
type reportOptions struct {
	plotPath string
	periods  []bench.Period
}

func addReportFlags(command *cobra.Command, report *reportOptions) {
	command.Flags().StringVar(&report.plotPath, "plot", "", "write an SVG plot of latency through the faults to this `FILE`")
	command.Flags().Func("period", "also report on the part of the run in `START-END`, such as 20s-5m; repeatable", func(text string) error {
		period, err := bench.ParsePeriod(text)
		report.periods = append(report.periods, period)
		return err
	})
}

func printMerged(command *cobra.Command, summaries []*bench.ShardSummary, report reportOptions) error {
	result, err := bench.Merge(summaries)
	if err != nil {
		return err
	}
	for _, period := range report.periods {
		result.AddPeriod(summaries, period)
	}
	if err = cli.PrintResult(command, result, result.WriteText); err == nil && report.plotPath != "" {
		err = os.WriteFile(report.plotPath, result.DrawPlot(), 0o666)
	}
	return errors.Join(result.Err(), err)
}

func newPrepareCommand() *cobra.Command {
	options := bench.DefaultOptions()
	command := &cobra.Command{
		Use:   "prepare --workload WORKLOAD --dir DIRECTORY --shard INDEX/COUNT",
		Short: "Prepare one machine's part of a sharded benchmark, for \"bench --resume\"",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Cluster.Progress = command.ErrOrStderr()
			began := time.Now()
			relayCount, rowCount, err := bench.Prepare(command.Context(), options)
			if err != nil {
				return err
			}
			seconds := time.Since(began).Seconds()
			return cli.PrintResult(command, map[string]any{"relays": relayCount, "messages": rowCount, "seconds": seconds}, func(output io.Writer) {
				fmt.Fprintf(output, "Prepared %d relays and %d messages in %.1f s\n", relayCount, rowCount, seconds)
			})
		},
	}
	addWorkloadFlags(command, &options)
	_ = errors.Join(command.MarkFlagRequired("dir"), command.MarkFlagRequired("shard"), command.Flags().MarkHidden("resume"))
	return command
}

func newMergeCommand() *cobra.Command {
	var report reportOptions
	command := &cobra.Command{
		Use:   "merge SUMMARY...",
		Short: "Join the summaries of a sharded benchmark, and account for every message",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			summaries := make([]*bench.ShardSummary, len(paths))
			for index, path := range paths {
				if summaries[index], err = bench.ReadSummary(path); err != nil {
					return err
				}
			}
			return printMerged(command, summaries, report)
		},
	}
	addReportFlags(command, &report)
	return command
}
