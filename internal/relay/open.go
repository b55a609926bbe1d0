package relay

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"runtime"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/epoch/cache"
	"mosaiccommons.example/hypermesh/internal/epoch/distribution"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/rawio"
	"mosaiccommons.example/hypermesh/internal/udp"
)

// Entries of the data directory, beside those of package replica.
const (
	defaultCacheDirectory = "cache"
	manifestsFile         = "manifests"
	endpointsFile         = "endpoints.json"
)

// open acquires the relay's resources and builds its node. It holds the mutex throughout, so
// that no completion runs before the node exists.
func (r *Relay) open(ctx context.Context) (err error) {
	r.mutex.Lock()
	defer func() {
		r.stopped = err != nil
		r.mutex.Unlock()
	}()
	lock, err := r.directory.Lock()
	if err != nil {
		return err
	}
	r.closeLater(lock)
	bulkListener, err := r.openSockets()
	if err != nil {
		return err
	}
	if r.network.Test {
		if err := r.watchConditions(ctx); err != nil {
			return err
		}
	}
	if err := atomicfile.CreateDirectory(r.getDataDirectory(), 0o700); err != nil {
		return err
	}
	if r.key, err = EnsureKey(r.directory); err != nil {
		return err
	}
	if r.timer, err = rawio.NewTimer(r.handleTimer); err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, r.timer.Close)
	if err := r.openDistribution(); err != nil {
		return err
	}
	if err := r.openNode(ctx); err != nil {
		return err
	}
	r.distribution.Serve(bulkListener, r.node.Epochs, r.node.Transport)
	r.timer.Reset(0)
	return nil
}

func (r *Relay) closeLater(resource io.Closer) {
	r.cleanups = append(r.cleanups, func() { resource.Close() })
}

func (r *Relay) openSockets() (bulkListener net.Listener, err error) {
	socket, err := udp.Listen(r.settings.Listen, &r.counters)
	if err != nil {
		return nil, err
	}
	r.closeLater(socket)
	r.output = &conditionedOutput{Socket: socket}
	if r.apiListener, err = net.Listen("tcp", r.settings.APIListen); err != nil {
		return nil, err
	}
	r.closeLater(r.apiListener)
	if bulkListener, err = net.Listen("tcp", r.settings.Listen); err != nil {
		return nil, err
	}
	r.closeLater(bulkListener)
	return bulkListener, nil
}

func (r *Relay) openDistribution() error {
	worker, err := cache.FindWorkerCommand()
	if err != nil {
		return err
	}
	cacheDirectory := filepath.Join(r.getDataDirectory(), defaultCacheDirectory)
	if r.settings.CacheDirectory != "" {
		cacheDirectory = r.directory.Resolve(r.settings.CacheDirectory)
	}
	r.distribution, err = distribution.Open(distribution.Config{
		Network: r.network, Key: r.key, CacheDirectory: cacheDirectory, WorkerCommand: worker,
		StatePath: filepath.Join(r.getDataDirectory(), manifestsFile),
		Post:      r.post, Limits: r.limits.Snapshots, Counters: &r.counters, Logger: r.logger,
	})
	if err == nil {
		r.cleanups = append(r.cleanups, r.distribution.Close)
	}
	return err
}

func (r *Relay) openNode(ctx context.Context) error {
	accounts, err := r.directory.ReadAccounts()
	if err != nil {
		return err
	}
	keys, err := disk.OpenOS(string(r.directory), r.post)
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, keys.Close)
	data, err := disk.OpenOS(r.getDataDirectory(), r.post)
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, data.Close)
	// Each worker that has no processor of its own delays every step of a commit by a time slice.
	r.limits.Delivery.AgreementWorkers = min(r.limits.Delivery.AgreementWorkers, runtime.NumCPU())
	r.node, err = node.New(r.beginStep(), node.Config{
		Key: r.key, Network: r.network, Accounts: expandAccounts(accounts), Limits: r.limits.Limits,
		Advertise: r.resolveAdvertised(ctx), Bootstrap: r.resolveBootstrap(ctx), Remembered: r.readRememberedEndpoints(),
		Output: r.output, Keys: keys, Data: data, Offload: r.offload,
		Loader:     conditionedLoader{r.distribution, &r.driver},
		EpochState: r.distribution.State(), SaveEpochState: r.distribution.SaveState,
		Wall: r.readWallClock, Random: &r.random, Counters: &r.counters, Logger: r.logger,
	})
	return err
}
