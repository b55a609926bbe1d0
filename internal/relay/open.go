package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/epoch/distribution"
	"mosaiccommons.example/hypermesh/internal/filelock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/node"
)

// Entries of the data directory, beside those of package replica.
const (
	defaultCacheDirectory = "cache"
	manifestsFile         = "manifests"
	endpointsFile         = "endpoints.json"
	peerListFile          = "peers"  // of each shard
	routeSnapshotFile     = "routes" // likewise
)

// open acquires the relay's resources and starts its shards.
func (r *Relay) open(ctx context.Context) error {
	lock, err := r.directory.Lock()
	if err != nil {
		return err
	}
	r.closeLater(lock)
	bulkListener, err := r.openSockets()
	if err != nil {
		return err
	}
	r.openNames(ctx)
	if r.network.Test {
		if err := r.watchConditions(ctx); err != nil {
			return err
		}
	}
	if err := r.lockDataDirectory(); err != nil {
		return err
	}
	if err := r.openKey(); err != nil {
		return err
	}
	if r.shardKeys = deriveShardKeys(r.key); r.group != nil {
		if err := r.markCopiedLogs(); err != nil {
			return err
		}
		r.machine = newGroupMachine(r, *r.group)
		r.shardKeys, r.limits.Process.MaxShards = append([]*identity.PrivateKey{r.key}, r.machine.shardKeys...), 1
		if err := r.machine.openLinks(); err != nil {
			return err
		}
	}
	for _, key := range r.shardKeys {
		r.shardIDs = append(r.shardIDs, identity.RelayID(key.Public()))
	}
	if err := r.openLinks(); err != nil {
		return err
	}
	if err := r.openPusher(ctx); err != nil {
		return err
	}
	if err := r.openDistribution(ctx); err != nil {
		return err
	}
	if err := r.openAccounts(); err != nil {
		return err
	}
	r.primary.ReadNode(func(primary *node.Node) { r.distribution.Serve(bulkListener, primary.Epochs, primary.ExternalLinks()) })
	return nil
}

// lockDataDirectory creates the directory if necessary. It locks the directory itself, which needs no disk space.
func (r *Relay) lockDataDirectory() error {
	path := r.getDataDirectory()
	if err := atomicfile.CreateDirectory(path, 0o700); err != nil {
		return err
	}
	lock, err := filelock.Open(path, os.O_RDONLY, 0, filelock.Exclusive)
	switch {
	case errors.Is(err, filelock.ErrHeld):
		return fmt.Errorf("data_dir %s is in use by another running relay; give each relay its own", path)
	case err != nil: // NFS locks only files that are open for writing
		r.logger.Warn("cannot lock the data directory", "error", err)
	default:
		r.closeLater(lock)
	}
	return nil
}

func (r *Relay) closeLater(resource io.Closer) {
	r.cleanups = append(r.cleanups, func() { resource.Close() })
}

func (r *Relay) openSockets() (bulkListener net.Listener, err error) {
	if r.socket, err = r.platform.Network.ListenUDP(r.settings.Listen); err != nil {
		return nil, err
	}
	r.closeLater(r.socket)
	if r.apiListener, err = r.platform.Network.ListenTCP(r.settings.APIListen); err != nil {
		return nil, err
	}
	r.closeLater(r.apiListener)
	if bulkListener, err = r.platform.Network.ListenTCP(r.settings.Listen); err != nil {
		return nil, err
	}
	r.closeLater(bulkListener)
	return bulkListener, nil
}

func (r *Relay) openDistribution(ctx context.Context) (err error) {
	cacheDirectory := filepath.Join(r.getDataDirectory(), defaultCacheDirectory)
	if r.settings.CacheDirectory != "" {
		cacheDirectory = r.directory.Resolve(r.settings.CacheDirectory)
	}
	r.distribution, err = distribution.Open(ctx, distribution.Config{
		Network: r.network, Key: r.key, ShardKeys: r.shardKeys[1:], CacheDirectory: cacheDirectory, WorkerCommand: r.platform.EpochWorkerCommand,
		ServeDatagrams: r.streams.Serve, LinkListener: r.linkListener, DialOverLink: r.dialOverLink, ListPeerSources: r.listPeerSources,
		StatePath: filepath.Join(r.getDataDirectory(), manifestsFile),
		Post:      r.primary.postCompletion, Limits: r.limits.Snapshots, Counters: &r.primary.counters, Logger: r.logger,
	})
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, r.distribution.Close)
	r.epochs = newSharedEpochs(r.distribution, r.primary.postCompletion, func() time.Duration { return r.conditions.Load().EpochDelay.Duration })
	return nil
}
