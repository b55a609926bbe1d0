package relay

import (
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/distribution"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

const (
	defaultBatchInterval = 7 * time.Millisecond
	// batchIntervalLimit keeps the delay of two batching relays below a link's first probe timeout.
	batchIntervalLimit = 32 * time.Millisecond
)

// Limits is the form of config.Settings.Limits.
type Limits struct {
	node.Limits
	Snapshots distribution.Limits `json:"snapshots"`
	Process   ProcessLimits       `json:"process"`
}

// ProcessLimits tune how the process drives its node.
type ProcessLimits struct {
	// BatchInterval is how long a busy relay delays work in order to batch it; 0 never delays.
	BatchInterval clock.Duration `json:"batch_interval"`
}

// ParseLimits applies overrides, a JSON object or nothing, to the default limits.
func ParseLimits(overrides []byte) (Limits, error) {
	limits := Limits{node.DefaultLimits(), distribution.DefaultLimits(), ProcessLimits{BatchInterval: clock.Duration{Duration: defaultBatchInterval}}}
	if len(overrides) > 0 {
		if err := config.DecodeStrict(overrides, &limits); err != nil {
			return limits, fmt.Errorf("limits: %w", err)
		}
	}
	if interval := limits.Process.BatchInterval.Duration; interval < 0 || interval > batchIntervalLimit {
		return limits, fmt.Errorf("limits.process: batch_interval is %v, expected 0s to %v", interval, batchIntervalLimit)
	}
	return limits, limits.Validate()
}

// configuration is the part of a keys directory that does not change while a relay runs.
type configuration struct {
	directory  config.Directory
	settings   config.Settings
	limits     Limits
	network    epoch.Network
	key        *identity.PrivateKey // nil until the directory is locked
	adminToken string
}

func loadConfiguration(directory config.Directory) (loaded configuration, err error) {
	loaded.directory = directory
	if loaded.settings, err = directory.ReadSettings(); err != nil {
		return loaded, err
	}
	if loaded.limits, err = ParseLimits(loaded.settings.Limits); err != nil {
		return loaded, fmt.Errorf("%s: %w", directory.Resolve(config.SettingsFile), err)
	}
	if loaded.network, err = ReadNetwork(directory.Resolve(config.NetworkFile)); err != nil {
		return loaded, err
	}
	loaded.adminToken, err = directory.ReadAdminToken()
	return loaded, err
}

// ReadNetwork reads a network file.
func ReadNetwork(path string) (epoch.Network, error) {
	data, err := smallfile.Read(path)
	if err != nil {
		return epoch.Network{}, err
	}
	network, err := epoch.ParseNetwork(data)
	if err != nil {
		return network, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}

func (c *configuration) getDataDirectory() string {
	return c.directory.Resolve(c.settings.DataDirectory)
}

// expandAccounts lists each key of records.
func expandAccounts(records []accountstore.Record) []node.Account {
	accounts := make([]node.Account, 0, len(records))
	for _, record := range records {
		for _, key := range record.Keys {
			account := identity.Account{ID: record.ID, Key: key, Lineage: record.Lineage, MoveCounter: record.MoveCounter}
			accounts = append(accounts, node.Account{Account: account, Tokens: record.Tokens})
		}
	}
	return accounts
}
