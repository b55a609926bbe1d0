package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/resources"
)

func newFootprintCommand() *cobra.Command {
	var options resources.FootprintOptions
	command := newMeasurementCommand("footprint", "Measure a relay with a full route table, idle and at 4 messages a second", &options.Cluster,
		func(ctx context.Context) (*resources.Report, error) { return resources.MeasureFootprint(ctx, options) })
	command.Flags().IntVar(&options.PeerCount, "peers", 2300, "number of peers, which run inside this process")
	command.Flags().DurationVar(&options.Duration, "duration", 3*time.Minute, "length of the idle step and of the typical step")
	command.Flags().DurationVar(&options.Preload, "preload", time.Hour, "fill the caches with this much typical traffic, sent 50 times as fast")
	return command
}

func newZipfCommand() *cobra.Command {
	var options resources.ZipfOptions
	command := newMeasurementCommand("zipf", "Measure the largest relay of a network with Zipf placement, and two small ones", &options.Cluster,
		func(ctx context.Context) (*resources.Report, error) { return resources.MeasureZipf(ctx, options) })
	flags := command.Flags()
	flags.IntVar(&options.PeerCount, "peers", 36_000, "number of other relays, which run inside this process")
	flags.IntVar(&options.AccountCount, "accounts", 600_000, "number of accounts in the network")
	flags.Float64Var(&options.LargestShare, "largest-share", 1.0/3, "share of the accounts on the largest relay")
	flags.IntVar(&options.Rate, "rate", 3000, "messages a second that the largest relay sends, and as many that it receives")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the idle steps and of the traffic")
	flags.DurationVar(&options.EpochLead, "epoch-lead", 5*time.Minute, "lead time of an epoch in which a tenth of the accounts change their follows; 0 omits it")
	flags.BoolVar(&options.IsFullMesh, "full-mesh", false, "place accounts at random and give the peers the default limits; that takes 2 MB for each")
	flags.IntVar(&options.Cluster.GroupCount, "groups", 0, "1 makes the largest relay a group of three processes")
	return command
}

func newMailboxCommand() *cobra.Command {
	var options resources.MailboxOptions
	command := newMeasurementCommand("mailbox", "Measure filling, reading, restarting and restoring a large mailbox", &options.Cluster,
		func(ctx context.Context) (*resources.Report, error) { return resources.MeasureMailbox(ctx, options) })
	command.Flags().IntVar(&options.MessageCount, "messages", 1_000_000, "number of 400-byte messages")
	command.Flags().DurationVar(&options.IdleDuration, "idle", 30*time.Second, "idle time after filling the mailbox, and after emptying it")
	return command
}

func newMeasurementCommand(name, summary string, options *cluster.Options, measure func(context.Context) (*resources.Report, error)) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Progress = command.ErrOrStderr()
			report, err := measure(command.Context())
			if err != nil {
				return err
			}
			return cli.PrintResult(command, report, report.WriteText)
		},
	}
	command.Flags().StringVar(&options.Directory, "dir", "", "`DIRECTORY` for the relays' keys, data and logs, which is kept (default: a temporary one)")
	options.AddExecutableFlag(command.Flags())
	return command
}
