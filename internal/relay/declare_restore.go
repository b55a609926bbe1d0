package relay

import (
	"errors"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// DeclareRestore applies replica.DeclareRestore to every shard of a stopped relay, and returns their number. It also marks a group's logs.
func DeclareRestore(directory config.Directory, openDirectory disk.Opener) (shardCount int, err error) {
	settings, err := directory.ReadSettings()
	if err != nil {
		return 0, err
	}
	lock, err := directory.Lock()
	if errors.Is(err, config.ErrLocked) {
		return 0, fmt.Errorf("%w; stop it, declare the restore, and start it again", err)
	} else if err != nil {
		return 0, err
	}
	defer lock.Close()
	dataDirectory := directory.Resolve(settings.DataDirectory)
	shardCount, err = countStoredShards(string(directory), dataDirectory)
	for index := 0; index < shardCount && err == nil; index++ {
		err = replica.DeclareRestore(getShardPath(string(directory), index), getShardPath(dataDirectory, index), openDirectory)
	}
	return shardCount, errors.Join(err, replaceOrigins(listMemberPaths(dataDirectory), declaredOrigin))
}
