package relay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/epoch"
)

// sharedEpochs lets the shards of a relay fetch and map each epoch once. Each shard has its own
// epoch.Manager, and so its own schedule. The mutex of post guards the state and the calls of loader.
type sharedEpochs struct {
	loader       epoch.Loader
	post         disk.Post
	getLoadDelay func() time.Duration // see config.Conditions.EpochDelay
	fetches      []pendingFetch       // the first one is running
	loads        map[epoch.Hash]*sharedLoad
}

type pendingFetch struct {
	request epoch.FetchRequest
	done    func(error)
}

type sharedLoad struct {
	epoch          *epoch.Epoch // nil while it is loading
	waiters        []func(*epoch.Epoch, error)
	referenceCount int // waiters included
}

func newSharedEpochs(loader epoch.Loader, post disk.Post, getLoadDelay func() time.Duration) *sharedEpochs {
	return &sharedEpochs{loader: loader, post: post, getLoadDelay: getLoadDelay, loads: map[epoch.Hash]*sharedLoad{}}
}

func (e *sharedEpochs) queueFetch(fetch pendingFetch) {
	// Another epoch with the same snapshot does not count, because its files may have been erased since.
	if e.loads[fetch.request.Manifest.Hash()] != nil {
		fetch.done(nil)
		return
	}
	e.fetches = append(e.fetches, fetch)
	if len(e.fetches) == 1 {
		e.loader.FetchSnapshot(fetch.request, e.finishFetch)
	}
}

// finishFetch shares only a success, because another shard's request has other sources.
func (e *sharedEpochs) finishFetch(_ clock.Instant, err error) {
	finished, queued := e.fetches[0], e.fetches[1:]
	finished.done(err)
	e.fetches = nil
	for _, fetch := range queued {
		if err == nil && fetch.request.Manifest.Snapshot == finished.request.Manifest.Snapshot {
			fetch.done(nil)
		} else {
			e.queueFetch(fetch)
		}
	}
}

func (e *sharedEpochs) acquireEpoch(manifest *epoch.Manifest, done func(*epoch.Epoch, error)) {
	hash := manifest.Hash()
	load := e.loads[hash]
	if load == nil {
		load = &sharedLoad{}
		e.loads[hash] = load
		e.loader.LoadEpoch(manifest, func(_ clock.Instant, loaded *epoch.Epoch, err error) { e.finishLoad(hash, loaded, err) })
	}
	load.referenceCount++
	if load.epoch != nil {
		done(load.epoch, nil)
	} else {
		load.waiters = append(load.waiters, done)
	}
}

func (e *sharedEpochs) finishLoad(hash epoch.Hash, loaded *epoch.Epoch, err error) {
	load := e.loads[hash]
	if err != nil {
		delete(e.loads, hash)
	}
	for _, done := range load.waiters {
		done(loaded, err)
	}
	load.epoch, load.waiters = loaded, nil
}

func (e *sharedEpochs) releaseEpoch(released *epoch.Epoch) {
	load := e.loads[released.Hash]
	load.referenceCount--
	if load.referenceCount == 0 {
		delete(e.loads, released.Hash)
		e.loader.ReleaseEpoch(released)
	}
}

// shardLoader is one shard's epoch.Loader. Calls pass between the two mutexes on new goroutines, so
// no goroutine holds both.
type shardLoader struct {
	shared *sharedEpochs
	post   disk.Post
}

func (e *sharedEpochs) newLoader(post disk.Post) epoch.Loader { return shardLoader{e, post} }

// FetchSnapshot implements epoch.Loader.
func (l shardLoader) FetchSnapshot(request epoch.FetchRequest, done func(clock.Instant, error)) {
	go l.shared.post(func(clock.Instant) {
		l.shared.queueFetch(pendingFetch{request, func(err error) {
			go l.post(func(now clock.Instant) { done(now, err) })
		}})
	})
}

// LoadEpoch implements epoch.Loader.
func (l shardLoader) LoadEpoch(manifest *epoch.Manifest, done func(clock.Instant, *epoch.Epoch, error)) {
	time.AfterFunc(l.shared.getLoadDelay(), func() {
		l.shared.post(func(clock.Instant) {
			l.shared.acquireEpoch(manifest, func(loaded *epoch.Epoch, err error) {
				go l.post(func(now clock.Instant) { done(now, loaded, err) })
			})
		})
	})
}

// ReleaseEpoch implements epoch.Loader.
func (l shardLoader) ReleaseEpoch(released *epoch.Epoch) {
	go l.shared.post(func(clock.Instant) { l.shared.releaseEpoch(released) })
}
