// Package cluster launches a test network on one machine, one process per relay. It gives each
// relay what an operator would: keys, the network file and a few bootstrap endpoints. Relays find
// their links themselves.
package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/config"
)

const (
	// DefaultDirectory is where a cluster lives unless the user names another directory.
	DefaultDirectory = ".hypermesh-cluster"
	// DescriptorFile describes a cluster to clients and tests. Relays never read it.
	DescriptorFile = "cluster.json"

	descriptorVersion = 1
)

// Descriptor is the content of DescriptorFile.
type Descriptor struct {
	Version int     `json:"version"`
	Relays  []Relay `json:"relays"` // by ascending Index; a shard lists only its own
}

// Relay describes one relay of a cluster.
type Relay struct {
	Index      int               `json:"index"`
	Machine                      // of a group, its first
	Accounts   map[string]string `json:"accounts"`              // tokens by handle
	Machines   []Machine         `json:"machines,omitempty"`    // only of a group
	RemoteURLs []string          `json:"remote_urls,omitempty"` // of a group's machines in other shards
}

// Machine describes one process of a relay.
type Machine struct {
	PID           int              `json:"pid"`     // of the process that the launcher started
	Command       []string         `json:"command"` // starts it again, from any directory
	KeysDirectory config.Directory `json:"keys_dir"`
	DataDirectory string           `json:"data_dir"`
	LogFile       string           `json:"log_file"`
	Endpoint      string           `json:"endpoint"` // for peers
	APIURL        string           `json:"api_url"`
	AdminToken    string           `json:"admin_token"`
	Name          string           `json:"name,omitempty"`          // in its group
	GroupAddress  string           `json:"group_address,omitempty"` // for the group's other machines
}

// ListMachines returns those of a group, or the only one.
func (r *Relay) ListMachines() []*Machine {
	if len(r.Machines) == 0 {
		return []*Machine{&r.Machine}
	}
	machines := make([]*Machine, len(r.Machines))
	for index := range machines {
		machines[index] = &r.Machines[index]
	}
	return machines
}

// ListOtherURLs returns client.Options.OtherURLs for a client of APIURL.
func (r *Relay) ListOtherURLs() (urls []string) {
	for _, machine := range r.ListMachines()[1:] {
		urls = append(urls, machine.APIURL)
	}
	return append(urls, r.RemoteURLs...)
}

// Load reads the descriptor of the cluster in directory. If there is none, the error matches
// fs.ErrNotExist.
func Load(directory string) (*Descriptor, error) {
	path := filepath.Join(directory, DescriptorFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w (\"hypermesh cluster up\" creates a cluster)", err)
	} else if err != nil {
		return nil, err
	}
	descriptor := &Descriptor{}
	if err := json.Unmarshal(text, descriptor); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if descriptor.Version > descriptorVersion {
		return nil, fmt.Errorf("%s has version %d; this program reads version %d", path, descriptor.Version, descriptorVersion)
	}
	return descriptor, nil
}

// FindHome returns the relay that hosts the account called handle, or nil.
func (d *Descriptor) FindHome(handle string) *Relay {
	for index := range d.Relays {
		if _, found := d.Relays[index].Accounts[handle]; found {
			return &d.Relays[index]
		}
	}
	return nil
}

func (d *Descriptor) write(directory string) error {
	for index := range d.Relays {
		d.Relays[index].Machine = *d.Relays[index].ListMachines()[0]
	}
	return atomicfile.WriteJSON(filepath.Join(directory, DescriptorFile), d, 0o600)
}
