package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/routeeval"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

type routeEvalOptions struct {
	config                   routeeval.Config
	placementPath, tablePath string
}

func newRouteEvalCommand() *cobra.Command {
	options := routeEvalOptions{config: routeeval.DefaultConfig()}
	command := &cobra.Command{
		Use:   "route-eval SNAPSHOT --relays N",
		Short: "Measure routes offline with the relay's own next-hop code",
		Long: `Route random pairs of accounts through converged route tables, without sockets.
Only first attempts count, and nothing is repaired after a crash.`,
		Example: `  meshlab route-eval graph.snapshot --relays 40000 --crash-hubs 200
  meshlab route-eval graph.snapshot --relays 500 --follow-entries 16 --advertised-entries 0
  meshlab route-eval graph.snapshot --relays 40000 --friends-of-friends --random-angles`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := evaluateRoutes(command.Context(), arguments[0], options)
			if err != nil {
				return err
			}
			return cli.PrintResult(command, result, func(output io.Writer) { printRouteResult(output, result) })
		},
	}
	flags, config, limits := command.Flags(), &options.config, &options.config.Limits
	flags.IntVar(&config.RelayCount, "relays", 0, "number of relays")
	flags.StringVar(&options.placementPath, "placement", "", "`file` with the columns account,relay (default: even and random)")
	flags.StringVar(&options.tablePath, "table", "", "address table `file` from \"hypermesh embed --out\" (default: compute it)")
	flags.IntVar(&config.PairCount, "pairs", config.PairCount, "number of pairs to route")
	flags.BoolVar(&config.FriendsOfFriends, "friends-of-friends", false, "route to accounts two follows away, not to uniform ones")
	flags.IntVar(&config.TargetHubRank, "to-hub", 0, "route every pair to the account of this `rank` in followers; 1 is the most followed")
	flags.IntVar(&config.CrashedHubCount, "crash-hubs", 0, "crash the relays of this many most followed accounts")
	flags.Float64Var(&config.CrashedShare, "crash-share", 0, "crash this share of all relays")
	flags.BoolVar(&config.RandomAngles, "random-angles", false, "permute the angles at random, as a control")
	flags.Float64Var(&config.RadiusScale, "radius-scale", config.RadiusScale, "multiply each address's distance from the rim")
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of the placement, the crashes and the pairs")
	flags.IntSliceVar(&limits.RingOffsets, "ring-offsets", limits.RingOffsets, "ring neighbours on each side of a hosted account")
	flags.IntVar(&limits.MinRingEntries, "min-ring-entries", limits.MinRingEntries, "ring entries up to which a small relay adds offsets")
	flags.IntVar(&limits.MaxRingEntries, "max-ring-entries", limits.MaxRingEntries, "ring entries above which a large relay drops offsets")
	flags.IntVar(&limits.FollowEntries, "follow-entries", limits.FollowEntries, "limit of follow entries per relay")
	flags.IntVar(&limits.AdvertisedEntries, "advertised-entries", limits.AdvertisedEntries, "limit of advertised entries per relay")
	command.MarkFlagsOneRequired("relays", "placement")
	command.MarkFlagsMutuallyExclusive("to-hub", "friends-of-friends")
	return command
}

func evaluateRoutes(ctx context.Context, snapshotPath string, options routeEvalOptions) (result routeeval.Result, err error) {
	config := options.config
	if options.placementPath != "" {
		if config.Placement, err = workload.ReadPlacement(options.placementPath); err != nil {
			return result, err
		}
		config.RelayCount = cmp.Or(config.RelayCount, config.Placement.RelayCount)
	}
	if err := config.Validate(); err != nil { // before the embedding, which takes seconds
		return result, err
	}
	snapshot, err := graph.OpenValidated(snapshotPath)
	if err != nil {
		return result, err
	}
	defer snapshot.Close()
	addresses, err := loadAddresses(ctx, snapshot, options.tablePath)
	if err != nil {
		return result, err
	}
	defer addresses.Close()
	if addresses.SnapshotHash() != snapshot.Hash() || addresses.Len() != snapshot.AccountCount() {
		return result, fmt.Errorf("%s belongs to snapshot %s, not to %s", options.tablePath, addresses.SnapshotHash(), snapshotPath)
	}
	if err := addresses.Verify(); err != nil {
		return result, fmt.Errorf("%s: %w", options.tablePath, err)
	}
	return routeeval.Evaluate(ctx, snapshot, addresses, config)
}

func loadAddresses(ctx context.Context, snapshot *graph.Snapshot, tablePath string) (*embed.Table, error) {
	if tablePath == "" {
		return embed.Compute(ctx, snapshot, embed.Options{})
	}
	return embed.OpenTable(tablePath)
}

func printRouteResult(output io.Writer, result routeeval.Result) {
	fmt.Fprintf(output, "delivered               %.3f%% of %d pairs\n", 100*result.Delivered, result.PairCount)
	fmt.Fprintf(output, "greedy success          %.3f%%\n", 100*result.GreedySuccess)
	fmt.Fprintf(output, "account greedy success  %.2f%%\n", 100*result.AccountGreedySuccess)
	fmt.Fprintf(output, "hops                    mean %.3f, p99 %d, histogram from 0 %v\n", result.MeanHops, result.P99Hops, result.HopHistogram)
	fmt.Fprintf(output, "revisits                %d\n", result.Revisits)
	fmt.Fprintf(output, "busiest transit relay   %.3f%% of pairs\n", 100*result.BusiestTransitShare)
}
