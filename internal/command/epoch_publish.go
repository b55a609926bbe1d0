package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/epoch/publisher"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/relay"
)

type epochPublishOptions struct {
	networkPath, snapshotPath, basePath string
	survey                              publisher.Survey
	wait                                bool
	minAdoption                         float64
	timeout                             time.Duration
}

type epochPublishResult struct {
	Epoch    uint64              `json:"epoch"`
	Hash     epoch.Hash          `json:"hash"`
	Relay    string              `json:"relay"`
	Adoption *publisher.Adoption `json:"adoption,omitzero"`
}

func newEpochPublishCommand() *cobra.Command {
	var options epochPublishOptions
	command := &cobra.Command{
		Use:   "publish MANIFEST --snapshot SNAPSHOT",
		Short: "Hand a signed manifest and its snapshot to the mesh",
		Long: `Hand a signed manifest to one relay, and its snapshot too unless the relay has it. Both then
spread from relay to relay. The command needs no key and is safe to run again.`,
		Example: "  hypermesh epoch publish epoch.json --snapshot graph.snapshot --wait",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.publishAndReport(command, arguments[0])
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.networkPath, "network", config.NetworkFile, "network `file` with the bootstrap endpoints")
	flags.StringSliceVar(&options.survey.Endpoints, "relay", nil, "`HOST:PORT` of a relay to use instead of the bootstrap endpoints (repeatable)")
	flags.StringVar(&options.snapshotPath, "snapshot", "", "snapshot `file` of the epoch")
	flags.StringVar(&options.basePath, "base", "", "snapshot `file` of an earlier epoch, to upload a new base as the difference from it")
	flags.BoolVar(&options.wait, "wait", false, "wait until the epoch is active on a sample of relays, and compare their digests")
	flags.IntVar(&options.survey.SampleSize, "sample", 32, "relays that --wait samples")
	flags.Float64Var(&options.minAdoption, "min-adoption", 0.95, "`share` of the sample that --wait waits for")
	flags.DurationVar(&options.timeout, "timeout", 9*time.Minute, "time limit of --wait; by default longer by as much as a lead time exceeds 5m, up to 25m")
	return command
}

func (o *epochPublishOptions) publishAndReport(command *cobra.Command, manifestPath string) error {
	if isShare := o.minAdoption >= 0 && o.minAdoption <= 1; !isShare || o.survey.SampleSize < 1 {
		return errors.New("--min-adoption must be from 0 to 1, and --sample at least 1")
	}
	manifest, err := readManifest(manifestPath)
	if err != nil {
		return err
	}
	o.survey.Manifest = &manifest.Manifest
	if len(o.survey.Endpoints) == 0 {
		network, err := relay.ReadNetwork(o.networkPath)
		if err != nil {
			return err
		}
		o.survey.Endpoints = network.Bootstrap
	}
	result := epochPublishResult{Epoch: manifest.Number, Hash: manifest.Hash()}
	if result.Relay, err = o.publishEpoch(command, manifest); errors.Is(err, bulk.ErrNoSnapshot) {
		return fmt.Errorf("%w\npass the snapshot with --snapshot", err)
	} else if err != nil {
		return err
	}
	if !command.Flags().Changed("timeout") {
		o.timeout += max(0, min(time.Until(manifest.ActivatesAt), publisher.NewBaseLeadTime)-publisher.DefaultLeadTime).Round(time.Second)
	}
	if o.wait {
		result.Adoption, err = o.waitForAdoption(command)
	}
	return errors.Join(err, cli.PrintResult(command, result, result.writeText))
}

func (o *epochPublishOptions) publishEpoch(command *cobra.Command, manifest *epoch.SignedManifest) (endpoint string, err error) {
	publication := publisher.Publication{Manifest: manifest, Progress: command.ErrOrStderr()}
	if o.snapshotPath != "" {
		if publication.Snapshot, err = graph.OpenValidated(o.snapshotPath); err != nil {
			return "", err
		}
		defer publication.Snapshot.Close()
	}
	if o.basePath != "" {
		if publication.Base, err = graph.OpenValidated(o.basePath); err != nil {
			return "", err
		}
		defer publication.Base.Close()
	}
	return publication.Publish(command.Context(), o.survey.Endpoints)
}

func (o *epochPublishOptions) waitForAdoption(command *cobra.Command) (*publisher.Adoption, error) {
	ctx, cancel := context.WithTimeoutCause(command.Context(), o.timeout, fmt.Errorf("--timeout of %s has passed", o.timeout))
	defer cancel()
	var lastLine string
	adoption, err := o.survey.WaitForAdoption(ctx, o.minAdoption, func(sample publisher.Adoption) {
		if line := sample.String(); line != lastLine && sample.ActiveShare < o.minAdoption {
			lastLine = line
			fmt.Fprintln(command.ErrOrStderr(), line)
		}
	})
	return &adoption, err
}

func (r epochPublishResult) writeText(output io.Writer) {
	fmt.Fprintf(output, "published epoch %d through %s\n", r.Epoch, r.Relay)
	if r.Adoption != nil {
		fmt.Fprintln(output, r.Adoption)
		for digest, relayCount := range r.Adoption.Digests {
			fmt.Fprintf(output, "digest %s on %d relays\n", digest, relayCount)
		}
	}
}
