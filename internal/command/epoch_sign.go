package command

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/publisher"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/relay"
)

type epochSignOptions struct {
	networkPath, keyPath, snapshotPath string
	proposedPath, previousPath         string
	outputPath                         string
	successorKeys                      []string
	successorThreshold                 int
	hasLeadTime                        bool
	proposal                           publisher.Proposal
}

func newEpochSignCommand() *cobra.Command {
	var options epochSignOptions
	command := &cobra.Command{
		Use:   "sign [MANIFEST] --snapshot SNAPSHOT",
		Short: "Create and sign the next epoch's manifest, or co-sign one",
		Long: `Without an argument, create the manifest that follows the last one that the key signed. If nothing
has changed, write that last manifest again. With MANIFEST, add the key's signature to that file.

The key's ledger, a file beside it, keeps it from ever signing two manifests with one number.`,
		Example: `  hypermesh epoch sign --snapshot graph.snapshot --out epoch.json
  hypermesh epoch sign epoch.json --snapshot graph.snapshot --key second.key`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 1 {
				if slices.ContainsFunc([]string{"number", "activate-in"}, command.Flags().Changed) {
					return errors.New("--number and --activate-in apply to a new manifest, not to co-signing")
				}
				options.proposedPath = arguments[0]
				if !command.Flags().Changed("out") {
					options.outputPath = options.proposedPath
				}
			}
			options.hasLeadTime = command.Flags().Changed("activate-in")
			return options.writeManifest(command)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.networkPath, "network", config.NetworkFile, "network `file`")
	flags.StringVar(&options.keyPath, "key", defaultPublisherKeyPath, "publisher key `file`")
	flags.StringVar(&options.snapshotPath, "snapshot", "", "snapshot `file` of the epoch")
	flags.StringVar(&options.outputPath, "out", "epoch.json", "manifest `file` to write; when co-signing, MANIFEST")
	flags.DurationVar(&options.proposal.LeadTime, "activate-in", 0, "time that relays get to prepare the epoch (default: 5m, and 30m or more for a new base after revisions)")
	flags.StringVar(&options.previousPath, "previous", "", "manifest `file` to follow (default: the last that the key signed)")
	flags.Uint64Var(&options.proposal.Number, "number", 0, "epoch number, to skip that of an abandoned manifest")
	flags.BoolVar(&options.proposal.AllowShrink, "allow-shrink", false, "sign although accounts, keys or follows fell by more than 10%")
	flags.StringSliceVar(&options.successorKeys, "successor", nil, "public `key` of a publisher of all later epochs (repeatable)")
	flags.IntVar(&options.successorThreshold, "successor-threshold", 0, "signatures that later manifests need (default: the smallest majority)")
	flags.Uint32Var(&options.proposal.MinSoftwareVersion, "min-software-version", 0, "oldest software `version` that may use the epoch (default: unchanged)")
	flags.Uint32Var(&options.proposal.EmbeddingVersion, "embedding-version", 0, "`version` of the address computation (default: unchanged)")
	cli.RequireFlags(command, "snapshot")
	return command
}

func (o *epochSignOptions) writeManifest(command *cobra.Command) error {
	existing, err := readManifest(o.outputPath)
	if info, _ := os.Stat(o.outputPath); err != nil && info != nil && (info.Size() > 0 || !info.Mode().IsRegular()) {
		return err // overwrite nothing but a manifest
	}
	signed, err := o.signManifest()
	if err != nil {
		return err
	}
	if existing != nil {
		signed.MergeSignatures(existing)
	}
	if err := atomicfile.WriteBytes(o.outputPath, signed.EncodeFile(), 0o644); err != nil {
		return err
	}
	result := map[string]any{
		"epoch": signed.Number, "hash": signed.Hash(), "snapshot": signed.Snapshot, "activates_at": signed.ActivatesAt,
		"signatures": len(signed.Signatures), "threshold": signed.Publishers.Threshold, "manifest_file": o.outputPath,
	}
	return cli.PrintResult(command, result, func(output io.Writer) {
		activation := "at " + signed.ActivatesAt.Format(time.RFC3339)
		if signed.Number == 1 { // a relay without an epoch does not wait
			activation = "when published"
		}
		fmt.Fprintf(output, "wrote %s: epoch %d, activating %s, with %d of %d required signatures\n",
			o.outputPath, signed.Number, activation, len(signed.Signatures), signed.Publishers.Threshold)
	})
}

func (o *epochSignOptions) signManifest() (*epoch.SignedManifest, error) {
	network, err := relay.ReadNetwork(o.networkPath)
	if err != nil {
		return nil, err
	}
	if len(o.successorKeys) > 0 || o.successorThreshold != 0 {
		if o.proposal.Successors, err = parsePublishers(o.successorKeys, o.successorThreshold); err != nil {
			return nil, fmt.Errorf("--successor: %w", err)
		}
	}
	signer, err := publisher.OpenSigner(o.keyPath, network)
	if err != nil {
		return nil, err
	}
	defer signer.Close()
	if o.proposal.Snapshot, err = graph.OpenValidated(o.snapshotPath); err != nil {
		return nil, err
	}
	defer o.proposal.Snapshot.Close()
	if o.previousPath != "" {
		previous, err := readManifest(o.previousPath)
		if err != nil {
			return nil, err
		}
		o.proposal.Previous = &previous.Manifest
	}
	if o.proposedPath != "" {
		proposed, err := readManifest(o.proposedPath)
		if err != nil {
			return nil, err
		}
		return signer.CosignManifest(proposed, o.proposal.Terms)
	}
	o.proposal.IssuedAt = time.Now()
	if !o.hasLeadTime {
		o.proposal.LeadTime = signer.ChooseLeadTime(o.proposal.Snapshot, o.proposal.IssuedAt)
	}
	return signer.ProposeManifest(o.proposal)
}
