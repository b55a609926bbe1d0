package command

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay"
)

type initOptions struct {
	directory   string
	networkPath string
	settings    config.Settings
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:     "init --network FILE",
		Short:   "Create a relay's keys directory and settings",
		Example: "  hypermesh init --network network.json --advertise relay.example.org:7400\n  hypermesh relay",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return initializeRelay(command, options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", config.FindDefaultDirectory(), "keys directory to create (environment: "+config.DirectoryVariable+")")
	flags.StringVar(&options.networkPath, "network", "", "the network file that the publishers distribute")
	flags.StringVar(&options.settings.DataDirectory, "data-dir", "", "directory for messages, replicas and snapshots (default: the keys directory's path plus \"-data\")")
	flags.StringVar(&options.settings.CacheDirectory, "cache-dir", "", "snapshot cache to share with other relays on this machine")
	flags.StringVar(&options.settings.MachineID, "machine-id", "", "a `name` that is the same in every container or virtual machine of this host")
	flags.StringVar(&options.settings.Listen, "listen", ":7400", "host and port for peers, on both UDP and TCP")
	flags.StringVar(&options.settings.Advertise, "advertise", "", "public host and port, if they differ from --listen")
	flags.StringVar(&options.settings.APIListen, "api-listen", "127.0.0.1:7401", "host and port of the HTTP API")
	flags.StringSliceVar(&options.settings.Bootstrap, "bootstrap", nil, "endpoints to join through, instead of the network file's")
	cli.RequireFlags(command, "network")
	return command
}

func initializeRelay(command *cobra.Command, options initOptions) error {
	network, err := relay.ReadNetwork(options.networkPath)
	if err != nil {
		return err
	}
	settings := &options.settings
	for _, path := range []*string{&options.directory, &settings.DataDirectory, &settings.CacheDirectory} {
		if *path == "" {
			continue
		}
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	if settings.DataDirectory == "" {
		settings.DataDirectory = options.directory + "-data"
	}
	if relative, err := filepath.Rel(settings.DataDirectory, options.directory); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("--dir %s is inside --data-dir %s; the keys must survive the loss of the data directory", options.directory, settings.DataDirectory)
	}
	directory := config.Directory(options.directory)
	if err := directory.Create(*settings, network.EncodeFile()); err != nil {
		return err
	}
	result := map[string]string{"dir": options.directory, "data_dir": settings.DataDirectory}
	return cli.PrintResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "Created a relay of network %q. If you can, open %s to UDP and TCP. Then run:\n\n", network.Name, settings.Listen)
		fmt.Fprintf(output, "  hypermesh relay --dir %s\n\n", directory)
		fmt.Fprintf(output, "The relay saves a new key when it reaches its first peer. Back up %s once it is ready.\n", directory)
	})
}
