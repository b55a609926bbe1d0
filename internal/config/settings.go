package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strconv"

	"mosaiccommons.example/hypermesh/internal/api"
)

// Settings is the content of SettingsFile. Relative paths start at the keys directory.
type Settings struct {
	// Listen is the host and port of the UDP and TCP sockets that peers use.
	Listen string `json:"listen"`
	// Advertise is the host and port at which peers reach Listen. If it is empty, peers use the
	// source address of this relay's datagrams.
	Advertise string `json:"advertise,omitzero"`
	// DisablePortMapping keeps a relay behind NAT from asking its router to forward a port.
	DisablePortMapping bool `json:"disable_port_mapping,omitzero"`
	// APIListen is the host and port of the HTTP API.
	APIListen string `json:"api_listen"`
	// Bootstrap, if not empty, replaces the network file's bootstrap endpoints.
	Bootstrap     []string `json:"bootstrap,omitzero"`
	DataDirectory string   `json:"data_dir"`
	// CacheDirectory holds snapshots and address tables. Relays on one machine may share it.
	// The default is a subdirectory of DataDirectory.
	CacheDirectory string       `json:"cache_dir,omitzero"`
	API            api.Settings `json:"api,omitzero"`
	// MachineID names the physical machine. Relays with the same value avoid holding each other's logs.
	MachineID string `json:"machine_id,omitzero"`
	// Limits holds the members of node.Limits that differ from their defaults.
	Limits json.RawMessage `json:"limits,omitzero"`
}

type settingsFile struct {
	Version int `json:"version"`
	Settings
}

// Validate checks the form of the settings.
func (s Settings) Validate() error {
	problems := []error{validateEndpoint("listen", s.Listen), validateEndpoint("api_listen", s.APIListen), s.API.Validate()}
	if s.Advertise != "" {
		problems = append(problems, validateEndpoint("advertise", s.Advertise))
	}
	if s.API.MetricsListen != "" {
		problems = append(problems, validateEndpoint("api.metrics_listen", s.API.MetricsListen))
	}
	for _, endpoint := range s.Bootstrap {
		problems = append(problems, validateEndpoint("bootstrap", endpoint))
	}
	if s.DataDirectory == "" {
		problems = append(problems, errors.New("data_dir is empty"))
	}
	return errors.Join(problems...)
}

func validateEndpoint(name, endpoint string) error {
	_, portText, _ := net.SplitHostPort(endpoint)
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return fmt.Errorf("%s is %q, expected HOST:PORT with a port from 1 to 65535", name, endpoint)
	}
	return nil
}

// ReadSettings reads and validates the relay's settings.
func (d Directory) ReadSettings() (Settings, error) {
	var file settingsFile
	if err := d.readJSON(SettingsFile, &file); err != nil {
		return Settings{}, err
	}
	if err := file.Validate(); err != nil {
		return Settings{}, fmt.Errorf("%s: %w", d.Resolve(SettingsFile), err)
	}
	return file.Settings, nil
}

// WriteSettings replaces the relay's settings. A running relay does not read them again.
func (d Directory) WriteSettings(settings Settings) error {
	return d.writeJSON(SettingsFile, settingsFile{formatVersion, settings})
}
