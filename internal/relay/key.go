package relay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// EnsureKey returns the relay's key, and generates it if the relay has never been used. A directory
// without a key has no log and no account, so no copy or image of it can be out of date.
// The caller has exclusive access to directory.
func EnsureKey(directory config.Directory) (*identity.PrivateKey, error) {
	return ensureKey(directory, disk.OpenSystemDirectory)
}

func ensureKey(directory config.Directory, openDirectory disk.Opener) (*identity.PrivateKey, error) {
	if key, err := directory.ReadKey(); !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	settings, err := directory.ReadSettings()
	if err != nil {
		return nil, err
	}
	dataStampPath := filepath.Join(settings.DataDirectory, replica.StampName)
	for _, name := range []string{config.AccountsFile, config.AccountsJSONFile, replica.StampName, dataStampPath} {
		if _, err := os.Stat(directory.Resolve(name)); !errors.Is(err, fs.ErrNotExist) {
			advice := "restore the directory from a backup that has it"
			if name == dataStampPath {
				advice += fmt.Sprintf("; if there is none, move %s elsewhere to start a new relay", directory.Resolve(settings.DataDirectory))
			}
			return nil, fmt.Errorf("%s has no %s, but %s shows that the relay had one; %s", directory, config.KeyFile, directory.Resolve(name), advice)
		}
	}
	key, err := directory.GenerateKey()
	if err != nil {
		return nil, err
	}
	return key, errors.Join(replica.InitializeKeysDirectory(string(directory), openDirectory), avoidShardSearch(directory, key))
}

// isKeyRecent reports whether a first start may assume that no copy of directory has run. A copy leaves no trace in the original.
func isKeyRecent(directory config.Directory) bool {
	const maxAge = time.Hour
	info, err := os.Stat(directory.Resolve(config.KeyFile))
	return err == nil && time.Since(info.ModTime()).Abs() < maxAge
}
