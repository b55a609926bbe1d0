package api

import (
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// revocationPollInterval applies once an account has left the shard that notifies its revocationWatcher.
const revocationPollInterval = time.Second

// revocationWatcher ends a stream when the token that opened it is revoked. A stream that ends with
// its opener's subscription needs none.
type revocationWatcher struct {
	opener         caller
	stream         *stream
	isCheckPending atomic.Bool
}

func watchRevocation(opener caller, opened *stream) *revocationWatcher {
	w := &revocationWatcher{opener: opener, stream: opened}
	opened.gate = &opener.shard.gate
	w.registerWatch()
	return w
}

// NotifyOfEvents implements message.Watcher.
func (w *revocationWatcher) NotifyOfEvents() { w.scheduleCheck(0) }

func (w *revocationWatcher) scheduleCheck(delay time.Duration) {
	if !w.isCheckPending.Swap(true) {
		time.AfterFunc(delay, w.checkToken)
	}
}

func (w *revocationWatcher) checkToken() {
	if w.stream.ctx.Err() != nil {
		return
	}
	w.isCheckPending.Store(false)
	readEmptyPage := func(service message.Service) (message.Cursor, error) {
		return service.ReadEvents(w.opener.session, "", 0, &message.Page{})
	}
	if _, err := queryService(w.opener.shard, readEmptyPage); err == nil {
		w.registerWatch()
		return
	}
	currentShard := w.stream.handler.findShard(w.opener.session.Account.String())
	if _, err := queryService(currentShard, readEmptyPage); message.HasCode(err, message.CodeUnauthorized) {
		w.stream.end(err)
		return
	}
	w.scheduleCheck(revocationPollInterval)
}

// registerWatch can be repeated, because an account that has left its shard and returned may have lost its watchers.
func (w *revocationWatcher) registerWatch() {
	w.opener.shard.shard.Query(func(service message.Service) {
		service.Unwatch(w.opener.session, w)
		if w.stream.ctx.Err() == nil && service.Watch(w.opener.session, w) != nil {
			w.scheduleCheck(0)
		}
	})
}

// close also ends the stream.
func (w *revocationWatcher) close() {
	w.stream.end(nil)
	w.opener.shard.shard.Query(func(service message.Service) { service.Unwatch(w.opener.session, w) })
}
