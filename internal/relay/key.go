package relay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// EnsureKey returns the relay's key, and generates it if directory has never been used. A directory
// without a key has no log and no account, so no copy or image of it can be out of date.
// The caller has exclusive access to directory.
func EnsureKey(directory config.Directory) (*identity.PrivateKey, error) {
	if key, err := directory.ReadKey(); !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	for _, name := range []string{config.AccountsFile, replica.StampName} {
		if _, err := os.Stat(directory.Resolve(name)); !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s has %s but no %s; restore the directory from a backup", directory, name, config.KeyFile)
		}
	}
	key, err := directory.GenerateKey()
	if err != nil {
		return nil, err
	}
	return key, replica.InitializeKeysDirectory(string(directory))
}
