package relay

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// shardsDirectory, in both the keys and the data directory, has a subdirectory for each shard but the first.
const shardsDirectory = "shards"

// deriveShardKeys returns the key of every shard that a relay can have. The first is the relay's own,
// so any backup of it can read every shard's log.
func deriveShardKeys(key *identity.PrivateKey) []*identity.PrivateKey {
	keys, seed := []*identity.PrivateKey{key}, key.Seed()
	for index := 1; index < api.MaxShards; index++ {
		derived, _ := hkdf.Expand(sha256.New, seed[:], fmt.Sprint("hypermesh shard key v1 ", index), len(seed)) // the length is valid
		keys = append(keys, identity.NewPrivateKey(identity.Seed(derived)))
	}
	return keys
}

// getShardPath returns a shard's part of root, which is the keys or the data directory.
func getShardPath(root string, index int) string {
	if index == 0 {
		return root
	}
	return filepath.Join(root, shardsDirectory, strconv.Itoa(index))
}

// countStoredShards returns one more than the highest index of a shard with a directory in any of roots.
func countStoredShards(roots ...string) (int, error) {
	count := 1
	for _, root := range roots {
		entries, err := os.ReadDir(filepath.Join(root, shardsDirectory))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		for _, entry := range entries {
			if index, err := strconv.Atoi(entry.Name()); err == nil {
				count = max(count, index+1)
			}
		}
		if count > api.MaxShards {
			return 0, fmt.Errorf("%s has shard %d, and this program supports %d shards", root, count-1, api.MaxShards)
		}
	}
	return count, nil
}

// initializeShard records in the keys directory that a shard is new, so that its first start need not
// wait for replicas. It must not be called for a shard that may have run. A crash leaves no trace of it.
func initializeShard(keysDirectory string, index int, openDirectory disk.Opener) error {
	path := getShardPath(keysDirectory, index)
	temporary := path + atomicfile.TemporarySuffix
	if err := cmp.Or(os.RemoveAll(temporary), atomicfile.CreateDirectory(temporary, 0o700)); err != nil {
		return err
	}
	if err := replica.InitializeKeysDirectory(temporary, openDirectory); err != nil {
		return err
	}
	if err := os.Rename(temporary, path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}
