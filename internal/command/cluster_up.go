package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/graph/importer"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

const defaultClusterSize = 8

type clusterUpOptions struct {
	cluster.Options
	graph         importer.Options
	placementPath string
	relayCount    int
}

type clusterUpResult struct {
	Ready      bool    `json:"ready"`
	Directory  string  `json:"dir"`
	Descriptor string  `json:"cluster_file"`
	Relays     int     `json:"relays"`
	Accounts   int     `json:"accounts"` // hosted by those relays
	Seconds    float64 `json:"seconds"`
}

func newClusterUpCommand(directory *string) *cobra.Command {
	var options clusterUpOptions
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a test network and wait until it is ready",
		Long: "Start a test network, whose account keys are public knowledge. It replaces a stopped cluster in the\n" +
			"same directory, unless --resume is given. Without --detach it runs until Ctrl-C.",
		Example: `  hypermesh cluster up
  hypermesh cluster up --relays 50 --follows follows.csv --detach`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("relays") && (options.relayCount < 1 || options.relayCount > cluster.MaxRelays*max(options.Shard.Count, 1)) {
				return fmt.Errorf("--relays is %d, expected 1 to %d for each machine", options.relayCount, cluster.MaxRelays)
			}
			options.Directory, options.Progress, options.graph.Log = *directory, command.ErrOrStderr(), command.ErrOrStderr()
			return options.run(command)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.relayCount, "relays", 0, fmt.Sprintf("number of relays (default: as many as --placement uses, or %d)", defaultClusterSize))
	flags.StringVar(&options.graph.FollowsPath, "follows", "", "follow graph `FILE` (default: a small generated graph)")
	flags.StringVar(&options.graph.AccountsPath, "accounts", "", "`FILE` of accounts and stakes")
	flags.StringVar(&options.placementPath, "placement", "", "`FILE` of accounts and their relays (default: an even placement)")
	flags.BoolVar(&options.Detached, "detach", false, "return when the cluster is ready, and leave it running")
	options.AddFlags(flags)
	return command
}

func (o *clusterUpOptions) loadInputs(ctx context.Context) (snapshot *graph.Snapshot, placement *workload.Placement, err error) {
	if o.placementPath != "" {
		if placement, err = workload.ReadPlacement(o.placementPath); err != nil {
			return nil, nil, err
		}
		if o.relayCount != 0 && o.relayCount < placement.RelayCount {
			return nil, nil, fmt.Errorf("%s uses relay %d, but --relays is %d", o.placementPath, placement.RelayCount-1, o.relayCount)
		}
		placement.RelayCount = cmp.Or(o.relayCount, placement.RelayCount)
	}
	relayCount := cmp.Or(o.relayCount, defaultClusterSize)
	if o.graph.FollowsPath == "" {
		if o.graph.AccountsPath != "" {
			return nil, nil, errors.New("--accounts needs --follows")
		}
		snapshot, evenPlacement, err := cluster.BuildDemo(relayCount)
		return snapshot, cmp.Or(placement, evenPlacement), err
	}
	o.graph.TestKeys = true
	if snapshot, err = importer.Import(ctx, o.graph); err == nil && placement == nil {
		placement = cluster.PlaceEvenly(snapshot, relayCount)
	}
	return snapshot, placement, err
}

func (o *clusterUpOptions) openCluster(ctx context.Context) (*cluster.Cluster, error) {
	if o.Resume {
		return cluster.New(ctx, o.Options, nil, nil)
	}
	snapshot, placement, err := o.loadInputs(ctx)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return cluster.New(ctx, o.Options, snapshot, placement)
}

func (o *clusterUpOptions) run(command *cobra.Command) error {
	began := time.Now()
	o.HandleCrash = func(relay *cluster.Process, _ error) {
		o.ReportProgress("relay %d exited; its log is %s", relay.Index, relay.LogFile)
	}
	launched, err := o.openCluster(command.Context())
	if err != nil {
		return err
	}
	err = o.start(command, launched, began)
	if err == nil && o.Detached {
		launched.Release()
		return nil
	}
	if err == nil {
		<-command.Context().Done()
	}
	o.ReportProgress("stopping the relays")
	launched.Stop(syscall.SIGTERM)
	return err
}

func (o *clusterUpOptions) start(command *cobra.Command, launched *cluster.Cluster, began time.Time) error {
	ctx, cancel := context.WithTimeout(command.Context(), cluster.ReadyTimeout)
	defer cancel()
	if err := launched.Start(launched.Processes); err != nil {
		return err
	}
	if err := launched.WaitReady(ctx, launched.Processes); err != nil {
		return err
	}
	launched.WaitReplicated(ctx)
	if err := launched.StartPublisher(); err != nil {
		return err
	}
	result := clusterUpResult{
		Ready: true, Directory: o.Directory, Descriptor: filepath.Join(o.Directory, cluster.DescriptorFile),
		Seconds: time.Since(began).Seconds(),
	}
	for _, process := range launched.Processes {
		if process.Machine == process.ListMachines()[0] {
			result.Relays, result.Accounts = result.Relays+1, result.Accounts+len(process.Accounts)
		}
	}
	return cli.PrintResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "%d relays with %d accounts are ready after %.1f s. Their URLs and tokens are in %s.\n",
			result.Relays, result.Accounts, result.Seconds, result.Descriptor)
		fmt.Fprintln(output, "A test cluster allows relays on one machine to be each other's replicas, so it does not survive the loss of that disk.")
		launched.WriteGuide(output)
	})
}
