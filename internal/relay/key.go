package relay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// A copy of a keys directory leaves no trace in the original, so no file can prove that a key has never had a log.
// Only the process that has generated a key knows that, and any other start without a primary waits for a replica or the operator.
// A new key stays in memory until the first peer, so that such starts are rare: an earlier restart or copy is simply another relay.

// pregeneratedKeyFile marks a keys directory of a test network whose creator guarantees that no copy of it runs.
const pregeneratedKeyFile = "relay.key.pregenerated"

// openKey sets r.key, and r.saveNewKey if it has generated that. The caller has exclusive access to the directories.
func (r *Relay) openKey() (err error) {
	var isNew bool
	if r.key, isNew, err = readOrGenerateKey(r.directory); isNew {
		r.saveNewKey = sync.OnceValue(func() error { return writeNewKey(r.directory, r.key) })
	}
	return err
}

// mayHaveRunElsewhere reports whether the shard at index may have a log of which its keys directory knows nothing.
func (r *Relay) mayHaveRunElsewhere(index int) bool {
	_, err := os.Stat(r.directory.Resolve(pregeneratedKeyFile))
	isPregenerated := err == nil && r.network.Test
	return !isPregenerated && !r.placement.WasAddedEmpty(index)
}

// readOrGenerateKey does not write a new key. It refuses to replace a lost one, which would hide the need for a restore.
func readOrGenerateKey(directory config.Directory) (key *identity.PrivateKey, isNew bool, err error) {
	if key, err := directory.ReadKey(); !errors.Is(err, fs.ErrNotExist) {
		return key, false, err
	}
	if err := checkUnused(directory); err != nil {
		return nil, false, err
	}
	return identity.GeneratePrivateKey(), true, nil
}

// checkUnused returns an error if directory or its data directory has anything that only a relay with a saved key writes.
func checkUnused(directory config.Directory) error {
	const format = "%s has no %s, but %s shows that the relay had one; restore the directory from a backup that has it%s"
	settings, settingsError := directory.ReadSettings()
	records, accountsError := accountstore.Read(directory)
	if err := errors.Join(settingsError, accountsError); err != nil {
		return err
	}
	if len(records) > 0 {
		return fmt.Errorf(format, directory, config.KeyFile, fmt.Sprintf("its account %q", records[0].Handle), "")
	}
	dataDirectory := directory.Resolve(settings.DataDirectory)
	for _, path := range []string{string(directory), dataDirectory} {
		entries, err := os.ReadDir(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			if entry.Name() != shardsDirectory && !replica.ImpliesPeer(entry.Name()) {
				continue
			}
			advice := ""
			if path == dataDirectory {
				advice = fmt.Sprintf("; if there is none, move %s elsewhere to start a new relay", dataDirectory)
			}
			return fmt.Errorf(format, directory, config.KeyFile, filepath.Join(path, entry.Name()), advice)
		}
	}
	return nil
}

// writeNewKey writes the key last, so that a crash leaves a directory that is still unused.
func writeNewKey(directory config.Directory, key *identity.PrivateKey) error {
	if err := avoidShardSearch(directory, key); err != nil {
		return err
	}
	return directory.WriteKey(key)
}

// ensureSavedKey gives a stopped relay a key unless it has one. The caller has exclusive access to directory.
func ensureSavedKey(directory config.Directory) error {
	key, isNew, err := readOrGenerateKey(directory)
	if isNew {
		return writeNewKey(directory, key)
	}
	return err
}

// pregenerateKey gives a test network's relay that has never run a key with which it starts unattended, unless it has one.
func pregenerateKey(directory config.Directory) error {
	key, isNew, err := readOrGenerateKey(directory)
	if !isNew {
		return err
	}
	return errors.Join(writeNewKey(directory, key), replica.InitializeKeysDirectory(string(directory), disk.OpenSystemDirectory),
		atomicfile.WriteBytes(directory.Resolve(pregeneratedKeyFile), nil, 0o600))
}
