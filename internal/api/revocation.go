package api

import (
	"net/http"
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
	_, err := queryService(currentShard, readEmptyPage)
	if target := w.findAdopter(err); target != nil {
		err = target.callJSON(w.opener.attachTo(w.stream.ctx), http.MethodGet, "/v1/whoami", w.opener.bearer, nil, &struct{}{})
	}
	if message.HasCode(err, message.CodeUnauthorized) {
		w.stream.end(err)
		return
	}
	w.scheduleCheck(revocationPollInterval)
}

// findAdopter returns the relay that has adopted the opener, and so alone knows its tokens, or nil. cause is this relay's answer to the token.
func (w *revocationWatcher) findAdopter(cause error) *adopter {
	if refusal, _ := w.stream.handler.queryAdoption(w.opener.session.Account.String()); refusal != nil && refusal.CanForward {
		return w.stream.handler.getAdopter(refusal.NewHome)
	} else if cause == nil || isTemporary(cause) {
		return nil
	}
	return w.opener.adopter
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
