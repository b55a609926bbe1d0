package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/relay"
	"mosaiccommons.example/hypermesh/internal/sim"
)

// siteRoundTrip is the round trip between two relays of one site.
const siteRoundTrip = 4 * time.Millisecond

var workloadOnlyFlags = []string{"rtt", "sites", "loss", "warmup", "limit", "product-limits", "groups", "group-shards", "group-size", "group-rtt"}

type simulateFlags struct {
	workloadDirectory, historyPath string
	seed                           uint64
	seedCount, workerCount         int
	siteCount                      int
	lossRate                       float64
	roundTrip, warmup              time.Duration
	cluster                        cluster.Options
	printsLog                      bool
}

func newSimulateCommand() *cobra.Command {
	var flags simulateFlags
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run relays under a seeded virtual clock, network and disk, and check every promise",
		Long: "Replay a workload in virtual time or, without --workload, run random fault scenarios.\n" +
			"A run depends only on its seed. The exit status is 1 if a promise was broken.",
		Example: "  meshlab simulate --workload WORKLOAD\n  meshlab simulate --seeds 1000\n  meshlab simulate --seed 417 --log",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runSimulate(command, &flags) },
	}
	set := command.Flags()
	set.StringVar(&flags.workloadDirectory, "workload", "", "workload `directory` to replay")
	set.StringVar(&flags.historyPath, "history", "", "write what the clients sent and saw to this `file`")
	set.Uint64Var(&flags.seed, "seed", 1, "seed of the run, or the first of --seeds")
	set.IntVar(&flags.seedCount, "seeds", 1, "run this many random scenarios and summarise them")
	set.IntVar(&flags.workerCount, "workers", 0, "threads to use; the result does not depend on it (default: all cores)")
	set.DurationVar(&flags.roundTrip, "rtt", 80*time.Millisecond, "round trip between the relays of a workload")
	set.IntVar(&flags.siteCount, "sites", 0, "spread the relays over this many sites, --rtt apart and 4 ms across")
	set.Float64Var(&flags.lossRate, "loss", 0, "share of a workload's datagrams that are lost")
	set.DurationVar(&flags.warmup, "warmup", 20*time.Second, "time from all relays being ready to the start of a workload's trace")
	set.BoolVar(&flags.printsLog, "log", false, "print faults, relay logs and client events on standard error")
	flags.cluster.AddLimitFlags(set)
	flags.cluster.AddGroupFlags(set)
	for _, name := range []string{"workload", "history", "log"} {
		command.MarkFlagsMutuallyExclusive("seeds", name)
	}
	return command
}

func runSimulate(command *cobra.Command, flags *simulateFlags) error {
	isSet := command.Flags().Changed
	switch {
	case flags.seedCount < 1:
		return fmt.Errorf("--seeds is %d, expected at least 1", flags.seedCount)
	case flags.workerCount < 0 || flags.roundTrip < 0 || flags.warmup < 0 || flags.siteCount < 0 || flags.lossRate < 0:
		return errors.New("--workers, --rtt, --sites, --loss and --warmup must not be negative")
	case !isSet("workload") && slices.ContainsFunc(workloadOnlyFlags, isSet):
		return fmt.Errorf("--%s need --workload; a random scenario draws its own", strings.Join(workloadOnlyFlags, ", --"))
	}
	if err := flags.cluster.Validate(); err != nil {
		return err
	}
	options := sim.Options{Workers: flags.workerCount, Progress: command.ErrOrStderr()}
	if isSet("seeds") {
		sweep, err := sim.RunSweep(command.Context(), flags.seed, flags.seedCount, options)
		if err != nil {
			return err
		}
		return cmp.Or(cli.PrintResult(command, sweep, sweep.WriteText), sweep.Err())
	}
	plan, err := buildSimulationPlan(command, flags)
	if err != nil {
		return err
	}
	if flags.printsLog {
		options.Log, options.Progress = command.ErrOrStderr(), nil
	}
	if flags.historyPath != "" {
		file, err := os.Create(flags.historyPath)
		if err != nil {
			return err
		}
		defer file.Close()
		options.History = file
	}
	result, err := sim.Run(command.Context(), plan, options)
	if err != nil {
		return err
	}
	return cmp.Or(cli.PrintResult(command, result, result.WriteText), result.Err())
}

func buildSimulationPlan(command *cobra.Command, flags *simulateFlags) (*sim.Plan, error) {
	if !command.Flags().Changed("workload") {
		return sim.NewRandomPlan(flags.seed), nil
	}
	plan, err := sim.LoadPlan(command.Context(), flags.seed, flags.workloadDirectory)
	if err != nil {
		return nil, err
	}
	overrides, err := flags.cluster.BuildLimits(&plan.Workload.Placement)
	if err != nil {
		return nil, err
	}
	limits, err := relay.ParseLimits(overrides)
	if err != nil {
		return nil, err
	}
	plan.Limits, plan.Conditions.Latency, plan.Warmup = limits.Limits, flags.roundTrip/2, flags.warmup
	plan.Conditions.LossRate, plan.SiteCount = flags.lossRate, flags.siteCount
	if flags.siteCount > 0 && flags.roundTrip > siteRoundTrip {
		plan.Conditions.Latency, plan.SiteLatency = siteRoundTrip/2, (flags.roundTrip-siteRoundTrip)/2
	}
	flags.cluster.Conditions.RoundTrip.Duration = flags.roundTrip
	hosted, latency := plan.Workload.GroupByRelay(), flags.cluster.GetConditions().GroupRoundTrip.Duration/2
	for _, index := range slices.Sorted(maps.Keys(flags.cluster.SelectGroups(&plan.Workload.Placement))) {
		// The default does not depend on this machine's cores.
		shardCount := min(1+(len(hosted[index])-1)/limits.Process.AccountsPerShard, api.MaxShards)
		plan.ConvertToGroup(index, flags.cluster.GroupSize, cmp.Or(flags.cluster.GroupShardCount, shardCount), latency)
	}
	return plan, nil
}
