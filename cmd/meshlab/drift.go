package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/drift"
	"mosaiccommons.example/hypermesh/internal/lab/routeeval"
)

func newDriftCommand() *cobra.Command {
	config, outputPath := drift.Config{Routes: routeeval.DefaultConfig()}, ""
	command := &cobra.Command{
		Use:   "drift SNAPSHOT",
		Short: "Measure the stability of addresses over many epochs",
		Long: `Change a graph at random in each of many epochs, and compare each epoch's ring with the one before.
With --relays, also compare the last epoch's routes with those of a fresh embedding.`,
		Example: `  meshlab drift graph.snapshot --epochs 1 --share 0.1
  meshlab drift graph.snapshot --epochs 144 --sign-up-share 0.002 --edited-share 0.0005 --relays 4000`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			first, err := graph.OpenValidated(arguments[0])
			if err != nil {
				return err
			}
			defer first.Close()
			config.ReportEpoch = func(number int, stability drift.Stability) {
				fmt.Fprintf(command.ErrOrStderr(), "epoch %d: %s\n", number, describeStability(stability))
			}
			result, err := drift.Run(command.Context(), first, config)
			if err == nil && outputPath != "" {
				err = result.Snapshot.WriteFile(outputPath)
			}
			if err != nil {
				return err
			}
			return cli.PrintResult(command, result, func(output io.Writer) { printDriftResult(output, result) })
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.EpochCount, "epochs", 144, "number of epochs")
	flags.Float64Var(&config.ChangedShare, "share", 0.01, "share of accounts that change their follows in each epoch")
	flags.StringVar((*string)(&config.Change), "change", string(drift.Relocate), "replace (all follows, at random), relocate (to another neighbourhood) or single (one follow)")
	flags.Float64Var(&config.SignUpShare, "sign-up-share", 0, "new accounts in each epoch, as a share of all")
	flags.Float64Var(&config.EditedShare, "edited-share", 0, "share of accounts deleted in each epoch; as many are renamed, and as many get another key")
	flags.BoolVar(&config.NewBases, "new-bases", false, "make every epoch a new base, as a control")
	flags.IntVar(&config.Routes.RelayCount, "relays", 0, "number of relays for the comparison of routes")
	flags.IntVar(&config.Routes.PairCount, "pairs", config.Routes.PairCount, "number of pairs to route")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the changes")
	flags.StringVar(&outputPath, "out", "", "`file` to write the last snapshot to")
	return command
}

func describeStability(stability drift.Stability) string {
	return fmt.Sprintf("%.2f%% of adjacent pairs kept, %.3f%% of angles changed", 100*stability.KeptPairs, 100*stability.MovedAccounts)
}

func printDriftResult(output io.Writer, result drift.Result) {
	fmt.Fprintf(output, "worst epoch: %s\n", describeStability(result.Worst))
	fmt.Fprintf(output, "%d new bases; last epoch: %d accounts, %d follows, %d revisions, digest %s\n",
		result.NewBaseCount, result.Last.AccountCount, result.Last.FollowCount, result.Last.RevisionCount, result.Digest)
	printRoutes := func(name string, routes routeeval.Result) {
		if routes.PairCount > 0 {
			fmt.Fprintf(output, "%s addresses: %.3f hops, %.3f%% delivered, greedy success %.3f%%, account greedy success %.2f%%\n",
				name, routes.MeanHops, 100*routes.Delivered, 100*routes.GreedySuccess, 100*routes.AccountGreedySuccess)
		}
	}
	printRoutes("revised", result.Revised)
	printRoutes("fresh", result.Fresh)
}
