package distribution

import (
	"errors"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/cache"
	"mosaiccommons.example/hypermesh/internal/graph"
)

var errNoSource = errors.New("no peer has offered the snapshot yet")

// getLoadingCache returns the cache for work that an epoch waits for. A relay without any epoch has no messages
// for that work to yield to, and on a saturated machine its start would take ten times as long.
func (s *Service) getLoadingCache() cache.Cache {
	loading := s.cache
	loading.IsUrgent = len(s.entries) == 0
	return loading
}

// FetchSnapshot implements epoch.Loader.
func (s *Service) FetchSnapshot(request epoch.FetchRequest, done func(clock.Instant, error)) {
	var download func() error
	if sources := s.listSources(request); len(sources) > 0 {
		download = func() error { return s.downloadSnapshot(request, sources) }
	}
	loading := s.getLoadingCache()
	s.startGoroutine(func() {
		s.ensureReadableCache()
		err := loading.FetchSnapshot(s.ctx, request.Manifest.Snapshot, download)
		if errors.Is(err, cache.ErrNoSnapshot) {
			err = errNoSource
		}
		s.postCompletion(func(now clock.Instant) { done(now, err) })
	})
}

// LoadEpoch implements epoch.Loader.
func (s *Service) LoadEpoch(manifest *epoch.Manifest, done func(clock.Instant, *epoch.Epoch, error)) {
	discardDisputed, loading := s.prepareDiscard(manifest), s.getLoadingCache()
	s.startGoroutine(func() {
		s.ensureReadableCache()
		discardDisputed()
		entry, err := loading.OpenEpoch(s.ctx, s.config.Network, manifest)
		if err != nil {
			s.collectGarbage() // the disk may be full
		}
		s.postCompletion(func(now clock.Instant) {
			if err != nil {
				done(now, nil, err)
				return
			}
			s.entries[entry.Epoch] = entry
			done(now, entry.Epoch, nil)
		})
	})
}

// NewRenameLister returns an epoch.ListRenamedFunc whose completions run through post.
func (s *Service) NewRenameLister(post func(func(clock.Instant))) epoch.ListRenamedFunc {
	return func(earlier, later graph.Hash, done func(clock.Instant, []graph.Index, error)) {
		s.startGoroutine(func() {
			s.ensureReadableCache()
			accounts, err := s.cache.ListRenamed(earlier, later)
			post(func(now clock.Instant) { done(now, accounts, err) })
		})
	}
}

// prepareDiscard returns the work that keeps wrong addresses out of the manifest's epoch. Each table
// is computed from the one before, so one fault of the hardware would otherwise last until the next base.
func (s *Service) prepareDiscard(manifest *epoch.Manifest) (discard func()) {
	if s.manager == nil {
		return func() {}
	}
	disputed := s.manager.FindDisputedEpoch()
	if disputed == nil {
		return func() {}
	}
	snapshot, digest := disputed.Snapshot.Hash(), disputed.Addresses.Digest()
	return func() {
		if s.cache.DiscardAddresses(manifest.Snapshot, snapshot, digest) {
			s.config.Logger.Warn("most peers computed other addresses; computing them again from the base", "epoch", manifest.Number)
		}
	}
}

// ReleaseEpoch implements epoch.Loader. Unmapping a large file is slow, so it happens in the background.
func (s *Service) ReleaseEpoch(released *epoch.Epoch) {
	entry := s.entries[released]
	delete(s.entries, released)
	s.startGoroutine(func() {
		entry.Close()
		s.collectGarbage()
	})
}

func (s *Service) collectGarbage() {
	if err := s.cache.CollectGarbage(time.Now()); err != nil {
		s.config.Logger.Warn("cannot remove old files from the cache directory", "error", err)
	}
}

// postCompletion drops the results of work that Close cancelled, which are not failures to report.
func (s *Service) postCompletion(complete func(now clock.Instant)) {
	if s.ctx.Err() == nil {
		s.config.Post(complete)
	}
}
