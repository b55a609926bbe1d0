package command

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/publisher"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const defaultPublisherKeyPath = "publisher.key"

func newNetworkCommand() *cobra.Command {
	command := newCommandGroup("network", "Create a network and its publisher keys")
	command.AddCommand(newNetworkInitCommand(), newNetworkKeygenCommand())
	return command
}

func newNetworkKeygenCommand() *cobra.Command {
	var keyPath string
	command := &cobra.Command{
		Use:   "keygen",
		Short: "Create a publisher key and print its public half",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := publisher.CreateKey(keyPath)
			if err != nil {
				return err
			}
			return cli.PrintResult(command, map[string]any{"public_key": key, "key_file": keyPath}, func(output io.Writer) { fmt.Fprintln(output, key) })
		},
	}
	command.Flags().StringVar(&keyPath, "out", defaultPublisherKeyPath, "key `file` to write")
	return command
}

type networkInitOptions struct {
	network             epoch.Network
	publisherKeys       []string
	threshold           int
	keyPath, outputPath string
}

func newNetworkInitCommand() *cobra.Command {
	var options networkInitOptions
	command := &cobra.Command{
		Use:   "init --name NAME --bootstrap HOST:PORT",
		Short: "Write the network file that every relay starts from",
		Long: `Write the network file that every relay starts from. Without --publisher, the network has
one publisher, whose key is read from --key or created there.`,
		Example: `  hypermesh network init --name commons --bootstrap relay.example.org:7400
  hypermesh network init --name commons --bootstrap relay.example.org:7400 --publisher KEY1,KEY2,KEY3`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.createNetwork(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.network.Name, "name", "", "`name` of the network")
	flags.StringSliceVar(&options.network.Bootstrap, "bootstrap", nil, "`HOST:PORT` of a relay through which others join (repeatable)")
	flags.BoolVar(&options.network.Test, "test", false, "accept snapshots imported with --test-keys")
	flags.StringSliceVar(&options.publisherKeys, "publisher", nil, "public `key` of a publisher, from \"network keygen\" (repeatable)")
	flags.IntVar(&options.threshold, "threshold", 0, "signatures that a manifest needs (default: the smallest majority)")
	flags.StringVar(&options.keyPath, "key", defaultPublisherKeyPath, "key `file` of the only publisher")
	flags.StringVar(&options.outputPath, "out", config.NetworkFile, "network `file` to write")
	command.MarkFlagsMutuallyExclusive("publisher", "key")
	cli.RequireFlags(command, "name", "bootstrap")
	return command
}

func (o *networkInitOptions) createNetwork(command *cobra.Command) (err error) {
	if _, err := os.Lstat(o.outputPath); err == nil {
		return fmt.Errorf("%s already exists", o.outputPath)
	}
	if len(o.publisherKeys) == 0 {
		key, err := o.readOrCreateKey(command.ErrOrStderr())
		if err != nil {
			return err
		}
		o.publisherKeys = []string{key.String()}
	}
	if o.network.Publishers, err = parsePublishers(o.publisherKeys, o.threshold); err != nil {
		return err
	}
	if err := o.network.Validate(); err != nil {
		return err
	}
	if err := atomicfile.WriteBytes(o.outputPath, o.network.EncodeFile(), 0o644); err != nil {
		return err
	}
	id, publishers := epoch.Hash(o.network.ID()), o.network.Publishers
	return cli.PrintResult(command, map[string]any{"id": id, "network_file": o.outputPath, "publishers": publishers}, func(output io.Writer) {
		fmt.Fprintf(output, "wrote %s: network %s\nan epoch needs the signatures of %d of %d publishers\n", o.outputPath, id, publishers.Threshold, len(publishers.Keys))
	})
}

func (o *networkInitOptions) readOrCreateKey(log io.Writer) (identity.PublicKey, error) {
	key, err := publisher.ReadKey(o.keyPath)
	if errors.Is(err, fs.ErrNotExist) {
		fmt.Fprintf(log, "creating the publisher key %s: keep it secret and back it up\n", o.keyPath)
		return publisher.CreateKey(o.keyPath)
	} else if err != nil {
		return identity.PublicKey{}, err
	}
	return key.Public(), nil
}

func parsePublishers(texts []string, threshold int) (epoch.Publishers, error) {
	keys := make([]identity.PublicKey, len(texts))
	for index, text := range texts {
		if err := keys[index].UnmarshalText([]byte(text)); err != nil {
			return epoch.Publishers{}, fmt.Errorf("publisher %d: %w", index+1, err)
		}
	}
	return epoch.NewPublishers(keys, threshold)
}
