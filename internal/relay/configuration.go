package relay

import (
	"fmt"
	"reflect"
	"runtime"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/api"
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

	// defaultAccountsPerShard divides accounts that arrive before their load, as in an import. At the network's peak
	// of 0.15 messages a second for each account, that many use about half of a core.
	defaultAccountsPerShard = 50000
	// defaultMaxShards carries the largest relay of the design. Each shard has its own links to the peers.
	defaultMaxShards = 8
	// defaultMaxRebalancedAccountBytes adds 8 commits to a move, which then takes about a second at a round trip of 80 ms.
	defaultMaxRebalancedAccountBytes = 2 << 20
	// defaultSignUpPool is the number of invitations that are ready at once between two epochs.
	defaultSignUpPool, maxSignUpPool = 32, 10_000

	// No relay reaches these, and sums and small multiples of them do not overflow.
	maxIntegerLimit  = 1 << 48
	maxDurationLimit = 10 * 365 * 24 * time.Hour
)

// coreCount is read before a processorScaler lowers GOMAXPROCS.
var coreCount = runtime.GOMAXPROCS(0)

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
	// The default of MaxShards is one for each core, up to defaultMaxShards.
	accounts.Limits
}

func (l ProcessLimits) validate() error {
	switch {
	case l.BatchInterval.Duration < 0 || l.BatchInterval.Duration > batchIntervalLimit:
		return fmt.Errorf("batch_interval is %v, expected 0s to %v", l.BatchInterval, batchIntervalLimit)
	case l.SignUpPool < 0 || l.SignUpPool > maxSignUpPool:
		return fmt.Errorf("signup_pool is %d, expected 0 to %d", l.SignUpPool, maxSignUpPool)
	case l.AccountsPerShard < 1:
		return fmt.Errorf("accounts_per_shard is %d, expected at least 1", l.AccountsPerShard)
	case l.MaxShards < 1 || l.MaxShards > api.MaxShards:
		return fmt.Errorf("max_shards is %d, expected 1 to %d", l.MaxShards, api.MaxShards)
	case l.MaxRebalancedAccountBytes < 1:
		return fmt.Errorf("max_rebalanced_account_bytes is %d, expected at least 1", l.MaxRebalancedAccountBytes)
	}
	return nil
}

// ParseLimits applies overrides, a JSON object or nothing, to the default limits.
func ParseLimits(overrides []byte) (Limits, error) {
	limits := Limits{node.DefaultLimits(), distribution.DefaultLimits(), ProcessLimits{
		BatchInterval: clock.Duration{Duration: defaultBatchInterval},
		Limits: accounts.Limits{
			AccountsPerShard: defaultAccountsPerShard, MaxShards: min(coreCount, defaultMaxShards), MaxRebalancedAccountBytes: defaultMaxRebalancedAccountBytes,
			SignUpPool: defaultSignUpPool,
		},
	}}
	if len(overrides) > 0 {
		if err := config.DecodeStrict(overrides, &limits); err != nil {
			return limits, fmt.Errorf("limits: %w", err)
		}
	}
	clampLimits(reflect.ValueOf(&limits).Elem())
	if err := limits.Process.validate(); err != nil {
		return limits, fmt.Errorf("limits.process: %w", err)
	}
	return limits, limits.Validate()
}

// clampLimits lowers each integer in value to maxIntegerLimit, and each duration to maxDurationLimit.
func clampLimits(value reflect.Value) {
	switch {
	case value.Kind() == reflect.Struct:
		for _, field := range value.Fields() {
			clampLimits(field)
		}
	case !value.CanSet():
	case value.Type() == reflect.TypeFor[time.Duration]():
		value.SetInt(min(value.Int(), int64(maxDurationLimit)))
	case value.CanInt():
		value.SetInt(min(value.Int(), maxIntegerLimit))
	}
}

// configuration is the part of a keys directory that does not change while a relay runs.
type configuration struct {
	directory  config.Directory
	settings   config.Settings
	limits     Limits
	network    epoch.Network
	key        *identity.PrivateKey // nil until the directory is locked
	adminToken string
	group      *config.Group // nil unless the relay is a machine of one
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
	if loaded.group, err = directory.ReadGroup(); err != nil {
		return loaded, err
	}
	if err := loaded.checkKeysFollowJoin(); err != nil {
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
