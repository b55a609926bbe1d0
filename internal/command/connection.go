package command

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/dial"
)

const (
	urlVariable        = "HYPERMESH_URL"
	accountVariable    = "HYPERMESH_ACCOUNT"
	tokenVariable      = "HYPERMESH_TOKEN"
	adminTokenVariable = "HYPERMESH_ADMIN_TOKEN"
)

// connectionFlags finds the relay that a command talks to. The first of these decides: --url,
// --dir, HYPERMESH_URL, HYPERMESH_DIR, a test cluster in the working directory, the default keys directory.
type connectionFlags struct {
	url, token, directory, caFile string
	relayIndex                    int
	command                       *cobra.Command
}

func addConnectionFlags(command *cobra.Command) *connectionFlags {
	connection, flags := &connectionFlags{command: command}, command.PersistentFlags()
	flags.StringVar(&connection.url, "url", "", "the relay's API `URL`; for a group, any number of its machines' with spaces between them (environment: "+urlVariable+")")
	flags.StringVar(&connection.token, "token", "", "bearer `token` (environment: "+tokenVariable+" for an account, "+adminTokenVariable+" for the operator)")
	flags.StringVar(&connection.directory, "dir", "", "a relay's keys `directory` or a test cluster's (default: "+cluster.DefaultDirectory+" if it exists, else that of \"relay\")")
	flags.IntVar(&connection.relayIndex, "relay", 0, "`index` of a test cluster's relay (default: the account's first home, else the first relay)")
	flags.StringVar(&connection.caFile, "ca-file", "", "PEM `file` of the certificates to trust for an https URL")
	command.MarkFlagsMutuallyExclusive("url", "dir")
	return connection
}

// relayLocation is what is known about a relay before connecting to it.
type relayLocation struct {
	url          string
	otherURLs    []string // of a group
	tls          *tls.Config
	directory    config.Directory // empty for a remote relay
	adminToken   string
	accountToken string
}

// locateRelay finds the relay for account, which is empty for a command about the whole relay.
func (c *connectionFlags) locateRelay(account string) (relayLocation, error) {
	url, directory := c.url, cmp.Or(c.directory, os.Getenv(config.DirectoryVariable))
	if c.directory == "" {
		url = cmp.Or(url, os.Getenv(urlVariable))
	}
	if clusterDirectory := cmp.Or(directory, cluster.DefaultDirectory); url == "" && containsFile(clusterDirectory, cluster.DescriptorFile) {
		return c.locateClusterRelay(clusterDirectory, account)
	}
	directory = cmp.Or(directory, config.FindDefaultDirectory())
	switch {
	case c.command.PersistentFlags().Changed("relay"):
		return relayLocation{}, errors.New("--relay needs the directory of a test cluster")
	case url != "":
		first, others, _ := strings.Cut(strings.TrimSpace(url), " ")
		trust, err := loadRootCertificates(c.caFile)
		return relayLocation{url: first, otherURLs: strings.Fields(others), tls: trust}, err
	case !containsFile(directory, config.SettingsFile):
		return relayLocation{}, fmt.Errorf("%s holds no relay and no test cluster: pass --url or --dir, or run \"hypermesh cluster up\"", directory)
	}
	return locateLocalRelay(config.Directory(directory))
}

func containsFile(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return !errors.Is(err, os.ErrNotExist)
}

func (c *connectionFlags) locateClusterRelay(directory, account string) (location relayLocation, err error) {
	descriptor, err := cluster.Load(directory)
	if err != nil {
		return location, err
	}
	isSelected, home := c.command.PersistentFlags().Changed("relay"), descriptor.FindHome(account)
	if home != nil {
		location.accountToken = home.Accounts[account] // tokens move with their account
	}
	if isSelected || home == nil {
		index := slices.IndexFunc(descriptor.Relays, func(relay cluster.Relay) bool { return !isSelected || relay.Index == c.relayIndex })
		if index < 0 {
			return location, fmt.Errorf("the cluster in %s has no relay %d", directory, c.relayIndex)
		}
		home = &descriptor.Relays[index]
	}
	machine := home.FindRunningMachine()
	location.url, location.adminToken, location.directory = machine.APIURL, machine.AdminToken, machine.KeysDirectory
	location.otherURLs = home.ListOtherURLs()
	return location, nil
}

func locateLocalRelay(directory config.Directory) (location relayLocation, err error) {
	settings, err := directory.ReadSettings()
	if err != nil {
		return location, err
	}
	host, port, _ := net.SplitHostPort(settings.APIListen) // ReadSettings has validated it
	if address, _ := netip.ParseAddr(host); host == "" || address.IsUnspecified() {
		host = "127.0.0.1"
	}
	if location.adminToken, err = directory.ReadAdminToken(); err != nil {
		return location, err
	}
	scheme := "http"
	if settings.API.HasTLS() {
		scheme = "https"
		location.tls, err = api.NewOperatorTLSConfig(location.adminToken)
	}
	location.url, location.directory = scheme+"://"+net.JoinHostPort(host, port), directory
	return location, err
}

func (c *connectionFlags) connectRelay(account string) (*client.Client, relayLocation, error) {
	location, err := c.locateRelay(account)
	if err != nil {
		return nil, location, err
	}
	trust, err := loadRootCertificates(c.caFile)
	if err != nil {
		return nil, location, err
	}
	relay, err := client.New(location.url, client.Options{OtherURLs: location.otherURLs, TLS: location.tls, NewHomeTLS: trust, Dial: dial.Select(c.command.Root().Context(), &net.Dialer{})})
	return relay, location, err
}

func (c *connectionFlags) connectAccount(account string) (*client.Account, error) {
	if account == "" {
		return nil, fmt.Errorf("no account is named on the command line or in %s; --help has examples", accountVariable)
	}
	relay, location, err := c.connectRelay(account)
	if err != nil {
		return nil, err
	}
	token := cmp.Or(c.token, location.accountToken, os.Getenv(tokenVariable))
	if token == "" {
		return nil, fmt.Errorf("no token of account %q is known: check the handle, pass --token or set %s", account, tokenVariable)
	}
	return relay.Account(account, token), nil
}

// connectAdmin connects to the relay of account, which may be empty, as its operator.
func (c *connectionFlags) connectAdmin(account string) (*client.Admin, error) {
	relay, location, err := c.connectRelay(account)
	if err != nil {
		return nil, err
	}
	if location.directory != "" && !waitForRelay(c.command.Root().Context(), relay) {
		return nil, fmt.Errorf("no relay is running at %s; start it with \"hypermesh relay --dir %s\"", location.url, location.directory)
	}
	token := cmp.Or(c.token, location.adminToken, os.Getenv(adminTokenVariable))
	if token == "" {
		return nil, fmt.Errorf("the relay's admin token is needed: pass --token or set %s", adminTokenVariable)
	}
	return relay.Admin(token), nil
}

// waitForRelay reports whether a local relay listens. It allows for one that was just started.
func waitForRelay(ctx context.Context, relay *client.Client) bool {
	const startTimeout, pollInterval = time.Second, 50 * time.Millisecond
	for deadline := time.Now().Add(startTimeout); errors.Is(relay.CheckHealth(ctx), syscall.ECONNREFUSED); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// runAdminCall returns a RunE that prints the result of call. The command's first argument, if it
// has one, is an account.
func runAdminCall[T any](connection *connectionFlags, call func(context.Context, *client.Admin, []string) (T, error), writeText func(io.Writer, T)) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		admin, err := connection.connectAdmin(command.Flags().Arg(0))
		if err != nil {
			return err
		}
		result, err := call(command.Context(), admin, arguments)
		return printOutcome(command, result, err, writeText)
	}
}

// printOutcome returns err if it is set, and otherwise prints result.
func printOutcome[T any](command *cobra.Command, result T, err error, writeText func(io.Writer, T)) error {
	if err != nil {
		return err
	}
	return cli.PrintResult(command, result, func(output io.Writer) { writeText(output, result) })
}
