package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/graph/importer"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

type generateOptions struct {
	graph           graphgen.Config
	scenario        workload.Scenario
	singlePhase     workload.Phase
	outputDirectory string
	followsPath     string
	isCompact       bool
	isSkewed        bool
}

type generateResult struct {
	Directory string `json:"directory"`
	Accounts  int    `json:"accounts"`
	Follows   int    `json:"follows"`
	Relays    int    `json:"relays"`
	Messages  int    `json:"messages"`
	Faults    int    `json:"faults"`
}

func newGenerateCommand() *cobra.Command {
	options := generateOptions{scenario: workload.NewScenario(1, 0)}
	command := &cobra.Command{
		Use:   "generate --accounts N --relays N --out WORKLOAD",
		Short: "Generate a workload: follow graph, placement, trace and faults",
		Example: `  meshlab generate --accounts 5000 --relays 100 --rate 2000 --duration 30s --out small
  meshlab generate --accounts 50000 --relays 1000 --rate 20000 --duration 60s --out faults \
      --fault at=15s,action=epoch,share=0.1 --fault at=25s,action=pause,hubs=20,for=20s`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	flags, scenario := command.Flags(), &options.scenario
	flags.SortFlags = false
	flags.IntVar(&options.graph.AccountCount, "accounts", 0, "number of accounts")
	flags.IntVar(&scenario.RelayCount, "relays", 0, "number of relays")
	flags.StringVar(&options.outputDirectory, "out", "", "directory to write")
	flags.Uint64Var(&scenario.Seed, "seed", scenario.Seed, "seed of every random choice")
	flags.StringVar((*string)(&options.graph.Model), "model", string(graphgen.Geometric), "graph model: geometric, communities or preferential")
	flags.Float64Var(&options.graph.FollowsPerAccount, "follows-per-account", 30, "mean number of follows")
	flags.StringVar(&options.followsPath, "follows", "", "take the graph from this `FILE` instead of generating --accounts")
	flags.BoolVar(&options.isCompact, "compact", false, "write a snapshot and a seed instead of CSV files, to copy to many machines")
	flags.StringVar((*string)(&scenario.Placement), "placement", string(scenario.Placement), "relay sizes: even, zipf as in real networks, or skewed (80% of the accounts on 1% of the relays)")
	flags.BoolVar(&options.isSkewed, "skewed", false, "the same as --placement skewed")
	flags.Float64Var(&scenario.LargestShare, "largest-share", scenario.LargestShare, "share of the accounts on relay 0, with zipf placement")
	flags.IntVar(&scenario.KeptRelayCount, "keep-largest", 0, "run only the `N` largest relays, each at its share of --rate")
	flags.IntVar(&scenario.FocusRelayCount, "focus", 0, "keep only the messages from or to the `N` largest relays")
	flags.Float64Var(&scenario.HostedShare, "hosted-share", scenario.HostedShare, "share of accounts that have a relay")
	flags.Float64Var(&options.singlePhase.Rate, "rate", 1000, "messages a second")
	flags.DurationVar(&options.singlePhase.Duration, "duration", 30*time.Second, "length of the trace")
	flags.Func("phase", "`RATE:DURATION`, instead of --rate and --duration; repeat it for consecutive phases", options.addPhase)
	flags.IntVar(&scenario.BodySize, "body-bytes", scenario.BodySize, "size of every body; -1 is 100 to 400 bytes with a tail to 16 KiB")
	flags.Float64Var(&scenario.ConversationShare, "conversation-share", 0, "share of messages that continue or answer a message of the last 5 minutes")
	flags.Float64Var(&scenario.ListShare, "list-share", 0, "share of deliveries that belong to messages with several recipients; --rate counts deliveries")
	flags.IntVar(&scenario.ListSize, "list-size", 5, "recipients of each such message")
	flags.IntVar(&scenario.ListCount, "list-count", 0, "send such messages from only `N` accounts, each to its own fixed list")
	flags.Float64Var(&scenario.StrangerShare, "stranger-share", scenario.StrangerShare, "share of messages to a random account with no follow either way")
	flags.Float64Var(&scenario.HotShare, "hot-share", scenario.HotShare, "share of messages to the most followed account")
	flags.Float64Var(&scenario.BesideHotShare, "beside-hot-share", 0, "share of messages to the other accounts of that account's relay")
	flags.BoolVar(&scenario.HotOnFirstRelay, "hot-on-first-relay", false, "host that account on relay 0, which a sharded run can give a machine of its own")
	flags.BoolVar(&scenario.HotNewSenders, "hot-new-senders", false, "send each message to that account from a different sender")
	flags.Float64Var(&scenario.UnhostedShare, "unhosted-share", 0, "share of messages to accounts without a relay; they fail after minutes")
	flags.BoolVar(&scenario.OnePair, "one-pair", false, "send every message from one account to one other")
	flags.Float64Var(&scenario.OfflineShare, "offline-share", 0, "share of relays that are down at any time")
	flags.IntVar(&scenario.StableRelayCount, "stable-relays", 0, "leave the first `N` relays out of --offline-share and --churn")
	flags.Float64Var(&scenario.DeparturesPerSecond, "churn", 0, "relays killed a second, each in exchange for one that is down")
	flags.Func("fault", "`RULE` of at=TIME,action=ACTION[,for=DURATION] with hubs=N, share=F, relay=N, shard=I/N or base=true; repeatable", options.addFault)
	_, _ = command.MarkFlagRequired("relays"), command.MarkFlagRequired("out")
	command.MarkFlagsOneRequired("accounts", "follows")
	for _, name := range []string{"accounts", "model", "follows-per-account"} {
		command.MarkFlagsMutuallyExclusive(name, "follows")
	}
	command.MarkFlagsMutuallyExclusive("placement", "skewed")
	command.MarkFlagsMutuallyExclusive("phase", "rate")
	command.MarkFlagsMutuallyExclusive("phase", "duration")
	return command
}

func (o *generateOptions) addPhase(text string) error {
	rateText, durationText, _ := strings.Cut(text, ":")
	rate, rateErr := strconv.ParseFloat(rateText, 64)
	duration, durationErr := time.ParseDuration(durationText)
	if rateErr != nil || durationErr != nil {
		return fmt.Errorf("phase %q is not RATE:DURATION, such as 1000:30s", text)
	}
	o.scenario.Phases = append(o.scenario.Phases, workload.Phase{Rate: rate, Duration: duration})
	return nil
}

func (o *generateOptions) addFault(text string) error {
	rule, err := workload.ParseFaultRule(text)
	o.scenario.Faults = append(o.scenario.Faults, rule)
	return err
}

func (o *generateOptions) buildGraph(command *cobra.Command) (*graphgen.Graph, error) {
	if o.followsPath == "" {
		o.graph.Seed = o.scenario.Seed
		fmt.Fprintf(command.ErrOrStderr(), "generating a graph of %d accounts\n", o.graph.AccountCount)
		return graphgen.Generate(o.graph)
	}
	snapshot, err := importer.Import(command.Context(), importer.Options{FollowsPath: o.followsPath, Log: command.ErrOrStderr()})
	if err != nil {
		return nil, err
	}
	return graphgen.FromSnapshot(snapshot), snapshot.Close()
}

func (o *generateOptions) run(command *cobra.Command) error {
	if len(o.scenario.Phases) == 0 {
		o.scenario.Phases = []workload.Phase{o.singlePhase}
	}
	if o.isSkewed {
		o.scenario.Placement = workload.SkewedPlacement
	}
	if err := o.scenario.Validate(); err != nil {
		return err
	}
	follows, err := o.buildGraph(command)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "writing %d follows and the trace\n", follows.FollowCount())
	write := o.scenario.WriteDirectory
	if o.isCompact {
		write = o.scenario.WriteCompactDirectory
	}
	load, err := write(follows, o.outputDirectory)
	if err != nil {
		return err
	}
	result := generateResult{o.outputDirectory, follows.AccountCount(), follows.FollowCount(), load.RelayCount, o.scenario.CountRows(follows.AccountCount()), len(load.Faults)}
	return cli.PrintResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "Wrote %s: %d accounts, %d follows, %d relays, %d messages, %d faults\n",
			result.Directory, result.Accounts, result.Follows, result.Relays, result.Messages, result.Faults)
	})
}
