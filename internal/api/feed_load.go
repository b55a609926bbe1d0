package api

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// stalledLoadTimeout is how long one account's disk reads may delay the other accounts of a stream.
const stalledLoadTimeout = time.Second

func (f *feed) addLoadLocked(load pendingLoad) {
	if f.stalled != nil {
		f.stalled[load.source] = struct{}{}
	} else {
		f.batch.loads = append(f.batch.loads, load)
	}
}

// runLoads returns when loads have finished. A stream continues after stalledLoadTimeout with the events that are in memory.
func (f *feed) runLoads(loads []pendingLoad) {
	if len(loads) == 0 {
		return
	}
	done := make(chan struct{})
	go func() {
		for _, load := range loads {
			load.run()
		}
		close(done)
	}()
	var timeout <-chan time.Time
	if f.isStream {
		timeout = time.After(stalledLoadTimeout)
	}
	select {
	case <-done:
	case <-timeout:
		f.shard.Query(func(message.Service) { f.stalled = map[*subscription]struct{}{} })
		go func() {
			<-done
			f.shard.Query(f.resumeStalledLocked)
		}()
	}
}

func (f *feed) resumeStalledLocked(message.Service) {
	for source := range f.stalled {
		f.enqueueLocked(source)
	}
	f.stalled = nil
}
