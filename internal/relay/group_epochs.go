package relay

import (
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/epoch"
)

// epochReleaseDelay keeps a term's epochs mapped for the requests that outlast it.
const epochReleaseDelay = time.Minute

// termLoader is the epoch.Loader of a node that ends before its process does. It releases the epochs that the node holds then.
type termLoader struct {
	epoch.Loader // calls the done of LoadEpoch also after the end
	post         disk.Post

	mutex    sync.Mutex
	held     []*epoch.Epoch
	isClosed bool
}

func (t *term) newTermLoader(s *shard) epoch.Loader {
	l := &termLoader{Loader: t.epochs.newLoader(func(completion func(clock.Instant)) { completion(0) }), post: s.postCompletion}
	t.cleanups = append(t.cleanups, func() { time.AfterFunc(epochReleaseDelay, l.close) })
	return l
}

// FetchSnapshot implements epoch.Loader.
func (l *termLoader) FetchSnapshot(request epoch.FetchRequest, done func(clock.Instant, error)) {
	l.Loader.FetchSnapshot(request, func(_ clock.Instant, err error) { l.post(func(now clock.Instant) { done(now, err) }) })
}

// LoadEpoch implements epoch.Loader.
func (l *termLoader) LoadEpoch(manifest *epoch.Manifest, done func(clock.Instant, *epoch.Epoch, error)) {
	l.Loader.LoadEpoch(manifest, func(_ clock.Instant, loaded *epoch.Epoch, err error) {
		if err == nil {
			l.addEpoch(loaded)
		}
		l.post(func(now clock.Instant) { done(now, loaded, err) })
	})
}

func (l *termLoader) addEpoch(loaded *epoch.Epoch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		l.Loader.ReleaseEpoch(loaded)
	} else {
		l.held = append(l.held, loaded)
	}
}

// ReleaseEpoch implements epoch.Loader.
func (l *termLoader) ReleaseEpoch(released *epoch.Epoch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.Index(l.held, released); index >= 0 {
		l.held = slices.Delete(l.held, index, index+1)
		l.Loader.ReleaseEpoch(released)
	}
}

func (l *termLoader) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, held := range l.held {
		l.Loader.ReleaseEpoch(held)
	}
	l.held, l.isClosed = nil, true
}
